package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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

	require.NoError(t, os.WriteFile(filepath.Join(dir, labelFile), []byte(`{"format":3,"role":"node","name":"a"}`), 0o600))
	_, err = Open(dir, "node", "a")
	require.ErrorContains(t, err, "data format 3")
}
