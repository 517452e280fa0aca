//go:build testhooks

package testhook

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// Enabled reports whether this build has hooks.
const Enabled = true

// A test sets a hook for other processes by making a file of its name in this folder.
var (
	dir   = os.Getenv("BULKHEAD_HOOKS")
	local sync.Map
)

// On reports whether a test has set the named hook.
func On(name string) bool {
	if _, set := local.Load(name); set || dir == "" {
		return set
	}
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

// Duration is the time that a test has written into the named hook's file, or 0.
func Duration(name string) time.Duration {
	text, _ := os.ReadFile(filepath.Join(dir, name))
	duration, _ := time.ParseDuration(string(text))
	return duration
}

// Wait blocks while the named hook is set, and tells the test so by a file NAME.reached.
func Wait(ctx context.Context, name string) {
	set, _ := local.Load(name)
	own, _ := set.(*setting)
	for ctx.Err() == nil && (On(name) || own != nil && !own.cleared.Load()) {
		reached(name)
		time.Sleep(10 * time.Millisecond)
	}
}

func reached(name string) {
	if dir != "" {
		_ = os.WriteFile(filepath.Join(dir, name+".reached"), nil, 0o600) // the test times out without it
	}
}

// Set sets a hook in this process, and returns the function that clears it.
func Set(name string) func() {
	own := &setting{core: make(chan struct{}, 1)}
	local.Store(name, own)
	return func() {
		own.cleared.Store(true)
		local.Delete(name)
	}
}

// setting is one call of Set.
type setting struct {
	cleared atomic.Bool
	core    chan struct{}
}

// Spend takes so long of one core, if the named hook is set in this process. Its callers get slices of that in turn.
func Spend(name string, work time.Duration) {
	const slice = 10 * time.Millisecond
	set, _ := local.Load(name)
	for own, _ := set.(*setting); own != nil && work > 0 && !own.cleared.Load(); work -= slice {
		own.core <- struct{}{}
		time.Sleep(min(work, slice))
		<-own.core
	}
}

// LetOthersPass ends a hook of this process for all but those that Wait for it now. They wait until it is cleared.
func LetOthersPass(name string) { local.Delete(name) }
