//go:build testhooks

package model

import (
	"testing"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

// With so few turns most statements wait in line, among them those that others wait for.
func TestEveryOperationWhileMostWaitInLine(t *testing.T) {
	t.Parallel()
	s := settings{seed: 1, rounds: defaultRounds, faults: true, operations: operations}
	defer testhook.Set("few-turns")() // only the child has a cluster
	virtual.Test(t, s.cluster(), func(t *testing.T, c *virtual.Cluster) { play(t, c, s, func(checker, []*step) {}) })
}
