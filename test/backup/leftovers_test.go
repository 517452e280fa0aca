package backup_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABackupThatEndsWithItsNodeLeavesNoFiles(t *testing.T) {
	c := withHooks(t)
	written := c.Hook("before-publish")
	job := c.row("BACKUP TABLE keyed TO 'file://b' WITH detached")
	coordinator := written.Reached()
	leftovers := c.files("b")
	require.NotEmpty(t, leftovers)
	c.Hook("before-cleaning-up")
	c.do("CANCEL IMPORT JOB " + job["job_id"])
	c.Kill(coordinator)
	written.Release()
	c.Restart(coordinator)
	c.in(1, c.database).do("BACKUP TABLE keyed TO 'file://b'")
	for _, path := range c.files("b") {
		require.NotContains(t, leftovers, path)
	}
}

func TestAnExportThatEndsWithItsNodeCanBeSentAgain(t *testing.T) {
	c := withHooks(t)
	const export = "EXPORT INTO 'file://e' FROM TABLE keyed"
	written := c.Hook("before-publish")
	job := c.row(export + " WITH detached")
	coordinator := written.Reached()
	leftovers := c.files("e")
	c.refuses(export, "needs an empty folder")
	require.Equal(t, leftovers, c.files("e"))
	c.Hook("before-cleaning-up")
	c.do("CANCEL IMPORT JOB " + job["job_id"])
	c.Kill(coordinator)
	written.Release()
	c.Restart(coordinator)
	c = c.in(1, c.database)
	c.do(export, "CREATE TABLE back LIKE keyed", "IMPORT INTO back FROM 'file://e/*'")
	require.Equal(t, c.rowsOf("keyed"), c.rowsOf("back"))
	c.refuses(export, "needs an empty folder")
}

func TestABackupWhoseBaseIsDroppedLeavesNoFiles(t *testing.T) {
	c := withHooks(t)
	c.do("BACKUP TABLE keyed TO 'file://b'", "DELETE FROM keyed LIMIT 1")
	written := c.Hook("before-publish")
	job := c.row("BACKUP TABLE keyed TO 'file://b' WITH detached")
	written.Reached()
	c.do("DROP BACKUPS IN 'file://b' BEFORE '2999-01-01' WITH drop_last")
	written.Release()
	require.Contains(t, c.await(job)["error"], "was dropped meanwhile")
	require.Eventually(t, func() bool { return len(c.files("b/data")) == 0 }, time.Minute, 50*time.Millisecond)
}

func TestADropSparesTheChainThatIsBeingRestored(t *testing.T) {
	c := withHooks(t)
	const backUp, drop = "BACKUP TABLE keyed TO 'file://b'", "DROP BACKUPS IN 'file://b' BEFORE '2999-01-01'"
	c.do(backUp, "DELETE FROM keyed LIMIT 1", backUp, backUp+" WITH full")
	planning := c.Hook("before-plan")
	job := c.row("RESTORE TABLE $db.keyed AS $db.back FROM 'file://b' WITH backup = 2, detached")
	planning.Reached()
	require.Empty(t, c.lines(drop))
	planning.Release()
	c.succeeds(job)
	require.Equal(t, c.rowsOf("keyed"), c.rowsOf("back"))
	require.Len(t, c.lines(drop), 2)
}

// As when another cluster drops it.
func TestARestoreSaysThatItsBackupWasDropped(t *testing.T) {
	c := withHooks(t)
	c.do("BACKUP TABLE keyed TO 'file://b'")
	planning := c.Hook("before-plan")
	job := c.row("RESTORE TABLE $db.keyed AS $db.back FROM 'file://b' WITH detached")
	planning.Reached()
	for _, path := range c.files("b") {
		require.NoError(t, os.Remove(path))
	}
	planning.Release()
	require.Contains(t, c.await(job)["error"], "has been dropped meanwhile")
}
