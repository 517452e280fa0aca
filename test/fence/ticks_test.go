package fence

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

var allNodes = []string{"node-1", "node-2", "node-3"}

type awaited = func() (map[string]string, error)

func startGrouping(t *testing.T) *fixture {
	f := start(t, testcluster.Options{}, 0)
	f.Hook("always-group")
	return f
}

func (f *fixture) logged(text string) (times int) {
	for _, node := range allNodes {
		times += strings.Count(f.Log(node), text)
	}
	return times
}

// asJob gives a batch an option with which it is a job before it joins a tick. Those that are not are in test/virtual.
func asJob(statement string) string {
	if strings.Contains(statement, " WITH ") {
		return statement + ", skip_loaded"
	}
	return statement + " WITH skip_loaded"
}

// queueUp sends each statement to the next of some nodes, and returns once all wait for one tick. The hook holds that.
func (f *fixture) queueUp(nodes []int, statements ...string) (held *testcluster.Hook, all []awaited) {
	f.t.Helper()
	const waiting = "waiting for a tick"
	held, before := f.Hook("before-group"), f.logged(waiting)
	for i, statement := range statements {
		all = append(all, f.on(nodes[i%len(nodes)]).background(asJob(statement)))
		require.Eventually(f.t, func() bool { return f.logged(waiting) > before+i }, time.Minute, 10*time.Millisecond)
	}
	return held, all
}

func (f *fixture) together(statements ...string) []awaited {
	f.t.Helper()
	held, all := f.queueUp([]int{1, 2, 3}, statements...)
	held.Release()
	return all
}

func TestBatchesThatAreLoadedAsOneStayJobsOfTheirOwn(t *testing.T) {
	f := startGrouping(t)
	first, last := []row{newRow(1), newRow(9)}, []row{newRow(20), newRow(21), newRow(22)}
	middle := f.batch(newRow(19), newRow(10), newRow(15))
	labelled := f.batch(last...) + " WITH label = 'last'"
	all := f.together(f.batch(first...), middle, labelled)
	for i, rows := range []string{"2", "3", "3"} {
		require.Equal(t, rows, succeeds(t, all[i])["rows"])
	}
	require.Eventually(t, func() bool { return f.logged(`"members":3`) == 1 }, time.Minute, 10*time.Millisecond)
	listed, err := testcluster.Query(t.Context(), f.db, "SHOW IMPORT JOBS")
	require.NoError(t, err)
	require.Len(t, listed.Rows, 3)

	require.Equal(t, "3", succeeds(t, f.background(asJob(labelled)))["job_id"])
	require.Equal(t, "1", succeeds(t, f.background(middle+" WITH skip_loaded"))["skipped_files"])
	unguarded := f.Hook("no-keys-of-an-undone-member")
	_, err = f.job("UNDO IMPORT JOB 2")
	require.ErrorContains(t, err, "added 3 rows and removed 0, but 8 and 0 were found")
	unguarded.Release()
	f.exec("UPDATE t SET zone = 2 WHERE id = 9")
	first[1].zone = 2
	f.exec("UNDO IMPORT JOB 2")
	f.rows = slices.Concat(first, last)
	f.requireLoaded()
}

func TestEachMemberOfAGroupFailsByItself(t *testing.T) {
	f := startGrouping(t)
	twins := [][]row{{newRow(10), {11, "wanted", "a", 1}}, {newRow(20), {21, "wanted", "b", 1}}}
	all := f.together(f.batch(twins[0]...), f.batch(twins[1]...), f.batch(newRow(30)))
	for i, twin := range twins {
		if _, err := all[i](); err == nil {
			f.rows = append(f.rows, twin...)
		} else {
			requireCode(t, 1062, err)
		}
	}
	require.Len(t, f.rows, 2)
	succeeds(t, all[2])

	all = f.together(f.batch(newRow(40), row{41, "code30", "c", 1}), f.batch(newRow(50)))
	_, err := all[0]()
	requireCode(t, 1062, err)
	succeeds(t, all[1])
	f.rows = append(f.rows, newRow(30), newRow(50))
	f.requireLoaded()
}

func TestAGroupLeavesARivalToItsMembers(t *testing.T) {
	f, held, night := heldNight(t, "before-contend")
	f.Hook("always-group")
	queued, all := f.queueUp([]int{2, 3}, f.batch(row{5000, f.rows[0].code, "rival", 1}), f.batch(newRow(5001)))
	queued.Release()
	succeeds(t, all[1])
	f.awaitWait("2", "1")
	held.Release()
	succeeds(t, night)
	_, err := all[0]()
	requireCode(t, 1062, err)
	f.rows = append(f.rows, newRow(5001))
	f.requireLoaded()
}

func TestAGroupThatIgnoredItsRivalsWouldLoadAValueTwice(t *testing.T) {
	f, held, night := heldNight(t, "before-contend")
	f.Hook("always-group")
	f.Hook("no-rivals-of-a-group")
	f.on(2).exec(f.batch(row{5000, f.rows[0].code, "rival", 1}))
	held.Release()
	succeeds(t, night)
	require.Equal(t, len(f.rows)+1, f.rowsIn("t"))
}

func TestAMemberThatIsCancelledLeavesNoRow(t *testing.T) {
	f := startGrouping(t)
	staged := f.Hook("before-group-publish")
	all := f.together(f.batch(newRow(1)), f.batch(newRow(2)))
	staged.Reached()
	requireCode(t, 1205, f.impatient("ALTER TABLE t COMMENT 'too early'"))
	f.exec("CANCEL IMPORT JOB 1")
	staged.Release()
	succeeds(t, all[1])
	f.rows = []row{newRow(2)}
	f.requireLoaded()
	f.exec("ALTER TABLE t COMMENT 'free'")
}

func TestBatchesOutliveTheNodeThatHasStagedTheirGroup(t *testing.T) {
	for _, crashes := range []bool{true, false} {
		t.Run(fmt.Sprint("it crashes: ", crashes), func(t *testing.T) {
			f := startGrouping(t)
			held, all := f.queueUp([]int{1}, f.batch(newRow(1)))
			grouping := held.Reached()
			held.Release()
			succeeds(t, all[0])

			others := slices.DeleteFunc([]int{1, 2, 3}, func(node int) bool { return f.Node(node).Name == grouping })
			staged := f.Hook("before-group-publish")
			held, all = f.queueUp(others, f.batch(newRow(2)), f.batch(newRow(3)))
			held.Release()
			strike, heal := f.Pause, f.Resume
			if crashes {
				strike, heal = f.Kill, f.Restart
			}
			grouping = staged.Reached()
			strike(grouping)
			staged.Release()
			succeeds(t, all[0])
			succeeds(t, all[1])
			f.on(others[0]).exec("DELETE FROM t WHERE id = 2") // which the group must not bring back
			heal(grouping)
			f.exec("ALTER TABLE t COMMENT 'free'")
			f.rows = []row{newRow(1), newRow(3)}
			f.requireLoaded()
		})
	}
}

func TestTheMembersOfAGroupThatFailsJoinAnother(t *testing.T) {
	f := startGrouping(t)
	staged := f.Hook("before-group-publish")
	all := f.together(f.batch(newRow(1)), f.batch(newRow(2)), f.batch(newRow(3)))
	staged.Reached()
	f.Hook("before-contend") // which only a batch that goes alone would reach
	f.exec("CANCEL IMPORT JOB 4")
	staged.Release()
	for i, batch := range all {
		succeeds(t, batch)
		f.rows = append(f.rows, newRow(i+1))
	}
	f.requireLoaded()
}

func TestABatchThatIsTakenOverJoinsAGroup(t *testing.T) {
	f := startGrouping(t)
	planned := f.Hook("before-claim", "node-3")
	f.on(3).exec(f.batch(newRow(1)) + " WITH detached")
	f.Kill(planned.Reached())
	require.Eventually(t, func() bool { return f.logged("loaded as one") == 1 }, time.Minute, 10*time.Millisecond)
	f.rows = []row{newRow(1)}
	f.requireLoaded()
}
