package corrections

import (
	"fmt"
	"strings"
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
		{"no-wait-for-corrections", "job-is-quicker", "[2,later]", "[1,old]", func(f *fixture) any {
			var finish func() string
			require.NoError(f.t, f.racing(f.importing("on_duplicate = 'replace'", night(1, 1, 2, "old")), "before-claim", func(f *fixture) {
				_, finish = f.sendBatch(updating, night(2, 1, 2, "later"))
			}))
			finish()
			return f.lines("SELECT night, note FROM t")
		}},
		{"no-wait-for-a-backfill", "write-as-job", "[later]", "[later+]", func(f *fixture) any {
			defer f.Hook("backfill-any-rows", "node-1").Release()
			var finish func() string
			require.NoError(f.t, f.racing("UPDATE t SET note = CONCAT(note, '+')", "after-claim", func(f *fixture) {
				_, finish = f.sendBatch(updating, night(2, 1, 2, "later"))
			}))
			finish()
			return f.lines("SELECT note FROM t")
		}},
		{"no-refusal-of-passed-corrections", "always-group", "1213 [later]", "0 [new]", func(f *fixture) any {
			defer f.Hook("no-wait-for-unrecorded-batches").Release() // as if the batch's node were silent
			batch := strings.Replace(f.importing("on_duplicate = 'replace'", night(1, 1, 2, "new")), "*.csv", "0000.csv", 1)
			held := f.Hook("before-group")
			done := f.begin(batch)
			held.Reached()
			f.update("id,note\n1,later")
			held.Release()
			return fmt.Sprint(testcluster.ErrorCode(<-done), " ", f.lines("SELECT note FROM t"))
		}},
		{"no-kept-ticket", "delete-as-job", "[2,new]", "[1,new]", func(f *fixture) any {
			require.NoError(f.t, f.racing("UPDATE t SET night = night + 1 WHERE id = 1", "before-prewrite", func(f *fixture) {
				f.update("id,note\n1,new")
			}))
			return f.lines("SELECT night, note FROM t")
		}},
		{"no-refusal-of-half-an-import", "always-group", "1213 [1 2 3]", "0 [1 3]", func(f *fixture) any {
			f.exec("INSERT INTO t (id, night) VALUES (2, 9)")
			err := f.racing("DELETE FROM t WHERE night NOT IN (SELECT id FROM (SELECT id FROM t) AS parents)", "before-prewrite", func(f *fixture) {
				f.update("id,night\n2,3\n3,1")
			})
			return fmt.Sprint(testcluster.ErrorCode(err), " ", f.lines("SELECT id FROM t ORDER BY id"))
		}},
		{"no-refusal-of-lacking-reads", "job-is-quicker", "[old]", `[\N]`, func(f *fixture) any {
			_ = f.try(f.sending("SET note = CONCAT(note, '+')", updating, "a.csv", "id\n1"))
			return f.lines("SELECT note FROM t")
		}},
		{"wrongly-merged", "job-is-quicker", "[2,c1,old]", "[1,c1,old]", func(f *fixture) any {
			_ = f.try(f.sending("", updating, "a.csv", "id,night\n1,2"))
			return f.lines("SELECT night, code, note FROM t")
		}},
		{"unmerged-row", "job-is-quicker", "[20]", "[1]", func(f *fixture) any {
			_ = f.try(f.importing(updating, night(2, 1, 21, "new")))
			return f.lines("SELECT COUNT(*) FROM t")
		}},
		{"no-wait-for-takers", "delete-as-job", "0 [later]", "1213 [old]", func(f *fixture) any { // the record of skips then refuses the DELETE
			var finish func() string
			err := f.racing("DELETE FROM t", "before-claim", func(f *fixture) {
				_, finish = f.sendBatch("on_duplicate = 'skip'", night(1, 1, 2, "later"))
			})
			finish()
			return fmt.Sprint(testcluster.ErrorCode(err), " ", f.lines("SELECT note FROM t"))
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
		{"no-safe-updates-for-jobs", "delete-as-job", "[1]", "[]", func(f *fixture) any {
			careful := f.session(1, "SET sql_safe_updates = 1")
			_, _ = careful.db.ExecContext(f.t.Context(), "DELETE FROM t WHERE note = 'old'") // the rows tell
			return f.lines("SELECT id FROM t")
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
