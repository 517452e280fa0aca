package local

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemberThatIsJustBeingStartedIsRunning(t *testing.T) {
	c, m := &Cluster{config: Config{Dir: t.TempDir()}}, &Member{Name: "node-1"}
	require.NoError(t, os.Mkdir(filepath.Dir(c.pidFile(m)), 0o700))
	file, err := os.Create(c.pidFile(m))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	time.AfterFunc(100*time.Millisecond, func() { _, _ = file.WriteString("12345\n") })

	pid, err := c.Running(m)
	require.NoError(t, err)
	require.Equal(t, 12345, pid)
}
