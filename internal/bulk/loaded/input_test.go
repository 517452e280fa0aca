package loaded

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
)

func TestAFileWithNoSumIsRecordedAsItsReleaseWouldHave(t *testing.T) {
	planned := source.Object{URL: "file:///a.csv", Version: "17", Size: 9}
	listed := planned
	listed.Stamp = 5
	in := Input{Files: []source.Object{planned}, FolderValues: func(string) string { return "" }}
	require.Subset(t, in.digests(), formerDigests(listed, ""))
}
