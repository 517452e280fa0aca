//go:build testhooks

package order

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/testcluster"
)

// starveWriters overwrites row 7 from another node, so often that no write from the first gets through, until a job of the kind has begun.
func (f *fixture) starveWriters(kind string) {
	// Reserving the rows begins after as long as the job does, and could let the write through as a transaction first.
	defer testhook.Set("never-reserve-rows")()
	other := f.Nodes[1].DB("d")
	for _, m := range f.Members() {
		f.Delay(f.Nodes[0], m, 20*time.Millisecond)
	}
	defer f.Heal()
	for i := 0; len(f.jobsOf(kind)) == 0; i++ {
		require.Less(f.t, i, 1000, "the write has not become a job")
		for j := range 10 {
			_, _ = other.Exec("UPDATE t SET code = ? WHERE id = 7", fmt.Sprint(i, "-", j)) // it may lose too
		}
	}
}

func (f *fixture) jobsOf(kind string) []map[string]string {
	result, err := testcluster.Query(f.t.Context(), f.Nodes[1].DB("d"), "SHOW IMPORT JOBS WHERE kind = '"+kind+"'")
	require.NoError(f.t, err)
	return result.Records("")
}

func TestASmallUpdateThatStarvesKeepsItsPlaceAsAJob(t *testing.T) {
	runWith(t, nil, func(f *fixture) {
		correction, publish := f.holdCorrection()
		update := f.send("UPDATE t SET night = 2 WHERE night = 1 AND id < 2000")
		replacement := f.send("IMPORT INTO t FROM " + f.file(firstBatchID, 1) + " WITH replace_where = 'night = 1'")
		time.AfterFunc(time.Second, publish)
		f.starveWriters("update")
		f.await(correction, update, replacement)
		f.finish(1)
		require.Len(f.t, f.rows("SELECT id FROM t WHERE night = 2"), 2000)
	})
}

// lapse has the first node lose its lease, runs a statement on another meanwhile, and lets the first come back.
func (f *fixture) lapse(statement string) {
	f.t.Helper()
	f.Cut(f.Nodes[0], f.Meta)
	time.Sleep(20 * time.Second)
	_, err := f.Nodes[1].DB("d").Exec(statement)
	require.NoError(f.t, err)
	f.Heal()
	f.AwaitServing()
}

// If the import has skipped the DELETE's own row, that is noticed before the lapse.
func TestADeleteWhosePlaceLapsesInItsLastTryChangesNothing(t *testing.T) {
	for firstSkipped, code := range []int{1213, 1297} {
		t.Run(strconv.Itoa(code), func(t *testing.T) {
			runWith(t, nil, func(f *fixture) {
				correction, publish := f.holdCorrection()
				goOn := testhook.Set("after-meeting-a-job")
				deletion := f.send("DELETE FROM t WHERE id = 0 AND SLEEP(40) = 0")
				time.Sleep(40 * time.Second)
				publish()
				f.await(correction)
				goOn()
				time.Sleep(time.Second)
				f.lapse("IMPORT INTO t FROM " + f.file(firstSkipped, 2) + " WITH on_duplicate = 'skip', reload")
				require.Equal(f.t, code, testcluster.ErrorCode(<-deletion))
				require.Len(f.t, f.rows("SELECT id FROM t WHERE id = 0"), 1)
			})
		})
	}
}

func TestALoadWhosePlaceLapsesInItsLastTryChangesNothing(t *testing.T) {
	runUnhurried(t, func(f *fixture) {
		commit := testhook.Set("before-placed-commit")
		load := f.send(f.loadAsTransaction())
		f.lapse("IMPORT INTO t FROM " + f.file(firstBatchID, 1) + " WITH replace_where = 'night = 1'")
		commit()
		require.Equal(f.t, 1297, testcluster.ErrorCode(<-load))
		require.Len(f.t, f.rows("SELECT id FROM t"), 1)
	})
}

// loadAsTransaction brings row -1. No job takes a file that gives one primary key two values of another unique key.
func (f *fixture) loadAsTransaction() string {
	return "LOAD DATA LOCAL INFILE " + f.reader("twice", strings.NewReader("-1\t1\tone\n-1\t1\tother\n")) + " REPLACE INTO TABLE t"
}

// Either write must wait, or fail the job. A row that the job leaves although it is there at the publication has no serial order.
func TestASerializableJobMissesNoRowOfATransaction(t *testing.T) {
	for name, write := range map[string]func(*fixture) string{
		"a load":                   (*fixture).loadAsTransaction,
		"a move of a later import": func(*fixture) string { return "UPDATE t SET night = 1 WHERE id = -2" },
	} {
		t.Run(name, func(t *testing.T) {
			runUnhurried(t, func(f *fixture) {
				testhook.Set("delete-as-job")
				claim := testhook.Set("after-line")
				serializable := f.Nodes[1].DB("d")
				serializable.SetMaxOpenConns(1)
				_, err := serializable.Exec("SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE")
				require.NoError(f.t, err)
				deletion := make(chan error, 1)
				go func() {
					_, err := serializable.Exec("DELETE FROM t WHERE night = 1")
					deletion <- err
				}()
				time.Sleep(time.Second)
				f.WriteFile("other.csv", "id,night,code\n-2,2,two\n")
				f.exec("IMPORT INTO t FROM 'file://other.csv'")
				publish := testhook.Set("before-publish")
				claim()
				time.Sleep(5 * time.Second)
				written := f.send(write(f))
				seen := f.rows("SELECT id FROM t WHERE night = 1 AND id <= 0")
				publish()
				f.await(deletion, written)
				require.Len(f.t, seen, 1, "a reader saw the new row before the DELETE, which has left it")
				require.Len(f.t, f.rows("SELECT id FROM t WHERE night = 1"), 1)
			})
		})
	}
}
