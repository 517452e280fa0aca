package replica

import (
	"slices"
	"sync"
	"time"

	"bulkhead/internal/storage/replica/membership"
)

// A node that its host starves may answer every call in time, and still apply entries more slowly than they come.
// So it measures how far behind it is, for the metas to compare. And it keeps up its logs first, which is a small part
// of the work: a shard that loses another replica needs only that.

const (
	// A follower's log trails if it lacks an entry for trailTicks, or for up to twice as long.
	trailTicks = 5
	// While a slow node's logs trail it applies one run in as many ticks, since that may free what a log waits for.
	// Its runs have at most shortRun entries, so that they soon give way.
	shortRun = 32
	// mostSightings bounds a replica's memory of them.
	mostSightings = 1024
)

// sighting says that an entry was known to be committed at some time.
type sighting struct {
	index uint64
	at    time.Time
}

// Behind returns for how long a quarter of the replicas that vote have had a committed entry to apply. It is as exact
// as its calls are frequent. A full disk or a fault of one replica has remedies of its own, and does not count.
func (h *Host) Behind() time.Duration {
	var lags []time.Duration
	for _, g := range h.allGroups() {
		g.mu.Lock()
		if lag := g.lag(); slices.Contains(g.log.Config.Voters, g.verdict.ID) && g.applyErr == nil && !g.quarantined {
			lags = append(lags, lag)
		}
		g.mu.Unlock()
	}
	if len(lags) == 0 || h.Full() {
		return 0
	}
	slices.Sort(lags)
	return lags[len(lags)*3/4]
}

func (g *group) lag() time.Duration {
	applied, known := max(g.applied, g.machineAt), max(g.heardCommit, g.log.Commit)
	g.sightings = slices.DeleteFunc(g.sightings, func(s sighting) bool { return s.index <= applied })
	if n := len(g.sightings); known > applied && n < mostSightings && (n == 0 || known > g.sightings[n-1].index) {
		g.sightings = append(g.sightings, sighting{known, time.Now()})
	}
	if len(g.sightings) == 0 {
		return 0
	}
	return time.Since(g.sightings[0].at)
}

// trailers is a leader's view of whose logs trail. A follower cannot tell, since it reads its messages late too.
type trailers struct {
	// due is where the log ended at the last look but one, and next where it did at the last.
	due, next uint64
	members   []membership.ID
}

func (t *trailers) tick(now int, last uint64) {
	if t.members = t.members[:0]; now%trailTicks == 0 {
		t.due, t.next = min(t.next, last), last
	}
}

func (t *trailers) note(id membership.ID, has uint64) {
	if has < t.due {
		t.members = append(t.members, id)
	}
}

// logsFirst holds a slow node's applying back.
type logsFirst struct {
	mu sync.Mutex
	// toldAt is when a leader last said that a log here trails, and ranAt when a run was let through all the same.
	toldAt, ranAt time.Time
}

func (h *Host) isSlow() bool { return h.layout.Load().Nodes[h.config.Node].Slow }

func (h *Host) noteTrailing() {
	h.logsFirst.mu.Lock()
	defer h.logsFirst.mu.Unlock()
	h.logsFirst.toldAt = time.Now()
}

func (h *Host) mayApply() bool {
	l := &h.logsFirst
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.toldAt) > h.ticks(idleTicks) || h.Full() {
		return true
	} else if time.Since(l.ranAt) < h.ticks(trailTicks) {
		return false
	}
	l.ranAt = time.Now()
	return true
}

// awaitLogs waits until this replica may apply, and returns how many of so many entries.
func (g *group) awaitLogs(entries int) int {
	h := g.host
	if !h.isSlow() {
		return entries
	}
	for {
		g.mu.Lock()
		goesOn := g.leads() || g.closed || !h.isSlow() || h.mayApply()
		if !goesOn { // its readers had better ask another, and its store is not to blame
			g.catchUpTo, g.appliedAt = max(g.catchUpTo, g.log.Commit), time.Now()
		}
		g.mu.Unlock()
		if goesOn || !h.pause(h.ticks(trailTicks)/2) {
			return min(entries, shortRun)
		}
	}
}
