//go:build linux

package faults

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/check"
	"bulkhead/test/faults/history"
	"bulkhead/test/faults/workload"
	"bulkhead/test/testcluster"
)

// The checker's own tests doctor histories. This one doctors the cluster, and so covers the workload too.
func TestJudgeCatchesASabotagedCluster(t *testing.T) {
	t.Parallel()
	for name, sabotage := range map[string]struct {
		hooks  []string
		do     func(*testing.T, *testcluster.Cluster, *workload.Round)
		breaks check.Promise
	}{
		"rows show late":                                 {[]string{"no-link-before-read", "before-link", "before-upkeep-link"}, load(workload.RacedNight), check.AllOrNothing},
		"an import ignores the table":                    {[]string{"no-conflict-check"}, load(history.DoomedNight), check.OneWins},
		"an insert ignores the table":                    {[]string{"no-vacancy-check"}, clash, check.OneWins},
		"writes ignore a replacing import":               {[]string{"no-staged-key-refusal", "no-sharing"}, writeDuringReplace, check.Corrects},
		"a write takes another row's entry":              {[]string{"no-entry-owner-check"}, shareDuringBuild, check.OneWins},
		"an import keeps a table that has lost its name": {[]string{"no-name-compare", "no-generation-compare"}, swap, check.JobsEnd},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Mutable: true})
			round, err := workload.Begin(t.Context(), workload.Config{
				Nodes: pools(c), Database: "sabotaged", Rows: 1000, Dir: filepath.Join(c.Local.FileRoot, "sabotaged"), Publish: workload.InPlace,
				Swap: true, Corrections: sabotage.breaks == check.Corrects,
			})
			require.NoError(t, err)
			for _, hook := range sabotage.hooks {
				c.Hook(hook)
			}
			sabotage.do(t, c, round)

			_, broken, err := round.Judge(t.Context())
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(broken, func(v check.Violation) bool { return v.Promise == sabotage.breaks }), "%v", broken)
		})
	}
}

func load(night int) func(*testing.T, *testcluster.Cluster, *workload.Round) {
	return func(t *testing.T, _ *testcluster.Cluster, round *workload.Round) {
		require.NoError(t, round.Load(t.Context(), night))
	}
}

func writeDuringReplace(t *testing.T, c *testcluster.Cluster, round *workload.Round) {
	held, answer := c.Hook("before-publish"), make(chan history.Op)
	go func() { answer <- round.Submit(t.Context(), 1, workload.Replace) }()
	held.Reached()
	stop := round.Traffic(t.Context(), 10*time.Millisecond)
	// The judge must do with the least evidence: one write to a row of the import, and then a poll that finds the import running.
	await(t, round, func(op history.Op) bool { return op.Kind == history.Amend && op.Changed > 0 && round.Replaces(op.Key) })
	stop()
	written := history.Now()
	stop = round.Watch(t.Context(), 1, 10*time.Millisecond)
	await(t, round, func(op history.Op) bool {
		return op.Kind == history.Poll && op.Outcome == history.OK && op.Start > written
	})
	stop()
	held.Release()
	require.Equal(t, history.OK, (<-answer).Outcome)
}

func shareDuringBuild(t *testing.T, c *testcluster.Cluster, round *workload.Round) {
	held, answer := c.Hook("before-prepare"), make(chan history.Op)
	go func() { answer <- round.Submit(t.Context(), 1, workload.IndexBuild) }()
	held.Reached()
	stop := round.Traffic(t.Context(), 10*time.Millisecond)
	await(t, round, func(op history.Op) bool { return op.Kind == history.Share && op.Outcome == history.OK })
	stop()
	held.Release()
	<-answer
}

func swap(t *testing.T, c *testcluster.Cluster, round *workload.Round) {
	held := c.Hook("before-publish")                  // QueueSwap knows the holder by its phase, which must be past the claim
	wait := round.QueueSwap(t.Context(), time.Minute) // the sabotage shows only if all are queued
	held.Release()
	require.NoError(t, wait())
	require.True(t, slices.ContainsFunc(round.History().Ops, func(op history.Op) bool { return op.Behind }), "the swap never showed in the queue")
}

func clash(t *testing.T, _ *testcluster.Cluster, round *workload.Round) {
	defer round.Traffic(t.Context(), 10*time.Millisecond)()
	await(t, round, func(op history.Op) bool { return op.Kind == history.Clash && op.Outcome == history.OK })
}

func await(t *testing.T, round *workload.Round, wanted func(history.Op) bool) {
	t.Helper()
	require.Eventually(t, func() bool { return slices.ContainsFunc(round.History().Ops, wanted) }, time.Minute, 10*time.Millisecond)
}
