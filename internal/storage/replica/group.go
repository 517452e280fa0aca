package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
	"bulkhead/internal/storage/replica/raftlog"
	"bulkhead/internal/storage/replica/staging"
)

// group is this node's replica of one shard.
type group struct {
	host  *Host
	shard int

	// machine is held during calls that change or capture the shard's state. It is taken before mu.
	machine wait.Mutex

	mu      sync.Mutex
	closed  bool
	log     *raftlog.Log
	notable []notableEntry
	changed chan struct{} // closed at the next tick or change of leader; nil if nobody waits

	// Standing. raft is nil until a survey lets the replica take part.
	raft        *raft.RawNode
	verdict     membership.Verdict
	earlier     membership.Verdict  // the last on which it was adrift
	consulted   []placement.NodeID  // asked too, because a report named them
	joining     bool                // the verdict's term is being stored
	trusted     bool                // caught up since then
	lastApplied membership.Position // by this process
	reached     membership.Position // from Config.Reached, until it has caught up
	found       membership.Found    // until it has caught up
	fresh       bool                // see membership.Report
	gap         bool                // the Machine's data ends before the log begins
	foundLost   bool                // a survey has weighed this log, and found the shard lost even so
	superseded  bool                // the shard has gone on without what this replica may hold
	leader      membership.ID
	role        raft.StateType

	// Times, in ticks while awake.
	awake        bool
	now          int
	sleepAt      int // the earliest at which a leader lets the group sleep
	ledAt        int // the last sign of a leader
	leadingAt    int // the last tick as the leader
	stoodAt      int // the start of its last candidacy
	writtenAt    int // the last time that the log moved, or had nothing to write
	unsyncedAt   int // the last tick as a leader whose entries were not all on its disk
	roomAt       int // the last time that the disk had room for rows
	wakesAgainAt int // the earliest at which it wakes the others while it is awake
	eagerUntil   int // it campaigns on every tick until then
	// candidacies counts its own since it last had a leader, and rest is the ticks that it adds to the next timeout.
	candidacies, rest int
	slowlyLedFor      int // how long it has waited for a slow leader to hand over
	handOverAt        int // the earliest next transfer of the leadership
	called            call

	// As a leader.
	announced lead
	followers map[membership.ID]follower
	lagsSince map[membership.ID]int
	trailers  trailers
	sending   map[membership.ID]bool // snapshots on their way
	recording bool
	gathering atomic.Int32 // proposals that wait for their files
	// refusesFilesUntil keeps it from leading, since its file system failed a proposal.
	refusesFilesUntil time.Time

	// As a follower.
	lacksFiles  bool // entries were refused for it
	lacksSince  int
	fetching    bool
	catchUpTo   uint64
	trailsSince time.Time         // by its leader's word; zero if it does not
	heardCommit uint64            // in the last append
	reopened    bool              // its log is from an earlier process, and it has had no append since
	missedUpTo  uint64            // the commit index of the first
	snapshotted membership.Config // of the snapshot that is being stepped

	// Applying. machineAt may be ahead of applied, after a restart or a snapshot.
	committed []applyBatch
	sightings []sighting // of entries that are yet to be applied, the oldest first
	applying  bool
	appliedAt time.Time // when applying began, or last got further. A follower may sleep meanwhile, so ticks would not do.
	unstuckAt time.Time
	applyErr  error
	applied   uint64
	machineAt uint64
	openedAt  uint64 // machineAt when the process started
	// appliedWithFiles trails applied until the small files are synced. The log is kept from there.
	appliedWithFiles uint64
	damagedUntil     time.Time
	// quarantined says that the Machine's state is wrong. The replica then only logs and votes.
	quarantined bool

	proposals map[uint64]*Proposal
	reads     reads

	truncation truncation
}

func (h *Host) newGroup(shard int) *group {
	g := &group{
		host: h, shard: shard, quarantined: h.logsOnly(), reached: h.config.Reached[shard], proposals: map[uint64]*Proposal{},
		followers: map[membership.ID]follower{}, lagsSince: map[membership.ID]int{}, sending: map[membership.ID]bool{},
	}
	g.reads.lastID = rand.Uint64()
	g.log = h.logs.New(shard, &g.mu)
	return g
}

// start runs Raft on the stored log, as the verdict allows.
func (g *group) start() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(g.verdict.ID),
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		Storage:                   guardedLog{g.log.Storage(), g.host.config.LogFailed},
		Applied:                   g.log.Base.Index, // replaying finds the changes of members, and small files
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             512 << 10,
		MaxCommittedSizePerReady:  2 << 20,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          2 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(slog.With("shard", g.shard).Handler(), slog.LevelDebug)}},
	})
	if err != nil {
		panic(fmt.Sprintf("shard %d: %v", g.shard, err)) // NewRawNode only fails on a bad Config
	}
	g.raft = node
	g.seekLeader()
}

func (g *group) seekLeader() {
	g.ledAt, g.wakesAgainAt = g.now, 0
	g.wakeAll()
	if g.verdict.First {
		g.campaignEagerly()
	}
	g.advance()
}

// raftLogger skips formatting the lines that Raft writes for every message.
type raftLogger struct{ *raft.DefaultLogger }

func (raftLogger) Infof(string, ...any) {}

// withdraw stops taking part, until another survey allows it.
func (g *group) withdraw() {
	g.raft, g.verdict, g.trusted, g.leader, g.role = nil, membership.Verdict{}, false, 0, raft.StateFollower
	g.earlier, g.catchUpTo, g.missedUpTo = membership.Verdict{}, 0, 0
	g.heardCommit, g.sightings, g.trailsSince = 0, nil, time.Time{}
	g.failProposals()
	g.reads.fail(fault.New(fault.NotLeader, "this replica of shard %d has stopped", g.shard))
	g.announce()
	wait.Nudge(g.host.unsurveyed)
}

func (g *group) halt() {
	g.closed = true
	g.withdraw()
}

func (g *group) announce() {
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

func (g *group) leads() bool { return g.role == raft.StateLeader }

// mayElect reports whether this replica may vote for a log that ends at last.
func (g *group) mayElect(last membership.Position) bool { return g.trusted || g.verdict.MayElect(last) }

// fit reports whether this replica can be counted on, and could lead.
func (g *group) fit() bool {
	return g.serves() && !g.host.degraded() && !g.refusesFiles() && !g.catchingUp() && !g.appliesBadly()
}

func (g *group) refusesFiles() bool {
	return !g.refusesFilesUntil.IsZero() && time.Now().Before(g.refusesFilesUntil)
}

// serves reports whether this replica could answer as a leader, however slow its node is.
func (g *group) serves() bool { return g.trusted && !g.stuck() && !g.damaged() }

// stuck reports whether this replica is held behind its leader or quarantined, so that a reader should ask another.
func (g *group) stuck() bool {
	const brief = 2
	return g.applyErr != nil || g.quarantined || g.logStuck() || g.lacksFiles && g.now-g.lacksSince >= brief ||
		g.catchingUp() && !g.leads()
}

// applyStuck reports whether committed entries wait for a store that takes none. Such a node still answers and votes.
func (g *group) applyStuck() bool {
	return g.applying && time.Since(g.appliedAt) > g.host.ticks(stallTicks)
}

// appliesBadly lasts for a while. Where all stores keep stalling, passing the lead around would only add elections.
func (g *group) appliesBadly() bool {
	return g.applyStuck() || !g.unstuckAt.IsZero() && time.Since(g.unstuckAt) < g.host.ticks(refusalTicks)
}

func (g *group) logStuck() bool { return g.now-g.writtenAt > stallTicks || g.awaitsRoom() }

// receive steps a peer's message, unless this replica must not act on it.
func (g *group) receive(e envelope) {
	g.mu.Lock()
	defer g.mu.Unlock()
	m := e.message
	switch to := membership.ID(m.GetTo()); {
	case g.raft == nil:
		wait.Nudge(g.host.unsurveyed)
		return
	case !g.host.cutoffs.hears(membership.ID(m.GetFrom()).Node()):
		return
	case to.Added() > g.verdict.ID.Added(): // removed, and added again as a new member
		g.withdraw()
		return
	case to != g.verdict.ID:
		return
	case e.flags&flagWake != 0:
		g.wake()
		g.campaignIfEager()
		g.advance()
		return
	case !g.admit(e):
		return
	}
	led := g.leads()
	_ = g.raft.Step(m) // fails only for a response from a former member
	status := g.raft.BasicStatus()
	// A response deposes a leader when a member has rejoined in a new term. Nobody else is standing.
	deposed := led && status.RaftState != raft.StateLeader && m.GetType() == pb.MsgAppResp
	if deposed || m.GetType() == pb.MsgTimeoutNow && m.GetTerm() == status.GetTerm() {
		g.called = call{term: status.GetTerm(), until: g.now + electionTicks}
		g.standIfCalled()
	}
	if m.GetType() == pb.MsgPreVote && g.leader == 0 && candidateEnd(m).Compare(g.log.Last) < 0 {
		g.campaignEagerly() // the candidate cannot have this vote, and may have no other to ask for
	}
	g.advance()
	if m.GetTerm() == status.GetTerm() {
		g.heard(e)
	}
}

// admit applies the rules that Raft leaves to its caller.
func (g *group) admit(e envelope) bool {
	switch m := e.message; m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		g.wakeAll()
		if g.hasSlowLeader() && m.GetTerm() > g.log.Term {
			g.forgetLeader()
		}
		return g.mayElect(candidateEnd(m))
	case pb.MsgTimeoutNow:
		return g.trusted
	case pb.MsgReadIndex:
		g.wakeForRequest()
		return g.trusted && g.leads()
	case pb.MsgHeartbeatResp:
		return !g.leads() || m.GetTerm() != g.raft.BasicStatus().GetTerm() || g.heedsHeartbeat(membership.ID(m.GetFrom()))
	case pb.MsgAppResp:
		// The answer to a message of an earlier term only tells of the new one. That term's leader
		// would take it for an empty log, and from then on send nothing but snapshots.
		return m.GetIndex() > 0 || m.GetReject() || m.GetTerm() > g.raft.BasicStatus().GetTerm()
	case pb.MsgApp:
		if g.dropIfForked(m.GetTerm(), membership.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}, m.GetEntries()...) {
			return false
		}
		if m.GetTerm() >= g.log.Term {
			g.noteCommit(m.GetCommit())
		}
		return !g.logStuck() && (m.GetTerm() < g.log.Term || g.hasFiles(e))
	}
	return true
}

// hasFiles reports whether the files of an append's entries are hashed and durable here.
// If not it secures them, and then takes the message again, as if the network had delayed it.
func (g *group) hasFiles(e envelope) bool {
	var files []File
	for _, entry := range e.message.GetEntries() {
		if entry.GetIndex() > g.log.Commit {
			files = append(files, staging.Large(decode(entry).Files)...)
		}
	}
	h := g.host
	if h.files.Ready(g.shard, files) {
		return true
	}
	if !g.lacksFiles {
		g.lacksFiles, g.lacksSince = true, g.now
	}
	if !g.fetching {
		g.fetching = true
		h.spawn(func() {
			err := h.files.Secure(h.ctx, g.shard, files)
			if err != nil && h.ctx.Err() == nil {
				slog.Warn("this replica lags until it has an entry's files", "shard", g.shard, "error", err)
				h.pause(h.ticks(idleTicks))
			}
			g.mu.Lock()
			g.fetching, g.lacksFiles = false, g.lacksFiles && err != nil
			g.mu.Unlock()
			if err == nil {
				g.receive(e)
			}
		})
	}
	return false
}

// advance hands out everything that Raft has ready. It never blocks.
func (g *group) advance() {
	for g.raft != nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		if ready.SoftState != nil {
			g.changeLeader(ready.SoftState)
		}
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				g.append(m)
			case pb.MsgStorageApply:
				g.queueApply(m)
			case pb.MsgSnap:
				g.startSnapshot(m)
			default:
				g.send(m, 0)
			}
		}
		for _, state := range ready.ReadStates {
			g.confirmRead(state)
		}
	}
}

func (g *group) changeLeader(state *raft.SoftState) {
	stood := g.role == raft.StateCandidate
	g.leader, g.role = membership.ID(state.Lead), state.RaftState
	clear(g.followers)
	clear(g.lagsSince)
	g.trailers, g.trailsSince = trailers{}, time.Time{}
	if g.leader != 0 {
		g.eagerUntil, g.candidacies, g.rest = 0, 0, 0
		g.repeatRead()
	} else if g.role == raft.StateCandidate {
		g.noteCandidacy()
	}
	if g.leads() {
		slog.Debug("leading", "shard", g.shard)
		g.leadingAt = g.now
		if stood {
			g.rest = g.now - g.stoodAt
		}
	}
	g.wake()
	g.announce()
}

func (g *group) append(m *pb.Message) {
	if g.trusted && !slices.ContainsFunc(m.GetResponses(), g.isAddressee) && g.log.OnlyCommit(m) {
		for _, response := range m.GetResponses() {
			g.send(response, flagNothingNew)
		}
		return
	}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		g.notable, g.log.Config, g.log.Needs = nil, g.snapshotted, g.machineAt
		g.applied = max(g.applied, snapshot.GetMetadata().GetIndex())
		g.reads.release(g.applied)
	}
	g.noteEntries(m.GetEntries()...)
	g.lacksFiles = g.lacksFiles && len(m.GetEntries()) == 0 && m.GetSnapshot() == nil
	node, began, rows := g.raft, time.Now(), slices.ContainsFunc(m.GetEntries(), g.host.isUrgent)
	bare, term := slices.ContainsFunc(m.GetEntries(), isBareCommand), max(g.log.Term, m.GetTerm())
	g.log.Append(m, func() {
		if bare {
			g.host.files.Logged(began, rows)
		}
		g.writtenAt = g.now
		if g.raft != node {
			return
		}
		// An entry of a term that began after the survey proves that the log holds all that was committed before.
		if !g.trusted && g.log.Durable().Term >= g.verdict.Term {
			g.trusted, g.reached, g.found = true, membership.Position{}, membership.Found{}
			g.announce()
			g.cutOffLapsed(g.host.layout.Load())
		}
		g.mark(term)
		g.respond(m.GetResponses())
	})
}

func (g *group) isAddressee(m *pb.Message) bool { return membership.ID(m.GetTo()) == g.verdict.ID }

// respond delivers the messages that waited for the log or the state machine.
func (g *group) respond(responses []*pb.Message) {
	for _, m := range responses {
		if g.isAddressee(m) {
			_ = g.raft.Step(m) // fails only if this replica has since left the group
		} else {
			g.send(m, 0)
		}
	}
	g.advance()
}

func (g *group) send(m *pb.Message, flags byte) {
	if g.fit() {
		flags |= flagFit
	}
	if g.serves() {
		flags |= flagServes
	}
	if g.host.rowRoom.Full() {
		flags |= flagFull
	}
	if g.host.logs.Full() {
		flags |= flagLogFull
	}
	if !g.awake {
		flags |= flagSleep
	}
	if slices.Contains(g.trailers.members, membership.ID(m.GetTo())) {
		flags |= flagTrails
	}
	g.host.transport.send(envelope{shard: g.shard, flags: flags, everyoneHas: g.truncation.everyoneHas, message: m})
}
