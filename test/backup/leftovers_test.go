package backup_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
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
	knownbug.Open(t, "backup-that-ends-with-its-node-leaves-its-files", func() error {
		for _, path := range c.files("b") {
			if slices.Contains(leftovers, path) {
				return fmt.Errorf("%s outlasts the next backup", path)
			}
		}
		return nil
	})
}
