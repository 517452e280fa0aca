//go:build testhooks

package virtual

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
	"bulkhead/test/mutation"
)

// meeting is a table in which one night is stored and another has been deleted, each by a job.
type meeting struct {
	*ticking
	night, deletion sqlclient.Job
}

func (k *ticking) newMeeting() meeting {
	execute(k.T, k.db, "DROP TABLE IF EXISTS t", "CREATE TABLE t (id BIGINT PRIMARY KEY, code VARCHAR(8) UNIQUE, n INT, KEY (n))")
	k.load("21,gone,2 22,lost,2", "")
	execute(k.T, k.db, "DELETE FROM t WHERE n = 2")
	deletions, err := sqlclient.Jobs(k.Context(), k.db, "SHOW IMPORT JOBS WHERE kind = 'delete'")
	require.NoError(k, err)
	last := slices.MaxFunc(deletions, func(a, b sqlclient.Job) int { return cmp.Compare(a.ID, b.ID) })
	return meeting{k, k.load("1,a,1 2,b,1 3,c,1 4,d,1", ""), last}
}

// Each load wants the row 1, or a code that the deleted night has had. Codes that end in the mark are its own. The updating
// import leaves the row 3 its code, and so its entry.
var meetingLoads = map[string]func(m meeting, mark string) string{
	"import": func(m meeting, mark string) string { return m.batch("3"+mark+",gone,3", "") },
	"replacing import": func(m meeting, mark string) string {
		return m.batch(fmt.Sprintf("1,r%s,4 4%[1]s,a,4", mark), replacing)
	},
	"updating import":  func(m meeting, mark string) string { return m.batch("1,u"+mark+",5 3,c,5", "on_duplicate = 'update'") },
	"replace_where":    func(m meeting, mark string) string { return m.batch("1,w"+mark+",1 2,a,1", "replace_where = 'n = 1'") },
	"DELETE":           func(meeting, string) string { return "DELETE FROM t WHERE n = 1" },
	"UPDATE":           func(_ meeting, mark string) string { return "UPDATE t SET id = id + 10" + mark + " WHERE n = 1" },
	"joined UPDATE":    func(meeting, string) string { return "UPDATE t JOIN (SELECT 1 n) k USING (n) SET t.n = 6" },
	"UNDO of a DELETE": func(m meeting, _ string) string { return fmt.Sprint("UNDO IMPORT JOB ", m.deletion.ID) },
	"UNDO of a night":  func(m meeting, _ string) string { return fmt.Sprint("UNDO IMPORT JOB ", m.night.ID) },
}

// meetingSteps are where the first load is held, and the second. The first goes on once the second can get no further.
var meetingSteps = [][2]string{{"before-prepare", "nowhere"}, {"before-publish", "nowhere"}, {"before-publish", "before-publish"}}

// meet sends each load while one is held. It returns the cases that broke an index, and those in which a job has failed
// its verification.
func (k *ticking) meet(held string) (broken, unverified []string) {
	for _, steps := range meetingSteps {
		for _, passing := range slices.Sorted(maps.Keys(meetingLoads)) {
			m := k.newMeeting()
			name := fmt.Sprintf("%s meets %s at %s", passing, held, steps)
			releaseFirst := testhook.Set(steps[0])
			first := k.run(meetingLoads[held](m, "1"))
			testhook.LetOthersPass(steps[0])
			releaseSecond := testhook.Set(steps[1])
			second := k.run(meetingLoads[passing](m, "2"))
			testhook.LetOthersPass(steps[1])
			releaseFirst()
			time.Sleep(moment)
			releaseSecond()
			for _, err := range []error{<-first, <-second} {
				if err != nil && strings.Contains(err.Error(), "verification failed") {
					unverified = append(unverified, name)
				}
			}
			if _, err := sqlclient.Check(k.Context(), k.db, "t"); err != nil {
				broken = append(broken, name)
			}
		}
	}
	return broken, unverified
}

// run gives a statement the time to get as far as it can.
func (k *ticking) run(statement string) <-chan error {
	if strings.Contains(statement, "JOIN") {
		defer testhook.Set("divert-writes")()
	}
	ended := make(chan error, 1)
	go func() {
		_, err := k.db.Exec(statement)
		ended <- err
	}()
	for began := time.Now(); len(ended) == 0 && time.Since(began) < 5*moment; {
		time.Sleep(moment / 5)
	}
	return ended
}

func withMeetings(t *testing.T, play func(*ticking), hooks ...string) {
	t.Parallel()
	Test(t, Config{Nodes: 1, Shards: 2}, func(t *testing.T, c *Cluster) {
		for _, hook := range append(hooks, "delete-as-job", "write-as-job") {
			testhook.Set(hook)
		}
		execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d")
		play(&ticking{Cluster: c, T: t, db: c.Nodes[0].DB("d")})
	})
}

func TestLoadsThatMeetAtAnyStepKeepEveryIndexRight(t *testing.T) {
	t.Parallel()
	for held := range meetingLoads {
		t.Run(held, func(t *testing.T) {
			withMeetings(t, func(k *ticking) {
				broken, unverified := k.meet(held)
				assert.Empty(k, broken)
				assert.Empty(k, unverified)
			})
		})
	}
}

func TestARetirementNeverTakesTheEntryThatACorrectionHasLeft(t *testing.T) {
	t.Parallel()
	if mutation.Rerun(t) {
		return
	}
	meetBoth := func(k *ticking) (broken, unverified []string) {
		broken, unverified = k.meet("updating import")
		alsoBroken, alsoUnverified := k.meet("DELETE")
		return append(broken, alsoBroken...), append(unverified, alsoUnverified...)
	}
	t.Run("with every wait", func(t *testing.T) {
		withMeetings(t, func(k *ticking) {
			broken, unverified := meetBoth(k)
			require.Empty(k, append(broken, unverified...))
		}, "retire-any-rows")
	})
	for _, guard := range []string{"no-rivals-of-a-retirement", "no-check-of-retired-rows"} {
		t.Run(guard, func(t *testing.T) {
			withMeetings(t, func(k *ticking) {
				broken, _ := meetBoth(k)
				require.NotEmpty(k, broken)
			}, "loads-follow-no-load", "imports-see-no-removals", "passed-jobs-go-on", "retire-any-rows", guard)
		})
	}
}

func TestAMissedWaitBreaksNoIndex(t *testing.T) {
	t.Parallel()
	if mutation.Rerun(t) {
		return
	}
	rules := []string{"loads-follow-no-load", "imports-see-no-removals", "passed-jobs-go-on"}
	for name, without := range map[string][]string{"no order": rules[:1], "no removals": rules[1:2], "no waits": rules, "no waits, retiring": append(rules, "retire-any-rows")} {
		for held := range meetingLoads {
			t.Run(name+", "+held, func(t *testing.T) {
				withMeetings(t, func(k *ticking) {
					broken, _ := k.meet(held)
					require.Empty(k, broken)
				}, without...)
			})
		}
	}
	for _, guard := range []string{"no-rivals-by-deletions", "no-check-of-removed-rows"} {
		t.Run(guard, func(t *testing.T) {
			withMeetings(t, func(k *ticking) {
				broken, _ := k.meet("replacing import")
				alsoBroken, _ := k.meet("DELETE")
				require.NotEmpty(k, append(broken, alsoBroken...))
			}, append(rules, guard)...)
		})
	}
}

func TestAnUndoAndAnImportNeverBothTakeAUniqueValue(t *testing.T) {
	withMeetings(t, func(k *ticking) {
		m := k.newMeeting()
		release := testhook.Set("before-publish")
		imported := k.run(k.batch("30,gone,3", ""))
		testhook.LetOthersPass("before-publish")
		undone := k.run(fmt.Sprint("UNDO IMPORT JOB ", m.deletion.ID))
		release()
		require.NoError(k, <-imported)
		require.ErrorContains(k, <-undone, "gone")
		require.Equal(k, "1,a,1 2,b,1 3,c,1 4,d,1 30,gone,3", k.rows())
	})
}

// The later correction has checked its draft before the row was stored, and is taken over before it takes its version.
func TestACorrectionThatIsTakenOverAfterItsDraftWaitsForAnEarlierDelete(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,a,1", "")
		hold := func(step, statement string, node int) (outcome, func()) {
			defer testhook.LetOthersPass(step)
			release := testhook.Set(step)
			sent := k.send(node, statement)
			time.Sleep(5 * moment)
			return sent, release
		}
		first, releaseFirst := hold("after-claim", k.batch("9,first,1", replacing), 0)
		deleted := k.run("DELETE FROM t WHERE n = 1")
		second, _ := hold("after-draft", k.batch("9,second,2", replacing+", label = 'second'"), 2)
		releaseDelete := testhook.Set("before-deletions")
		releaseFirst()
		k.succeeds(first)
		time.Sleep(5 * moment)
		testhook.LetOthersPass("before-deletions")
		k.Nodes[2].Kill()
		_, _ = second() // which has lost its connection
		time.Sleep(15 * time.Second)
		releaseDelete()
		require.NoError(k, <-deleted)
		time.Sleep(15 * time.Second)
		require.Equal(k, "9,second,2", k.rows())
	}, "delete-as-job")
}

func TestALoadDataThatReplacesARowWaitsForAnEarlierUpdateOfIt(t *testing.T) {
	withMeetings(t, func(k *ticking) {
		k.newMeeting()
		execute(k.T, k.db, "CREATE USER feed", "GRANT INSERT, DELETE ON d.* TO feed")
		release := testhook.Set("before-claim")
		updated := k.run("UPDATE t SET id = id + 100 WHERE n = 1")
		mysql.RegisterReaderHandler("row", func() io.Reader { return strings.NewReader("1\tnew\t1\n") })
		feed := ticking{db: k.Nodes[0].DBAs("feed", "", "d")} // who may run no job
		loaded := feed.run("LOAD DATA LOCAL INFILE 'Reader::row' REPLACE INTO TABLE t")
		release()
		require.NoError(k, errors.Join(<-updated, <-loaded))
		require.Equal(k, "1,new,1 101,a,1 102,b,1 103,c,1 104,d,1", k.rows())
	})
}

func TestALockingReadLosesToARetirementOfItsRowsOnly(t *testing.T) {
	withMeetings(t, func(k *ticking) {
		for condition, loses := range map[string]bool{"id = 2": true, "code = 'b'": true, "n = 1": true, "n + 0 = 1": true, "n + 0 = 7": false} {
			k.newMeeting()
			execute(k.T, k.db, "INSERT INTO t VALUES (50, 'kept', 7)")
			r := newReader(k.T, k.db)
			r.execute("BEGIN", "SELECT * FROM t WHERE "+condition+" FOR SHARE")
			execute(k.T, k.db, "DELETE FROM t WHERE n = 1")
			r.execute("INSERT INTO t VALUES (60, 'bill', 8)")
			require.Equal(k, loses, strings.Contains(r.ask("COMMIT"), "1213"), condition)
		}
	}, "retire-any-rows")
}
