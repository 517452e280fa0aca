package ops

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
)

func TestCopyOfAFolderNeverPassesForTheOriginal(t *testing.T) {
	t.Parallel()
	original, copied := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "copy")
	t.Cleanup(func() { require.NoError(t, local.Down(context.Background(), original)) })
	start(t, "up", "--dir", original, "--port", "0", "--meta", "1", "--nodes", "1", "--memory", "256MiB", "--shards", "2").exits(0)
	start(t, "down", "--dir", original).exits(0)
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	t.Cleanup(func() { require.NoError(t, local.Down(context.Background(), copied)) })
	start(t, "up", "--dir", original).exits(0)

	require.Contains(t, start(t, "up", "--dir", copied).exits(1).stderr.String(), "this folder is a copy")
	require.Contains(t, start(t, "sql", "--dir", copied, "CREATE DATABASE d").exits(75).stderr.String(), "is not running")
	start(t, "sql", "--dir", original, "CREATE DATABASE d").exits(0)
}

// The units restart whatever does not exit as a wrong flag does.
func TestCrashDoesNotExitAsAWrongFlagDoes(t *testing.T) {
	t.Parallel()
	certs := filepath.Join(t.TempDir(), "certs")
	start(t, "certs", certs).exits(0)
	listen, err := local.ReserveAddr(t.TempDir())
	require.NoError(t, err)
	meta := start(t, "meta", "--name", "a", "--dir", t.TempDir(), "--certs", certs, "--peers", "a="+listen, "--listen", listen, "--http", "127.0.0.1:0")
	require.Eventually(t, func() bool { return strings.Contains(meta.stderr.String(), "has caught up") }, time.Minute, 20*time.Millisecond)
	require.NoError(t, meta.Process.Signal(syscall.SIGABRT))
	const bySignal = -1
	meta.exits(bySignal)
}
