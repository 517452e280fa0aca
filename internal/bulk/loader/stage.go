package loader

import (
	"context"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// stageCall does all of a node's work for a tick. It keeps nothing, so any replica can repeat it.
const stageCall = wire.Method[stageRequest, stageResult]("loader.stage")

// shardPatience outlasts an election. After it another node should try.
const shardPatience = 5 * time.Second

// stageOrder is the same for all of a tick's shards.
type stageOrder struct {
	Hold       catalog.Hold
	Version    mvcc.Timestamp
	Table      schema.TableID
	Generation uint64
	// Reads are as in assembly.
	Reads []mvcc.Snapshot
}

type stageRequest struct {
	Order  stageOrder
	Shards []int
	// Bundles has each shard's in turn, compressed, and Ends says where each ends.
	Bundles []byte
	Ends    []int
}

type stageResult struct {
	// Received and Stamped are the digests of the added rows, before and after their origins became final.
	Received, Stamped verify.Digest
	Report            verify.Report
	Blame             blame
	// Unfetched is set by a relay that has staged nothing, for want of some rows.
	Unfetched bool `cbor:",omitempty"`
	// Tardy then has the gateways that have not sent theirs in time.
	Tardy []string `cbor:",omitempty"`
	// Times has one for each node.
	Times []stageTimes
	// Committed says where the shards have logged their parts.
	Committed placement.Positions `cbor:",omitempty"`
}

func (r *stageResult) merge(other stageResult) {
	r.Times = append(r.Times, other.Times...)
	if r.Committed == nil {
		r.Committed = placement.Positions{}
	}
	r.Committed.RaiseAll(other.Committed)
	r.Received.Merge(other.Received)
	r.Stamped.Merge(other.Stamped)
	r.Report.Merge(other.Report)
	r.Blame.merge(other.Blame)
}

// stage prepares no shard before it has packed all, so that their entries share the log's syncs and packets.
func (s *Service) stage(ctx context.Context, req stageRequest) (all stageResult, _ error) {
	ctx, began := s.Store.Gate().Ahead(ctx), time.Now()
	if err := yield.Pause(ctx); err != nil {
		return all, err
	}
	layout, _ := s.Catalog.Map()
	testhook.Wait(ctx, "slow-stage-"+layout.Nodes[s.Node].Name)
	table, err := s.tables.of(ctx, s.Catalog, req.Order.Table, req.Order.Generation)
	if err != nil {
		return all, err
	}
	bundles, err := s2.Decode(nil, req.Bundles)
	if err != nil {
		return all, errMalformed
	}
	bounds := append([]int{0}, req.Ends...)
	loads, packers := make([]store.Load, len(req.Shards)), make([]packer, len(req.Shards))
	cores := max(layout.OwnCores(s.Node), 1)
	err = worker.InParallel(ctx, cores, len(loads), func(ctx context.Context, i int) error {
		defer s.Store.Gate().Precede()()
		packers[i] = packer{table: table, shard: req.Shards[i]}
		err := packers[i].pack(ctx, &req.Order, bundles[bounds[i]:bounds[i+1]])
		loads[i] = packers[i].load
		return err
	})
	if err != nil {
		return all, err
	}
	for i := range packers {
		all.Blame.merge(packers[i].result.Blame)
	}
	if all.Blame.namesAny() {
		return all, nil
	}
	packed := time.Now()
	testhook.Wait(ctx, "before-prepare")
	bounded, cancel := context.WithTimeout(ctx, shardPatience)
	defer cancel()
	applied, err := s.Store.PrepareAll(bounded, req.Shards, loads)
	prepared := time.Now()
	if err == nil {
		testhook.Wait(ctx, "after-prepare")
		if slices.Contains(applied, false) { // those wait for their leaders
			cores = len(loads)
		}
		err = worker.InParallel(bounded, cores, len(loads), func(ctx context.Context, i int) (err error) {
			packers[i].result.Blame, err = packers[i].blameFor(s.check(ctx, &packers[i], applied[i]))
			return err
		})
	}
	if err != nil && bounded.Err() != nil {
		return all, fault.New(fault.Unavailable, "a majority of some shard's replicas did not answer in %s", shardPatience)
	}
	for i := range packers {
		all.merge(packers[i].result)
		all.Committed.Raise(req.Shards[i], s.Store.Committed(req.Shards[i]))
	}
	all.Times = []stageTimes{{
		Addr: layout.Nodes[s.Node].Addr, Pack: packed.Sub(began), Prepare: prepared.Sub(packed), Check: time.Since(prepared),
		Led: !slices.Contains(applied, false),
	}}
	return all, err
}

// check looks at the keys of a load that a shard has prepared. Only now is that final, since the shard guards them.
func (s *Service) check(ctx context.Context, p *packer, applied bool) (none store.Obstacles, err error) {
	shard, sent := p.shard, &p.load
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
	readOf := func(key []byte) mvcc.Snapshot { return p.readOf[string(key[codec.PrefixLen:])] }
	return s.Store.ObstaclesOf(ctx, shard, load, readOf, plan.MaxDuplicates)
}
