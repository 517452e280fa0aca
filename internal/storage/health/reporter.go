package health

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/liveness"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/damage"
	"bulkhead/internal/storage/replica"
	"bulkhead/internal/storage/scrub"
)

const (
	answerLimit = 3 * time.Second
	// greetLimit leaves a node the time to answer after it has waited for its peers.
	greetLimit = answerLimit / 2
)

const (
	ask   = wire.Method[struct{}, Answer](metarpc.AskHealth)
	greet = wire.Method[struct{}, placement.NodeID]("health.greet")
)

// Config is a node's parts that the reporter looks at.
type Config struct {
	Node         placement.NodeID
	Dir, Version string
	Catalog      *catalog.Catalog
	Host         *replica.Host
	Damage       func() damage.Record
	SetAside     func() []string
	HoldsFiles   func() bool
	Scrub        func() scrub.Progress
	Server       *wire.Server
	Client       *wire.Client
}

// Reporter answers for its own node, and asks the others. It does nothing unasked.
type Reporter struct{ config Config }

// New registers the reporter with the node's server.
func New(config Config) *Reporter {
	r := &Reporter{config}
	ask.Handle(config.Server, func(ctx context.Context, _ struct{}) (Answer, error) {
		var asking sync.WaitGroup
		var metas []string
		var all, steady bool
		asking.Go(func() { steady = liveness.RunsSteadily(ctx) })
		asking.Go(func() { metas, all = config.Catalog.ReachedMetas(ctx) })
		unreached := r.unreached(ctx)
		asking.Wait()
		answer := r.Self()
		answer.Unreached, answer.ReachedMetas, answer.MissesMetas, answer.Starved = unreached, metas, !all, !steady
		return answer, nil
	})
	askLoads.Handle(config.Server, r.answerLoads)
	greet.Handle(config.Server, func(context.Context, struct{}) (placement.NodeID, error) { return config.Node, nil })
	return r
}

// shortageShownFor is how long a report tells of a past that was given up.
const shortageShownFor = 10 * time.Minute

// unreached tries the links that this node's shards need, since an idle shard notices no cut.
func (r *Reporter) unreached(ctx context.Context) (nodes []placement.NodeID) {
	layout, _ := r.config.Catalog.Map()
	peers := map[placement.NodeID]string{}
	for _, shard := range layout.Shards {
		for _, id := range shard.Replicas {
			if id != r.config.Node && layout.Nodes[id].Live && slices.Contains(shard.Replicas, r.config.Node) {
				peers[id] = layout.Nodes[id].Addr
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, greetLimit)
	defer cancel()
	answers := wire.Survey(ctx, r.config.Client, greet, peers, struct{}{})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(peers)), func(id placement.NodeID) bool { return answers[id] == id })
}

// Self is this node's answer.
func (r *Reporter) Self() Answer {
	record := r.config.Damage()
	answer := Answer{Node: r.config.Node, Version: r.config.Version, RebuiltAt: record.DiscardedAt, Scrub: r.config.Scrub()}
	answer.SetAside, answer.HoldsFiles = r.config.SetAside(), r.config.HoldsFiles()
	if record.Damaged() {
		what := "the damaged file " + record.File
		if record.File == "" {
			what = fmt.Sprintf("a replica of shard %d that differs from the others", record.Quarantined[0])
		}
		answer.Damage = fmt.Sprintf("%s, and is not rebuilt yet: %s", what, cmp.Or(record.Kept, "the other copies are being read"))
	}
	answer.DiskFree, _, _ = headroom.ForLog().Room(r.config.Dir) // a disk that cannot be asked shows as full
	answer.NoRoomForJobs = fault.Is(headroom.ForFiles().Check(r.config.Dir), fault.NoSpace)
	for _, shard := range r.config.Host.Status() {
		answer.Replicas = append(answer.Replicas, Replica{
			Shard: shard.Shard, Leads: shard.Leader == r.config.Node, Problem: shard.Problem, Stalled: shard.Stalled, Lost: shard.Lost, Behind: shard.Behind,
			Counts: shard.Trusted && slices.Contains(shard.Voters, r.config.Node), Voters: len(shard.Voters), Awaits: shard.Awaits,
		})
	}
	return answer
}

// Ready is nil if the node reaches the catalog and most replicas of its shards, and all of its replicas have caught up.
func (r *Reporter) Ready(ctx context.Context) error {
	if _, _, err := r.config.Catalog.Now(ctx); err != nil {
		return fmt.Errorf("the catalog is out of reach: %w", err)
	}
	layout, _ := r.config.Catalog.Map()
	if err := caughtUp(layout, r.Self()); err != nil {
		return err
	}
	return r.reachesMajorities(ctx, layout)
}

func caughtUp(layout *placement.Map, self Answer) error {
	for id, shard := range layout.Shards {
		if !shard.Born && slices.Contains(shard.Target, self.Node) { // it lists no replicas yet
			return fmt.Errorf("shard %d is being created", id)
		}
	}
	expected, counting := new(Report).assessShards(layout, map[placement.NodeID]Answer{self.Node: self})
	if behind := expected[self.Node] - counting[self.Node]; behind > 0 {
		return fmt.Errorf("%d replicas are catching up", behind)
	}
	return nil
}

// Survey asks every member. What it cannot learn, it reports as a problem.
func (r *Reporter) Survey(ctx context.Context) (*Report, error) {
	layout, _ := r.config.Catalog.Map()
	var (
		asking     sync.WaitGroup
		metas      []catalog.MetaStatus
		fences     []Fence
		blind      error
		view       *catalog.View
		shortage   past.Shortage
		converting bool
	)
	asking.Go(func() { metas, _ = r.config.Catalog.Metas(ctx) }) // if none answers, fences fails too
	asking.Go(func() { fences, blind = r.fences(ctx) })
	asking.Go(func() {
		brief, cancel := context.WithTimeout(ctx, answerLimit)
		defer cancel()
		_, view, _ = r.config.Catalog.Now(brief) // if this fails, fences does too
		shortage, _ = r.config.Catalog.LastShortage(brief)
		converting, _ = r.config.Catalog.Converting(brief)
	})
	answers := wire.Survey(ctx, r.config.Client, ask, layout.Addrs(func(n placement.Node) bool { return !n.GivenUp }), struct{}{})
	maps.DeleteFunc(answers, func(id placement.NodeID, answer Answer) bool { return answer.Node != id })
	asking.Wait()
	r.askThroughMeta(ctx, layout, metas, answers)
	report := Assess(layout, metas, answers)
	if view != nil {
		report.assessTables(view)
	}
	if time.Since(shortage.Noted) < shortageShownFor {
		report.Healthy, report.Problems = false, append(report.Problems, "the disk of "+title("node", shortage.Node)+
			" is short of room, so the oldest past has been given up: UNDO, UNDROP and AS OF reach less far")
	}
	if report.Upgrade.Converting = converting; converting {
		report.Healthy, report.Problems = false, append(report.Problems, "jobs are refused until the upgrade has converted all tables: "+
			"run bulkhead upgrade finish, unless that is still running")
	}
	if blind != nil || view == nil {
		report.Unsafe = "the catalog does not answer, so no statement can run"
		report.Problems = slices.Insert(report.Problems, 0, report.Unsafe)
		report.Serving, report.Healthy, report.SafeToRestart = false, false, false
	}
	report.Fences = append(report.Fences, fences...)
	return &report, ctx.Err()
}

func (r *Reporter) fences(ctx context.Context) (fences []Fence, err error) {
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	held, err := r.config.Catalog.Fences(ctx)
	for _, f := range held {
		fence := Fence{Table: f.Database + "." + f.TableName, Holder: f.Holder, Upload: f.Upload, Waiters: []Waiter{}}
		for _, waiter := range f.Waiters {
			fence.Waiters = append(fence.Waiters, Waiter{Job: waiter.Job, What: waiter.What, Since: waiter.Since})
		}
		fences = append(fences, fence)
	}
	return fences, err
}
