package margin

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachNoteAddsALineThatBeginsWithTheShare(t *testing.T) {
	path := filepath.Join(t.TempDir(), "margins")
	t.Setenv("BULKHEAD_MARGINS", path)
	Below(t, 192, 256, "MiB")
	Note(t, 45, 30, "s")
	lines, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, " 75% "+t.Name()+": 192.0 of 256.0 MiB\n150% "+t.Name()+": 45.0 of 30.0 s\n", string(lines))
}
