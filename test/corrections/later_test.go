package corrections

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/job"
	"bulkhead/test/testcluster"
)

// This file tests that nothing removes or overwrites the rows of an import that was sent after it.

var laterBatch = []string{"100,1,c100,later", "101,1,c101,later", "102,3,c102,later"}

// behindACorrection has rows 0 to 3 of night 1, and row 4 of night 2. A job on node 2 holds row 0 until finish.
func behindACorrection(f *fixture) (finish func()) {
	f.load("", night(1, 0, 4, "old"), night(2, 4, 5, "old"))
	held := f.Hook("before-publish", "node-2")
	corrected := f.through(2).begin(f.importing("on_duplicate = 'replace'", night(1, 0, 1, "old")))
	held.Reached()
	return func() {
		held.Release()
		require.NoError(f.t, <-corrected)
	}
}

// waiting sends a write to node 3, and returns once it has met a job's rows or become a job. It goes no further until finish.
func (f *fixture) waiting(statements ...string) (finish func() error) {
	met, claiming := f.Hook("after-meeting-a-job", "node-3"), f.Hook("before-claim", "node-3")
	last := len(statements) - 1
	written := f.session(3, statements[:last]...).begin(statements[last])
	require.Eventually(f.t, func() bool { return met.ReachedBy()+claiming.ReachedBy() != "" }, time.Minute, 5*time.Millisecond)
	return func() error {
		met.Release()
		claiming.Release()
		return <-written
	}
}

func TestAWriteThatWaitsLeavesALaterBatch(t *testing.T) {
	t.Parallel()
	left := []string{"4,2,c4,old"}
	changed := append(night(1, 0, 4, "changed"), left...)
	writes := map[string][]string{
		"DELETE FROM t":                 nil,
		"DELETE FROM t WHERE night = 1": left,
		"DELETE FROM t WHERE night = 1 ORDER BY id DESC LIMIT 4":                                     left,
		"DELETE FROM t WHERE night = 1 ORDER BY note, id LIMIT 4":                                    left,
		"DELETE FROM t WHERE night < (SELECT MAX(night) FROM t)":                                     left,
		"DELETE FROM t WHERE id < (SELECT MAX(id) FROM t)":                                           left,
		"DELETE FROM t WHERE id < (SELECT COUNT(*) - 1 FROM t)":                                      left,
		"DELETE t FROM t JOIN u ON u.id = t.night WHERE u.id = 1":                                    left,
		"DELETE a FROM t a JOIN t b ON b.night = a.night + 1":                                        left,
		"UPDATE t SET note = 'changed' WHERE night = 1":                                              changed,
		"UPDATE t SET note = 'changed' WHERE id IN (SELECT id FROM t WHERE night = 1) OR night = 3":  changed,
		"UPDATE t JOIN u ON u.id = t.night SET t.note = 'changed' WHERE t.night = u.id AND u.id = 1": changed,
	}
	for _, way := range []string{"transaction", "distribute-all", "divert-writes", "delete-as-job write-as-job"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			c := withHooks(t)
			for hook := range strings.FieldsSeq(way) {
				c.Hook(hook, "node-3")
			}
			if way == "distribute-all" { // which a node reads as it starts
				c.Stop("node-3")
				c.Restart("node-3")
			}
			for write, want := range writes {
				f := fixtureOn(t, c, parcels)
				f.exec("CREATE TABLE u (id INT PRIMARY KEY)")
				f.exec("INSERT INTO u VALUES (1), (2)")
				finishCorrection := behindACorrection(f)
				finishWrite := f.waiting(write)
				f.load("", laterBatch)
				finishCorrection()
				require.NoError(t, finishWrite(), write)
				require.Equal(t, slices.Concat(want, laterBatch), f.lines("SELECT * FROM t ORDER BY id"), write)
			}
		})
	}
}

// Row 4 is there before and after the later import, so no order of the two would remove the others.
func TestASubquerySeesARowThatALaterImportHasReplaced(t *testing.T) {
	t.Parallel()
	c := withHooks(t)
	for range 2 {
		f := fixtureOn(t, c, parcels)
		f.exec("INSERT INTO t VALUES (9000, 9, 'c9000', 'orphan')")
		f.load("", night(1, 0, 4, "old"), night(2, 4, 5, "old"))
		held := f.Hook("before-prewrite", "node-3")
		deleted := f.through(3).begin("DELETE FROM t WHERE night <> 2 AND night + 1 NOT IN (SELECT night FROM t)")
		held.Reached()
		f.load("on_duplicate = 'replace'", night(2, 4, 5, "later"), night(10, 5, 3000, "later"))
		f.exec("UPDATE t SET note = 'scanned' WHERE id = 9000")
		held.Release()
		require.NoError(t, <-deleted)
		f.holds(slices.Concat(night(1, 0, 4, "old"), night(2, 4, 5, "later"), night(10, 5, 3000, "later"))...)

		c.Hook("distribute-all", "node-3")
		c.Stop("node-3")
		c.Restart("node-3")
	}
}

func TestAWriteThatCannotLeaveALaterRowOutFails(t *testing.T) {
	t.Parallel()
	c := withHooks(t)
	for _, write := range [][]string{
		{"REPLACE INTO t VALUES (0, 1, 'c0', 'new'), (100, 1, 'c100', 'new')"},
		{"INSERT INTO t (id, night) VALUES (0, 1), (100, 1) ON DUPLICATE KEY UPDATE note = 'new'"},
		{"SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE", "DELETE FROM t WHERE night = 1"},
	} {
		f := fixtureOn(t, c, parcels)
		finishCorrection := behindACorrection(f)
		finishWrite := f.waiting(write...)
		f.load("", laterBatch)
		finishCorrection()
		err := finishWrite()
		require.Equal(t, 1213, testcluster.ErrorCode(err), write)
		require.ErrorContains(t, err, "sent after the statement")
		f.holds(slices.Concat(night(1, 0, 4, "old"), night(2, 4, 5, "old"), laterBatch)...)
	}
}

// A statement that has waited for a row runs again on a new snapshot.
func TestAStatementOfATransactionLeavesALaterBatch(t *testing.T) {
	for level, code := range map[string]int{"READ COMMITTED": 0, "REPEATABLE READ": 1213, "SERIALIZABLE": 1213} {
		f := newFixture(t, parcels)
		f.load("", night(1, 0, 2, "old"))
		holder := f.session(2, "BEGIN", "UPDATE t SET note = 'held' WHERE id = 0")
		writer := f.session(3, "SET SESSION TRANSACTION ISOLATION LEVEL "+level, "BEGIN")
		read := f.Hook("before-read-of-one-key", "node-3")
		deleted := writer.begin("DELETE FROM t WHERE id IN (0, 100)")
		read.Reached()
		f.load("", laterBatch)
		holder.exec("COMMIT")
		read.Release()
		require.Equal(t, code, testcluster.ErrorCode(<-deleted), level)
		writer.exec("COMMIT")
		want := slices.Concat([]string{"0,1,c0,held", "1,1,c1,old"}, laterBatch)
		if code == 0 {
			want = want[1:]
		}
		f.holds(want...)
	}
}

func TestAJobFromAQueryThatRunsAgainLeavesALaterBatch(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, diverting(t), parcels)
	f.load("", night(1, 0, 2, "old"))
	require.NoError(t, f.racing("DELETE FROM t WHERE night = 1", "after-claim", func(f *fixture) {
		f.exec("UPDATE t SET note = 'scanned' WHERE id = 0")
		f.load("", laterBatch)
		f.exec("UPDATE t SET id = 200, code = 'moved' WHERE id = 100")
	}))
	f.holds("101,1,c101,later", "102,3,c102,later", "200,1,moved,later")
}

func TestABackfillLeavesALaterBatch(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	f.Hook("write-as-job", "node-1")
	f.Hook("backfill-any-rows", "node-1")
	f.load("", night(1, 0, 2, "old"))
	require.NoError(t, f.racing("UPDATE t SET night = night * 100", "before-rewrite-turn", func(f *fixture) {
		f.load("", laterBatch)
		f.load("on_duplicate = 'replace'", night(1, 1, 2, "later"))
		f.exec("INSERT INTO t VALUES (2, 1, 'c2', 'inserted')")
		f.exec("UPDATE t SET note = 'scanned' WHERE id = 102")
	}))
	require.Equal(t, []string{"succeeded"}, f.jobs("rewrite"))
	f.holds("0,100,c0,old", "1,1,c1,later", "2,100,c2,inserted", "100,1,c100,later", "101,1,c101,later", "102,3,c102,scanned")
}

func TestWritersNeedNotKeepOffALaterBatch(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	finish := behindADelete(f)
	f.load("", laterBatch)
	require.NoError(t, f.commit("UPDATE t SET note = 'scanned' WHERE id = 100", "DELETE FROM t WHERE id = 101"))
	require.Equal(t, 1213, testcluster.ErrorCode(f.commit("UPDATE t SET note = 'scanned' WHERE id = 1")))
	finish()
	f.holds("5,2,c5,old", "100,1,c100,scanned", "102,3,c102,later")
}

func TestACorrectionKeepsTheRowsOfALaterImport(t *testing.T) {
	t.Parallel()
	c := withHooks(t)
	input := []string{"0,1,c0,new", "100,1,c100,new", "200,1,c200,new"}
	kept := slices.Concat(input[:1], laterBatch, input[2:])
	for options, want := range map[string]struct {
		counts string
		rows   []string
	}{
		"on_duplicate = 'replace'":                              {"2 1 1 0", slices.Insert(slices.Clone(kept), 1, "1,1,c1,old")},
		"on_duplicate = 'replace', replace_where = 'night = 1'": {"2 0 1 2", kept},
		"replace_where = 'night = 1'":                           {"error 1062", slices.Concat(night(1, 0, 2, "old"), laterBatch)},
	} {
		for _, source := range []string{"files", "table"} {
			f := fixtureOn(t, c, parcels)
			f.load("", night(1, 0, 2, "old"))
			statement := f.importing(options, input)
			if source == "table" {
				f.exec("CREATE TABLE staging LIKE t")
				f.exec(strings.Replace(f.importing("", input), "INTO t", "INTO staging", 1))
				statement = "IMPORT INTO t FROM TABLE staging WITH " + options
			}
			err := f.racing(statement, "before-claim", func(f *fixture) { f.load("", laterBatch) })
			got := fmt.Sprint("error ", testcluster.ErrorCode(err))
			if err == nil {
				query := "SHOW IMPORT JOBS WHERE database_name = '%s' AND duplicate_rows > 0"
				got = counts(f.query(fmt.Sprintf(query, f.database)).Records("")[0])
			}
			require.Equal(t, want.counts, got, statement)
			f.holds(want.rows...)
		}
	}
}

func TestAReplacementLeavesALaterBatch(t *testing.T) {
	t.Parallel()
	c := withHooks(t)
	for _, step := range []string{"before-plan", "before-claim", "after-claim", "before-publish"} {
		f := fixtureOn(t, c, parcels)
		f.load("", night(1, 0, 2, "old"))
		replacing := f.importing("replace_where = 'night = 1'", night(1, 1, 3, "new"))
		require.NoError(t, f.racing(replacing, step, func(f *fixture) { f.load("", laterBatch) }))
		f.holds(append(night(1, 1, 3, "new"), laterBatch...)...)
	}
}

// A LOAD DATA falls back to a transaction if a job would not do, and is an import all the same.
func TestALoadThatRunsAsATransactionIsAnImport(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	f.exec("CREATE USER loader IDENTIFIED BY 'secret'") // who may start no job
	f.exec("GRANT INSERT, DELETE ON " + f.database + ".t TO loader")
	loader := *f
	loader.db = f.as("loader:secret")

	finishCorrection := behindACorrection(f)
	finishWrite := f.waiting("DELETE FROM t WHERE night = 1")
	require.EqualValues(t, 3, loader.exec(f.loading("", laterBatch...)))
	finishCorrection()
	require.NoError(t, finishWrite())
	f.holds(append(night(2, 4, 5, "old"), laterBatch...)...)

	require.NoError(t, loader.racing(f.loading("REPLACE", "4,2,c4,earlier", "5,2,c5,earlier"), "before-prewrite", func(*fixture) {
		f.through(2).load("on_duplicate = 'replace'", night(2, 4, 5, "later"))
	}))
	f.Hook("delete-as-job")
	require.EqualValues(t, 2, f.exec("DELETE FROM t WHERE night = 1"))
	f.holds("4,2,c4,later", "5,2,c5,earlier", "102,3,c102,later")
}

func TestALoadThatRunsAsATransactionWaitsAsAnImportWould(t *testing.T) {
	t.Parallel()
	c := withHooks(t)
	for earlier, how := range map[string]string{"TRUNCATE t": "", "DELETE FROM t": "", "DELETE FROM t WHERE id >= 0": "IGNORE"} {
		for _, mayStartJobs := range []bool{true, false} {
			f := fixtureOn(t, c, parcels)
			loader := *f
			if !mayStartJobs {
				f.exec("CREATE USER " + f.database + " IDENTIFIED BY 'secret'")
				f.exec("GRANT INSERT ON " + f.database + ".t TO " + f.database)
				loader.db = f.as(f.database + ":secret")
			}
			finishCorrection := behindACorrection(f)
			removed := f.through(3).begin(earlier)
			f.awaitRow("SHOW IMPORT QUEUE")
			loaded := loader.begin(f.loading(how, "1,1,c1,later", "100,1,c100,later"))
			time.Sleep(2 * job.TriedWait)
			finishCorrection()
			require.NoError(t, <-removed)
			require.NoError(t, <-loaded, earlier)
			f.holds("1,1,c1,later", "100,1,c100,later")
		}
	}
}

func TestASerializableJobFailsIfItWouldLeaveAnImportedRow(t *testing.T) {
	t.Parallel()
	c := withHooks(t)
	for _, hook := range []string{"delete-as-job", "write-as-job", "backfill-any-rows"} {
		c.Hook(hook, "node-1")
	}
	for _, write := range []string{"DELETE FROM t WHERE night = 1", "UPDATE t SET note = 'changed' WHERE night = 1"} {
		for _, step := range []string{"before-claim", "after-claim", "before-publish"} {
			for imported, want := range map[string]string{"9,1,c9,later": "1213 [2]", "9,2,c9,later": "0 [0]"} {
				f := fixtureOn(t, c, parcels)
				f.load("", night(1, 0, 2, "old"))
				err := f.session(1, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE").racing(write, step, func(f *fixture) {
					f.load("", []string{imported})
				})
				got := fmt.Sprint(testcluster.ErrorCode(err), " ", f.lines("SELECT COUNT(*) FROM t WHERE note = 'old'"))
				require.Equal(t, want, got, "%s, %s, %s: %v", write, step, imported, err)
			}
		}
	}
}
