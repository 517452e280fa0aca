//go:build testhooks

package virtual

import (
	"database/sql"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
)

func TestOverloadRefusesNoTransactionThatHasLockedARow(t *testing.T) {
	withFewTurns(t, func(k *ticking) {
		k.load("1,a,1 2,b,2 3,c,3", "")
		bySelect, bySet := k.Nodes[0].DB("d"), k.Nodes[0].DB("d")
		execute(k.T, bySelect, "BEGIN", "SELECT n INTO @n FROM t WHERE id = 1 FOR UPDATE")
		execute(k.T, bySet, "BEGIN", "SET @n = (SELECT n FROM t WHERE id = 2 FOR UPDATE)")
		// These are never refused either, so the line outlasts the longest wait of a new statement.
		sleepers := make([]*sql.DB, 40)
		for i := range sleepers {
			sleepers[i] = k.Nodes[0].DB("d")
			execute(k.T, sleepers[i], "BEGIN", "SELECT n FROM t WHERE id = 3")
		}
		for _, db := range sleepers {
			k.sendOn(db, "SELECT SLEEP(2) FROM t WHERE id = 3")
		}
		patient := k.sendOn(bySelect, "UPDATE t SET n = @n + 1 WHERE id = 1")
		_, err := bySet.Exec("UPDATE t SET n = @n + 1 WHERE id = 2")
		k.succeeds(patient)
		require.NoError(k, err)
	})
}

func TestACommandAttachesToANightWhoseListingIsSlow(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.WriteFile("night/1.csv", "id,code,n\n1,a,1\n")
		const night = "IMPORT INTO t FROM 's3://files/night/*.csv' WITH label = 'night'"
		execute(k.T, k.db, night)
		go func() {
			for ; ; time.Sleep(moment) {
				k.StallObjects("night", true, 17*time.Second)
			}
		}()
		time.Sleep(moment)
		execute(k.T, k.db, night)
		_, err := sqlclient.Submit(k.Context(), k.db, sqlclient.Import{
			Table: "t", URLs: []string{"s3://files/night/*.csv"}, Options: map[string]string{"label": "night"},
		})
		require.NoError(k, err)
	})
}

func TestALoadDataThatSucceedsLeavesNoFailedJob(t *testing.T) {
	withHooks(t, func(k *ticking) {
		execute(k.T, k.db, "INSERT INTO t VALUES (1, 'a', 1)")
		pipe("2\ta\t2\n3\tc\t3\n")
		execute(k.T, k.db, "LOAD DATA LOCAL INFILE 'Reader::pipe' IGNORE INTO TABLE t")
		require.Equal(k, "1,a,1 3,c,3", k.rows())
		require.Empty(k, lines(k.T, k.db, "SHOW IMPORT JOBS WHERE state = 'failed'"))
		pipe("4\ta\t4\n")
		k.fails(k.send(0, "LOAD DATA LOCAL INFILE 'Reader::pipe' INTO TABLE t WITH label = 'a'"), "Duplicate")
		execute(k.T, k.db, "DELETE FROM t WHERE id = 3")
		require.Len(k, lines(k.T, k.db, "SHOW IMPORT JOBS WHERE state = 'failed'"), 1, "that of a statement which has failed")
	})
}

func TestTheQueueShowsAnUploadThatHoldsUpACorrection(t *testing.T) {
	withHooks(t, func(k *ticking) {
		file, rest := io.Pipe()
		mysql.RegisterReaderHandler("slow", func() io.Reader { return file })
		upload := k.run("LOAD DATA LOCAL INFILE 'Reader::slow' INTO TABLE t")
		time.Sleep(moment)
		correction := k.send(1, k.batch("1,a,1", "replace_where = 'n = 1'"))
		time.Sleep(3 * time.Second)
		require.Empty(k, k.rows())
		queue := lines(k.T, k.db, "SHOW IMPORT QUEUE")
		require.NoError(k, rest.Close())
		require.NoError(k, <-upload)
		k.succeeds(correction)
		require.Len(k, queue, 2)
		require.Contains(k, queue[0], "upload")
	})
}

// Every node keeps the names in memory for as long as the file waits.
func TestSendTakesNoMoreTablesThanAnImportCanHave(t *testing.T) {
	withHooks(t, func(k *ticking) {
		tables := make([]string, 20)
		for i := range tables {
			tables[i] = fmt.Sprint("t", i)
			execute(k.T, k.db, "CREATE TABLE "+tables[i]+" LIKE t")
		}
		pipe("")
		_, err := k.db.Exec("SEND LOCAL INFILE 'Reader::pipe' FOR TABLE " + strings.Join(tables, ", "))
		require.ErrorContains(k, err, "more than 16 tables")
	})
}
