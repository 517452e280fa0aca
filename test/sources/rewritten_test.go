package sources_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

func TestAFileWithOtherPermissionsIsStillLoaded(t *testing.T) {
	c := connect(t, shared.Get(t), keyless)
	url := c.write("a.csv", "id,note\n1,a\n")
	c.load(url, "")
	require.NoError(t, os.Chmod(strings.TrimPrefix(url, "file://"), 0o444))
	c.load(url, "skip_loaded")
	c.requireCount(1)
}

func TestAFileRewrittenWithItsSizeAndTimeIsNew(t *testing.T) {
	c := connect(t, shared.Get(t), keyless)
	url := c.write("a.csv", "id,note\n1,a\n")
	path := strings.TrimPrefix(url, "file://")
	before, err := os.Stat(path)
	require.NoError(t, err)
	c.load(url, "")
	c.write("a.csv", "id,note\n2,b\n")
	require.NoError(t, os.Chtimes(path, before.ModTime(), before.ModTime()))
	knownbug.Open(t, "file-rewritten-with-its-size-and-time-counts-as-loaded", func() error {
		if job := c.load(url, "skip_loaded"); job["rows"] != "1" {
			return fmt.Errorf("it gave %s", fileCounts(job))
		}
		return nil
	})
}
