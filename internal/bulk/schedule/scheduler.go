package schedule

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// Unit says where a piece of work may run. The zero Unit runs anywhere.
type Unit struct {
	// Hosts have its shard. They are asked before other nodes, which may take it only if it is Portable.
	Hosts    []placement.NodeID
	Portable bool
	// Needs, if set, is the only node with the unit's input. The work fails as soon as that has no lease, or no host gets at it.
	Needs placement.NodeID
	// shard, if set, is the one whose holders the Hosts follow.
	shard  *int
	barred []placement.NodeID
	// Owner, if set, runs it unless another node would be done sooner.
	Owner placement.NodeID
	// Size is its work beside that of a usual unit. It is 1 unless set, which it is only for units with no owner.
	Size float64
	// Short units are kept for the end, where they even out the nodes. Light ones need no slot.
	Short, Light bool
}

// Worker is a node that may get units.
type Worker struct {
	ID placement.NodeID
	// The nodes of one Machine share the Slots of those that are Active. The others run only what they must host.
	Machine int
	Slots   int
	Active  bool
	// A Slow node gets only the units that no other can take.
	Slow bool
}

// Attempt is one run of a unit.
type Attempt struct {
	Unit int
	Node placement.NodeID
}

const (
	// avoidFor keeps a unit from the node that failed it while others may take it.
	avoidFor = 2 * time.Second
	// A unit is overdue once it has run this much longer than 2.5 times the mean,
	// and than any unit that has finished: on a crowded machine the mean lags.
	overdueSlack = time.Second
	assumedMean  = 2 * time.Second
	// A task that has run for less than leastTrail would end before a second attempt had its first bytes.
	leastTrail = 250 * time.Millisecond
	// Brief work is in its tail once at most one unit in tailOf is left.
	tailOf = 20
	// The last tasks are one for so many nodes.
	lastTasksOf = 8
)

type unit struct {
	Unit
	done     bool
	attempts []attempt

	setbacks
	lastFailure time.Time
	failedOn    placement.NodeID
	// tried has every node that has failed it.
	tried []placement.NodeID
	// holds counts the calls of Hold that await their Resume.
	holds int
}

type attempt struct {
	node  placement.NodeID
	since time.Time
	// One that is queued waits on its node for a slot.
	queued, released bool
	// worked is how long it had a slot, once it is released.
	worked time.Duration
}

type node struct {
	Worker
	// owned wait for it, and hosted are all that name it among their Hosts.
	owned, hosted []int
	running       []int // those that hold a slot
	queued        []int // those that it has been sent beyond its slots
	queuedFor     int   // the slots that it had then
	pace          pace
	released      int
}

// Scheduler holds one set of units.
type Scheduler struct {
	backoffs *Backoffs
	units    []unit
	left     int
	// Units that wait, and have no owner.
	shared, short, light []int
	running              map[int]struct{}

	nodes   map[placement.NodeID]*node
	order   []*node // the present workers
	free    map[int]int
	waiting int // in the nodes' own queues

	// Of the attempts that won.
	spent, longest time.Duration
	// unbegun is the size of the units that wait for a slot.
	unbegun  float64
	forecast forecast
	// stragglers is what straggling gave last.
	stragglers []int
	// holding says that released attempts are kept waiting on purpose, so that none of them is overdue.
	holding bool
	// brief is as in Work.
	brief bool
	// These are set by DealAhead.
	ahead bool
	lag   time.Duration
	// expectsMore says that further units will be added soon.
	expectsMore bool
	// toppedUp is when served last gave all nodes.
	toppedUp time.Time
	// began, unless nil, is told of each attempt that takes a slot.
	began func(unit int)
}

// New returns a Scheduler with no units and no workers.
func New(backoffs *Backoffs) *Scheduler {
	return &Scheduler{backoffs: backoffs, running: map[int]struct{}{}, nodes: map[placement.NodeID]*node{}, free: map[int]int{}}
}

// Left is the number of units that have not succeeded.
func (s *Scheduler) Left() int { return s.left }

func (s *Scheduler) node(id placement.NodeID) *node {
	if s.nodes[id] == nil {
		s.nodes[id] = &node{Worker: Worker{ID: id}}
	}
	return s.nodes[id]
}

// SetWorkers replaces the nodes that get units. The others' attempts go on.
func (s *Scheduler) SetWorkers(workers []Worker) {
	for _, n := range s.order {
		n.Slots = 0
	}
	s.order = s.order[:0]
	clear(s.free)
	for _, w := range workers {
		n := s.node(w.ID)
		n.Worker, s.order = w, append(s.order, n)
		if s.free[w.Machine] -= len(n.running); w.Active {
			s.free[w.Machine] += w.Slots
		}
	}
}

// Add takes one more unit. Units are numbered from 0, in the order of these calls.
func (s *Scheduler) Add(u Unit) {
	id := len(s.units)
	if u.Owner == 0 && len(u.Hosts) > 0 {
		u.Owner = u.Hosts[0]
	}
	s.units, s.left = append(s.units, unit{Unit: u}), s.left+1
	for _, host := range u.Hosts {
		s.node(host).hosted = append(s.node(host).hosted, id)
	}
	queue := s.queueOf(id)
	*queue = append(*queue, id)
}

// hostsIn leaves out the barred holders of the unit's shard, unless that is all of them.
func (u *Unit) hostsIn(shards []placement.Shard) []placement.NodeID {
	holders := shards[*u.shard].Holders()
	if others := slices.DeleteFunc(slices.Clone(holders), func(id placement.NodeID) bool { return slices.Contains(u.barred, id) }); len(others) > 0 {
		return others
	}
	return holders
}

// Follow gives the units of shards that have moved their new hosts.
func (s *Scheduler) Follow(shards []placement.Shard) {
	for id := range s.units {
		u := &s.units[id]
		if u.done || u.shard == nil {
			continue
		}
		hosts := u.hostsIn(shards)
		for _, host := range hosts {
			if !slices.Contains(u.Hosts, host) {
				s.node(host).hosted = append(s.node(host).hosted, id)
			}
		}
		if u.Hosts = hosts; u.Portable || slices.Contains(hosts, u.Owner) {
			continue
		}
		from, to := s.node(u.Owner), s.node(hosts[0])
		if i := slices.Index(from.owned, id); i >= 0 {
			from.owned, to.owned = slices.Delete(from.owned, i, i+1), append(to.owned, id)
		}
		u.Owner = to.ID
	}
}

// queueOf is for a unit that is about to wait there.
func (s *Scheduler) queueOf(id int) *[]int {
	u := &s.units[id]
	if u.Light {
		return &s.light
	}
	switch s.unbegun += u.size(); {
	case u.Owner != 0:
		s.waiting++
		return &s.node(u.Owner).owned
	case u.Short:
		return &s.short
	}
	return &s.shared
}

// Start returns all attempts that may begin now. It deals one unit to each node in turn, so that a small job spreads evenly.
func (s *Scheduler) Start(now time.Time) (started []Attempt) {
	started = s.startLight(now)
	overdue := s.overdue(now)
	s.forecast = s.foresee(now)
	s.stragglers = s.straggling(now)
	var behind *node
	served := s.served(now)
	for _, pick := range []func(*node) (int, bool){
		func(n *node) (int, bool) { return s.overtake(n, now) },
		func(n *node) (int, bool) { return s.first(n, now, &behind, anyUnit) },
		func(n *node) (int, bool) { return s.steal(n, now, 0, &behind, anyUnit) },
		func(n *node) (int, bool) { return s.again(n, now, overdue, true) },
		func(n *node) (int, bool) { return s.again(n, now, overdue, false) },
	} {
		for more := true; more; {
			more = false
			for _, n := range served {
				if !s.ready(n, now) {
					continue
				} else if id, ok := pick(n); ok {
					started, more = append(started, s.begin(id, n, now)), true
				}
			}
		}
	}
	for _, n := range served {
		started = append(started, s.fillQueue(n, now)...)
	}
	return started
}

func anyUnit(int) bool { return true }

// StartOn is the quick part of Start, for a node that has just got a free slot.
func (s *Scheduler) StartOn(id placement.NodeID, now time.Time) []Attempt {
	return slices.Concat(s.startLight(now), s.fillSlots(s.node(id), now), s.fillQueue(s.node(id), now))
}

func (s *Scheduler) fillSlots(n *node, now time.Time) (started []Attempt) {
	for s.ready(n, now) {
		unit, ok := s.overtake(n, now)
		if !ok {
			unit, ok = s.first(n, now, new(*node), anyUnit)
		}
		if !ok {
			unit, ok = s.steal(n, now, 0, new(*node), anyUnit)
		}
		if !ok {
			break
		}
		started = append(started, s.begin(unit, n, now))
	}
	return started
}

func (s *Scheduler) ready(n *node, now time.Time) bool {
	return len(n.running)+len(n.queued) < n.Slots && s.free[n.Machine] > 0 && !s.backoffs.Paused(n.ID, now)
}

func (s *Scheduler) may(n *node, id int, now time.Time) bool {
	u := &s.units[id]
	switch {
	case u.holds > 0, u.failedOn == n.ID && now.Sub(u.lastFailure) < avoidFor:
		return false
	case n.Slow && slices.ContainsFunc(s.order, func(other *node) bool { return s.keepsUp(other, now) && u.suits(other) }):
		return false
	case s.backoffs.hasBalked(n.ID, &u.Unit):
		return u.suits(n) && !slices.ContainsFunc(s.order, func(other *node) bool { return s.isUntried(other, u, now) })
	}
	return u.suits(n)
}

// isUntried reports whether the node could take the unit, and nothing speaks against it so far.
func (s *Scheduler) isUntried(n *node, u *unit, now time.Time) bool {
	attempting := slices.ContainsFunc(u.attempts, func(a attempt) bool { return a.node == n.ID })
	unwell := n.Slow || s.backoffs.Paused(n.ID, now) || s.backoffs.hasBalked(n.ID, &u.Unit)
	return u.suits(n) && !attempting && !unwell && !slices.Contains(u.tried, n.ID)
}

func (u *Unit) suits(n *node) bool {
	if u.Hosts != nil && !u.Portable {
		return slices.Contains(u.Hosts, n.ID)
	}
	return n.Active
}

// keepsUp reports whether the node can be counted on for its share.
func (s *Scheduler) keepsUp(n *node, now time.Time) bool {
	return n.Active && !n.Slow && !s.backoffs.Paused(n.ID, now)
}

// startLight gives each light unit to the first of its hosts that may be well, beginning with the quickest, or after one that failed it.
func (s *Scheduler) startLight(now time.Time) (started []Attempt) {
	s.light = slices.DeleteFunc(s.light, func(id int) bool {
		u := &s.units[id]
		first := slices.Index(u.Hosts, u.failedOn) + 1
		if first == 0 {
			first = s.quickest(u.Hosts, now)
		}
		for i := range u.Hosts {
			n := s.node(u.Hosts[(first+i)%len(u.Hosts)])
			if n.Slots > 0 && s.may(n, id, now) && (!s.backoffs.Paused(n.ID, now) || u.failedOn != 0) {
				started = append(started, s.begin(id, n, now))
				return true
			}
		}
		return false
	})
	return started
}

// first is next, but a node with time to spare begins with a unit whose owner would end well after the rest. Were all
// to help at the end, the slowest machines would get most of their copies just as they build their last shard.
func (s *Scheduler) first(n *node, now time.Time, behind **node, fits func(int) bool) (int, bool) {
	if len(n.owned) > 0 && s.hasTimeToSpare(n, now) {
		if id, ok := s.steal(n, now, s.forecast.ends, behind, fits); ok {
			return id, true
		}
	}
	return s.next(n, now, fits)
}

// next takes a unit that waits for this node, or for any.
func (s *Scheduler) next(n *node, now time.Time, fits func(int) bool) (int, bool) {
	for _, queue := range []*[]int{&n.owned, &s.shared, &s.short} {
		if queue != &n.owned && !n.Active {
			break
		}
		if i := slices.IndexFunc(*queue, func(id int) bool { return s.may(n, id, now) }); i >= 0 && fits((*queue)[i]) && s.inTime(n, (*queue)[i], now) {
			id := (*queue)[i]
			copy((*queue)[1:], (*queue)[:i])
			s.unbegun -= s.units[id].size()
			if *queue = (*queue)[1:]; queue == &n.owned {
				s.waiting--
			}
			return id, true
		}
	}
	return 0, false
}

// steal takes a waiting unit whose owner would finish it later than n by the margin, and prefers one that n hosts.
func (s *Scheduler) steal(n *node, now time.Time, margin time.Duration, behind **node, fits func(int) bool) (int, bool) {
	if s.waiting == 0 {
		return 0, false
	}
	if id, ok := s.stealHosted(n, now, margin+s.paceOf(n, now).of(handicap), fits); ok {
		*behind = nil
		return id, true
	}
	return s.stealAny(n, now, margin, behind, fits)
}

// stealHosted takes a unit that n hosts, from an owner that needs longer than the limit.
func (s *Scheduler) stealHosted(n *node, now time.Time, limit time.Duration, fits func(int) bool) (int, bool) {
	for _, id := range slices.Backward(n.hosted) {
		if u := &s.units[id]; !u.done && len(u.attempts) == 0 && u.Owner != n.ID && fits(id) && s.take(n, id, now, limit) {
			return id, true
		}
	}
	return 0, false
}

// stealAny takes the last unit of the node that is furthest behind, if that would finish it later than n by the margin.
// It remembers that node for the next thief.
func (s *Scheduler) stealAny(n *node, now time.Time, margin time.Duration, behind **node, fits func(int) bool) (int, bool) {
	if !n.Active {
		return 0, false
	}
	if *behind == nil {
		*behind = s.furthestBehind(now)
	}
	for _, id := range slices.Backward((*behind).owned) {
		u, cost := &s.units[id], handicap
		if slices.Contains(u.Hosts, u.Owner) && !slices.Contains(u.Hosts, n.ID) {
			cost = strangersHandicap
		}
		if fits(id) && s.take(n, id, now, margin+s.paceOf(n, now).of(cost)) {
			*behind = nil
			return id, true
		}
	}
	return 0, false
}

// take removes a unit from its owner's queue, unless the owner is willing, and would be done within the limit.
func (s *Scheduler) take(n *node, id int, now time.Time, limit time.Duration) bool {
	owner := s.node(s.units[id].Owner)
	i := slices.Index(owner.owned, id)
	if i < 0 || !s.may(n, id, now) || !s.inTime(n, id, now) {
		return false
	}
	if s.forecast.pace > 0 && s.may(owner, id, now) && s.inTime(owner, id, now) && s.finishes(owner, now) <= limit {
		return false
	}
	s.unbegun -= s.units[id].size()
	owner.owned, s.waiting = slices.Delete(owner.owned, i, i+1), s.waiting-1
	return true
}

func (s *Scheduler) furthestBehind(now time.Time) *node {
	found, latest := new(node), time.Duration(-1)
	for _, n := range s.nodes {
		if len(n.owned) == 0 || !s.units[n.owned[len(n.owned)-1]].Portable {
			continue
		}
		if ends := s.finishes(n, now); cmp.Or(cmp.Compare(ends, latest), cmp.Compare(found.ID, n.ID)) > 0 {
			found, latest = n, ends
		}
	}
	return found
}

func (s *Scheduler) age(id int, node placement.NodeID, now time.Time) time.Duration {
	return now.Sub(s.attempt(Attempt{id, node}).since)
}

func (s *Scheduler) attempt(a Attempt) *attempt {
	attempts := s.units[a.Unit].attempts
	return &attempts[slices.IndexFunc(attempts, func(t attempt) bool { return t.node == a.Node })]
}

// overdue lists the units whose only attempt has run far longer than is usual or is on a slow node, and the tasks that
// hold up a fleet. The oldest come first.
func (s *Scheduler) overdue(now time.Time) (ids []int) {
	mean := assumedMean
	if won := len(s.units) - s.left; won > 0 {
		mean = s.spent / time.Duration(won)
	}
	limit := max(mean*5/2, min(s.longest, 5*mean)) + overdueSlack
	if s.isInBriefTail() {
		limit = leastTrail
	}
	for id := range s.running {
		u := &s.units[id]
		if u.done || s.holding && u.attempts[0].released {
			continue
		}
		if s.holdsUpFleet(u, now) {
			ids = append(ids, id)
		} else if len(u.attempts) > 1 {
			continue
		} else if a, seen := u.attempts[0], s.knownUntil(u.attempts[0], now); seen.Sub(a.since) > limit || s.node(a.node).Slow || s.hasLapsed(u, mean, seen) || s.trails(u, seen) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b int) int {
		return cmp.Or(s.units[a].attempts[0].since.Compare(s.units[b].attempts[0].since), a-b)
	})
	return s.limitRebuilds(ids)
}

// isInBriefTail reports whether a fleet idles for a few cheap units. A large one always has a slow machine, and the
// usual patience with it would be most of each round.
func (s *Scheduler) isInBriefTail() bool {
	return s.brief && s.left*tailOf <= len(s.units) && s.onOwnMachines()
}

// limitRebuilds leaves out the overdue units that only wait for their disks, beyond mostRebuilds. If so many wait, the
// cause is common to all nodes, and more copies would only add to it.
func (s *Scheduler) limitRebuilds(overdue []int) []int {
	const mostRebuilds = 48
	waits := func(id int) bool {
		u := &s.units[id]
		return !u.Light && u.attempts[0].released && !s.node(u.attempts[0].node).Slow
	}
	if !slices.ContainsFunc(overdue, waits) {
		return overdue
	}
	room := mostRebuilds
	for id := range s.running {
		if len(s.units[id].attempts) > 1 && waits(id) {
			room--
		}
	}
	return slices.DeleteFunc(overdue, func(id int) bool {
		if !waits(id) {
			return false
		}
		room--
		return room < 0
	})
}

// hasLapsed reports whether the unit's only attempt is late both for the fleet and for its own node, whose machine
// must then have slowed down. That is worth a second attempt sooner, but only if the second has another machine.
func (s *Scheduler) hasLapsed(u *unit, mean time.Duration, now time.Time) bool {
	n, age := s.node(u.attempts[0].node), now.Sub(u.attempts[0].since)
	return s.onOwnMachines() && n.pace > 0 && age > mean+max(mean, overdueSlack) && age > n.pace.of(u.size()*handicap)
}

// trails reports whether a task has taken longer than the fleet usually needs for one of its size, or its slow node will need
// half of that still. Unlike a build, which sends copies, its second attempt costs only a machine that had nothing to do.
func (s *Scheduler) trails(u *unit, now time.Time) bool {
	usual := s.forecast.pace.of(u.size())
	if !u.isTask() || !s.onOwnMachines() || usual == 0 {
		return false
	}
	age := now.Sub(u.attempts[0].since)
	left := s.node(u.attempts[0].node).pace.of(u.size()) - age
	return age > max(usual, leastTrail) || left > max(usual/2, leastTrail) && s.node(u.attempts[0].node).pace > s.forecast.pace*handicap
}

// holdsUpFleet reports whether a task is one of the last few, and an idle node would have done it since its latest attempt
// began. That is far less than the usual time, in which tasks share their node. A second attempt can be as slow as the first.
func (s *Scheduler) holdsUpFleet(u *unit, now time.Time) bool {
	if !u.isTask() || len(u.attempts) >= tries || s.left*lastTasksOf > len(s.order) || s.expectsMore || s.forecast.pace == 0 || !s.onOwnMachines() {
		return false
	}
	return now.Sub(u.attempts[len(u.attempts)-1].since) > max(s.forecast.pace.of(u.size()/2), leastTrail)
}

func (u *Unit) isTask() bool { return u.Hosts == nil && u.Owner == 0 }

func (s *Scheduler) onOwnMachines() bool { return len(s.free) == len(s.order) }

// knownUntil is when an attempt was last known to be under way. A node saves up its news while it has enough to do.
func (s *Scheduler) knownUntil(a attempt, now time.Time) time.Time {
	if n := s.node(a.node); len(n.queued) > 0 || a.released && len(n.running) > 0 {
		return now.Add(-s.lag)
	}
	return now
}

// again has a node with nothing else to do take the oldest unit that is overdue, and that it hosts if asHost is set.
func (s *Scheduler) again(n *node, now time.Time, overdue []int, asHost bool) (int, bool) {
	isItsOwn := func(id int) bool { return s.units[id].attempts[0].node == n.ID }
	if len(n.running) > 0 && (!s.isInBriefTail() || slices.ContainsFunc(n.running, isItsOwn)) {
		return 0, false
	}
	for _, id := range overdue {
		u := &s.units[id]
		isTaken := slices.ContainsFunc(u.attempts, func(a attempt) bool { return a.node == n.ID || a.since.Equal(now) })
		if !isTaken && (!asHost || slices.Contains(u.Hosts, n.ID)) && s.may(n, id, now) && !s.leavesToQuicker(n, u, now) {
			return id, true
		}
	}
	return 0, false
}

// leavesToQuicker reports whether n is too slow to repeat a unit that may run anywhere. Slow nodes are the first
// to be idle, since others have taken their units, and their attempt would keep a quick node from making one.
func (s *Scheduler) leavesToQuicker(n *node, u *unit, now time.Time) bool {
	limit := s.forecast.pace * handicap
	if u.Hosts != nil && !u.Portable || limit == 0 || s.paceOf(n, now) <= limit {
		return false
	}
	return slices.ContainsFunc(s.order, func(other *node) bool { return s.isUntried(other, u, now) && s.paceOf(other, now) <= limit })
}

func (s *Scheduler) begin(id int, n *node, now time.Time) Attempt {
	u := &s.units[id]
	u.attempts = append(u.attempts, attempt{node: n.ID, since: now, released: u.Light})
	s.occupy(id, n)
	return Attempt{id, n.ID}
}

func (s *Scheduler) occupy(id int, n *node) {
	if s.running[id] = struct{}{}; s.units[id].Light {
		return
	}
	if n.running = append(n.running, id); n.Slots > 0 {
		s.free[n.Machine]--
	}
	if s.began != nil {
		s.began(id)
	}
}

// Release frees the slot of an attempt that now only waits, as for a disk.
func (s *Scheduler) Release(a Attempt, now time.Time) {
	if t := s.attempt(a); !t.released {
		n := s.node(a.Node)
		t.worked = now.Sub(t.since)
		n.pace.learn(t.worked, s.units[a.Unit].size())
		n.released++
		s.vacate(a, now)
	}
}

// letGo ends the holding. What the attempts have waited so far counts for nothing.
func (s *Scheduler) letGo(now time.Time) {
	s.holding = false
	for id := range s.running {
		for i, t := range s.units[id].attempts {
			if t.released {
				s.units[id].attempts[i].since = now.Add(-t.worked)
			}
		}
	}
}

func (s *Scheduler) vacate(a Attempt, now time.Time) {
	if t, n := s.attempt(a), s.node(a.Node); !t.released {
		t.released, n.running = true, slices.DeleteFunc(n.running, func(id int) bool { return id == a.Unit })
		if n.Slots > 0 {
			s.free[n.Machine]++
		}
		if len(n.queued) > 0 && len(n.running) < n.Slots {
			s.promote(n, n.queued[0], now)
		}
	}
}

// Done reports whether an attempt of the unit has succeeded.
func (s *Scheduler) Done(unit int) bool { return s.units[unit].done }

// Drop ends an attempt whose unit is Done.
func (s *Scheduler) Drop(a Attempt, now time.Time) {
	s.vacate(a, now)
	u := &s.units[a.Unit]
	if u.attempts = slices.DeleteFunc(u.attempts, func(t attempt) bool { return t.node == a.Node }); len(u.attempts) == 0 {
		delete(s.running, a.Unit)
	}
}

// Succeed ends the attempt that counts, and returns the others of its unit, which are to be stopped.
func (s *Scheduler) Succeed(a Attempt, now time.Time) (rivals []Attempt) {
	took := s.age(a.Unit, a.Node, now)
	s.Release(a, now)
	s.Drop(a, now)
	s.spent, s.longest, s.left = s.spent+took, max(s.longest, took), s.left-1
	s.backoffs.succeeded(a.Node)
	u := &s.units[a.Unit]
	u.done = true
	s.backoffs.setBalked(a.Node, &u.Unit, false)
	for _, t := range u.attempts {
		if now.Sub(t.since) > took { // it was overtaken
			s.backoffs.setBalked(t.node, &u.Unit, true)
			if !t.released {
				n := s.node(t.node)
				n.pace = max(n.pace, pace(float64(now.Sub(t.since))/u.size()))
			}
		}
		rivals = append(rivals, Attempt{a.Unit, t.node})
	}
	return rivals
}

// Fail puts the unit back, and reports whether it is worth another attempt.
func (s *Scheduler) Fail(a Attempt, err error, now time.Time) (retry bool) {
	ran := s.age(a.Unit, a.Node, now)
	s.Drop(a, now)
	s.backoffs.failed(a.Node, now)
	u := &s.units[a.Unit]
	u.lastFailure, u.failedOn = now, a.Node
	if fault.Is(err, fault.NotLeader, fault.Unavailable) && !errors.Is(err, wire.ErrUnreachable) {
		s.backoffs.setBalked(a.Node, &u.Unit, true)
	}
	var rival time.Time
	if len(u.attempts) > 0 {
		rival = u.attempts[0].since
	} else {
		queue := s.queueOf(a.Unit)
		*queue = slices.Insert(*queue, 0, a.Unit)
	}
	if !slices.Contains(u.tried, a.Node) {
		u.tried = append(u.tried, a.Node)
	}
	if s.awaitsBusyNode(u, err, now) {
		u.misses, u.faults = 0, 0
	}
	return u.bears(err, ran, rival, now)
}

// Hold is for an attempt that has failed for lack of what will come. Its node is not to blame, and its unit waits for Resume.
func (s *Scheduler) Hold(a Attempt) {
	u := &s.units[a.Unit]
	u.holds, u.failedOn = u.holds+1, 0
	s.backoffs.setBalked(a.Node, &u.Unit, false)
}

// Resume ends a Hold, and forgives the calls that have missed.
func (s *Scheduler) Resume(id int) {
	u := &s.units[id]
	u.holds, u.misses = u.holds-1, 0
}

// awaitsBusyNode reports whether the unit's failures so far say nothing about it. An unwell node
// always has free slots, so it gets the unit again and again while the others are at work.
func (s *Scheduler) awaitsBusyNode(u *unit, err error, now time.Time) bool {
	if len(u.tried) >= tries && !errors.Is(err, wire.ErrUnreachable) {
		return false
	}
	return slices.ContainsFunc(s.order, func(n *node) bool {
		if n.ID == u.failedOn || len(n.running) == 0 || !u.suits(n) {
			return false
		}
		return !slices.Contains(u.tried, n.ID) && !s.backoffs.keepsFailing(n.ID) || s.age(n.running[0], n.ID, now) > patience
	})
}
