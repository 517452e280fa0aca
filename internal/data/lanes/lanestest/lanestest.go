// Package lanestest compares the routines in assembly with their twins. No other goroutine may be running any meanwhile.
package lanestest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/lanes"
)

// Without512 runs work as a processor without AVX-512 would.
func Without512(work func()) { without(&lanes.Has512, work) }

// WithoutAVX2 runs work as one without AVX2 would.
func WithoutAVX2(work func()) { Without512(func() { without(&lanes.HasAVX2, work) }) }

func without(feature *bool, work func()) {
	defer func(had bool) { *feature = had }(*feature)
	*feature = false
	work()
}

// Agree requires the same result of compute on this processor as on one that has neither.
func Agree[T any](t *testing.T, compute func() T, context ...any) {
	t.Helper()
	var want T
	WithoutAVX2(func() { want = compute() })
	require.Equal(t, want, compute(), context...)
}
