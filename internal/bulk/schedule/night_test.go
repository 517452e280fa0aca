package schedule

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/placement"
)

// This file models a night on a fleet of one-core machines, in virtual time, with the real scheduler and the real
// cutting of files into tasks. Its costs are those of journal/one-scheduler.md, in seconds of a usual machine.
const (
	filesPerNode = 200
	fileBytes    = 2_400_000
	// A node's share of the files takes encodeSeconds of its core, and storeSeconds of a store that serves two nodes.
	encodeSeconds, storeSeconds = 6.0, 3.0
	// A node's share of the shards takes buildSeconds where they are built, and copySeconds on each other holder.
	buildSeconds, copySeconds = 8.0, 2.0
	// A guest needs guestCost times as long, since it must fetch its entries.
	guestCost = 1.3
	// Sent again to guests, its entries take forwardSeconds of the owner. Keys that a stranger has built take checkSeconds of a holder.
	forwardSeconds, checkSeconds = 1.4, 0.6

	// The coordinator's core takes so long for each end of a call, and for each page of the listing.
	messageSeconds, pageSeconds = 0.0006, 0.015
	// The first page takes the store pageTime, and all others together as long again.
	pageTime = 200 * time.Millisecond

	modelStep = 10 * time.Millisecond
)

// machine shares its speed among all that it works on.
type machine struct {
	speed float64
	// Between slowFrom and slowUntil it has a quarter of that, as when its host is busy.
	slowFrom, slowUntil time.Duration
	// sways has the factors by which its host changes that, from one second to the next.
	sways []float64
	users int
}

// night is one run of the model.
type night struct {
	nodes, shardsPerNode int
	// lapses is the share of machines and stores that are slow for five seconds of each phase.
	lapses float64
	// laggards is the share that have a third to a half of the usual speed throughout.
	laggards float64
	// stalls is the share of attempts at tasks that get a fifth of their speed, as on a bad connection.
	stalls float64
	// spread is how many times faster the fastest machine is than the slowest. It is 2 unless set.
	spread float64
	// sway is the standard deviation of the logarithm of a machine's speed over a second.
	sway float64
	seed uint64
	// coordinated adds the listing and the coordinator's core.
	coordinated bool
	// forwards adds what guests cost others.
	forwards bool
	// oneByOne sends no unit ahead.
	oneByOne bool

	*Scheduler
	elapsed time.Duration
}

// phase is how long a part of the night took, how long it would with no machine ever idle, and its messages.
type phase struct {
	took, least float64
	messages    int
	// guests counts the builds away from their owners, and strangers those of them on a node with no replica.
	guests, strangers int
}

func (n *night) now() time.Time { return time.Unix(0, 0).Add(n.elapsed) }

// machines differ by up to two times.
func (n *night) machines(count int) []machine {
	random, all := rand.New(rand.NewPCG(n.seed, uint64(count))), make([]machine, count)
	for i := range all {
		spread := cmp.Or(n.spread, 2)
		all[i].speed = (1 + (spread-1)*random.Float64()) * 2 / (1 + spread)
		if from := time.Duration(random.Float64() * float64(10*time.Second)); random.Float64() < n.lapses {
			all[i].slowFrom, all[i].slowUntil = from, from+5*time.Second
		}
	}
	for i := range all {
		if random.Float64() < n.laggards {
			all[i].speed = (2 + random.Float64()) / 6
		}
	}
	for i := range all {
		for range 16 {
			all[i].sways = append(all[i].sways, math.Exp(n.sway*(random.NormFloat64()-n.sway/2)))
		}
	}
	return all
}

// capacity is the work that a machine does in one step.
func (n *night) capacity(m *machine) float64 {
	usual := m.speed * m.sways[int(n.elapsed/time.Second)%len(m.sways)] * modelStep.Seconds()
	if m.slowFrom <= n.elapsed && n.elapsed < m.slowUntil {
		return usual / 4
	}
	return usual
}

func (n *night) share(m *machine) float64 { return n.capacity(m) / float64(m.users) }

func (n *night) beginPhase(slots int) (*Fleet, *placement.Map) {
	fleet, layout := fleetWith(n.nodes, n.nodes, n.shardsPerNode)
	n.Scheduler, n.elapsed = New(new(Backoffs)), 0
	n.SetWorkers(fleet.Workers(func(int) int { return slots }))
	return fleet, layout
}

// reading is an attempt at a task.
type reading struct {
	*trial
	files float64 // that it has read
	speed float64
}

// listing gives the scheduler its tasks as a coordinator does that reads ahead.
type listing struct {
	*night
	t       testing.TB
	cutter  plan.Cutter
	objects []source.Object
	tasks   []plan.Task
	listed  int
	spent   float64
	ended   bool
}

// advance returns the seconds of this step that it leaves to calls, which get half if any wait.
func (l *listing) advance(callsWait bool) (left float64) {
	const page, readAheadDepth = 1000, 4
	if l.ended || l.elapsed < pageTime || l.listed > 0 && l.elapsed < 2*pageTime {
		return modelStep.Seconds()
	}
	if callsWait {
		left = modelStep.Seconds() / 2
	}
	l.spent += modelStep.Seconds() - left
	switch {
	case l.listed == len(l.objects):
		l.end()
	case l.spent >= pageSeconds:
		from := l.listed
		l.listed, l.spent = min(from+page, len(l.objects)), l.spent-pageSeconds
		l.cutter.Listed(l.objects[from:l.listed])
		l.take(l.cutter.Early(readAheadDepth*l.cutter.Workers - l.Left()))
	}
	return left
}

func (l *listing) end() {
	_, fresh, err := l.cutter.All(l.objects)
	l.take(fresh, err)
	l.ended = true
}

func (l *listing) take(tasks []plan.Task, err error) {
	require.NoError(l.t, err)
	l.tasks = append(l.tasks, tasks...)
	for _, task := range tasks {
		l.Add(Unit{Short: task.Short, Size: task.Size()})
	}
}

func (n *night) encode(t testing.TB) (p phase) {
	n.beginPhase(3)
	cores, stores := n.machines(n.nodes+1), n.machines(n.nodes/2+1)
	objects := make([]source.Object, n.nodes*filesPerNode)
	for i := range objects {
		objects[i] = source.Object{URL: fmt.Sprintf("s3://night/%06d.csv", i), Size: fileBytes}
	}
	input := &listing{night: n, t: t, cutter: plan.Cutter{Workers: 2 * n.nodes}, objects: objects}
	if !n.coordinated {
		input.end()
	}
	var running []*reading
	random := rand.New(rand.NewPCG(n.seed, 0))
	read, possible, c := 0, 0.0, n.newCourier(3)
	c.succeeded = func(unit int) { read += len(input.tasks[unit].Pieces) }
	c.begin = func(t *trial) {
		r := &reading{trial: t, speed: 1}
		if random.Float64() < n.stalls {
			r.speed = 0.2
		}
		running = append(running, r)
		cores[t.Node].users++
		stores[t.Node/2].users++
	}
	for ; n.Left() > 0 || !input.ended; n.elapsed += modelStep {
		n.expectsMore = !input.ended
		c.step(input.advance(len(c.inbox) > 0))
		var ended []*reading
		running = slices.DeleteFunc(running, func(r *reading) bool {
			r.files += r.speed * filesPerNode * min(n.share(&cores[r.Node])/encodeSeconds, n.share(&stores[r.Node/2])/storeSeconds)
			stops := int(r.files) == len(input.tasks[r.Unit].Pieces) || r.stopped
			if stops {
				ended = append(ended, r)
			}
			return stops
		})
		for _, r := range ended {
			cores[r.Node].users--
			stores[r.Node/2].users--
			if !r.stopped {
				c.note(r.trial, true)
			}
		}
		if possible < float64(n.nodes) {
			p.least += modelStep.Seconds()
			possible += n.mostRead(cores, stores)
		}
	}
	require.Equal(t, len(objects), read)
	p.took, p.messages = n.elapsed.Seconds(), c.messages
	return p
}

// mostRead is how many nodes' shares of the files the fleet can read in one step.
func (n *night) mostRead(cores, stores []machine) (shares float64) {
	wanted := make([]float64, len(stores))
	for node := 1; node <= n.nodes; node++ {
		wanted[node/2] += n.capacity(&cores[node]) / encodeSeconds
	}
	for i := range stores {
		shares += min(wanted[i], n.capacity(&stores[i])/storeSeconds)
	}
	return shares
}

// building is an attempt at a shard. The other holders take their copies as it is written.
type building struct {
	*trial
	cost, built float64
	holders     []placement.NodeID
	ended       bool
	copied      [placement.DefaultCopies]float64
	// owner sends it its entries. checker is the holder that had the files first, if it is a stranger's.
	owner, checker     placement.NodeID
	forwarded, checked float64
}

// reachable is how far the build can get with the entries that it has.
func (b *building) reachable() float64 {
	if b.forwarded < 1 {
		return b.forwarded * (guestCost - 1) / guestCost
	}
	return 1
}

func (n *night) build() (p phase) {
	fleet, _ := n.beginPhase(1)
	cores, units, shards := n.machines(n.nodes+1), builds(fleet), float64(n.shardsPerNode)
	for _, unit := range units {
		n.Add(unit)
	}
	var running []*building
	c := n.newCourier(1)
	c.begin = func(t *trial) {
		b := &building{trial: t, cost: buildSeconds / shards, holders: units[t.Unit].Hosts, owner: units[t.Unit].Owner, forwarded: 1, checked: 1}
		if t.Node != b.owner {
			if n.forwards && t.spares {
				b.cost += forwardSeconds / shards
			} else if n.forwards {
				b.forwarded = 0
			}
			b.cost *= guestCost
			p.guests++
		}
		if !slices.Contains(b.holders, t.Node) {
			b.cost += copySeconds / shards // it sends a third copy
			if p.strangers++; n.forwards {
				b.checked = 0
			}
		}
		running = append(running, b)
	}
	// eachPart visits what machines have to do: its progress, how far that can get now, and the cost of the whole.
	eachPart := func(visit func(m *machine, progress *float64, limit, cost float64)) {
		for _, b := range running {
			for i, holder := range b.holders {
				if holder == b.Node {
					b.copied[i] = b.built
				} else if b.copied[i] < b.built {
					visit(&cores[holder], &b.copied[i], b.built, copySeconds/shards)
				}
			}
		}
		for _, b := range running {
			if limit := b.reachable(); b.built < limit {
				visit(&cores[b.Node], &b.built, limit, b.cost)
			} else if b.checker != 0 && b.checked < 1 {
				visit(&cores[b.checker], &b.checked, 1, checkSeconds/shards)
			}
			if b.forwarded < 1 {
				visit(&cores[b.owner], &b.forwarded, 1, forwardSeconds/shards)
			}
		}
	}
	possible, left := 0.0, map[*machine]float64{}
	for ; n.Left() > 0; n.elapsed += modelStep {
		c.step(modelStep.Seconds() / 2) // its copies take the rest
		if possible < float64(n.nodes)*(buildSeconds+2*copySeconds) {
			p.least += modelStep.Seconds()
		}
		for node := 1; node <= n.nodes; node++ {
			left[&cores[node]] = n.capacity(&cores[node])
			possible += left[&cores[node]]
		}
		eachPart(func(m *machine, _ *float64, _, _ float64) { m.users++ })
		eachPart(func(m *machine, progress *float64, limit, cost float64) {
			reached := min(*progress+left[m]/float64(m.users)/cost, limit)
			left[m] -= (reached - *progress) * cost
			*progress = reached
			m.users--
		})
		for _, b := range slices.Clone(running) {
			switch copied := slices.Sorted(slices.Values(b.copied[:])); {
			case b.stopped || b.ended:
			case copied[1] == 1 && b.checked < 1 && !b.hasSlot:
				b.checker = cmp.Or(b.checker, b.holders[slices.Index(b.copied[:], 1)])
			case copied[1] == 1 && b.checked == 1:
				b.ended = true
				c.note(b.trial, true)
			case b.built == 1 && b.hasSlot:
				c.note(b.trial, false)
			}
		}
		running = slices.DeleteFunc(running, func(b *building) bool {
			return b.stopped && b.built < 1 || slices.Min(b.copied[:]) == 1 && (b.ended || b.stopped)
		})
	}
	p.took, p.messages = n.elapsed.Seconds(), c.messages
	return p
}

func meanOf(seeds int, n night, run func(*night) phase) (mean phase) {
	for seed := range seeds {
		n.seed = uint64(100 + seed) // the scheduler's constants were chosen with lower ones
		p := run(&n)
		mean.took += p.took / float64(seeds)
		mean.least += p.least / float64(seeds)
		mean.messages, mean.guests, mean.strangers = mean.messages+p.messages, mean.guests+p.guests, mean.strangers+p.strangers
	}
	mean.messages, mean.guests, mean.strangers = mean.messages/seeds, mean.guests/seeds, mean.strangers/seeds
	return mean
}

func TestMachinesThatDifferByTwoTimesEndNearlyTogether(t *testing.T) {
	fleet := night{nodes: 399, shardsPerNode: 8}
	encoding, building := meanOf(1, fleet, func(n *night) phase { return n.encode(t) }), meanOf(10, fleet, (*night).build)
	require.Less(t, encoding.took-encoding.least, 0.6, "in virtual seconds")
	require.Less(t, building.took-building.least, 2.5, "in virtual seconds")
}

// measuredFleet builds as real machines did: see journal/fewer-guests.md.
var measuredFleet = night{nodes: 399, shardsPerNode: 8, coordinated: true, forwards: true, spread: 1.5, sway: 0.15, stalls: 0.02}

func TestFewShardsAreBuiltWithoutAReplica(t *testing.T) {
	building := meanOf(10, measuredFleet, (*night).build)
	require.Less(t, building.took-building.least, 3.0, "in virtual seconds")
	require.Less(t, building.strangers, measuredFleet.nodes*measuredFleet.shardsPerNode/18)
}

func TestTheLastTasksOutrunASecondAttemptThatStalls(t *testing.T) {
	encoding := meanOf(8, measuredFleet, func(n *night) phase { return n.encode(t) })
	require.Less(t, encoding.took-encoding.least, 2.8, "in virtual seconds")
}

func TestIdleMachinesOvertakeTheLastTasks(t *testing.T) {
	encoding := meanOf(3, night{nodes: 399, shardsPerNode: 1, lapses: 0.03}, func(n *night) phase { return n.encode(t) })
	require.Less(t, encoding.took-encoding.least, 0.9, "in virtual seconds")
}

func TestOneCoreCoordinatesAFleetsTasks(t *testing.T) {
	fleet := night{nodes: 399, shardsPerNode: 1, coordinated: true}
	encoding := meanOf(3, fleet, func(n *night) phase { return n.encode(t) })
	require.Less(t, encoding.took-encoding.least, 2.1, "in virtual seconds")
	require.Less(t, encoding.messages, 25*fleet.nodes)
}

func TestAStallOfAllDisksHasFewShardsBuiltAgain(t *testing.T) {
	n := night{nodes: 100, shardsPerNode: 8}
	fleet, layout := n.beginPhase(1)
	for _, unit := range builds(fleet) {
		n.Add(unit)
	}
	built := 0
	for range 60 {
		started := n.Start(n.now())
		n.elapsed, built = n.elapsed+time.Second, built+len(started)
		for _, a := range started {
			n.Release(a, n.now())
		}
	}
	require.Equal(t, len(layout.Shards)+48, built)
}

// BenchmarkModelledNight reports virtual seconds, which are the same on any machine.
func BenchmarkModelledNight(b *testing.B) {
	report := func(name string, n night, run func(*night) phase) {
		b.Run(fmt.Sprintf("nodes=%d/sway=%v/lapses=%v/laggards=%v/%s", n.nodes, n.sway, n.lapses, n.laggards, name), func(b *testing.B) {
			for b.Loop() {
				p := meanOf(8, n, run)
				b.ReportMetric(p.took, "s")
				b.ReportMetric(p.took-p.least, "s-lost")
				b.ReportMetric(float64(p.messages), "messages")
				b.ReportMetric(float64(p.guests), "guests")
				b.ReportMetric(float64(p.strangers), "strangers")
			}
		})
	}
	for _, n := range []night{measuredFleet, {nodes: 96, laggards: 0.04}, {nodes: 399}, {nodes: 399, lapses: 0.03}, {nodes: 399, laggards: 0.04}, {nodes: 999, laggards: 0.04}} {
		for _, n.oneByOne = range []bool{true, false} {
			n.shardsPerNode, n.coordinated = 8, true
			report(fmt.Sprint("oneByOne=", n.oneByOne, "/encode"), n, func(n *night) phase { return n.encode(b) })
			report(fmt.Sprint("oneByOne=", n.oneByOne, "/build"), n, (*night).build)
		}
	}
}
