package testcluster

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
)

// Twin is a node that is started by hand with an empty disk, as a member's replacement is.
type Twin struct {
	c      *Cluster
	log    string
	cmd    *exec.Cmd
	exited <-chan struct{}
}

// StartTwin starts a node, at an address of its own unless listen names one. It ends with the test.
func (c *Cluster) StartTwin(name, listen string) *Twin {
	c.t.Helper()
	dir := c.t.TempDir()
	reserve := func() string {
		addr, err := local.ReserveAddr(dir)
		require.NoError(c.t, err)
		return addr
	}
	twin := &Twin{c: c, log: filepath.Join(dir, "log")}
	log, err := os.Create(twin.log)
	require.NoError(c.t, err)
	defer log.Close()
	twin.cmd = exec.Command(Binary(c.t), "node", "--name", name, "--dir", filepath.Join(dir, "data"), "--certs", string(c.Local.Certs()),
		"--metas", strings.Join(c.Local.MetaAddrs(), ","), "--machine", "localhost", "--memory", "256MiB",
		"--listen", cmp.Or(listen, reserve()), "--http", reserve(), "--sql", reserve())
	twin.cmd.Stderr = log
	twin.exited, err = local.Launch{Tethered: true}.Start(twin.cmd)
	require.NoError(c.t, err)
	c.t.Cleanup(twin.Kill)
	return twin
}

// AwaitLog waits until the node has logged a text.
func (t *Twin) AwaitLog(text string) {
	t.c.t.Helper()
	require.Eventually(t.c.t, func() bool {
		log, err := os.ReadFile(t.log)
		return err == nil && strings.Contains(string(log), text)
	}, time.Minute, 20*time.Millisecond, "the twin never logs %q", text)
}

// Kill ends the node as a crash would.
func (t *Twin) Kill() {
	_ = t.cmd.Process.Kill() // it may have ended
	<-t.exited
}
