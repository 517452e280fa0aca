//go:build testhooks

package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/fault"
	"bulkhead/internal/testhook"
)

// This shows that TestForgetfulDiskLosesNoConfirmedWrite can fail.
func TestTrustingTheDiskLosesAConfirmedWrite(t *testing.T) {
	defer testhook.Set("trust-restarted-disk")()
	c := forgetful(t, false)
	c.expect([]string{"a"}, 2, 3)
}

func TestFullDiskRefusesFilesAndKeepsRowsFlowing(t *testing.T) {
	c := newCluster(t, options{})
	defer testhook.Set("disk-full")()
	w, err := c.node(1).CreateFile(t.Context(), 0)
	require.NoError(t, err)
	_, err = w.Write(content(large))
	require.True(t, fault.Is(err, fault.NoSpace), err)
	require.True(t, fault.Is(w.Close(), fault.NoSpace))
	c.mustWrite(0, "a")
	c.awaitFiles(0, 1, 2, 3)
}
