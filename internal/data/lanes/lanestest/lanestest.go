// Package lanestest compares the routines for AVX-512 with their twins.
package lanestest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/lanes"
)

// Without512 runs work as a processor without AVX-512 would. No other goroutine may be running such routines.
func Without512(work func()) {
	defer func(had bool) { lanes.Has512 = had }(lanes.Has512)
	lanes.Has512 = false
	work()
}

// Agree requires one result of compute with AVX-512 and without.
func Agree[T any](t *testing.T, compute func() T, context ...any) {
	t.Helper()
	var want T
	Without512(func() { want = compute() })
	require.Equal(t, want, compute(), context...)
}
