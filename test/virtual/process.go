package virtual

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// folderVariable tells a child process that it is one, and where its files go.
const folderVariable = "BULKHEAD_VIRTUAL_FOLDER"

// Exit codes of a child. Go itself uses 2, for a panic.
const passed, failed, skipped = 0, 1, 3

const logFile, resultFile = "cluster.log", "result.json"

// Test starts a cluster and runs body beside it. A test may call it once, and its subtests once each.
//
// The test's binary runs again for this, since channels and timers that libraries keep in globals belong to the first
// clock that used them, and since no goroutine can be killed. So the code before the call runs twice,
// and body shares nothing with the code after it. Test hooks apply to this cluster alone, and to all of its members.
func Test(t *testing.T, config Config, body func(*testing.T, *Cluster)) {
	t.Helper()
	Compute(t, config, func(t *testing.T, c *Cluster) bool {
		body(t, c)
		return true
	})
}

// Compute is Test for a body that has a result, which must survive JSON.
func Compute[T any](t *testing.T, config Config, body func(*testing.T, *Cluster) T) (result T) {
	t.Helper()
	if folder := os.Getenv(folderVariable); folder != "" {
		runInBubble(t, folder, config, func(t *testing.T, c *Cluster) {
			text, err := json.Marshal(body(t, c))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(folder, resultFile), text, 0o600))
		})
	}
	require.NoError(t, json.Unmarshal(runChild(t), &result))
	return result
}

// runChild returns the child's result.
func runChild(t *testing.T) []byte {
	t.Helper()
	folder, err := os.MkdirTemp("/dev/shm", "bulkhead-virtual-") // where a sync costs nothing
	if err != nil {
		folder = t.TempDir()
	}
	defer os.RemoveAll(folder)

	output, err := childCommand(t, folder).CombinedOutput()
	exit, _ := errors.AsType[*exec.ExitError](err)
	switch {
	case exit != nil && exit.ExitCode() == skipped:
		t.Skipf("%s", output)
	case err != nil:
		t.Fatalf("%v\n%s\n%s", err, output, keepEvidence(t, folder))
	}
	t.Logf("%s", output)
	result, err := os.ReadFile(filepath.Join(folder, resultFile))
	require.NoError(t, err, "the child did not get to this test")
	return result
}

func childCommand(t *testing.T, folder string) *exec.Cmd {
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	var ownFlags []string
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			ownFlags = append(ownFlags, "-"+f.Name+"="+f.Value.String())
		}
	})
	child := exec.CommandContext(t.Context(), os.Args[0], append(ownFlags, "-test.v", "-test.run="+strings.Join(levels, "/"))...)
	// Two threads let goroutines race. More would mostly wake each other.
	child.Env = append(os.Environ(), folderVariable+"="+folder, "GOMAXPROCS=2", "GOGC=300")
	return child
}

// keepEvidence copies the files at the top of a folder, but no member's data, and says where they are.
func keepEvidence(t *testing.T, folder string) string {
	kept, err := os.MkdirTemp("", "bulkhead-virtual-")
	require.NoError(t, err)
	entries, err := os.ReadDir(folder)
	require.NoError(t, err)
	for _, entry := range slices.DeleteFunc(entries, fs.DirEntry.IsDir) {
		require.NoError(t, copyFile(filepath.Join(folder, entry.Name()), filepath.Join(kept, entry.Name())))
	}
	return "the members' log is in " + kept
}

// runInBubble ends the process.
func runInBubble(t *testing.T, folder string, config Config, body func(*testing.T, *Cluster)) {
	log, err := os.Create(filepath.Join(folder, logFile))
	require.NoError(t, err)
	slog.SetDefault(slog.New(slog.NewTextHandler(log, nil)))
	config.complete()
	watch := startWatchdog(folder)
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { exit(t, log.Name()) })
		defer func() {
			if cause := recover(); cause != nil { // or the cleanup would exit before anything showed it
				t.Errorf("panic: %v\n%s", cause, debug.Stack())
			}
		}()
		time.Sleep(time.Until(Epoch))
		go watch.tick(config.Limit)
		body(t, start(t, folder, config))
	})
}

// Epoch is when every cluster starts. It lies after the real times of its files.
var Epoch = time.Date(2036, time.January, 1, 0, 0, 0, 0, time.UTC)

var recoveredPanic = regexp.MustCompile(`(?m)^.* panicked\b.*$`)

func exit(t *testing.T, logPath string) {
	log, err := os.ReadFile(logPath)
	if err != nil {
		t.Error(err)
	}
	if line := recoveredPanic.Find(log); line != nil {
		t.Errorf("a member panicked: %s", strings.NewReplacer(`\n`, "\n", `\t`, "\t").Replace(string(line)))
	}
	fmt.Printf("%v passed on the virtual clock\n", time.Since(Epoch).Round(time.Millisecond))
	switch {
	case t.Failed():
		_ = os.WriteFile(filepath.Join(filepath.Dir(logPath), stacksFile), []byte(stacks()), 0o600) // the failure is told anyway
		os.Exit(failed)
	case t.Skipped():
		os.Exit(skipped)
	}
	os.Exit(passed)
}
