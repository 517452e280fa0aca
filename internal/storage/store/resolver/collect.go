package resolver

import (
	"context"
	"maps"
	"slices"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// mostListed bounds each list in a Collect. The next one takes the rest.
const mostListed = 4096

// SafeViews are the cluster's safe points, with the catalog's tables as of each.
type SafeViews struct {
	fence.SafePoints
	views map[mvcc.Timestamp]*fence.View
}

// ViewReader reads the view at a timestamp, given an earlier one.
type ViewReader func(ctx context.Context, at mvcc.Timestamp, known *fence.View) (*fence.View, error)

// Advance returns the views for later safe points. It reads only those that v lacks.
func (v SafeViews) Advance(ctx context.Context, points fence.SafePoints, read ViewReader) (SafeViews, error) {
	next := SafeViews{points, map[mvcc.Timestamp]*fence.View{}}
	for _, at := range append(slices.Compact(slices.Sorted(maps.Values(points.Held))), points.Highest()) {
		view, known := v.views[at], v.views[v.Highest()]
		if known == nil || at < v.Highest() {
			known = new(fence.View)
		}
		if view == nil && at.Revision() > 0 {
			var err error
			if view, err = read(ctx, at, known); err != nil {
				return v, err
			}
		}
		next.views[at] = view
	}
	return next, nil
}

// Dead reports whether an index was dropped before its table's safe point, so that nobody can read it.
func (v SafeViews) Dead(index shard.Index) bool {
	view := v.views[v.Of(index.Table)]
	return view != nil && view.Dead(index.Table, index.Index)
}

// seenByAll reports whether a load was published before its table's safe point.
func (v SafeViews) seenByAll(load shard.LoadID) bool {
	view := v.views[v.Of(load.Table)]
	if view == nil {
		return false
	}
	table, found := view.TableByID(load.Table)
	return found && load.Version <= table.LastLoad
}

// Collect removes what the shard holds below the safe points, and the indexes that were dead by then.
// It is not done if a lock or a load has held the shard back.
func (r Replica) Collect(ctx context.Context, safe SafeViews) (done bool, err error) {
	for {
		if err := r.Sweep(ctx, safe.Floor); err != nil {
			return false, err
		}
		garbage, err := r.Machine.Garbage(r.Shard, safe.SafePoints)
		if err != nil {
			return false, err
		}
		command := safe.commandFor(garbage)
		if len(command.Tables)+len(command.Forget) == 0 {
			return !garbage.HeldBack, nil
		}
		// A lock whose primary has forgotten its commit would be rolled back.
		var secondaries []int
		for _, record := range garbage.Records {
			secondaries = append(secondaries, record.Secondaries...)
		}
		slices.Sort(secondaries)
		if err := r.Peers.Sweep(ctx, remote.Sweep{Shards: slices.Compact(secondaries), Before: garbage.Floor}); err != nil {
			return false, err
		}
		if err := r.log(ctx, shard.Command{Collect: &command}); err != nil {
			return false, err
		}
	}
}

func (v SafeViews) commandFor(garbage shard.Garbage) shard.Collect {
	command := shard.Collect{Safe: garbage.Floor, Tables: map[schema.TableID]mvcc.Timestamp{}}
	if lowest := v.Lowest(); lowest < command.Safe {
		command.Kept = max(lowest, 1) // 0 would mean that nothing is kept
	}
	for _, record := range garbage.Records {
		command.Forget = append(command.Forget, record.Start)
	}
	due := slices.Sorted(maps.Keys(garbage.Due))
	for _, table := range due[:min(len(due), mostListed)] {
		command.Tables[table] = garbage.Due[table]
	}
	// What a view says holds for every reader only once the shard has reached that view's safe point.
	reached := func(table schema.TableID) bool { return garbage.Reachable[table] >= v.Of(table) }
	for _, index := range garbage.Indexes {
		if len(command.Drop) < mostListed && reached(index.Table) && v.Dead(index) {
			command.Drop = append(command.Drop, index)
			command.Tables[index.Table] = v.Of(index.Table)
		}
	}
	for _, load := range garbage.Deletions {
		if len(command.Seen) < mostListed && reached(load.Table) && v.seenByAll(load) {
			command.Seen = append(command.Seen, load)
			command.Tables[load.Table] = v.Of(load.Table)
		}
	}
	return command
}
