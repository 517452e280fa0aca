package shard

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// Pebble never merges runs, since each has keys of its own, so a replica does.
//
// A merge of settled runs gives all their entries one new version. Nobody can
// tell if both the old and the new lie below the clean point: every reader and
// writer is past it, and a live key has no other value below it, nor a tombstone.
// An index's clean point stays below its deletions, until they have been purged.
// In any other merge, each entry keeps its version.

// Stack is the runs of one index.
type Stack struct {
	// Settled are those that every reader sees, and whose versions no longer matter.
	Settled, Recent []*packed.Run
	// Corrections are all the runs of each load whose deletions readers still open. A load is unpacked whole or not at all.
	Corrections [][]*packed.Run
	// Lists are the runs of unpacked deletions that some reader is still older than. They only say what to purge.
	Lists []*packed.Run
	// Overdue are the runs whose masked entries or stale keys must now leave the disk.
	Overdue []*packed.Run
	// Bytes is about what all the runs take. It is set only if some have masks.
	Bytes uint64
	// Apart are those of the settled and recent runs that no merge should take.
	Apart map[*packed.Run]bool
	// Unfiltered is set for an index that is not unique.
	Unfiltered bool
}

// mergeable returns the recent runs that a merge can take: all but the slices of index builds.
func (s Stack) mergeable() []*packed.Run {
	return slices.DeleteFunc(slices.Clone(s.Recent), func(run *packed.Run) bool { return !run.Version().IsLoad() })
}

// loose leaves out of some runs those that stay apart, unless a merge that was cut short may have copied them.
func (s Stack) loose(runs []*packed.Run) []*packed.Run {
	if len(s.Apart) == 0 || interrupted(runs) != nil {
		return runs
	}
	return slices.DeleteFunc(slices.Clone(runs), func(run *packed.Run) bool { return s.Apart[run] })
}

// Rewrites says what becomes of some runs of a Stack. None may be named twice.
type Rewrites struct {
	// Each of these becomes one load: settled runs, mergeable recent ones, and lists.
	Merge, MergeRecent, MergeLists []*packed.Run
	// Shrink are each copied without their masked entries, and Unpack become plain entries.
	Shrink, Unpack []*packed.Run
}

// RewriteRuns purges deletions, and merges or unpacks the runs that choose picks, for each index of each shard. No reader can tell,
// so each replica does it by itself, with no log entry. Runs are removed only once their copy has been read back.
// A rewrite that fails keeps its runs and holds up no other. Calls may run side by side, and then share the indexes.
func (m *Machine) RewriteRuns(ctx context.Context, choose func(Stack) Rewrites) (err error) {
	for _, s := range m.held() {
		for _, prefix := range s.prefixes() {
			if ctx.Err() == nil && m.tending.take(prefix) {
				err = errors.Join(err, m.catchUp(ctx, s, prefix, choose))
				m.tending.release(prefix)
			}
		}
	}
	return err
}

// catchUp goes on while an index is too deep and gets shallower. A merge takes only the oldest few of the loads that
// wait, and more than those may come between two rounds.
func (m *Machine) catchUp(ctx context.Context, s *state, prefix string, choose func(Stack) Rewrites) error {
	for {
		before := s.depthOf(prefix)
		err := m.rewriteIndex(ctx, s, prefix, choose)
		if after := s.depthOf(prefix); err != nil || after >= before || after <= maxSettledLanes {
			return err
		}
	}
}

func (s *state) depthOf(prefix string) int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.runs[prefix])
}

func (m *Machine) rewriteIndex(ctx context.Context, s *state, prefix string, choose func(Stack) Rewrites) error {
	err := m.survey(s, prefix).purge(ctx)
	err = errors.Join(err, m.survey(s, prefix).purgeRetired(ctx))
	err = errors.Join(err, m.survey(s, prefix).addBounds(ctx))
	o := m.survey(s, prefix)
	if m.tending.wasIdle(prefix, o.look) {
		return err
	}
	rewrites := o.plan(choose)
	if len(rewrites) == 0 && len(o.runs) >= manyRuns {
		m.tending.noteIdle(prefix, o.look)
	}
	var due []*packed.Run
	for _, r := range rewrites {
		due = append(due, r.due...)
	}
	var betweenErr error
	for _, r := range rewrites {
		r.between = func() {
			inUse := slices.Concat(due, r.made)
			betweenErr = errors.Join(m.survey(s, prefix).mergeSmall(ctx, inUse), m.mergePiles(ctx, prefix, inUse))
		}
		if ctx.Err() == nil && !r.shouldWait(ctx) {
			r.urgent = r.urgent || m.jobsAtWork(ctx) // one that could not wait is not left half done
			err = errors.Join(err, r.run(ctx))
		}
	}
	return errors.Join(err, betweenErr)
}

// prefixes lists the indexes that have runs or retirements.
func (s *state) prefixes() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(s.runs)), maps.Keys(s.retired)))))
}

// overview is an index's runs at one moment.
type overview struct {
	m        *Machine
	state    *state
	installs int
	runs     []*packed.Run
	depth    int
	// clean is the safe point or, if older, the first commit whose garbage is still there.
	clean  mvcc.Timestamp
	header header
	look   look
	// prefix is the index's, and retired are its retirements.
	prefix  []byte
	retired []*packed.Retirement
}

func (m *Machine) survey(s *state, prefix string) *overview {
	s.mu.RLock()
	defer s.mu.RUnlock()
	lanes, clean := s.runs[prefix], s.clean(codec.TableOf([]byte(prefix)))
	o := &overview{m, s, s.installs, slices.Concat(lanes...), len(lanes), clean, s.header, look{clean: clean, at: m.now()}, []byte(prefix), s.retired[prefix]}
	if len(lanes) > 0 {
		o.look.lanes = &lanes[0]
	}
	return o
}

func (o overview) plan(choose func(Stack) Rewrites) (rewrites []*rewrite) {
	stack := o.describe()
	picked := choose(stack)
	taken := sync.OnceValue(o.takenNames)
	merge := func(due []*packed.Run) {
		if len(due) > 0 {
			into := o.newMerging(due, slices.Contains(stack.Settled, due[0]), taken())
			r := o.newRewrite(due, into)
			r.urgent = slices.ContainsFunc(stack.Overdue, func(run *packed.Run) bool {
				return slices.Contains(due, run)
			})
			rewrites = append(rewrites, r)
		}
	}
	merge(picked.MergeRecent)
	merge(picked.MergeLists)
	if len(picked.Unpack) > 0 {
		rewrites = append(rewrites, o.newRewrite(picked.Unpack, unpacking{}))
	}
	// The long rewrites come last, and shrinking before merging, since it makes room.
	for run := range slices.Chunk(picked.Shrink, 1) {
		merge(run)
	}
	merge(picked.Merge)
	return rewrites
}

// newMerging takes a version that is no load's and no other run's. That of settled runs is just below the clean
// point, so every reader sees it. For others it only names the copy, which it puts right after them in the store.
func (o *overview) newMerging(due []*packed.Run, settled bool, taken map[mvcc.Timestamp]bool) *merging {
	version, step := int64(o.clean)-1, int64(-1)
	if !settled {
		version, step = int64(packed.PeriodOf(due).Newest), 1
	}
	for mvcc.Timestamp(version).IsLoad() || taken[mvcc.Timestamp(version)] {
		version += step
	}
	taken[mvcc.Timestamp(version)] = true
	return &merging{version: mvcc.Timestamp(version), keepsVersions: !settled}
}

// describe also lowers the clean point to the oldest deletion or retirement.
func (o *overview) describe() Stack {
	var corrections [][]*packed.Run
	var lists, others []*packed.Run
	safe := o.clean
	for _, r := range o.retired {
		o.clean = min(o.clean, r.UpTo)
	}
	for _, run := range o.runs {
		if run.Deletes() {
			o.clean = min(o.clean, run.Oldest())
		}
		// A list that went on taking in newer ones would never be purged.
		if run.Unpacked && run.Oldest() >= safe {
			lists = append(lists, run)
		}
	}
	read := slices.DeleteFunc(slices.Clone(o.runs), func(run *packed.Run) bool { return run.Unpacked })
	for _, load := range groupBy(read, (*packed.Run).Made) {
		if slices.ContainsFunc(load, (*packed.Run).Deletes) {
			corrections = append(corrections, load)
		} else {
			others = append(others, load...)
		}
	}
	stack := o.stack(others)
	stack.Corrections, stack.Lists = corrections, lists
	stack.Unfiltered = !slices.ContainsFunc(o.runs, mayBeFiltered)
	stack.Apart = o.m.keptApart(o.runs)
	o.describeMasks(&stack)
	return stack
}

// mayBeFiltered allows for primary keys that count up, whose filters are empty.
func mayBeFiltered(run *packed.Run) bool {
	return run.KeySum != 0 || codec.IndexOf(run.Prefix()) == schema.PrimaryID
}

func (o *overview) describeMasks(stack *Stack) {
	stack.Overdue = slices.DeleteFunc(slices.Concat(stack.Settled, stack.mergeable()), func(run *packed.Run) bool {
		return !o.m.hasOverdueKeys(run) && (!run.Masks.Pending() || !o.m.hasPassed(run.Masks.Since, o.m.maskLifetime()))
	})
	masked := withMasks(*stack)
	if len(masked) == 0 {
		return
	}
	// If this fails, the index seems smaller and is only rewritten sooner.
	stack.Bytes, _ = o.m.diskUsage(indexOf(masked[0].Prefix()).span(o.state.id).packed())
}

// hasOverdueKeys reports whether a run must now be copied, since nothing else takes stale keys out of it.
func (m *Machine) hasOverdueKeys(run *packed.Run) bool {
	return run.HasStaleKeys() && m.hasPassed(run.StaleSince, m.maskLifetime())
}

// withMasks returns the runs that can be shrunk.
func withMasks(stack Stack) []*packed.Run {
	runs := slices.Concat(stack.Settled, stack.mergeable())
	return slices.DeleteFunc(runs, func(run *packed.Run) bool { return !run.Masks.Pending() })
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
