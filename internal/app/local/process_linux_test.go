package local

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The test holds the lock in the killed process's place, as the kernel does while it frees that one's memory.
func TestMemberThatWasJustKilledIsStartedAgain(t *testing.T) {
	c, m := &Cluster{config: Config{Dir: t.TempDir(), Binary: "true"}}, &Member{Name: "meta-1", Role: RoleMeta}
	for _, path := range []string{c.pidFile(m), c.LogFile(m)} {
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	}
	old := exec.Command("sleep", "600")
	require.NoError(t, old.Start())
	require.NoError(t, old.Process.Kill())
	defer func() { _ = old.Wait() }()
	file, err := os.Create(c.pidFile(m))
	require.NoError(t, err)
	require.NoError(t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	_, err = fmt.Fprintln(file, old.Process.Pid)
	require.NoError(t, err)
	time.AfterFunc(200*time.Millisecond, func() { _ = file.Close() })

	started, err := c.Start(m)
	require.NoError(t, err)
	require.Len(t, started, 1)
}
