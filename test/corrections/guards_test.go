package corrections

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// racing has a rival act while a write is at a step, and returns the write's error.
func (f *fixture) racing(write, step string, rival func(*fixture)) error {
	held := f.Hook(step, "node-1")
	done := f.begin(write)
	held.Reached()
	rival(f.through(2))
	held.Release()
	return <-done
}

func TestWhatTheGuardsOfAStatementStop(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Hooks: true, Mutable: true, Shards: 4})
	const copying, serializable = "INSERT INTO t (id, night) SELECT id + 10, night FROM t", "SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE"
	for _, test := range []struct {
		guard, hook, with, without string
		script                     func(*fixture) any
	}{
		{"no-serializable-copy", "job-is-quicker", "[]", "[succeeded]", func(f *fixture) any {
			f.session(1, serializable, copying)
			return f.jobs("insert")
		}},
		{"no-refusal-of-locking-reads", "job-is-quicker", "[]", "[succeeded]", func(f *fixture) any {
			f.exec(copying + " FOR SHARE")
			return f.jobs("insert")
		}},
		{"no-second-try-after-a-new-duplicate", "divert-writes", "0", "1062", func(f *fixture) any {
			return testcluster.ErrorCode(f.racing(copying+" WHERE id + 10 NOT IN (SELECT id FROM t)", "after-diversion", func(f *fixture) {
				f.exec("INSERT INTO t (id, night) VALUES (11, 1)")
			}))
		}},
		{"no-hiding-of-later-rows", "divert-writes", "0", "1213", func(f *fixture) any {
			return testcluster.ErrorCode(f.racing("DELETE FROM t WHERE night = 1", "after-claim", func(f *fixture) {
				f.exec("UPDATE t SET note = 'scanned'")
				f.load("", laterBatch)
			}))
		}},
		{"no-refusal-of-later-rows", "job-is-quicker", "[later]", "[new]", func(f *fixture) any {
			_ = f.racing("REPLACE INTO t VALUES (1, 1, 'c1', 'new')", "before-prewrite", func(f *fixture) {
				f.load("on_duplicate = 'replace'", night(1, 1, 2, "later"))
			})
			return f.lines("SELECT note FROM t")
		}},
		{"no-line-for-a-job", "delete-as-job", "[later]", "[]", func(f *fixture) any {
			require.NoError(f.t, f.racing("DELETE FROM t", "before-claim", func(f *fixture) { f.load("", night(1, 2, 3, "later")) }))
			return f.lines("SELECT note FROM t")
		}},
		{"no-line-for-on-duplicate", "job-is-quicker", "[later]", "[new]", func(f *fixture) any {
			require.NoError(f.t, f.racing(f.importing("on_duplicate = 'replace'", night(1, 1, 2, "new")), "before-claim", func(f *fixture) {
				f.load("on_duplicate = 'replace'", night(1, 1, 2, "later"))
			}))
			return f.lines("SELECT note FROM t")
		}},
		{"no-wait-for-takers", "delete-as-job", "[later]", "[]", func(f *fixture) any {
			var finish func() string
			require.NoError(f.t, f.racing("DELETE FROM t", "before-claim", func(f *fixture) {
				_, finish = f.sendBatch("on_duplicate = 'skip'", night(1, 1, 2, "later"))
			}))
			finish()
			return f.lines("SELECT note FROM t")
		}},
		{"no-order-of-ids", "job-is-quicker", "[1 2 9]", "[9 10 11]", func(f *fixture) any {
			f.exec("DROP TABLE t")
			f.exec("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)")
			f.exec(f.loading("", `\N`, `\N`, "9"))
			return f.lines("SELECT id FROM t ORDER BY id")
		}},
		{"no-order-of-replacements", "job-is-quicker", "[5]", "[1 5]", func(f *fixture) any {
			f.exec(f.loading("REPLACE", "5,1,c1,first", "5,1,c5,second"))
			return f.lines("SELECT id FROM t ORDER BY id")
		}},
		{"no-restored-variables", "job-is-quicker", "[2]", "[3]", func(f *fixture) any {
			waiter := f.session(1, "SET @v = 0", "BEGIN", "SELECT id FROM t WHERE id = 9")
			require.NoError(f.t, f.through(2).commit("UPDATE t SET night = 2 WHERE id = 1"))
			waiter.exec("SELECT @v + night INTO @v FROM t WHERE id = 1 FOR UPDATE")
			waiter.exec("COMMIT")
			return waiter.lines("SELECT @v")
		}},
	} {
		t.Run(test.guard, func(t *testing.T) {
			c := c.For(t)
			defer c.Hook(test.hook, "node-1").Release()
			run := func() string {
				f := fixtureOn(t, c, parcels)
				f.exec("INSERT INTO t VALUES (1, 1, 'c1', 'old')")
				return fmt.Sprint(test.script(f))
			}
			require.Equal(t, test.with, run())
			defer c.Hook(test.guard).Release()
			require.Equal(t, test.without, run())
		})
	}
}
