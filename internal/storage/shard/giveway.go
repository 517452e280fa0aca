package shard

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/data/packed"
)

// Every replica merges all that it holds, which on a node with one core halves the speed of a job beside it. No reader
// needs a long merge soon, so those wait for jobs.

const (
	// longMerge is the entries from which a merge waits. They take about a twentieth of a second.
	longMerge = 16 * smallLoad
	// mostWaitingLanes is how many large runs may overlap in an index before upkeep stops giving way.
	mostWaitingLanes = 3 * maxRecentLanes
	// longestWait is for a merge that has begun, since purges may be queued behind it.
	longestWait = 30 * time.Minute
	waitStep    = 250 * time.Millisecond
)

// givesWay reports whether long upkeep should leave the node to jobs.
func (m *Machine) givesWay(ctx context.Context) bool {
	isDeep := func(s *state) bool { return m.deepIndexes(s) != nil }
	return m.jobsAtWork(ctx) && !slices.ContainsFunc(m.held(), isDeep)
}

// deepIndexes returns the prefixes of those with more than mostWaitingLanes.
func (m *Machine) deepIndexes(s *state) (prefixes []string) {
	s.mu.RLock()
	runs := s.runs
	s.mu.RUnlock()
	isSmall := func(lane packed.Lane) bool { return entries(lane) < smallLoad }
	for prefix, lanes := range runs {
		if len(lanes) > mostWaitingLanes && len(slices.DeleteFunc(m.looseLanes(lanes), isSmall)) > mostWaitingLanes {
			prefixes = append(prefixes, prefix)
		}
	}
	slices.Sort(prefixes)
	return prefixes
}

// shouldWait is never true of shrinking, which frees disk space and has a deadline.
func (r *rewrite) shouldWait(ctx context.Context) bool {
	return r.merges() && len(r.due) > 1 && entries(r.due) >= longMerge && !r.urgent && r.m.givesWay(ctx)
}

// awaitJobs comes between two slices. Small runs are merged meanwhile.
func (r *rewrite) awaitJobs(ctx context.Context, mergeSmall func()) {
	for ; r.waited < longestWait && r.shouldWait(ctx) && wait.Sleep(ctx, waitStep); r.waited += waitStep {
		mergeSmall()
	}
}
