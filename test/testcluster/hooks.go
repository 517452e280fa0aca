package testcluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
)

// Hook is a hook of package testhook, set in running members.
type Hook struct {
	c       *Cluster
	name    string
	members []*local.Member
}

func hookDir(clusterDir string, m *local.Member) string {
	return filepath.Join(clusterDir, "hooks", m.Name)
}

// PresetHook sets a member's hook, with a value, before the cluster in dir starts.
func PresetHook(t testing.TB, dir, member, name, value string) {
	writeFile(t, filepath.Join(hookDir(dir, &local.Member{Name: member}), name), []byte(value))
}

func setForGood(cluster *local.Cluster, name string) error {
	for _, m := range cluster.Members {
		if err := setIn(hookDir(cluster.Dir(), m), name); err != nil {
			return err
		}
	}
	return nil
}

func setIn(dir string, names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	return err
}

// AllowInlineLoads undoes Options.StagesFiles until the end of the test.
func (c *Cluster) AllowInlineLoads() {
	for _, m := range c.Local.Members {
		require.NoError(c.t, os.Remove(filepath.Join(hookDir(c.Local.Dir(), m), fewInlineLoads)))
	}
	c.t.Cleanup(func() { require.NoError(c.t, setForGood(c.Local, fewInlineLoads)) })
}

const fewInlineLoads = "few-inline-loads"

// Hook sets a hook on the named members, or on all, until Release or the end of the test.
func (c *Cluster) Hook(name string, members ...string) *Hook {
	c.t.Helper()
	h := &Hook{c: c, name: name, members: c.Local.Members}
	if len(members) > 0 {
		h.members = c.members(members)
	}
	for _, m := range h.members {
		require.True(c.t, slices.Contains(m.Env, "BULKHEAD_HOOKS="+hookDir(c.Local.Dir(), m)), "the cluster needs Options.Hooks")
		require.NoError(c.t, os.RemoveAll(h.path(m)+".reached"))
		writeFile(c.t, h.path(m), nil)
	}
	c.t.Cleanup(h.Release)
	return h
}

func (h *Hook) path(m *local.Member) string {
	return filepath.Join(hookDir(h.c.Local.Dir(), m), h.name)
}

// Reached waits until a member is held at the hook, and returns its name.
func (h *Hook) Reached() string {
	h.c.t.Helper()
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(5 * time.Millisecond) {
		if name := h.ReachedBy(); name != "" {
			return name
		}
	}
	h.c.t.Fatalf("no member reached the hook %s", h.name)
	return ""
}

// ReachedBy is Reached without the wait. It returns "" if no member has been held.
func (h *Hook) ReachedBy() string {
	for _, m := range h.members {
		if _, err := os.Stat(h.path(m) + ".reached"); err == nil {
			return m.Name
		}
	}
	return ""
}

// Release clears the hook.
func (h *Hook) Release() {
	for _, m := range h.members {
		require.NoError(h.c.t, os.RemoveAll(h.path(m)))
	}
}
