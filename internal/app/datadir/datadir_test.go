package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
)

func TestOpen(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	release, err := Open(dir, "node", "a")
	require.NoError(t, err)
	_, err = Open(dir, "node", "a")
	require.ErrorContains(t, err, "in use")
	release()

	_, err = Open(dir, "node", "b")
	require.ErrorContains(t, err, `belongs to node "a"`)
	release, err = Open(dir, "node", "a")
	require.NoError(t, err)
	release()

	require.NoError(t, os.WriteFile(filepath.Join(dir, labelFile), fmt.Appendf(nil, `{"format":%d,"role":"node","name":"a"}`, compat.Newest+1), 0o600))
	_, err = Open(dir, "node", "a")
	require.ErrorContains(t, err, fmt.Sprint("data format ", compat.Newest+1))
}

func TestDamagedLabelIsWrittenAgain(t *testing.T) {
	path, own := filepath.Join(t.TempDir(), labelFile), label{compat.Oldest, "meta", "meta-1"}
	require.NoError(t, checkLabel(filepath.Dir(path), own))
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			require.NoError(t, checkLabel(filepath.Dir(path), own), "%s", damaged)
			require.ErrorContains(t, checkLabel(filepath.Dir(path), label{compat.Oldest, "meta", "meta-0"}), "belongs to")
		}
	}
}
