//go:build testhooks

package virtual

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/storage/txn"
)

// pipe returns a LOAD DATA whose file can be read only once, and what is left of that.
func pipe(content string) (statement string, left func() int) {
	stream := strings.NewReader(content)
	mysql.RegisterReaderHandler("pipe", func() io.Reader { return stream })
	return "LOAD DATA LOCAL INFILE 'Reader::pipe' INTO TABLE t", stream.Len
}

func TestAFailedUploadEndsItsStatement(t *testing.T) {
	withHooks(t, func(k *ticking) {
		load, _ := pipe("1\ta\t1\n" + strings.Repeat(strings.Repeat("x", 1<<20)+"\n", txn.UsualSize>>20+1))
		release := testhook.Set("disk-full")
		_, err := k.db.Exec(load)
		release()
		require.ErrorContains(k, err, "1021")
	})
}

func TestOnlyAnImportThatHasDoneNothingIsRefusedForOverload(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.db.SetMaxOpenConns(1)
		defer k.db.SetMaxOpenConns(0)
		hasRoom := testhook.Set("loader-is-full")
		k.fails(k.send(1, k.batch("1,a,1", "")), "1297")

		load, left := pipe("2\tb\t2\n")
		_, err := k.db.Exec(load)
		require.ErrorContains(k, err, "1297")
		require.NotZero(k, left())

		execute(k.T, k.db, "BEGIN", "INSERT INTO t VALUES (3, 'c', 3)", k.batch("4,d,4", ""))
		execute(k.T, k.db, "BEGIN", k.batch("5,e,5", ""))
		mysql.RegisterReaderHandler("sent", func() io.Reader { return strings.NewReader("id,code,n\n6,f,6\n") })
		hasRoom()
		execute(k.T, k.db, "SEND LOCAL INFILE 'Reader::sent' AS 'sent.csv' FOR TABLE t")
		time.AfterFunc(time.Second, testhook.Set("loader-is-full"))
		execute(k.T, k.db, "IMPORT INTO t FROM 'local://sent.csv'")

		mysql.RegisterReaderHandler("late", func() io.Reader {
			time.AfterFunc(time.Second, testhook.Set("loader-is-full"))
			return strings.NewReader("7\tg\t7\n")
		})
		execute(k.T, k.db, "LOAD DATA LOCAL INFILE 'Reader::late' INTO TABLE t")
		require.Equal(k, "3,c,3 4,d,4 5,e,5 6,f,6 7,g,7", k.rows())
	}, "always-group")
}
