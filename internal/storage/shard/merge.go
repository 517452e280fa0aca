package shard

import (
	"context"
	"errors"
	"maps"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// Pebble never merges runs, since each has keys of its own, so a replica does.
//
// A run has one version, and a merge gives all its entries a new one. Nobody can
// tell if both the old and the new lie below the clean point: every reader and
// writer is past it, and a live key has no other value below it, nor a tombstone.
// An index's clean point stays below its deletions, until they have been purged.

// Stack is the runs of one index.
type Stack struct {
	// Settled are those that every reader sees, and whose versions no longer matter.
	Settled, Recent []*packed.Run
	// Corrections are all the runs of each load whose deletions readers still open. A load is unpacked whole or not at all.
	Corrections [][]*packed.Run
	// Overdue are the settled runs whose masked entries must now leave the disk.
	Overdue []*packed.Run
	// Bytes is about what all the runs take. It is set only if some have masks.
	Bytes uint64
}

// Rewrites says which settled runs become one load, which are each copied without their masked entries, and which
// others become plain entries.
type Rewrites struct{ Merge, Shrink, Unpack []*packed.Run }

// RewriteRuns purges deletions, and merges or unpacks the runs that choose picks, for each index of each shard. No reader can tell,
// so each replica does it by itself, with no log entry. Runs are removed only once their copy has been read back.
// A rewrite that fails keeps its runs and holds up no other. Calls may run side by side, and then share the indexes.
func (m *Machine) RewriteRuns(ctx context.Context, choose func(Stack) Rewrites) (err error) {
	for _, s := range m.held() {
		for _, prefix := range s.prefixes() {
			if ctx.Err() == nil && m.tending.take(prefix) {
				err = errors.Join(err, m.rewriteIndex(ctx, s, prefix, choose))
				m.tending.release(prefix)
			}
		}
	}
	return err
}

func (m *Machine) rewriteIndex(ctx context.Context, s *state, prefix string, choose func(Stack) Rewrites) error {
	err := m.survey(s, prefix).purge(ctx)
	err = errors.Join(err, m.survey(s, prefix).addBounds(ctx))
	for _, r := range m.survey(s, prefix).plan(choose) {
		if ctx.Err() == nil {
			err = errors.Join(err, r.run(ctx))
		}
	}
	return err
}

// prefixes lists the indexes that have runs.
func (s *state) prefixes() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Sorted(maps.Keys(s.runs))
}

// overview is an index's runs at one moment.
type overview struct {
	m        *Machine
	state    *state
	installs int
	runs     []*packed.Run
	// clean is the safe point or, if older, the first commit whose garbage is still there.
	clean  mvcc.Timestamp
	header header
}

func (m *Machine) survey(s *state, prefix string) *overview {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return &overview{m, s, s.installs, slices.Concat(s.runs[prefix]...), s.clean(codec.TableOf([]byte(prefix))), s.header}
}

func (o overview) plan(choose func(Stack) Rewrites) (rewrites []*rewrite) {
	runs := o.runs
	var corrections [][]*packed.Run
	var others []*packed.Run
	for _, load := range groupBy(runs, (*packed.Run).Version) {
		if slices.ContainsFunc(load, (*packed.Run).Deletes) {
			o.clean = min(o.clean, load[0].Version())
		}
		if load = slices.DeleteFunc(load, func(run *packed.Run) bool { return run.Unpacked }); slices.ContainsFunc(load, (*packed.Run).Deletes) {
			corrections = append(corrections, load)
		} else {
			others = append(others, load...)
		}
	}
	stack := o.stack(others)
	stack.Corrections = corrections
	o.describeMasks(&stack)
	picked := choose(stack)
	// Shrinking comes first, since it makes room. Each copy needs a version of its own.
	below := o.clean
	merge := func(due []*packed.Run) {
		below = unusedVersion(below, runs)
		rewrites = append(rewrites, o.newRewrite(due, &merging{version: below}))
	}
	for run := range slices.Chunk(picked.Shrink, 1) {
		merge(run)
	}
	if len(picked.Merge) > 0 {
		merge(picked.Merge)
	}
	if len(picked.Unpack) > 0 {
		rewrites = append(rewrites, o.newRewrite(picked.Unpack, unpacking{}))
	}
	return rewrites
}

func (o *overview) describeMasks(stack *Stack) {
	masked := slices.DeleteFunc(slices.Clone(stack.Settled), func(run *packed.Run) bool { return !run.Masks.Pending() })
	if len(masked) == 0 {
		return
	}
	// If this fails, the index seems smaller and is only rewritten sooner.
	stack.Bytes, _ = o.m.diskUsage(indexOf(masked[0].Prefix()).span(o.state.id).packed())
	stack.Overdue = slices.DeleteFunc(masked, func(run *packed.Run) bool { return !o.m.hasPassed(run.Masks.Since, o.m.maskLifetime()) })
}

// stack keeps back the newest load below the clean point, since a reader may have begun
// between its claim and its publication. Earlier ones were published before that claim.
func (o *overview) stack(runs []*packed.Run) (stack Stack) {
	var newest mvcc.Timestamp
	for _, run := range runs {
		if v := run.Version(); v.IsLoad() && v < o.clean {
			newest = max(newest, v)
		}
	}
	for _, run := range runs {
		if v := run.Version(); v < newest || o.seenByAll(run) || !v.IsLoad() && v < o.clean { // a merge or a slice made it
			stack.Settled = append(stack.Settled, run)
		} else {
			stack.Recent = append(stack.Recent, run)
		}
	}
	return stack
}

// unusedVersion is just below a timestamp that is at most the clean point. It is no load's, so every reader sees
// it, and no other run's, so that collection finds each copy of an entry.
func unusedVersion(below mvcc.Timestamp, runs []*packed.Run) mvcc.Timestamp {
	v := below - 1
	for v.IsLoad() || slices.ContainsFunc(runs, func(run *packed.Run) bool { return run.Version() == v }) {
		v--
	}
	return v
}
