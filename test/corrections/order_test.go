package corrections

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// sendBatch returns once a batch of night 2 has ended or waits. Its result waits for its success.
func (f *fixture) sendBatch() (await func()) {
	id := f.query(f.importing("detached", night(2, 100, 102, "later"))).Records("")[0]["job_id"]
	job := fmt.Sprintf("SHOW IMPORT JOBS WHERE job_id = %s AND ", id)
	require.Eventually(f.t, func() bool {
		isBatch := func(waiter map[string]string) bool { return waiter["job_id"] == id }
		return len(f.lines(job+"state <> 'running'")) > 0 || slices.ContainsFunc(f.query("SHOW IMPORT QUEUE").Records(""), isBatch)
	}, time.Minute, 10*time.Millisecond)
	return func() { f.awaitRow(job + "state = 'succeeded'") }
}

func TestAReplacementThatIsListingLeavesALaterBatch(t *testing.T) {
	t.Parallel()
	c := withHooks(t)
	for _, isJoint := range []bool{false, true} {
		f := fixtureOn(t, c, parcels)
		f.exec("CREATE TABLE u LIKE t")
		f.load("", night(2, 0, 5, "old"))
		statement := f.importing("replace_where = 'night = 2'", night(2, 0, 1, "new"))
		if isJoint {
			statement += " ALSO INTO u" + f.importing("", night(2, 0, 1, "new"))[len("IMPORT INTO t"):]
		}
		listing := f.Hook("before-plan", "node-2")
		replaced := f.through(2).begin(statement)
		listing.Reached()
		f.exec("CREATE INDEX meanwhile ON t (night, id)")
		f.exec("ALTER TABLE t COMMENT 'meanwhile'")
		awaitBatch := f.sendBatch()
		listing.Release()
		require.NoError(t, <-replaced)
		awaitBatch()
		f.holds("0,2,c0,new", "100,2,c100,later", "101,2,c101,later")
	}
}

// behindADelete has night 1, which a job is deleting until finish, and one row of night 2.
func behindADelete(f *fixture) (finish func()) {
	f.load("", night(1, 0, 5, "old"), night(2, 5, 6, "old"))
	asJob, claimed := f.Hook("delete-as-job", "node-2"), f.Hook("after-claim", "node-2")
	deleted := f.through(2).begin("DELETE FROM t WHERE night = 1")
	claimed.Reached()
	asJob.Release()
	return func() {
		claimed.Release()
		require.NoError(f.t, <-deleted)
	}
}

func TestAWriteThatWaitsForAJobLeavesALaterBatch(t *testing.T) {
	t.Parallel()
	c := withHooks(t)
	for _, way := range []string{"transaction", "job-is-quicker", "divert-writes"} {
		for write, left := range map[string][]string{
			"DELETE FROM t": nil,
			"DELETE FROM t WHERE night IN (SELECT 1 UNION SELECT 2)": nil,
			"UPDATE t SET note = 'changed'":                          {"5,2,c5,changed"},
		} {
			t.Run(way+"/"+write, func(t *testing.T) {
				f := fixtureOn(t, c, parcels)
				finish := behindADelete(f)
				defer f.Hook(way, "node-3").Release()
				waiting := f.Hook("after-meeting-a-job", "node-3")
				written := f.through(3).begin(write)
				waiting.Reached()
				awaitBatch := f.sendBatch()
				finish()
				waiting.Release()
				require.NoError(t, <-written)
				awaitBatch()
				f.holds(append(left, "100,2,c100,later", "101,2,c101,later")...)
			})
		}
	}
}

func TestAWriteOfOneRowThatWaitsForAJobHoldsUpNoBatch(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	finish := behindADelete(f)
	waiting := f.Hook("after-meeting-a-job", "node-3")
	written := f.through(3).begin("DELETE FROM t WHERE id = 1")
	waiting.Reached()
	f.sendBatch()()
	finish()
	waiting.Release()
	require.NoError(t, <-written)
}

func TestAWriteThatGivesUpWaitingForAJobLeavesTheQueue(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	finish := behindADelete(f)
	err := f.session(3, "SET innodb_lock_wait_timeout = 1").try("DELETE FROM t")
	require.Equal(t, 1213, testcluster.ErrorCode(err))
	f.sendBatch()()
	finish()
}
