package shard

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// One merge may take an hour. Loads that are not small would meanwhile pile up by the hundred, and every reader, check
// and filter holds a page of each. So a long rewrite merges them between its slices.

// mergePiles is for a caller that has taken one index, and is using some of its runs.
func (m *Machine) mergePiles(ctx context.Context, taken string, inUse []*packed.Run) (err error) {
	for _, s := range m.held() {
		for _, prefix := range m.deepIndexes(s) {
			if prefix == taken {
				err = errors.Join(err, m.survey(s, prefix).mergePile(ctx, inUse))
			} else if m.tending.take(prefix) {
				err = errors.Join(err, m.survey(s, prefix).mergePile(ctx, nil))
				m.tending.release(prefix)
			}
		}
	}
	return err
}

// mergePile keeps versions, even of settled loads. A settled merge could take the name of one that is planned.
func (o *overview) mergePile(ctx context.Context, inUse []*packed.Run) error {
	stack := o.describe()
	unfit := func(run *packed.Run) bool { return !run.Version().IsLoad() || slices.ContainsFunc(inUse, run.Is) }
	var pile []*packed.Run
	for _, load := range byAge(stack.loose(slices.Concat(stack.Settled, stack.Recent))) {
		if !slices.ContainsFunc(load, unfit) {
			pile = append(pile, load...)
		}
	}
	if depth(pile) <= maxRecentLanes || interrupted(pile) != nil {
		return nil
	}
	due := alike(bySize(oldestTooDeep(pile)))
	if due == nil {
		return nil
	}
	r := o.newRewrite(due, o.newMerging(due, false, o.takenNames()))
	r.urgent = true
	var smallErr error
	r.between = func() {
		smallErr = o.m.survey(o.state, string(due[0].Prefix())).mergeSmall(ctx, slices.Concat(inUse, due, r.made))
	}
	err := r.run(ctx)
	return errors.Join(err, smallErr)
}

// takenNames has the Made of each run.
func (o *overview) takenNames() map[mvcc.Timestamp]bool {
	taken := map[mvcc.Timestamp]bool{}
	for _, run := range o.runs {
		taken[run.Made()] = true
	}
	return taken
}
