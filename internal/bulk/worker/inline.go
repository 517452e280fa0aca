package worker

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/exchange"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/storage/store"
)

// BuildInline is Build for several shards of an inline load, each of which has too few rows to be worth a call.
// The first shard that is checked has the Report of all that are.
const BuildInline = wire.Method[InlineRequest, []Built]("bulk.buildinline")

// InlineRequest stands for a BuildRequest for each of the Shards.
type InlineRequest struct {
	BuildRequest
	Shards []int
	// Enclosed is what pulling the outputs of the caller's own node would bring, or nil.
	Enclosed []byte
}

// Enclose saves the receiver of a request a small pull from this node.
func (w *Worker) Enclose(ctx context.Context, req *InlineRequest, sources []plan.Source) {
	if req.Bytes*int64(len(req.Shards)) >= smallPull*int64(req.Recipe.Table.Shards) {
		return
	}
	own := pullRequest{Job: req.Hold.Job, Encoding: req.Encoding, Shards: req.Shards}
	for _, source := range sources {
		if source.Producer.Node == w.Node {
			own.Outputs = append(own.Outputs, source.Outputs...)
		}
	}
	var entries bytes.Buffer
	if len(own.Outputs) > 0 && w.servePull(ctx, own, &entries) == nil { // or the pull will say why
		req.Enclosed = entries.Bytes()
	}
}

// buildInline stages no shard before it has built all, so that their entries share the log's syncs and packets.
func (s *session) buildInline(ctx context.Context, req InlineRequest) ([]Built, error) {
	all, err := s.buildAll(ctx, req)
	if err == nil {
		err = s.stageAll(ctx, req, all)
	}
	if err != nil {
		return nil, err
	}
	if first := slices.IndexFunc(all, func(b Built) bool { return b.Files > 0 }); first >= 0 {
		for i := first + 1; i < len(all); i++ {
			all[first].Report.Merge(all[i].Report)
			all[i].Report = verify.Report{}
		}
	}
	return all, nil
}

func (s *session) buildAll(ctx context.Context, req InlineRequest) ([]Built, error) {
	budget := s.kept
	if req.Enclosed != nil { // a night may have filled the usual one, and these bytes are here anyway
		budget = &exchange.Budget{Limit: 2*int64(len(req.Enclosed)) + 4*smallPull}
	}
	inbox := exchange.NewInbox(budget, req.Shards)
	defer inbox.Close()
	_, err := inbox.Collect(bytes.NewReader(req.Enclosed), func() error { return nil })
	if err != nil && !errors.Is(err, exchange.ErrFull) {
		return nil, err
	}
	req.collector = &collector{session: s, inbox: inbox}
	all := make([]Built, len(req.Shards))
	return all, InParallel(ctx, s.ownCores(), len(all), func(ctx context.Context, i int) (err error) {
		one := req.BuildRequest
		one.Shard = req.Shards[i]
		all[i], err = s.build(ctx, one)
		return err
	})
}

// stageAll replaces each outcome whose files are unstaged by that of their staging.
func (s *session) stageAll(ctx context.Context, req InlineRequest, all []Built) error {
	var positions, shards []int
	var loads []store.Load
	for i, built := range all {
		files := built.unstaged
		if files == nil {
			continue
		}
		load, err := files.load(ctx, req.Order)
		files.drop()
		if err != nil {
			return err
		}
		positions, shards, loads = append(positions, i), append(shards, req.Shards[i]), append(loads, load)
	}
	if len(loads) == 0 {
		return nil
	}
	testhook.Wait(ctx, "before-prepare")
	applied, err := withShard(ctx, shardPatience, func(ctx context.Context) ([]bool, error) {
		return s.Store.PrepareAll(ctx, shards, loads)
	})
	if err != nil {
		return err
	}
	testhook.Wait(ctx, "after-prepare")
	check := func(ctx context.Context, i int) (err error) {
		one, built := StageRequest{Order: req.Order, Shard: shards[i]}, &all[positions[i]]
		if load := s.Store.PreparedHere(one.Shard, loads[i].Table, loads[i].Version); applied[i] && load != nil {
			*built, err = s.checkLoad(ctx, one, load)
		} else {
			*built, err = s.checkKeys(ctx, one)
		}
		if isBehind(err) {
			*built, err = leaveUnchecked(ctx), nil
		}
		return err
	}
	if slices.Contains(applied, false) { // those wait for their leaders
		return InParallel(ctx, len(loads), len(loads), check)
	}
	return InParallel(ctx, s.ownCores(), len(loads), check)
}

func (w *Worker) ownCores() int {
	layout, _ := w.Catalog.Map()
	return max(layout.OwnCores(w.Node), 1)
}

// InParallel takes some steps, up to width of them at once.
func InParallel(ctx context.Context, width, steps int, step func(ctx context.Context, i int) error) error {
	work := func(ctx context.Context, first int) (err error) {
		for i := first; i < steps && err == nil; i += width {
			err = step(ctx, i)
		}
		return err
	}
	if min(width, steps) == 1 { // the caller's stack has already grown
		return work(ctx, 0)
	}
	group, ctx := goroutines.NewGroup(ctx)
	for first := range min(width, steps) {
		group.Go(func() error { return work(yield.Fork(ctx), first) })
	}
	return group.Wait()
}
