package loader

import (
	"context"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// stageCall does all of a node's work for a tick. It keeps nothing, so any replica can repeat it.
const stageCall = wire.Method[stageRequest, stageResult]("loader.stage")

// shardPatience outlasts an election. After it another node should try.
const shardPatience = 5 * time.Second

type stageRequest struct {
	Hold       catalog.Hold
	Version    mvcc.Timestamp
	Table      schema.TableID
	Generation uint64
	// Read is as in tick.
	Read   mvcc.Snapshot `cbor:",omitzero"`
	Shards []int
	Parts  []part
}

type stageResult struct {
	Report verify.Report
	store.Obstacles
}

func (r *stageResult) merge(other stageResult) {
	r.Report.Merge(other.Report)
	r.Rivals = append(r.Rivals, other.Rivals...)
	r.Taken, r.Outdated = append(r.Taken, other.Taken...), append(r.Outdated, other.Outdated...)
}

// stageAll is the loader's side of step 3.
func (t *tick) stageAll(ctx context.Context, a *assembly) (all stageResult, _ error) {
	defer timeline.Begin(ctx, "stage")()
	var mu sync.Mutex
	t.shards = a.filled()
	err := t.Store.OnLeaders(ctx, t.shards, func(ctx context.Context, addr string, shards []int) error {
		req := stageRequest{Hold: t.job.Hold(), Version: t.job.Version, Table: t.table, Generation: t.job.Generation, Read: t.read, Shards: shards}
		for _, shard := range shards {
			req.Parts = append(req.Parts, a.parts[shard])
		}
		if err := yield.Pause(ctx); err != nil {
			return err
		}
		result, err := stageCall.Call(ctx, t.Client, addr, req)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			all.merge(result)
		}
		return err
	})
	return all, err
}

// stage prepares no shard before it has packed all, so that their entries share the log's syncs and packets.
func (s *Service) stage(ctx context.Context, req stageRequest) (all stageResult, _ error) {
	ctx = s.Store.Gate().Ahead(ctx)
	if err := yield.Pause(ctx); err != nil {
		return all, err
	}
	table, err := s.tables.of(ctx, s.Catalog, req.Table, req.Generation)
	if err != nil {
		return all, err
	}
	loads, results := make([]store.Load, len(req.Shards)), make([]stageResult, len(req.Shards))
	layout, _ := s.Catalog.Map()
	cores := max(layout.OwnCores(s.Node), 1)
	err = worker.InParallel(ctx, cores, len(loads), func(ctx context.Context, i int) (err error) {
		loads[i], results[i].Report, err = pack(ctx, table, req, i)
		return err
	})
	if err != nil {
		return all, err
	}
	testhook.Wait(ctx, "before-prepare")
	bounded, cancel := context.WithTimeout(ctx, shardPatience)
	defer cancel()
	applied, err := s.Store.PrepareAll(bounded, req.Shards, loads)
	if err == nil {
		testhook.Wait(ctx, "after-prepare")
		if slices.Contains(applied, false) { // those wait for their leaders
			cores = len(loads)
		}
		err = worker.InParallel(bounded, cores, len(loads), func(ctx context.Context, i int) (err error) {
			results[i].Obstacles, err = s.check(ctx, req.Shards[i], &loads[i], applied[i], req.Read)
			return err
		})
	}
	if err != nil && bounded.Err() != nil {
		return all, fault.New(fault.Unavailable, "a majority of some shard's replicas did not answer in %s", shardPatience)
	}
	for _, result := range results {
		all.merge(result)
	}
	return all, err
}

// check looks at the keys of a load that a shard has prepared. Only now is that final, since the shard guards them.
func (s *Service) check(ctx context.Context, shard int, sent *store.Load, applied bool, read mvcc.Snapshot) (none store.Obstacles, err error) {
	load := s.Store.PreparedHere(shard, sent.Table, sent.Version)
	if load == nil || !applied {
		if load, err = s.Store.Prepared(ctx, shard, sent.Table, sent.Version); err != nil {
			return none, err
		}
	}
	switch {
	case load == nil:
		return none, fault.New(fault.Fenced, "tick %d has ended on shard %d", sent.Job, shard)
	case !slices.Equal(load.Files, sent.Files): // those of an earlier call win, and only these have been read back
		return none, fault.New(fault.Conflict, "shard %d has other files of tick %d", shard, sent.Job)
	}
	return s.Store.ObstaclesOf(ctx, shard, load, read, plan.MaxDuplicates)
}
