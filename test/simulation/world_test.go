package simulation

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

func init() { compat.Reach(compat.Newest) }

const (
	shards = 3
	// Times are in ticks. A message takes about four, and a quiet import a few hundred.
	stormLasts   = 2500
	deadline     = stormLasts + 10_000
	pollEvery    = 40
	rewriteEvery = 300
)

var addIndex = []schema.Clause{
	{Op: schema.AddIndex, Name: "unique_a", Columns: []string{"a"}, Unique: true},
	{Op: schema.AddIndex, Name: "unique_b", Columns: []string{"b"}, Unique: true},
	{Op: schema.AddIndex, Name: "by_b", Columns: []string{"b"}},
}

// Clients use one name, which a swap passes between two tables.
var (
	theName, otherName, spareName = order.Name{Database: "db", Table: "t"}, order.Name{Database: "db", Table: "staging"}, order.Name{Database: "db", Table: "spare"}

	swap = fence.Rename([]tables.Move{{From: theName, To: spareName}, {From: otherName, To: theName}, {From: spareName, To: otherName}})
)

// world is one schedule: a catalog, two nodes, two tables, and their clients.
type world struct {
	scheduler
	history
	keys
	grouping
	ctx      context.Context
	dir      string
	weather  weather
	fileSize int64
	counts   map[string]int

	catalog *kv.Memory
	fence   fenceState
	// past has the unsettled jobs at each revision.
	past      map[int64][]fence.Job
	lastStamp mvcc.Timestamp
	spares    []stamp // commit timestamps that no transaction has started at
	nodes     []*node
	logs      [shards][]logEntry
	prepares  map[loadPart][]shard.LoadFile
	merged    map[indexVersion]bool // of the runs that any replica's merge has read or written

	statements map[string]*statement // by the job's Source
	drivers    map[uint64]int        // the living coordinators of each job
	epochs     map[fence.Hold]bool   // those that have had a coordinator
	waiters    map[string]bool       // the tickets of living migrations
	queued     []*author             // the migrations that have had a place
	dropped    map[string]bool       // the tickets whose leases have lapsed
}

// simulate runs the schedule of a seed. It needs a folder that nobody else uses meanwhile.
func simulate(ctx context.Context, seed uint64, dir string) *world {
	r := rand.New(rand.NewPCG(seed, 0))
	w := &world{
		scheduler: scheduler{rand: r},
		history:   history{transactions: map[mvcc.Timestamp]*transaction{}, loads: map[int64]*statement{}},
		keys:      keys{clash: pick(r, 0.03, 0.15, 0.4), hot: pick(r, 3, 8)},
		weather:   someWeather(r, seed),
		ctx:       ctx, dir: dir, fileSize: pick[int64](r, 1, 1<<20), counts: map[string]int{},
		catalog: new(kv.Memory), fence: fenceState{view: new(tables.View), jobs: map[uint64]fence.Job{}},
		past:     map[int64][]fence.Job{},
		prepares: map[loadPart][]shard.LoadFile{}, merged: map[indexVersion]bool{},
		statements: map[string]*statement{}, drivers: map[uint64]int{}, epochs: map[fence.Hold]bool{}, waiters: map[string]bool{}, dropped: map[string]bool{},
	}
	if seed >= firstRewriteSeed {
		w.weather.addRewrites(r)
	}
	w.spawn(func(a *actor) {
		a.setUp()
		a.addGroups(seed)
		a.addDrops(seed)
		a.storm()
		a.checkRecovery()
	})
	w.run(deadline)
	// What the model finds explains more than what follows from it.
	w.failure = cmp.Or(w.check(w.count), w.failure)
	for _, n := range w.nodes {
		w.failure = cmp.Or(w.failure, n.machine.Close())
	}
	return w
}

func (w *world) calm() bool        { return w.now >= stormLasts || len(w.nodes) == 0 }
func (w *world) count(what string) { w.counts[what]++ }

func (a *actor) setUp() {
	number := schema.Type{Kind: schema.Int, Bits: 64}
	columns := []schema.Column{{Name: "id", Type: number}, {Name: "a", Type: number, Nullable: true}, {Name: "b", Type: number, Nullable: true}}
	columns = append(columns, schema.Column{Name: "ticket", Type: number})
	t, err := schema.New("db", "t", columns, []string{"id"})
	a.must(err)
	if a.chance(0.5) {
		t, err = schema.Change{Clauses: addIndex[:1]}.Apply(t)
		a.must(err)
	}
	a.apply("create", func(tx *kv.Tx) {
		topology.CreateShards(tx, make([][]placement.NodeID, shards))
		a.must(tables.CreateDatabase(tx, tables.Database{Name: "db"}))
		for _, t.Name = range []string{theName.Table, otherName.Table} {
			_, err := tables.Create(tx, t)
			a.must(err)
		}
	})
	for range 2 {
		n := new(node)
		a.must(n.open(vfs.NewCrashableMem()))
		a.nodes = append(a.nodes, n)
	}
}

// storm starts clients and faults at random until it is calm.
func (a *actor) storm() {
	every := func(gap int, run func(*actor)) {
		a.spawn(func(a *actor) {
			for a.sleep(a.rand.IntN(2 * gap)); !a.calm(); a.sleep(a.rand.IntN(2 * gap)) {
				a.spawn(run)
			}
		})
	}
	w := a.weather
	every(w.writes, (*actor).write)
	every(w.reads, func(a *actor) { a.read(a.chance(0.3)) })
	every(w.imports, (*actor).someImport)
	if w.twins > 0 {
		every(w.twins, (*actor).someTwins)
	}
	if w.corrections > 0 {
		every(w.corrections, (*actor).someCorrection)
	}
	if w.rewrites > 0 {
		every(w.rewrites, (*actor).someRewrite)
		every(w.cancelledPasses, (*actor).cancelPass)
	}
	every(w.builds, (*actor).someIndexBuild)
	every(w.migrations, (*actor).someMigration)
	every(w.interrupts, (*actor).interrupt)
	every(2*pollEvery, (*actor).supervise)
	every(w.nodeFaults, (*actor).breakNode)
	every(rewriteEvery, func(a *actor) { a.rewriteRuns(pick(a.rand, a.nodes...), 6) })
	every(w.safePoints, func(a *actor) { a.keepHouse(pick[int64](a.rand, 0, 0, 6), w.retention) })
	every(stormLasts/4, (*actor).holdAnotherTable)
	every(w.upkeeps, func(a *actor) {
		a.expect(a.onAnyNode().upkeep(a.rand.IntN(shards)), fault.Conflict, fault.Unavailable, fault.NotLeader)
	})
	a.sleepUntil(stormLasts)
}

// keepHouse plays the elected meta, but keeps only so many revisions, old versions for some more, and no history.
func (a *actor) keepHouse(revisions, retention int64) {
	a.apply("rewriteRuns", func(tx *kv.Tx) { tx.Put("tidied", true) })
	before := func(revisions int64) mvcc.Timestamp { return mvcc.At(max(a.fence.revision-revisions, 0), 0) }
	limits := past.Limits{Floor: before(revisions), Tables: before(revisions + retention)}
	a.apply("advance the safe point", func(tx *kv.Tx) { fence.AdvanceSafePoint(tx, limits, new(placement.Map)) })
	a.apply("forget jobs", func(tx *kv.Tx) {
		for _, job := range fence.Surplus(tx, 0) {
			fence.Forget(tx, job)
		}
	})
}

// checkRecovery is about liveness: every job ends, the table is free, and nothing is left behind.
func (a *actor) checkRecovery() {
	for len(a.actors) > 1 || len(a.fence.unsettled)+len(a.fence.passes)+len(a.fence.queue) > 0 {
		a.supervise()
		a.sleep(4 * pollEvery)
	}
	at, view := a.timestamp("begin to read")
	a.must(a.readAt(at, tableIn(view)))

	a.must(a.migrate(alter(schema.Clause{Op: schema.SetComment, Text: "calm"}), a.now))
	job := a.submit(&statement{rows: []row{{a.fresh(), a.fresh(), a.fresh()}}})
	if state := a.fence.jobs[job].State; state != fence.Succeeded {
		a.fail("liveness: an import of new keys into the quiet table has %s", state)
	}

	a.checkRewritesLeftNothing()

	a.keepHouse(0, 0)
	for id := range shards {
		s := a.onAnyNode()
		a.catchUp(s.node, id)
		a.must(s.upkeep(id))
	}
	for _, n := range a.nodes { // only then do replicas have equal bytes
		for id := range shards {
			a.catchUp(n, id)
		}
		for range 2 { // a replica puts off a purge while that would be small beside its other runs
			a.rewriteRuns(n, 1)
		}
	}
	at, view = a.timestamp("begin to read")
	a.must(a.readAt(at, tableIn(view)))
	for id := range shards {
		if one, other := a.contentOf(a.nodes[0], id), a.contentOf(a.nodes[1], id); !slices.Equal(one, other) {
			a.fail("replicas differ: shard %d has %q on one, and %q on the other", id, except(one, other), except(other, one))
		}
		holders, err := a.nodes[0].machine.LockOwners(id, at)
		a.must(err)
		if loads := a.nodes[0].machine.Prepared(id); len(holders)+len(loads) > 0 {
			a.fail("liveness: shard %d is left with %d lock holders and %d prepared loads", id, len(holders), len(loads))
		}
	}
}

func except(all, others []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(one string) bool { return slices.Contains(others, one) })
}

// keys chooses ids and values so that writers, imports and builds often want the same ones.
type keys struct {
	// clash is the chance of taking what somebody else has lately used, and hot how far back that looks.
	clash                 float64
	hot                   int
	last                  int64
	ids, imported, values []int64
}

func (k *keys) fresh() int64 {
	k.last++
	return k.last
}

// recentOrFresh takes one of the last few with the given chance, and otherwise adds one.
func (w *world) recentOrFresh(used *[]int64, chance float64) int64 {
	if len(*used) > 0 && w.chance(chance) {
		return pick(w.rand, (*used)[max(0, len(*used)-w.hot):]...)
	}
	*used = append(*used, w.fresh())
	return w.last
}

func (w *world) someID() int64 {
	if len(w.imported) > 0 && w.chance(w.clash) {
		return w.recentOrFresh(&w.imported, 1)
	}
	return w.recentOrFresh(&w.ids, 0.85)
}

func (w *world) importedID() int64 {
	if w.chance(w.clash / 2) {
		return w.someID()
	}
	return w.recentOrFresh(&w.imported, 0)
}

func (w *world) someValue() int64 {
	if w.chance(0.05) {
		return null
	}
	return w.recentOrFresh(&w.values, w.clash)
}
