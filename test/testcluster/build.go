package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"bulkhead/test/unmet"
)

// Root is the checkout's folder.
var Root = sync.OnceValues(func() (string, error) {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(out))), err
})

var (
	plainBinary  = sync.OnceValues(func() (string, error) { return compile("plain", "gms_pure_go") })
	hookedBinary = sync.OnceValues(func() (string, error) { return compile("hooks", "gms_pure_go,testhooks") })
)

func build(hooks bool) (string, error) {
	if hooks {
		return hookedBinary()
	}
	return plainBinary()
}

// Binary is the path of a bulkhead built from this checkout, without hooks.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := plainBinary()
	require.NoError(t, err)
	return path
}

// HookedBinary is Binary with hooks.
func HookedBinary(t testing.TB) string {
	t.Helper()
	path, err := hookedBinary()
	require.NoError(t, err)
	return path
}

// Variant is Binary, built under a name with more flags.
func Variant(t testing.TB, name string, flags ...string) string {
	t.Helper()
	path, err := compile(name, "gms_pure_go", flags...)
	require.NoError(t, err)
	return path
}

func compile(name, tags string, flags ...string) (string, error) {
	var cgo []string
	if os.Getenv("BULKHEAD_RACE") != "" {
		name, cgo, flags = name+"-race", []string{"env", "CGO_ENABLED=1"}, append(flags, "-race")
	}
	output := filepath.Join("bin", "test-"+name, "bulkhead")
	command := []string{"go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-w", "-tags", tags, "-o", output}
	return produce(output, slices.Concat(cgo, command, flags, []string{"./cmd/bulkhead"})...)
}

// Tool is the path of a program that the Makefile installs into bin.
func Tool(t testing.TB, name string) string {
	t.Helper()
	path, err := produce("bin/"+name, "make", "bin/"+name)
	require.NoError(t, err)
	return path
}

// produce runs a command that brings a file of the checkout up to date. Test
// packages run at once and take turns, so only the first does the work.
func produce(output string, command ...string) (string, error) {
	root, err := Root()
	if err != nil {
		return "", err
	}
	output = filepath.Join(root, output)
	if err := os.MkdirAll(filepath.Dir(output), 0o755); err != nil {
		return "", err
	}
	lock := flock.New(output + ".lock")
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, cmd.Env = root, append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s", strings.Join(command, " "), err, out)
	}
	return output, nil
}

// Release is the path of a bulkhead built from an earlier commit, with hooks. It skips the test if the checkout lacks that.
func Release(t testing.TB, commit string) string {
	t.Helper()
	if exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		unmet.Skip(t, "no git history")
	}
	const script = `test -x "$2" || { dir=$(mktemp -d) && trap 'rm -r "$dir"' EXIT && git archive "$1" | tar -x -C "$dir" &&
		go -C "$dir" build -trimpath -ldflags=-w -tags gms_pure_go,testhooks -o "$PWD/$2" ./cmd/bulkhead; }`
	output := filepath.Join("bin", "test-"+commit, "bulkhead")
	path, err := produce(output, "sh", "-c", script, "sh", commit, output)
	require.NoError(t, err)
	return path
}
