package testcluster

import (
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// PeakMemory is the most that a running member has had resident, in bytes.
func (c *Cluster) PeakMemory(name string) int {
	c.t.Helper()
	process, err := procfs.NewProc(c.Member(name).PID)
	require.NoError(c.t, err)
	status, err := process.NewStatus()
	require.NoError(c.t, err)
	return int(status.VmHWM)
}
