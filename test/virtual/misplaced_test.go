//go:build testhooks

package virtual

import (
	"context"
	"database/sql/driver"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/knownbug"
)

// leaves is the check of a known bug that gives t the wrong rows.
func (k *ticking) leaves(wrong string) func() error {
	return func() error {
		if rows := k.rows(); rows != wrong {
			k.Log("the rows are", rows)
			return nil
		}
		return fmt.Errorf("the rows are %s", wrong)
	}
}

func TestACorrectionWhoseNodeStallsBrieflySparesALaterBatch(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,a,5", "")
		k.Pause(k.Nodes[0])
		correction := k.send(0, k.batch("9,fix,5", "replace_where = 'n = 5'"))
		later := k.send(1, k.batch("2,b,5", ""))
		time.Sleep(3 * moment)
		k.Heal()
		k.succeeds(correction)
		k.succeeds(later)
		knownbug.Open(k.T, "briefly-stalled-removal-takes-a-later-batch", k.leaves("9,fix,5"))
	})
}

func TestAnUploadInABusyNodesLineSparesALaterBatch(t *testing.T) {
	withFewTurns(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE other LIKE t")
		k.WriteFile("slow/rows.csv", "id\n1\n")
		k.StallObjects("slow", false, 3*time.Second)
		k.send(0, "IMPORT INTO other FROM 's3://files/slow/rows.csv'")
		pipe("1\tearly\t5\n")
		upload := k.run("LOAD DATA LOCAL INFILE 'Reader::pipe' REPLACE INTO TABLE t")
		time.Sleep(moment)
		k.succeeds(k.send(1, k.batch("1,late,5", replacing)))
		require.NoError(k, <-upload)
		require.Equal(k, "1,late,5", k.rows())
	})
}

func TestASmallDeleteThatRunsAgainTakesNoHalfOfATransaction(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,a,5", "")
		release := testhook.Set("before-prewrite")
		deletion := k.run("DELETE FROM t WHERE n = 5")
		time.Sleep(moment)
		testhook.LetOthersPass("before-prewrite")
		execute(k.T, k.db, "UPDATE t SET code = 'changed' WHERE id = 1") // so the first try loses
		k.load("2,whole,5", "")
		clerk := k.Nodes[1].DB("d")
		clerk.SetMaxOpenConns(1)
		execute(k.T, clerk, "BEGIN", "UPDATE t SET code = 'part' WHERE id = 2", "INSERT INTO t VALUES (3, 'rest', 5)", "COMMIT")
		release()
		require.NoError(k, <-deletion)
		knownbug.Open(k.T, "repeated-delete-takes-half-of-a-transaction", k.leaves("2,part,5"))
	})
}

func TestAReplacingCopyAndALaterCopyStoreTheirSourceOnce(t *testing.T) {
	withHooks(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE staging (n INT)", "DROP TABLE t", "CREATE TABLE t (id INT, code VARCHAR(8), n INT)")
		k.WriteFile("night.csv", "n\n5\n")
		execute(k.T, k.db, "IMPORT INTO staging FROM 'file://night.csv'")
		earlier := k.send(0, k.slowBatch("9,z,9", "replace_where = 'n = 9'", 5*time.Second))
		const copying = "IMPORT INTO t SET id = 1 FROM TABLE staging"
		replacement := k.send(1, copying+" WITH replace_where = 'n = 5'")
		later := k.send(2, copying)
		k.allSucceed([]outcome{earlier, later})
		k.fails(replacement, "reload")
		require.Equal(k, "1,5 9,z,9", k.rows())
	})
}

func TestANightAtACutOffNodeDoesNotLandBesideItsReplacement(t *testing.T) {
	withHooks(t, func(k *ticking) {
		session, err := k.db.Conn(k.Context())
		require.NoError(k, err)
		for _, other := range append(slices.Clone(k.Nodes[1:]), k.Meta) {
			k.Cut(k.Nodes[0], other)
		}
		night := make(chan error)
		go func() {
			_, err := session.ExecContext(k.Context(), k.batch("1,first,5", ""))
			night <- err
		}()
		time.Sleep(2 * time.Second)
		k.succeeds(k.send(1, k.batch("2,second,5", "replace_where = 'n = 5'")))
		k.Heal()
		k.Log("the night gave", <-night) // a refusal would be right
		knownbug.Open(k.T, "night-at-a-cut-off-node-lands-beside-its-replacement", k.leaves("1,first,5 2,second,5"))
	})
}

func TestADeleteOnAPausedNodeSparesALaterBatchIfItsClientSendsMore(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,a,5", "")
		var socket net.Conn
		config := k.Nodes[0].clientConfig("root", k.password, "d")
		dial := config.DialFunc
		config.DialFunc = func(ctx context.Context, network, addr string) (_ net.Conn, err error) {
			socket, err = dial(ctx, network, addr)
			return socket, err
		}
		connector, err := mysql.NewConnector(config)
		require.NoError(k, err)
		session, err := connector.Connect(k.Context())
		require.NoError(k, err)
		defer session.Close()
		time.Sleep(2 * time.Second)
		k.pauseFirst()
		ended := make(chan error)
		go func() {
			_, err := session.(driver.ExecerContext).ExecContext(k.Context(), "DELETE FROM t WHERE n = 5", nil)
			ended <- err
		}()
		time.Sleep(2 * time.Second)
		later := k.send(1, k.batch("2,b,5", ""))
		time.Sleep(8 * time.Second)
		_, err = socket.Write([]byte{23}) // the first byte of another TLS record
		require.NoError(k, err)
		time.Sleep(moment)
		k.Heal()
		k.succeeds(later)
		k.Log("the DELETE gave", <-ended) // a refusal would be right
		knownbug.Open(k.T, "paused-node-takes-a-later-batch-if-its-client-sends-more", k.leaves(""))
	})
}
