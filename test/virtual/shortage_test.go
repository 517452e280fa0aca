//go:build testhooks

package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

func TestAShortDiskKeepsAPastThatTakesLittle(t *testing.T) {
	withMeetings(t, func(k *ticking) {
		m := k.newMeeting()
		execute(k.T, k.db, "RENAME TABLE t TO gone", "DROP TABLE gone")
		testhook.Set("disk-short")
		time.Sleep(5 * time.Minute)
		execute(k.T, k.db, "UNDROP TABLE gone", fmt.Sprint("UNDO IMPORT JOB ", m.deletion.ID))
	})
}

func TestAFullDiskGivesUpEachKindOfPast(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{
		"table": "DROP TABLE t", "index": "DROP INDEX code ON t", "deletions": "DELETE FROM t WHERE n = 1",
		"retirement": "DELETE FROM t WHERE n = 1", "versions": "UPDATE t SET n = 2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Config{Nodes: 1, Shards: 2}, func(t *testing.T, c *Cluster) {
				execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, code INT UNIQUE, n INT)", "CREATE TABLE d.witness (id INT)")
				k := &ticking{Cluster: c, T: t, db: c.Nodes[0].DB("d")}
				k.load("1,1,1 2,2,1 3,3,1 4,4,1", "")
				testhook.Set("delete-as-job")
				if name == "retirement" {
					testhook.Set("retire-any-rows")
				}
				reaches := func(moment time.Time) bool {
					_, err := k.db.Exec("SELECT * FROM witness AS OF TIMESTAMP '" + moment.UTC().Format(time.DateTime) + "'")
					return err == nil
				}
				time.Sleep(2 * time.Second)
				before := time.Now()
				time.Sleep(time.Minute)
				execute(t, k.db, change)
				time.Sleep(time.Minute)
				after := time.Now()
				testhook.Set("disk-full")
				time.Sleep(5 * time.Minute)
				require.False(t, reaches(before))
				require.True(t, reaches(after))
			})
		})
	}
}

func TestAShortDiskGivesUpNoMoreWhileTheFirstOfThePastIsOnItsWay(t *testing.T) {
	withMeetings(t, func(k *ticking) {
		for _, name := range []string{"first", "second"} {
			execute(k.T, k.db, "CREATE TABLE "+name+" SELECT 1 n UNION SELECT 2", "DROP TABLE "+name)
			time.Sleep(25 * time.Second)
		}
		release := testhook.Set("disk-lacks-a-byte")
		time.Sleep(100 * time.Second)
		release()
		time.Sleep(5 * time.Minute)
		_, err := k.db.Exec("UNDROP TABLE first")
		require.Error(k, err)
		execute(k.T, k.db, "UNDROP TABLE second")
	})
}

func TestACorrectionThatFindsNoRoomSoonGivesWayToADrop(t *testing.T) {
	t.Parallel()
	for _, options := range []string{replacing, "on_duplicate = 'update'", "replace_where = 'n = 1'"} {
		t.Run(options, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("1,a,1 2,b,1", "")
				testhook.Set("disk-full")
				began := time.Now()
				corrected := k.run(k.batch("1,x,1", options))
				execute(k.T, k.db, "DROP TABLE t", "CREATE TABLE t (id INT)")
				require.ErrorContains(k, <-corrected, "1021")
				require.Less(k, time.Since(began), 15*time.Second, "on the virtual clock")
			})
		})
	}
}
