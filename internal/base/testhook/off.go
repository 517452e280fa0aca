//go:build !testhooks

// Package testhook lets a test build take out a guard or hold a step, to show
// that the tests can fail. Without the testhooks tag it compiles to nothing.
package testhook

import (
	"context"
	"time"
)

// On reports whether a test has set the named hook.
func On(string) bool { return false }

// Duration is the time that a test has written into the named hook, or 0.
func Duration(string) time.Duration { return 0 }

// Wait blocks while the named hook is set.
func Wait(context.Context, string) {}

// Set sets a hook in this process, and returns the function that clears it.
func Set(name string) func() { panic("hook " + name + " needs the testhooks build tag") }

// Enabled reports whether this build has hooks.
const Enabled = false

// Spend returns at once.
func Spend(string, time.Duration) {}
