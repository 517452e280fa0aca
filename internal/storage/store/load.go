package store

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// One shard's part of an import or an index build.
type (
	Load       = shard.Load
	Retirement = shard.Retirement
	LoadFile   = shard.LoadFile
)

// Prepare logs a load whose files are on the shard's replicas, and returns the
// load that was prepared first. It gives fault.Fenced to an older epoch, and
// for a load that has ended.
func (s *Store) Prepare(ctx context.Context, id int, load Load) (winner Load, err error) {
	result, err := s.remote.Propose(ctx, remote.Proposal{Shard: id, Command: shard.Command{Prepare: &load}})
	if err != nil {
		return Load{}, err
	}
	return *result.Load, nil
}

// PrepareAll is Prepare for an inline load on several shards. It reports which of this node's replicas have applied
// the new entry, and so all that was committed before the call.
func (s *Store) PrepareAll(ctx context.Context, ids []int, loads []Load) (applied []bool, err error) {
	proposals := make([]remote.Proposal, len(ids))
	for i, id := range ids {
		proposals[i] = remote.Proposal{Shard: id, Command: shard.Command{Prepare: &loads[i]}}
	}
	err = s.use(ctx, func(ctx context.Context) error {
		applied, err = s.logAll(ctx, proposals)
		return err
	})
	return applied, err
}

// Prepared has this node's replica catch up, and returns a load that is prepared there, or nil.
func (s *Store) Prepared(ctx context.Context, id int, table schema.TableID, version mvcc.Timestamp) (*Load, error) {
	if err := s.host.ReadBarrier(ctx, id); err != nil {
		return nil, err
	}
	return s.PreparedHere(id, table, version), nil
}

// PreparedHere is a look at this node's replica that waits for nothing. It may miss a load, and is right about one
// that it finds.
func (s *Store) PreparedHere(id int, table schema.TableID, version mvcc.Timestamp) *Load {
	return s.machine.PreparedAs(id, shard.LoadID{Table: table, Version: version})
}

// HasPrepared reports whether PreparedHere finds the load.
func (s *Store) HasPrepared(id int, table schema.TableID, version mvcc.Timestamp) bool {
	return s.PreparedHere(id, table, version) != nil
}

// Conflicts returns up to limit keys that forbid publishing a prepared load. The replica must have caught up.
func (s *Store) Conflicts(ctx context.Context, id int, table schema.TableID, version mvcc.Timestamp, limit int) (userKeys [][]byte, err error) {
	err = s.use(ctx, func(ctx context.Context) error {
		userKeys, err = s.replica(id).Conflicts(ctx, shard.LoadID{Table: table, Version: version}, limit)
		return err
	})
	return userKeys, err
}

// Rivals returns the running jobs that have prepared some of a shared load's keys too. Call it before Conflicts.
func (s *Store) Rivals(ctx context.Context, id int, table schema.TableID, version mvcc.Timestamp) (jobs []uint64, err error) {
	err = s.use(ctx, func(ctx context.Context) error {
		jobs, err = s.replica(id).Rivals(ctx, shard.LoadID{Table: table, Version: version})
		return err
	})
	return jobs, err
}

// Taken returns up to limit keys of the runs at paths that are live in a snapshot of their table, and not in the runs of deletions.
func (s *Store) Taken(ctx context.Context, id int, snapshot mvcc.Snapshot, paths []string, limit int, deletions ...string) (userKeys [][]byte, err error) {
	for _, path := range paths {
		span, err := s.machine.SpanOf(path)
		if err == nil && len(userKeys) < limit {
			err = s.withCursor(ctx, id, shard.Read{Snapshot: snapshot, Spans: []shard.Span{span}}, func(ctx context.Context, c *shard.Cursor) error {
				taken, err := c.Taken(ctx, path, deletions, limit-len(userKeys))
				userKeys = append(userKeys, taken...)
				return err
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return userKeys, nil
}

// Link has a shard log the outcome of a load that has ended, if it has it
// prepared. It works from any node, and gives fault.Conflict while the job runs.
func (s *Store) Link(ctx context.Context, id int, table schema.TableID, version mvcc.Timestamp) error {
	end, err := s.outcome(ctx, shard.LoadID{Table: table, Version: version})
	if err == nil {
		_, err = s.remote.Propose(ctx, remote.Proposal{Shard: id, Command: shard.Command{End: &end}})
	}
	return err
}

// end logs an outcome once, however many statements meet the load together.
func (s *Store) end(ctx context.Context, id int, end shard.End) error {
	_, err := shared(ctx, &s.outcomes.flights, fmt.Sprint(id, end), func() (any, error) {
		if !s.HasPrepared(id, end.Load.Table, end.Load.Version) {
			load, err := s.Prepared(s.life, id, end.Load.Table, end.Load.Version)
			if load == nil {
				return nil, err
			}
		}
		if err := s.rehearseLink(id, end); err != nil {
			return nil, err
		}
		return s.host.Propose(s.life, id, shard.Command{End: &end}.Encode(), nil)
	})
	return err
}

// loadOutcomes remembers how recent loads ended, since all of a node's shards ask.
type loadOutcomes struct {
	flights singleflight.Group
	mu      sync.Mutex
	ended   map[shard.LoadID]shard.End
}

const rememberedOutcomes = 256

var errBeingLoaded = fault.New(fault.Conflict, "a running import or index build has the same key").Because(fault.BeingLoaded)

// outcome reads how a load ended. For one that runs it gives fault.Conflict: a
// writer that waited could deadlock with the conflict check that waits for it.
func (s *Store) outcome(ctx context.Context, load shard.LoadID) (shard.End, error) {
	o := &s.outcomes
	o.mu.Lock()
	end, known := o.ended[load]
	o.mu.Unlock()
	if known {
		return end, nil
	}
	read := func() (any, error) { return s.catalog.Outcome(s.life, load.Table, load.Version) }
	outcome, err := shared(ctx, &o.flights, fmt.Sprint(load), read)
	if err == nil && outcome.(fence.Ending).Outcome == catalog.Pending { // that read may have begun before this call
		outcome, err = shared(ctx, &o.flights, fmt.Sprint(load), read)
	}
	if err != nil {
		return end, err
	}
	ending := outcome.(fence.Ending)
	if ending.Outcome == catalog.Pending {
		return end, errBeingLoaded
	}
	end = shard.EndOf(load, ending)
	o.remember(end)
	return end, nil
}

func (o *loadOutcomes) remember(end shard.End) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ended == nil || len(o.ended) >= rememberedOutcomes {
		o.ended = map[shard.LoadID]shard.End{}
	}
	o.ended[end.Load] = end
}

// shared joins or starts a call that outlives any one of its callers.
func shared(ctx context.Context, flights *singleflight.Group, key string, call func() (any, error)) (any, error) {
	select {
	case result := <-flights.DoChan(key, call):
		return result.Val, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Draft returns this replica's copy of a job's draft.
func (s *Store) Draft(ctx context.Context, id int, job uint64) (shard.Draft, error) {
	if err := s.host.ReadBarrier(ctx, id); err != nil {
		return shard.Draft{}, err
	}
	return s.machine.Draft(id, job)
}

// WithLookup lets use ask which keys a scan of their whole index would visit.
func (s *Store) WithLookup(ctx context.Context, scan LocalScan, use func(shard.Lookup) error) error {
	read := scan.read()
	read.Lazy = true
	return s.withScanCursor(ctx, read, func(ctx context.Context, c *shard.Cursor) error { return c.WithLookup(ctx, use) })
}

// ScanShared is ScanLocal for the keys that the run at path has too. The scan must cover their whole index.
func (s *Store) ScanShared(ctx context.Context, scan LocalScan, path string, visit func(userKey, payload []byte) error) error {
	return s.withScanCursor(ctx, scan.read(), func(ctx context.Context, c *shard.Cursor) error { return c.Shared(ctx, path, visit) })
}
