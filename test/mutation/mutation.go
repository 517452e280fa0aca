// Package mutation shows that a guard is needed, or that a check notices a bug, with no switch in the product.
//
// Each row of the table replaces a piece of source by one that misbehaves while the hook of the row's name is
// set. All rows go into one build, through the go command's -overlay, so a row costs no compile of its own.
// A test on real processes starts its cluster with Options.Mutable and calls Cluster.Hook. A test in one
// process begins with Rerun and calls testhook.Set.
package mutation

import (
	"encoding/json"
	"fmt"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Mutation replaces the one occurrence of Old in File, which is relative to internal/.
// In New, MUTATED is true while the hook Name is set. Rows may share a name.
type Mutation struct{ Name, File, Old, New string }

// Names lists the mutations of the packages in some folders of internal/, but for those that only a script judges.
func Names(dirs ...string) (names []string) {
	for _, m := range table {
		if slices.Contains(dirs, filepath.Dir(m.File)) && !slices.Contains(slices.Concat(corrections, expiry, scripted, temporary, backups, tasks, pipelines, feeds, rewrites, reloads, reads, leads, points, views, statements, meetings), m) {
			names = append(names, m.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Overlay writes the mutated sources into dir, and returns the flag that makes the go command use them.
func Overlay(dir string) (flag string, err error) {
	sources, err := mutate()
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return "-overlay=" + path, os.WriteFile(path, overlay, 0o600)
}

// mutate returns the changed and the added files by path.
func mutate() (map[string]string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return nil, err
	}
	sources := map[string]string{}
	for _, m := range table {
		path := filepath.Join(filepath.Dir(string(module)), "internal", m.File)
		if sources[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.PackageClauseOnly)
			if err != nil {
				return nil, err
			}
			sources[path] = string(source)
			sources[filepath.Join(filepath.Dir(path), "mutated.go")] = fmt.Sprintf(switchFile, file.Name)
		}
		if n := strings.Count(sources[path], m.Old); n != 1 {
			return nil, fmt.Errorf("test/mutation: %s needs one %q in %s, which has %d", m.Name, m.Old, m.File, n)
		}
		sources[path] = strings.Replace(sources[path], m.Old, strings.ReplaceAll(m.New, "MUTATED", fmt.Sprintf("mutated(%q)", m.Name)), 1)
	}
	return sources, nil
}

const switchFile = `package %s

import "bulkhead/internal/base/testhook"

func mutated(name string) bool { return testhook.On(name) }
`

const mutable = "BULKHEAD_MUTABLE"

// Rerun runs the calling top-level test again in a build with the mutations, fails if that does, and
// returns true: the caller then returns. In that build it returns false, and the test goes on.
func Rerun(t *testing.T) bool {
	t.Helper()
	if os.Getenv(mutable) != "" {
		return false
	}
	overlay, err := Overlay(t.TempDir())
	require.NoError(t, err)
	cmd := exec.CommandContext(t.Context(), "go", "test", overlay,
		"-trimpath", "-vet=off", "-ldflags=-w", "-tags", "gms_pure_go,testhooks", "-count=1", "-v", "-run", "^"+t.Name()+"$", ".")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0", mutable+"=1")
	out, err := cmd.CombinedOutput()
	t.Logf("with the mutations:\n%s", out)
	require.NoError(t, err)
	require.Contains(t, string(out), "--- PASS: "+t.Name())
	return true
}
