package replica

import (
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/storage/replica/membership"
)

// A node that its host starves may answer every call in time, and still apply entries more slowly than they come.
// So it measures how far behind it is, for the metas to compare. And it keeps up its logs first, which is a small part
// of the work: a shard that loses another replica needs only that.

const (
	// A follower's log trails if it lacks an entry for trailTicks, or for up to twice as long.
	trailTicks = 5
	// A slow node's followers apply at most shortRun entries at a time, so that they soon give way.
	shortRun = 8
	// mostSightings bounds a replica's memory of them.
	mostSightings = 1024
)

// sighting says that an entry was known to be committed at some time.
type sighting struct {
	index uint64
	at    time.Time
}

// Behind returns for how long a quarter of the replicas that vote have trailed, or had one entry to apply. It is as exact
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

func (g *group) lag() (lag time.Duration) {
	applied, known := max(g.applied, g.machineAt), max(g.heardCommit, g.log.Commit)
	g.sightings = slices.DeleteFunc(g.sightings, func(s sighting) bool { return s.index <= applied })
	if n := len(g.sightings); known > applied && n < mostSightings && (n == 0 || known > g.sightings[n-1].index) {
		g.sightings = append(g.sightings, sighting{known, time.Now()})
	}
	if len(g.sightings) > 0 {
		lag = time.Since(g.sightings[0].at)
	}
	if !g.trailsSince.IsZero() {
		lag = max(lag, time.Since(g.trailsSince))
	}
	return lag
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

// noteProgress blames a prompt follower only for what the others have. It may be this leader that hears answers late.
func (g *group) noteProgress(id membership.ID, progress tracker.Progress, isSlow bool) {
	if t := &g.trailers; progress.Match < t.due && progress.State != tracker.StateSnapshot && (isSlow || g.log.Commit >= t.due) {
		t.members = append(t.members, id)
	}
}

// hearOfLog takes a leader's word on this replica's.
func (g *group) hearOfLog(trails bool) {
	if !trails {
		g.trailsSince = time.Time{}
		return
	} else if g.trailsSince.IsZero() {
		g.trailsSince = time.Now()
	}
	h := g.host
	h.mu.RLock()
	defer h.mu.RUnlock()
	h.logsFirst.noteTrailing(g.shard, len(h.groups), h.ticks(idleTicks))
}

// logsFirst holds a slow node's applying back.
type logsFirst struct {
	mu sync.Mutex
	// told says when leaders have lately said so of each log that trails.
	told map[int]time.Time
	// toldAt is when those were last a quarter of all, and ranAt when a run last began.
	toldAt, ranAt time.Time
	running       int
}

// noteTrailing holds nothing back for a few logs, which may well wait for something else than the processor.
func (l *logsFirst) noteTrailing(shard, shards int, lately time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.told == nil {
		l.told = map[int]time.Time{}
	} else if now.Sub(l.told[shard]) < lately/10 {
		return
	}
	l.told[shard] = now
	maps.DeleteFunc(l.told, func(_ int, at time.Time) bool { return now.Sub(at) > lately })
	if 4*len(l.told) >= shards {
		l.toldAt = now
	}
}

// begin reports whether a run may. Once the logs have not trailed for a pause one does at a time, and twice as many after
// each doubling. In any case one begins in each pause, since that may free what a log waits for.
func (l *logsFirst) begin(pause, doubling time.Duration) bool {
	const unlimited = 16
	l.mu.Lock()
	defer l.mu.Unlock()
	calm := time.Since(l.toldAt) - pause
	if (calm < 0 || l.running >= 1<<min(calm/doubling, unlimited)) && time.Since(l.ranAt) < pause {
		return false
	}
	l.running, l.ranAt = l.running+1, time.Now()
	return true
}

func (l *logsFirst) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running--
}

// applyInTurn is applyRun, which on a slow node's follower gives way to the logs.
func (g *group) applyInTurn(entries []*pb.Entry) (int, error) {
	h := g.host
	for h.layout.Load().Nodes[h.config.Node].Slow && !h.Full() && h.ctx.Err() == nil && !h.Leads(g.shard) {
		if g.beginRun() {
			defer h.logsFirst.end()
			return g.applyRun(entries[:min(len(entries), shortRun)])
		}
		h.pause(h.config.Tick)
	}
	return g.applyRun(entries)
}

func (g *group) beginRun() bool {
	const caution = 4 // if a shard waits whenever the logs trail
	h := g.host
	g.mu.Lock()
	defer g.mu.Unlock()
	doubling := h.ticks(idleTicks)
	if !g.hasPromptMajority() {
		doubling *= caution
	}
	if h.logsFirst.begin(h.ticks(idleTicks), doubling) {
		return true
	}
	g.catchUpTo, g.appliedAt = max(g.catchUpTo, g.log.Commit), time.Now() // readers had better ask another, and the store is not to blame
	return false
}

// applyCost is how many messages a node takes in the time of one command.
const applyCost = 40

// spend starves a test's node, on a clock by which computing takes no time.
func (h *Host) spend(messages int) {
	if testhook.Enabled {
		testhook.Spend("starved-"+h.layout.Load().Nodes[h.config.Node].Name, time.Duration(messages)*time.Millisecond/2)
	}
}
