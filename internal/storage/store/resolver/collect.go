package resolver

import (
	"context"
	"maps"
	"slices"

	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// mostListed bounds each list in a Collect. The next one takes the rest.
const mostListed = 4096

// Collect removes what the shard holds below the safe points, and the indexes that were dead by then.
// It is not done if a lock or a load has held the shard back.
func (r Replica) Collect(ctx context.Context, safe past.Oldest) (done bool, err error) {
	if err := r.dropDeadLoads(ctx, safe); err != nil {
		return false, err
	}
	for {
		if err := r.Sweep(ctx, safe.Floor); err != nil {
			return false, err
		}
		garbage, err := r.Machine.Garbage(r.Shard, safe.SafePoints)
		if err != nil {
			return false, err
		}
		command := commandFor(safe, garbage)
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

// dropDeadLoads ends those of tables that are gone for good. One whose files are damaged could never be linked,
// and its job would hold the floor back for ever.
func (r Replica) dropDeadLoads(ctx context.Context, safe past.Oldest) error {
	for _, load := range r.Machine.Prepared(r.Shard) {
		if safe.Dead(load.Table, schema.PrimaryID) {
			if err := r.log(ctx, shard.Command{End: &shard.End{Load: load.ID(), DeadBy: safe.Of(load.Table)}}); err != nil {
				return err
			}
		}
	}
	return nil
}

func commandFor(v past.Oldest, garbage shard.Garbage) shard.Collect {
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
		if len(command.Drop) < mostListed && reached(index.Table) && v.Dead(index.Table, index.Index) {
			command.Drop = append(command.Drop, index)
			command.Tables[index.Table] = v.Of(index.Table)
		}
	}
	for _, load := range garbage.Deletions {
		if len(command.Seen) < mostListed && reached(load.Table) && v.SeenByAll(load.Table, load.Version) {
			command.Seen = append(command.Seen, load)
			command.Tables[load.Table] = v.Of(load.Table)
		}
	}
	return command
}
