//go:build testhooks

package order

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

// object is file for a folder of the bucket, and one row.
func (f *fixture) object(folder string, id int) string {
	name := fmt.Sprintf("%s/%d.csv", folder, id)
	f.WriteFile(name, fmt.Sprintf("id,night,code\n%d,1,a\n", id))
	return "'s3://files/" + name + "'"
}

// shows is the check of a known bug.
func shows(found bool, what string) func() error {
	return func() error {
		if found {
			return errors.New(what)
		}
		return nil
	}
}

func TestSkipLoadedWaitsOnlyForAnUndoThatMayFreeItsFiles(t *testing.T) {
	run(t, func(f *fixture) {
		const folder = "IMPORT INTO t FROM 's3://files/batches/*.csv' WITH skip_loaded"
		f.object("batches", firstBatchID)
		f.exec(folder)
		undo := f.send("UNDO IMPORT JOB 1")
		f.object("batches", firstBatchID+1)
		unrelated, related := f.send(folder), f.send("IMPORT INTO t FROM 'file://1.csv' WITH skip_loaded")
		require.Len(f.t, unrelated, 1)
		require.Empty(f.t, undo)
		require.Empty(f.t, related)
		f.finish(2)
		f.await(undo, unrelated, related)
		require.Len(f.t, f.rows("SELECT id FROM t"), nightRows+2)
	})
}

func TestAMigrationBehindAReplacementWaitsForNoListing(t *testing.T) {
	run(t, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
		f.object("slow", nightRows)
		f.StallObjects("slow", true, 20*time.Second)
		listing := f.send("IMPORT INTO t FROM 's3://files/slow/*.csv'")
		replacement := f.send("IMPORT INTO t FROM " + f.file(0, 1) + " WITH replace_where = 'night = 1'")
		migration := f.send("ALTER TABLE t ADD COLUMN extra INT")
		require.Empty(f.t, listing)
		waited := len(migration) == 0
		f.await(listing, replacement, migration)
		knownbug.Open(f.t, "migration-waits-for-a-listing-behind-a-replacement", shows(waited, "the ALTER waited"))
	})
}

func TestStalledBatchesLeaveASeatForOthers(t *testing.T) {
	const seats = 16
	run(t, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
		for i := range seats {
			f.object(fmt.Sprint("slow", i), nightRows+i)
			f.StallObjects(fmt.Sprint("slow", i), false, 20*time.Second)
			f.exec(fmt.Sprintf("IMPORT INTO t FROM 's3://files/slow%d/*.csv' WITH detached", i))
		}
		time.Sleep(2 * time.Second)
		batch := f.send("IMPORT INTO t FROM " + f.file(firstBatchID, 1))
		require.NotEmpty(f.t, batch)
		f.await(batch)
		f.finish(1)
	})
}

func TestAWriteOfMiddleSizeLeavesNoFailedJob(t *testing.T) {
	runWith(t, []string{"job-is-quicker"}, func(f *fixture) {
		correction, publish := f.holdCorrection()
		f.exec("DELETE FROM t WHERE id > 0")
		publish()
		f.await(correction)
		require.Empty(f.t, f.rows("SHOW IMPORT JOBS WHERE state = 'failed'"))
	})
}
