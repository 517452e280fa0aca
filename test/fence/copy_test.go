package fence

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// startCopy leaves the rows in a table old, beside the empty t.
func startCopy(t *testing.T) *fixture {
	f := start(t, testcluster.Options{}, 20000)
	f.exec(fmt.Sprintf("IMPORT INTO t FROM '%s'", f.write(2, f.WriteFile)))
	f.exec("RENAME TABLE t TO old")
	f.exec(createTable)
	return f
}

func TestACopyKeepsItsSnapshotThroughATakeover(t *testing.T) {
	f := startCopy(t)
	f.exec("SET GLOBAL version_retention_seconds = 1")
	hook := f.Hook("before-prepare")
	job, err := f.job("IMPORT INTO t FROM TABLE old WITH detached")
	require.NoError(t, err)
	hook.Reached()
	require.Error(t, f.impatient("ALTER TABLE t COMMENT 'held'"))
	f.exec("DELETE FROM old WHERE id < 100")
	f.exec("UPDATE old SET zone = zone + 1 WHERE id < 200")
	f.exec("DROP TABLE old")
	time.Sleep(8 * time.Second) // two rounds of collection

	f.Kill("node-1")
	hook.Release()
	f.db = f.DB(2)
	require.Eventually(t, func() bool {
		now, err := f.job("SHOW IMPORT JOB " + job["job_id"])
		return err == nil && now["state"] != "running"
	}, time.Minute, 100*time.Millisecond)
	f.requireLoaded()
}

func TestACancelledCopyLeavesNothing(t *testing.T) {
	f := startCopy(t)
	hook := f.Hook("before-publish")
	job, err := f.job("IMPORT INTO t FROM TABLE old WITH detached")
	require.NoError(t, err)
	hook.Reached()
	f.exec("CANCEL IMPORT JOB " + job["job_id"])
	hook.Release()
	f.requireEmptyAndFree()
}

func TestACopyInheritsTheFilesThatItsSourceHadAtTheClaim(t *testing.T) {
	for name, c := range map[string]struct{ options, step, change string }{
		"dropped":                 {"", "after-claim", "DROP TABLE old"},
		"truncated":               {"", "after-claim", "TRUNCATE TABLE old"},
		"reloaded":                {"", "after-claim", "IMPORT INTO old FROM 'file://night/*.csv' WITH reload, on_duplicate = 'replace'"},
		"dropped before a draft":  {", on_duplicate = 'replace'", "after-claim", "DROP TABLE old"},
		"dropped after the draft": {", on_duplicate = 'replace'", "after-restamp", "DROP TABLE old"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startCopy(t)
			hook := f.Hook(c.step, "node-1")
			job, err := f.job("IMPORT INTO t FROM TABLE old WITH detached" + c.options)
			require.NoError(t, err)
			hook.Reached()
			f.db = f.DB(2)
			f.exec(c.change)
			f.Kill("node-1")
			f.exec("ALTER TABLE t COMMENT 'after the copy'")
			job, err = f.job("SHOW IMPORT JOB " + job["job_id"])
			require.NoError(t, err)
			require.Equal(t, "succeeded", job["state"], job["error"])

			again, err := f.job("IMPORT INTO t FROM '" + f.URL("night/*.csv") + "' WITH skip_loaded")
			require.NoError(t, err)
			require.Equal(t, "0", again["rows"])
		})
	}
}
