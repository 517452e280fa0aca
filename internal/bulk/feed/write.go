package feed

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/netchange"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
)

// written is the files of a step, which has none if nothing has changed.
type written struct {
	parts []export.Part
	// doubtful is set if a try that does not count may have written others.
	doubtful bool
}

// draftEvery is how often a long step saves which shards have their files.
const draftEvery = 5 * time.Second

// fewBytes is how much of its changes a shard sends to the owner, who puts those of all shards into the same files.
// So a small step is one file on any number of nodes, and a large one is written by all of them.
func (r *running) fewBytes(shards int) int {
	const ofAll, least, most = 128 << 20, 16 << 10, 2 << 20
	if testhook.On("few-fed-bytes") {
		return 30
	}
	return min(max(int(min(r.Memory/8/r.writing.Load(), ofAll))/shards, least), most)
}

// write stores the files of the next step.
func (r *running) write(ctx context.Context, l leg) (step written, _ error) {
	r.writing.Add(1)
	defer r.writing.Add(-1)
	url := r.spec.stepURL(r.saved.Decided + 1)
	place, err := r.placeAt(url)
	if err != nil {
		return step, err
	}
	spool, err := source.NewSpool(r.Dir, func(uint64) { r.run.Moved() })
	if err != nil {
		return step, err
	}
	defer spool.Close()
	spool.InMemory = 1 << 20
	own := netchange.NewFiles(ctx, r.spec.Files, l.table, r.nextTry(r.saved.Attempt), place, spool)
	done := map[int]export.Part{}
	if r.saved.Draft != nil {
		maps.Copy(done, r.saved.Draft.Parts)
	}
	left := slices.DeleteFunc(l.table.ShardIDs(), func(shard int) bool { return len(done[shard].Sizes) > 0 })
	request := worker.FeedRequest{Span: r.span(l), At: l.to.At, Few: r.fewBytes(l.table.Shards), URL: url, Spec: r.spec.Files}
	draftDue := time.Now().Add(draftEvery)
	tries, err := r.askShards(ctx, left, request, func(shard int, fed worker.Fed) error {
		if r.run.Moved(); len(fed.Files.Sizes) == 0 {
			return fed.Few.PassTo(own)
		}
		if done[shard] = fed.Files; time.Now().Before(draftDue) {
			return nil
		}
		next := r.saved
		next.Draft, draftDue = &draft{l.to, maps.Clone(done)}, time.Now().Add(draftEvery)
		return r.save(ctx, next)
	})
	if err != nil {
		return step, err
	}
	testhook.Wait(ctx, "before-feed-gathered-file")
	gathered, err := own.Finish(r.saved.Whole && len(done) == 0)
	if err != nil {
		return step, err
	}
	step = written{parts: slices.Collect(maps.Values(done)), doubtful: tries > len(left) && len(done) > 0}
	if len(gathered.Sizes) > 0 {
		step.parts = append(step.parts, gathered)
	}
	if len(step.parts) == 0 {
		return step, nil
	}
	return step, r.checkWritten(ctx, place, step.parts)
}

func (r *running) nextTry(attempt uint64) export.Try {
	return export.Try{Attempt: attempt, Number: r.tries.Add(1) - 1}
}

// askShards has one replica of each answer a request, and returns how many it has asked.
func (r *running) askShards(
	ctx context.Context, shards []int, request worker.FeedRequest, done func(shard int, fed worker.Fed) error,
) (asked int, _ error) {
	fleet, attempt := r.NewFleet(), r.saved.Attempt
	var calls atomic.Int64
	err := schedule.Work[int, worker.Fed]{
		Fleet: fleet, Map: r.Catalog.Map, Items: shards,
		Slots: func(cores int) int { return 2 * r.Workers(cores) }, // most calls only wait
		Place: func(shards []int) (units []schedule.Unit) {
			for _, shard := range shards {
				units = append(units, fleet.Hosted(shard))
			}
			return units
		},
		Run: func(ctx context.Context, node placement.Node, shard int, _ func()) (worker.Fed, error) {
			calls.Add(1)
			own := request
			own.Shard, own.Try = shard, r.nextTry(attempt)
			return worker.FeedShard.Call(ctx, r.Client, node.Addr, own)
		},
		Failed: func(node placement.NodeID, err error) error {
			if fault.Has(err, fault.SlowLink) {
				fleet.Suspend(node, time.Now())
			}
			return nil
		},
		Done: func(shard int, fed worker.Fed) ([]int, error) { return nil, done(shard, fed) },
	}.Do(ctx)
	return int(calls.Load()), err
}
