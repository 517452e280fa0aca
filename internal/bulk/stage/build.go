package stage

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// shardWork is the building of a shard or, once that is prepared, the check of its keys.
type shardWork struct {
	shard    int
	owner    placement.NodeID
	prepared bool
	// sparesOwner is as in worker.ShardToBuild.
	sparesOwner bool
	// others are built in the same call, if the load is inline.
	others []int
}

func (w shardWork) shards() []int { return append([]int{w.shard}, w.others...) }

// byLeader joins the work of the shards that one node probably leads, since that can log and check them without a call.
func (l *Load) byLeader(todo []shardWork) (joined []shardWork) {
	positions := map[placement.NodeID]int{}
	for _, work := range todo {
		work.owner = cmp.Or(l.Fleet.LikelyLeader(work.shard), work.owner)
		if i, found := positions[work.owner]; found {
			joined[i].others = append(joined[i].others, work.shard)
		} else {
			positions[work.owner], joined = len(joined), append(joined, work)
		}
	}
	return joined
}

// Build is steps 4 and 5, for the shards that are not yet staged. It returns
// early, with no error, if tasks must run again first.
func (l *Load) Build(ctx context.Context) error {
	l.Progress.Enter(job.PhaseBuild)
	defer timeline.Begin(ctx, "builds")()
	mayFill := l.Results.MayFill()
	if l.Plan.Options.DryRun { // each shard's part of its draft needs a keeper, even if it is empty
		mayFill = func(int) bool { return l.Totals.Bytes > 0 }
	} else if l.rechecking {
		mayFill = l.WithFiles.Has
	} else if l.Order.Retiring != nil {
		mayFill = func(int) bool { return true }
	}
	var todo []shardWork
	for shard, staged := range l.staged {
		if l.staged[shard] = staged || !mayFill(shard) && !l.keepsDraft(shard); !l.staged[shard] {
			todo = append(todo, shardWork{shard: shard, owner: l.ownerOf(shard), prepared: l.rechecking})
		}
	}
	l.unstaged = len(todo)
	round, cancel := context.WithCancel(ctx)
	defer cancel()
	mender, err := l.newMender(round)
	if err != nil {
		return err
	}
	orders := &buildOrders{Load: l, mender: mender, shunsSlow: len(l.slowRounds) < maxSlowRounds && !l.isTiedToKeepers()}
	l.stagedOnDisk = l.Plan.WritesRows() && !l.Plan.Options.DryRun && !orders.request().IsInline()
	if orders.request().IsInline() && !l.rechecking {
		todo = l.byLeader(todo)
	}
	orders.untilNearEnd = len(todo) - len(todo)/4
	layout, _ := l.Catalog.Map()
	go l.showBuild(round, layout, l.Totals.Bytes)
	err = schedule.Work[shardWork, []worker.Built]{
		Fleet: l.Fleet, Map: l.Catalog.Map, Slots: l.buildsAtOnce,
		Brief: l.Order.MostlyRetires() && orders.request().IsInline() || l.isSmallCorrection(),
		Items: todo, Place: l.placeShards, Run: orders.run, Lists: orders.lists(), Began: orders.began, Failed: orders.failed(layout),
		Done: l.acceptAll, Held: l.Relay.MayStage,
	}.Do(ctx)
	if err != nil || l.IsStaged() {
		cancel()
	}
	mender.finish()
	// Whatever else went wrong, a duplicate is final.
	if l.duplicates.total > 0 && !l.Plan.Options.DryRun && ctx.Err() == nil && (err != nil || l.IsStaged()) {
		l.duplicates.more = l.duplicates.more || err != nil
		if err := l.outwaitTakers(ctx); err != nil {
			return err
		}
		return l.refuseDuplicates(ctx)
	}
	if l.duplicates.inUnfinishedIndex && !l.Plan.Options.DryRun && (errors.Is(err, errDuplicate) || l.IsStaged()) {
		return errUnfinishedIndex
	}
	if err != nil || !l.IsStaged() {
		return err
	}
	return l.announce(ctx)
}

// isTiedToKeepers reports whether to run a node's tasks again would take as much from that node.
func (l *Load) isTiedToKeepers() bool { return l.Plan.Drafted != nil && len(l.keepers) > 0 }

// announce outlasts a loss of the metas. A round gives up sooner than other calls to them, for the sake of statements.
func (l *Load) announce(ctx context.Context) error {
	for {
		if err := l.Catalog.AnnounceLoad(l.committed); !fault.Is(err, fault.Unavailable) || ctx.Err() != nil {
			return err
		}
	}
}

// placeShards lets any node build, unless the build compares its keys with the shard as it goes, or costs less than one more copy.
func (l *Load) placeShards(todo []shardWork) (units []schedule.Unit) {
	for _, work := range todo {
		unit := l.Fleet.Hosted(work.shard)
		if work.prepared {
			unit.Light = true
		} else if unit.Portable = !l.Plan.Options.DryRun && !l.Plan.SetsAside() && !l.isSmallCorrection(); unit.Portable || slices.Contains(unit.Hosts, work.owner) {
			unit.Owner = work.owner
		}
		units = append(units, unit)
	}
	return units
}

// buildOrders sends one round's work.
type buildOrders struct {
	*Load
	mender    *mender
	shunsSlow bool
	// untilNearEnd is how many builds must yet begin before only a quarter are left.
	untilNearEnd int
}

// request is what the round's builds have in common.
func (o *buildOrders) request() worker.BuildRequest {
	return worker.BuildRequest{
		Order: o.Order, Bytes: o.Totals.Bytes, Longest: o.Totals.Longest,
		Snapshot: o.snapshot, ShunsSlow: o.shunsSlow,
	}
}

func (o *buildOrders) began(shardWork) {
	if o.untilNearEnd--; o.untilNearEnd == 0 {
		wait.Nudge(o.Relay.NearsEnd)
	}
}

// requestFor is request, with what a node lacks.
func (o *buildOrders) requestFor(node placement.NodeID, m *manifest) worker.BuildRequest {
	req := o.request()
	req.Round, req.Owned = m.number, o.Participants.Owned[node]
	if _, has := m.briefed.Load(node); !has {
		req.Manifest = m.encoded
	}
	return req
}

func (o *buildOrders) toBuild(shard int) worker.ShardToBuild {
	return worker.ShardToBuild{Shard: shard, Owner: o.Participants.Owners[shard], KeepsDraft: o.keepsDraft(shard)}
}

// failed ends an inline load that finds no room. It needs none but in the shards' logs, so no other node could do better.
func (o *buildOrders) failed(began *placement.Map) func(placement.NodeID, error) error {
	pullFailed := o.pullFailed(began)
	return func(node placement.NodeID, err error) error {
		if fault.Is(err, fault.NoSpace) && o.request().IsInline() {
			return err
		}
		return pullFailed(node, err)
	}
}

// failureOf notes whether a node has the manifest, going by an outcome of its builds.
func (m *manifest) failureOf(node placement.NodeID, all []worker.Built, err error) error {
	if err != nil {
		m.briefed.Delete(node)
		return err
	}
	m.briefed.Store(node, true)
	for _, built := range all {
		if built.Missing != nil {
			return built.Missing.Err()
		}
	}
	return nil
}

// lists is nil for an inline load, whose shards are already joined by node.
func (o *buildOrders) lists() *schedule.Lists[shardWork, []worker.Built] {
	if o.request().IsInline() {
		return nil
	}
	return &schedule.Lists[shardWork, []worker.Built]{
		Send: o.sendList, Amend: o.AmendList,
		SparingOwner: func(work shardWork) shardWork { work.sparesOwner = true; return work },
		Waits:        func(ctx context.Context) { testhook.Wait(ctx, "slice-built-ahead") },
	}
}

func (o *buildOrders) sendList(ctx context.Context, node placement.Node, header worklist.Header, todo []shardWork, report func([]worklist.Event[[]worker.Built])) error {
	shards := make([]worker.ShardToBuild, len(todo))
	for i, work := range todo {
		shards[i] = o.toBuild(work.shard)
		shards[i].SparesOwner = work.sparesOwner
	}
	m := o.mender.latest.Load()
	return worker.Build.Send(ctx, o.Client, node.Addr, header, o.requestFor(node.ID, m), shards, func(events []worklist.Event[[]worker.Built]) {
		for i, e := range events {
			events[i].Err = m.failureOf(node.ID, e.Result, e.Err)
		}
		report(events)
	})
}

// run is for the work that is on no list. It returns the outcome of each of its shards.
func (o *buildOrders) run(ctx context.Context, node placement.Node, work shardWork, _ func()) ([]worker.Built, error) {
	if work.prepared {
		built, err := worker.CheckKeys.Call(ctx, o.Client, node.Addr, worker.StageRequest{Order: o.Order, Shard: work.shard})
		return []worker.Built{built}, err
	}
	m := o.mender.latest.Load()
	req := worker.InlineRequest{BuildRequest: o.requestFor(node.ID, m), Shards: work.shards()}
	if req.ShardToBuild = o.toBuild(work.shard); node.ID != o.Node {
		o.Worker.Enclose(ctx, &req, m.sources)
	}
	all, err := worker.BuildInline.Call(ctx, o.Client, node.Addr, req)
	return all, m.failureOf(node.ID, all, err)
}

// acceptAll returns the checks of keys that are still to make.
func (l *Load) acceptAll(work shardWork, all []worker.Built) (checks []shardWork, _ error) {
	for i, shard := range work.shards() {
		if all[i].Unchecked {
			checks = append(checks, shardWork{shard: shard, prepared: true})
		} else if err := l.accept(shard, all[i]); err != nil {
			return nil, err
		}
	}
	return checks, nil
}

var errDuplicate = errors.New("there are too many duplicates to count")

func (l *Load) accept(shard int, built worker.Built) error {
	l.staged[shard], l.checkedBy[shard] = true, built.CheckedBy
	l.committed.Raise(shard, built.Committed)
	if l.rechecking {
		l.rechecked.Merge(built.Report.Have[schema.PrimaryID])
		built = worker.Built{Taken: built.Taken, Rivals: built.Rivals, Takers: built.Takers}
	}
	if built.Files+built.Retiring > 0 {
		l.WithFiles.Add(shard)
	}
	l.unstaged--
	staged := len(l.staged) - l.unstaged
	l.duplicates.add(l.Plan, built)
	if l.Built.Merge(built); built.KeptBy != 0 {
		l.keepers[shard] = built.KeptBy
	}
	l.Progress.Update(func(p *catalog.Progress) { p.OutputFiles = l.Built.Files })
	l.Progress.Finish(len(l.Plan.Tasks) + staged)
	l.Progress.Reach(encodeShare + buildShare*float64(staged)/float64(len(l.staged)))
	if !l.Plan.Options.DryRun && l.duplicates.more {
		return errDuplicate
	}
	return nil
}
