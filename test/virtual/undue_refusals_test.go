//go:build testhooks

package virtual

import (
	"context"
	"database/sql"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/knownbug"
)

// These tests have statements that are a little late, or run again, as on any busy node.

func (k *ticking) countRows() (count int) {
	require.NoError(k, k.db.QueryRow("SELECT COUNT(*) FROM t").Scan(&count))
	return count
}

func TestABurstOfLateCorrectionsIsNotRefused(t *testing.T) {
	const burst = 60
	withHooks(t, func(k *ticking) {
		db := k.Nodes[0].DB("d")
		ended, start := make(chan error, burst), make(chan struct{})
		for i := range burst {
			session, err := db.Conn(k.Context())
			require.NoError(k, err)
			text := k.batch(fmt.Sprintf("%d,fix%d,5", i+1, i), replacing)
			go func() {
				defer session.Close()
				<-start
				_, err := session.ExecContext(k.Context(), text)
				ended <- err
			}()
		}
		time.Sleep(time.Second)
		k.pauseFirst()
		close(start)
		time.Sleep(moment)
		k.succeeds(k.send(1, k.batch("1,later,5", replacing+", detached")))
		k.Heal()
		for range burst {
			require.NoError(k, <-ended)
		}
		require.Equal(k, burst, k.countRows())
	})
}

const swapOfT = "RENAME TABLE t TO old, fresh TO t"

func TestASwapThatIsALittleLateIsNotRefused(t *testing.T) {
	onBothPaths(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
		require.NoError(k, k.sendThrough(k.pauseFirst, 2*moment+moment/4, swapOfT, k.batch("2,b,5", "")))
	})
}

func TestASwapThatIsALittleLateLeavesALaterBatchToTheNewTable(t *testing.T) {
	withHooks(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
		require.NoError(k, k.sendThrough(k.pauseFirst, 2*moment+moment/4, swapOfT, k.batch("2,b,5", "")))
		knownbug.Open(k.T, "slightly-late-rename-takes-a-later-batch-along", k.leaves(""))
	})
}

func TestASwapThatStallsForLongerTakesNoLaterBatch(t *testing.T) {
	for name, fault := range map[string]func(*ticking){"pause": (*ticking).pauseFirst, "cut": func(k *ticking) { k.Cut(k.Nodes[0], k.Meta) }} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
				require.ErrorContains(k, k.sendThrough(func() { fault(k) }, 3*moment, swapOfT, k.batch("2,b,5", "")), "sent after")
				require.Equal(k, "2,b,5", k.rows())
			})
		})
	}
}

func TestATruncateThatIsALittleLateIsNotRefused(t *testing.T) {
	withHooks(t, func(k *ticking) {
		err := k.sendThrough(k.pauseFirst, 2*moment+moment/4, "TRUNCATE t", k.batch("2,b,5", ""))
		require.Equal(k, "2,b,5", k.rows())
		knownbug.Open(k.T, "late-truncate-is-refused-beside-a-feed", func() error { return err })
	})
}

func TestARepeatedDeleteIsNotRefusedForAnUpdateOfLaterRowsAlone(t *testing.T) {
	rows := func(first, count int) (all []string) {
		for id := first; id < first+count; id++ {
			all = append(all, fmt.Sprintf("%d,c%d,5", id, id))
		}
		return all
	}
	for _, c := range []struct{ earlier, later int }{{200, 2}, {2, 200}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load(strings.Join(rows(1, c.earlier), " "), "")
				release := testhook.Set("before-prewrite")
				deletion := k.run("DELETE FROM t WHERE n = 5")
				time.Sleep(moment)
				testhook.LetOthersPass("before-prewrite")
				execute(k.T, k.db, "UPDATE t SET code = 'changed' WHERE id = 1") // so the first try loses
				k.load(strings.Join(rows(1000, c.later), " "), "")
				execute(k.T, k.db, "UPDATE t SET code = CONCAT(code, '!') WHERE id >= 1000")
				release()
				require.NoError(k, <-deletion)
				require.Equal(k, c.later, k.countRows())
			})
		})
	}
}

// lateImports are the kinds that go straight to the queue. Each brings the row 1,a,5.
var lateImports = map[string]func(*ticking) string{
	"job":           func(k *ticking) string { return k.batch("1,a,5", "skip_loaded") },
	"replace_where": func(k *ticking) string { return k.batch("1,a,5", "replace_where = 'n = 5'") },
	"upload":        func(k *ticking) string { return k.loadData("1,a,5", "") },
	"joint": func(k *ticking) string {
		return k.batch("1,a,5", "") + strings.Replace(k.batch("3,c,5", ""), "IMPORT INTO t", " ALSO INTO fresh", 1)
	},
}

func TestAnImportThatIsALittleLateFollowsATruncateThatHasPassedIt(t *testing.T) {
	for name, text := range lateImports {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
				require.NoError(k, k.sendThrough(k.pauseFirst, 2*moment+moment/4, text(k), "TRUNCATE t"))
				require.Equal(k, "1,a,5", k.rows())
			})
		})
	}
}

// heldImport waits before its write to the catalog.
func (k *ticking) heldImport(text string) (ended <-chan error, release func()) {
	release = testhook.Set("before-catalog-write")
	ended = k.run(text)
	time.Sleep(moment)
	testhook.LetOthersPass("before-catalog-write")
	return ended, release
}

func TestACorrectionThatATruncateHasPassedSparesALaterBatch(t *testing.T) {
	withHooks(t, func(k *ticking) {
		ended, release := k.heldImport(lateImports["replace_where"](k))
		execute(k.T, k.db, "TRUNCATE t")
		k.succeeds(k.send(1, k.batch("2,b,5", "")))
		release()
		require.ErrorContains(k, <-ended, "accepted before this import")
		require.Equal(k, "2,b,5", k.rows())
	})
}

func TestAReplacementWaitsForAJointImportWhoseWriteIsLate(t *testing.T) {
	withHooks(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
		ended, release := k.heldImport(lateImports["joint"](k))
		replacement := k.send(1, k.batch("2,b,5", "replace_where = 'n = 5'"))
		time.Sleep(3 * moment)
		release()
		require.NoError(k, <-ended)
		k.succeeds(replacement)
		require.Equal(k, "2,b,5", k.rows())
	})
}

// halving sends each write in two segments, as a network does with a long one.
type halving struct{ net.Conn }

func (c halving) Write(p []byte) (int, error) {
	first, err := c.Conn.Write(p[:len(p)/2])
	if err != nil {
		return first, err
	}
	second, err := c.Conn.Write(p[first:])
	return first + second, err
}

func TestALongCorrectionOnANodeThatStallsIsNotRefused(t *testing.T) {
	withHooks(t, func(k *ticking) {
		config := k.Nodes[0].clientConfig("root", k.password, "d")
		dial := config.DialFunc
		config.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			return halving{conn}, err
		}
		connector, err := mysql.NewConnector(config)
		require.NoError(k, err)
		db := sql.OpenDB(connector)
		defer db.Close()
		session, err := db.Conn(k.Context())
		require.NoError(k, err)
		defer session.Close()
		time.Sleep(2 * time.Second)
		k.pauseFirst()
		time.Sleep(moment)
		ended := make(chan error, 1)
		go func() {
			_, err := session.ExecContext(k.Context(), k.batch("1,fix,5", replacing))
			ended <- err
		}()
		time.Sleep(moment)
		later := k.send(1, k.batch("2,b,5", ""))
		k.Heal()
		k.succeeds(later)
		require.NoError(k, <-ended)
	})
}
