package model

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/wait"
)

const (
	clientsPerRound = 7
	waveEvery       = 400 * time.Millisecond
	// placeWithin is how soon a statement has its place in the order, when nothing is amiss. It needs a few round trips.
	placeWithin = 200 * time.Millisecond
	// batchWithin is how long a batch of new keys may take, of which it may wait 1.5 s to join a group. A removal is held for longer.
	batchWithin, removalHold = 2500 * time.Millisecond, 6 * time.Second
	noTime                   = time.Duration(math.MaxInt64)
)

// round is some operations that race, and then an audit of the settled cluster.
type round struct {
	*game
	began time.Duration
	// Its operations and faults begin in waves, each within spread.
	waves  int
	spread time.Duration
	// busyNight is one that many of its conditions name.
	busyNight int64
	// busyKeys are primary keys that many of its rows have: two new ones, and sometimes a stored one.
	busyKeys []int64
	// faultAt is when the first fault struck, and unsteadyAt when a hold began that may keep a statement from its place.
	faultAt, unsteadyAt time.Duration
	// batchesPass says that nothing in it may hold up a batch of new keys.
	batchesPass bool

	steering   wait.Mutex
	cancels    atomic.Bool
	backingUp  sync.Map
	piping     sync.Map
	steps      list[*step]
	newBatches list[sentBatch]
	// reused has the keys and unique values that the round's rows have taken from others.
	reused   list[int64]
	notes    list[string]
	findings list[string]
}

func (r *round) record(s *step) {
	s.number = int(r.lastStep.Add(1))
	r.steps.add(s)
}

func (r *round) note(event string) { r.notes.add(fmt.Sprintf("%.4f %s", clock().Seconds(), event)) }

func (r *round) report(format string, args ...any) { r.findings.add(fmt.Sprintf(format, args...)) }

// fork returns a client with its own random numbers, for another goroutine.
func (c *client) fork() *client {
	return &client{round: c.round, Rand: rand.New(rand.NewPCG(c.Uint64(), 0)), operation: c.operation, table: c.table}
}

func (c *client) as(operation, table string) *client {
	next := c.fork()
	next.operation, next.table = operation, table
	return next
}

// race plays the round's operations, holds and faults.
func (c *client) race(faulty bool) {
	c.waves, c.spread, c.busyNight = pick(c, 1, 2, 4), pick(c, 2*time.Millisecond, 10*time.Millisecond, 40*time.Millisecond), c.Int64N(nights)
	var players sync.WaitGroup
	start := func(player *client, play func(*client)) { players.Go(func() { play(player) }) }

	c.batchesPass = !faulty && c.oneIn(3)
	if c.batchesPass {
		c.waves = 4
		start(c.fork(), func(c *client) { c.hold(pick(c, removalHolds...), removalHold) })
	} else {
		for range c.IntN(3) + min(c.waves-1, 1) {
			hook := pick(c, pick(c, commonHolds, commonHolds, removalHolds, jobHolds, jobHolds, statementHolds)...)
			if slices.Contains(statementHolds, hook) {
				c.unsteadyAt = clock()
			}
			start(c.fork(), func(c *client) { c.hold(hook, max(c.someTime(), c.someTime())+c.spread) })
		}
	}
	if faulty {
		start(c.fork(), (*client).strike)
	}

	focus := pick(c, "a", "a", "b", unkeyedTable)
	c.busyKeys = []int64{c.fresh(), c.fresh()}
	if stored := c.audited[focus].rows; len(stored) > 0 && c.oneIn(2) {
		r := pick(c, stored...)
		c.busyKeys, c.busyNight = append(c.busyKeys, r.id), r.night
	}
	for i := range clientsPerRound {
		op := pick(c, c.operations...)
		if c.batchesPass && i == 0 {
			op = operation{name: "batch", play: importBatch}
		}
		c.batchesPass = c.batchesPass && !op.migrates
		start(c.as(op.name, pick(c, focus, focus, focus, focus, pick(c, tableNames...))), func(c *client) {
			time.Sleep(c.someTime())
			op.play(c)
		})
	}
	c.watch(&players)
}

// watch reads all tables now and then, until the players are done.
func (c *client) watch(players *sync.WaitGroup) {
	var over atomic.Bool
	var watcher sync.WaitGroup
	reader := c.as(watching, "")
	watcher.Go(func() {
		for !over.Load() {
			reader.read(tableNames...)
			// It looks most often just after a wave, when most happens.
			since := clock() - c.began
			if since < time.Duration(c.waves)*waveEvery {
				since %= waveEvery
			}
			untilWave := waveEvery - (clock()-c.began)%waveEvery
			time.Sleep(min(since+c.spread/2, untilWave+since.Truncate(waveEvery)))
		}
	})
	players.Wait()
	over.Store(true)
	watcher.Wait()
}

// These name the steps that belong to no operation.
const watching, auditing = "watch", "audit"

// settle waits until nothing is left to take effect.
func (c *client) settle() {
	if c.faultAt != noTime {
		c.cluster.AwaitServing()
		time.Sleep(15 * time.Second) // for leases, elections and verdicts of slowness
	}
	c.pausePipelines()
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		jobs := c.unfinishedJobs()
		if len(jobs) == 0 {
			return
		}
		if time.Since(began) > longestWait {
			c.report("jobs have not ended: %v\nthe queue: %v", jobs, c.ask("SHOW IMPORT QUEUE"))
			return
		}
		for _, heir := range where(jobs, func(job map[string]string) bool { return job["state"] == "paused" }) {
			c.ask("CANCEL IMPORT JOB %s", heir["job_id"])
		}
	}
}

func (c *client) audit() {
	c.as(auditing, "").read(tableNames...)
	for _, name := range tableNames {
		if c.mayHaveChanged(name) {
			auditTable(c.as(auditing, name))
		}
		// What an interrupted backup has saved would otherwise show only rounds later, too far back for the checker.
		if _, backedUp := c.backingUp.Load(c.folderOf(name)); backedUp && (c.faultAt != noTime || c.cancels.Load()) {
			c.as(auditing, name).restore(c.folderOf(name))
		}
	}
	for _, shown := range c.ask("SHOW TABLES") {
		name := shown["Tables_in_"+database]
		if isScratch(name) {
			c.ask("DROP TABLE %s", name)
		} else if !slices.Contains(tableNames, name) {
			c.report("there is a table %s", name)
		}
	}
}

func (r *round) mayHaveChanged(name string) bool {
	return r.faultAt != noTime || slices.ContainsFunc(r.steps.all(), func(s *step) bool { return !s.observes && slices.Contains(s.tables, name) })
}

func isScratch(name string) bool { return strings.Contains(name, scratchPrefix) }

// findJobs tells the round's statements which jobs they ran as, where only one can have.
func (c *client) findJobs() {
	jobs := c.ask("SHOW IMPORT JOBS WHERE job_id > %d", c.lastJob)
	for _, job := range jobs {
		c.lastJob = max(c.lastJob, number(job["job_id"]))
		if job["state"] != "succeeded" {
			continue
		}
		c.coverage.JobKinds[job["kind"]]++
		began := where(c.steps.all(), func(s *step) bool {
			return strings.HasPrefix(s.text, strings.ToUpper(job["kind"])) && s.tables[0] == job["table_name"] && s.outcome != refused
		})
		if slices.Contains([]string{"delete", "update", "insert"}, job["kind"]) && len(began) == 1 && began[0].outcome == done {
			began[0].job = number(job["job_id"])
			c.undoable.add(began[0])
		}
	}
}

// These errors need no more cause than a fault or a CANCEL in the round.
var (
	underFaults = regexp.MustCompile(`^Error (1297|1213)\b`)
	cancelled   = regexp.MustCompile(`(?i)cancel`)
)

// history returns the steps as the checker needs them, once the cluster has settled.
func (r *round) history(settled time.Duration) (steps []*step) {
	for _, s := range r.steps.all() {
		faulted := s.ended >= r.faultAt && s.operation != auditing
		switch {
		case s.outcome == unknown && !faulted:
			r.report("an outcome is unknown without a fault: %v", s)
		case s.outcome == unknown && s.observes:
			continue
		case s.outcome == unknown:
			s.ended = settled
		case s.outcome == refused && faulted && underFaults.MatchString(s.err.Error()):
			continue
		case s.outcome == refused && r.cancels.Load() && cancelled.MatchString(s.err.Error()):
			continue
		}
		s.placed = cmp.Or(s.placed, s.ended)
		if s.sent+placeWithin < min(r.faultAt, r.unsteadyAt) && !s.place.unknown {
			s.placed = min(s.placed, s.sent+placeWithin)
		}
		if s.asOf != 0 {
			then := *s
			then.sent, then.ended = s.asOf, s.asOf+1
			s = &then
		}
		steps = append(steps, s)
	}
	return steps
}

type sentBatch struct {
	step *step
	rows []row
}

func (r *round) checkBatches() {
	for _, b := range r.newBatches.all() {
		// Its keys are new no longer once a later row has reused one, or another import has brought the same files.
		s := b.step
		if slices.ContainsFunc(b.rows, func(own row) bool { return slices.Contains(r.reused.all(), own.id) }) {
			continue
		}
		isTwin := func(other *step) bool {
			return other != s && other.outcome != refused && other.sent < s.sent+batchWithin && slices.Contains(other.batches, s.batches[0])
		}
		if r.batchesPass && s.ended-s.sent > batchWithin && !slices.ContainsFunc(r.steps.all(), isTwin) {
			r.report("a batch of new keys has waited: %v", s)
		}
	}
}

// story is what a reader needs to follow the round.
func (r *round) story() string {
	told := where(r.steps.all(), func(s *step) bool { return s.operation != auditing && s.operation != watching })
	return strings.Join(append(r.notes.all(), mapped(told, (*step).String)...), "\n")
}
