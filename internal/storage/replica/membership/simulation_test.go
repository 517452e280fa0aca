package membership_test

import (
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
	"bulkhead/internal/storage/replica/raftlog"
)

// This simulation runs one shard's real Raft nodes and the real Survey.Decide under a seeded schedule of crashes,
// old and empty disks, cuts, and lost and late messages. It plays the part of package replica itself, without
// snapshots. The catalog's positions are left out, so that they cannot hide a wrong verdict.

var schedules = flag.Int("schedules", 300, "how many seeds the simulation of restarts tries")

// flaw takes a rule out of the simulated replicas, to show that the schedules would notice.
type flaw string

const (
	keepsListening  flaw = "listens to a peer that it has cut off"
	forgetsPosition flaw = "records no position with a cutoff"
	cutsOffEarly    flaw = "records a position before it has caught up"
	liftsUnrecorded flaw = "lifts a cutoff without telling the catalog"
	trustsItsDisk   flaw = "goes on without an absent peer that it has not cut off"
	marksEarly      flaw = "marks its log before it has caught up"
	takesAnyMark    flaw = "takes the mark of a process that was not the last"
	takesAnyDisk    flaw = "does not compare its disk with its mark"
)

type disk struct {
	term, vote uint64
	entries    []*pb.Entry // after membership.Birth, and never modified
	config     membership.Config
	// commit is stored only with a change of members, which is the least that Raft needs.
	commit uint64
}

func (d disk) last() membership.Position {
	if len(d.entries) == 0 {
		return membership.Birth
	}
	entry := d.entries[len(d.entries)-1]
	return membership.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

type cutoffs = map[nodeID]placement.Cutoff

// process is what a node loses when it stops.
type process struct {
	raft    *raft.RawNode
	storage *raft.MemoryStorage
	verdict membership.Verdict
	trusted bool
	fresh   bool
	heard   reports         // the survey under way
	place   placement.Shard // as it was when that began
	ignored map[nodeID]bool
}

type simulatedNode struct {
	*process // nil while it is down
	id       nodeID
	disk     disk
	copies   []disk
	// recorded are its cutoffs in the catalog.
	recorded cutoffs
	// It runs on either of two machines, each of which keeps a mark until it reboots.
	marks       [2]membership.Mark
	machine     int
	incarnation uint64
}

type world struct {
	*rand.Rand
	// machines draws where nodes start, and the reboots. If it is nil, each start follows a reboot.
	machines  *rand.Rand
	flaw      flaw
	place     placement.Shard
	nodes     []*simulatedNode
	cut       map[[2]nodeID]bool
	network   []*pb.Message
	committed map[uint64]string
	writes    int
	// forgetful is the one node that has been given a bad disk, and has not caught up since.
	forgetful nodeID
	// crashesAtWrite restarts between its next write and the mark for that.
	crashesAtWrite nodeID
}

func newWorld(seed uint64, replicas, spares int, flaw flaw) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), flaw: flaw, cut: map[[2]nodeID]bool{}, committed: map[uint64]string{}}
	for i := range replicas + spares {
		n := &simulatedNode{id: nodeID(i + 1), disk: disk{term: 1}, copies: []disk{{term: 1}}, recorded: cutoffs{}}
		w.nodes = append(w.nodes, n)
		if i < replicas {
			w.place.Replicas = append(w.place.Replicas, n.id)
		}
	}
	w.place.Target = w.place.Replicas
	for _, n := range w.nodes {
		w.start(n)
	}
	return w
}

func (w *world) keepMarks(seed int, keep bool) {
	if keep {
		w.machines = rand.New(rand.NewPCG(uint64(seed), 1))
	}
}

func (w *world) start(n *simulatedNode) {
	if n.process != nil {
		return
	}
	n.process = &process{heard: reports{}, place: w.place, ignored: map[nodeID]bool{}}
	for peer := range n.recorded {
		n.ignored[peer] = true
	}
	if w.machines == nil || w.machines.IntN(8) == 0 {
		n.marks[n.machine] = membership.Mark{}
	} else if w.machines.IntN(4) == 0 {
		n.machine = 1 - n.machine
	}
	mark := n.marks[n.machine]
	if w.flaw == takesAnyMark && mark.Incarnation != 0 {
		mark.Incarnation = n.incarnation
	} else if w.flaw == takesAnyDisk {
		mark = membership.Mark{Incarnation: mark.Incarnation}
	}
	n.fresh = mark.Proves(n.incarnation, n.disk.term, n.disk.last())
	n.incarnation++
	w.mark(n)
}

func (w *world) mark(n *simulatedNode) {
	n.marks[n.machine] = membership.Mark{}
	if n.trusted || n.fresh || w.flaw == marksEarly {
		n.marks[n.machine] = membership.Mark{Incarnation: n.incarnation, Term: n.disk.term, Last: n.disk.last()}
	}
}

// stop also ends the node's connections. What it has already sent may still arrive.
func (w *world) stop(n *simulatedNode, clean bool) {
	for _, peer := range w.nodes {
		if clean {
			w.cutOff(n, peer)
		}
	}
	n.process, n.copies = nil, append(n.copies, n.disk)
	w.network = slices.DeleteFunc(w.network, func(m *pb.Message) bool { return nodeID(m.GetTo()) == n.id })
}

// spoil gives a stopped node an earlier disk. The first of them is empty.
func (w *world) spoil(n *simulatedNode, copied int) {
	if n.process == nil && (w.forgetful == 0 || w.forgetful == n.id) {
		w.forgetful, n.disk = n.id, n.copies[copied]
	}
}

func (w *world) cutOff(n, peer *simulatedNode) {
	if n.process == nil || n == peer {
		return
	}
	n.ignored[peer.id] = true
	if _, has := n.recorded[peer.id]; has || !n.trusted && w.flaw != cutsOffEarly {
		return
	}
	n.recorded[peer.id] = placement.Cutoff{Last: n.disk.last(), Term: n.disk.term}
	if w.flaw == forgetsPosition {
		n.recorded[peer.id] = placement.Cutoff{Term: n.disk.term}
	}
}

func (w *world) listenTo(n, peer *simulatedNode) {
	delete(n.ignored, peer.id)
	if w.flaw != liftsUnrecorded {
		delete(n.recorded, peer.id)
	}
}

func (w *world) reaches(from, to *simulatedNode) bool {
	return from != to && from.process != nil && to.process != nil && !w.cut[[2]nodeID{from.id, to.id}]
}

func (w *world) isolate(n *simulatedNode) {
	for _, peer := range w.nodes {
		w.cut[[2]nodeID{n.id, peer.id}], w.cut[[2]nodeID{peer.id, n.id}] = true, true
	}
}

func (w *world) report(n *simulatedNode) membership.Report {
	r := membership.Report{
		ID: n.verdict.ID, Trusted: n.trusted, Fresh: n.fresh, Term: n.disk.term, Last: n.disk.last(),
		Config: n.disk.config, Pending: n.disk.pending(), Cutoffs: maps.Clone(n.recorded),
	}
	for _, peer := range w.nodes {
		if w.flaw == trustsItsDisk {
			r.Cutoffs[peer.id] = placement.Cutoff{}
		}
	}
	return r
}

// ask adds one answer to a survey, so that anything may happen between two answers and before the verdict.
func (w *world) ask(n, peer *simulatedNode) {
	if w.reaches(n, peer) && w.reaches(peer, n) && !n.trusted {
		n.heard[peer.id] = w.report(peer)
	}
}

func (w *world) decide(n *simulatedNode) {
	if n.process == nil || n.trusted {
		return
	}
	n.heard[n.id] = w.report(n)
	verdict := membership.Survey{Self: n.id, Place: n.place, Reports: n.heard, Earlier: n.verdict}.Decide()
	n.heard, n.place = reports{}, w.place
	if verdict.Outcome != membership.Follow && verdict.Outcome != membership.Recover {
		n.raft = nil
		return
	}
	if !verdict.Continues(n.verdict) {
		n.raft = nil
	}
	n.verdict = verdict
	if n.raft != nil {
		return
	}
	if verdict.Term > n.disk.term {
		n.disk.term, n.disk.vote = verdict.Term, 0
	}
	n.disk.config = verdict.Config
	birth, members := membership.Birth, raftlog.ConfState(verdict.Config)
	commit := max(birth.Index, n.disk.commit)
	n.storage = raft.NewMemoryStorage()
	must(n.storage.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: &birth.Term, Index: &birth.Index, ConfState: members}}))
	must(n.storage.SetHardState(&pb.HardState{Term: new(n.disk.term), Vote: new(n.disk.vote), Commit: &commit}))
	must(n.storage.Append(n.disk.entries))
	var err error
	// Only the schedule starts elections, since Raft's own timeouts are not seeded.
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(verdict.ID), ElectionTick: math.MaxInt32, HeartbeatTick: 1, Storage: n.storage, PreVote: true,
		MaxSizePerMsg: 40, MaxInflightMsgs: 8, MaxCommittedSizePerReady: 1 << 20, DisableProposalForwarding: true,
		StepDownOnRemoval: true, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// act gives Raft an input, and carries out all that follows from it on that node.
func (w *world) act(n *simulatedNode, input func(*raft.RawNode) error) {
	if n.process == nil || n.raft == nil {
		return
	}
	_ = input(n.raft) // a refused proposal or message is as good as a lost one
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		status := n.raft.BasicStatus()
		n.disk.term, n.disk.vote = status.GetTerm(), status.GetVote()
		if len(ready.Entries) > 0 {
			n.disk.entries = slices.Concat(n.disk.entries[:ready.Entries[0].GetIndex()-membership.Birth.Index-1], ready.Entries)
			must(n.storage.Append(ready.Entries))
		}
		if slices.ContainsFunc(slices.Concat(ready.Entries, ready.CommittedEntries), changesMembers) {
			n.disk.commit = status.GetCommit()
		}
		if w.crashesAtWrite == n.id {
			w.crashesAtWrite = 0
			w.stop(n, false)
			w.start(n)
			return
		}
		n.trusted = n.trusted || n.disk.last().Term >= n.verdict.Term
		if ready.MustSync {
			w.mark(n)
		}
		if n.trusted && w.forgetful == n.id {
			w.forgetful = 0
		}
		for _, entry := range ready.CommittedEntries {
			content := fmt.Sprintf("%q of term %d", entry.GetData(), entry.GetTerm())
			if earlier, found := w.committed[entry.GetIndex()]; found && earlier != content {
				panic(fmt.Sprintf("node %d commits %s in place of %s", n.id, content, earlier))
			}
			w.committed[entry.GetIndex()] = content
			if changesMembers(entry) {
				n.changeMembers(decodeChange(entry))
			}
		}
		w.network = append(w.network, ready.Messages...)
		n.raft.Advance(ready)
	}
}

func (n *simulatedNode) mayElect(last membership.Position) bool {
	return n.process != nil && (n.trusted || n.verdict.MayElect(last))
}

func (w *world) deliver(i int) {
	m := w.network[i]
	w.network = slices.Delete(w.network, i, i+1)
	from, n := nodeID(m.GetFrom()), w.nodes[nodeID(m.GetTo())-1]
	asksVote := m.GetType() == pb.MsgVote || m.GetType() == pb.MsgPreVote
	switch {
	case n.process == nil || w.cut[[2]nodeID{from, n.id}]:
	case n.ignored[from] && w.flaw != keepsListening:
	case n.raft != nil && membership.ID(m.GetTo()).Added() > n.verdict.ID.Added():
		n.withdraw()
	case membership.ID(m.GetTo()) != n.verdict.ID:
	case asksVote && !n.mayElect(membership.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}):
	default:
		w.act(n, func(node *raft.RawNode) error { return node.Step(m) })
	}
}

func (w *world) deliverAll() {
	for len(w.network) > 0 {
		w.deliver(0)
	}
}

func (w *world) campaign(n *simulatedNode) {
	if n.mayElect(n.disk.last()) {
		w.act(n, (*raft.RawNode).Campaign)
	}
}

// write offers a command to every node, of which the leaders take it.
func (w *world) write() {
	for _, n := range w.nodes {
		w.writes++
		w.act(n, func(node *raft.RawNode) error {
			node.Tick()
			return node.Propose(fmt.Append(nil, w.writes))
		})
	}
}

// settle lets the nodes that reach each other do all that they can, and reports whether they commit a write.
func (w *world) settle() bool {
	for _, n := range w.nodes {
		for _, peer := range w.nodes {
			if w.reaches(n, peer) {
				w.listenTo(n, peer)
			}
			w.ask(n, peer)
		}
		w.decide(n)
	}
	before := len(w.committed)
	for _, i := range w.Perm(len(w.nodes)) {
		w.write()
		w.deliverAll()
		if len(w.committed) == before {
			w.campaign(w.nodes[i])
			w.deliverAll()
		}
	}
	return len(w.committed) > before
}

func (w *world) recovers() bool {
	for range 2 * len(w.nodes) {
		if w.settle() && !slices.ContainsFunc(w.nodes, func(n *simulatedNode) bool {
			return n.process != nil && !n.trusted && slices.Contains(w.place.Replicas, n.id)
		}) {
			return true
		}
	}
	return false
}

func (w *world) step() {
	n, peer := w.nodes[w.IntN(len(w.nodes))], w.nodes[w.IntN(len(w.nodes))]
	if w.machines != nil && w.machines.IntN(20) == 0 {
		w.crashesAtWrite = peer.id
		defer func() { w.crashesAtWrite = 0 }()
	}
	switch draw := w.IntN(100); {
	case draw < 30 && len(w.network) > 0:
		w.deliver(w.IntN(len(w.network)))
	case draw < 36:
		w.write()
	case draw < 44:
		w.deliverAll()
	case draw < 50:
		w.campaign(n)
	case draw < 57:
		w.ask(n, peer)
	case draw < 60:
		w.decide(n)
	case draw < 68:
		w.cutOff(n, peer)
	case draw < 74:
		w.stop(n, w.IntN(2) == 0)
		if w.IntN(2) == 0 {
			w.spoil(n, w.IntN(len(n.copies)))
		}
	case draw < 86:
		w.start(n)
	case draw < 90:
		clear(w.cut)
		w.isolate(n)
		if len(w.nodes) > 3 {
			w.isolate(peer)
		}
	case draw < 91:
		w.cut[[2]nodeID{n.id, peer.id}] = true
	case draw < 93:
		clear(w.cut)
	default:
		w.settle()
	}
}

// simulate runs one schedule, and returns what went wrong in it, if anything.
func simulate(seed int, marksLast bool, flaw flaw) (failure any) {
	defer func() { failure = recover() }()
	w := newWorld(uint64(seed), []int{3, 3, 3, 5}[seed%4], 0, flaw)
	w.keepMarks(seed, marksLast)
	w.settle()
	for range 600 {
		w.step()
	}
	clear(w.cut)
	for _, n := range w.nodes {
		w.start(n)
	}
	if !w.recovers() {
		panic("the shard does not recover once the faults have ended")
	}
	return nil
}

func TestSimulatedRestartsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *schedules {
		require.Nil(t, simulate(seed, false, ""), "seed %d", seed)
		require.Nil(t, simulate(seed, true, ""), "seed %d, with marks", seed)
	}
}

func TestTheSimulationNeedsEachRule(t *testing.T) {
	t.Parallel()
	ofMarks := []flaw{marksEarly, takesAnyMark, takesAnyDisk}
	for _, flaw := range append(ofMarks, keepsListening, forgetsPosition, cutsOffEarly, liftsUnrecorded, trustsItsDisk) {
		seed, marksLast := 0, slices.Contains(ofMarks, flaw)
		for ; simulate(seed, marksLast, flaw) == nil; seed++ {
			require.Less(t, seed, 2000, "nothing goes wrong if a replica %s", flaw)
		}
		t.Logf("a replica %s: seed %d: %v", flaw, seed, simulate(seed, marksLast, flaw))
	}
}

func TestSimulatedSurvivorsRestartInTurnBesideAnAbsentReplica(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		w := newWorld(seed, 3, 0, "")
		require.True(t, w.recovers())
		absent, survivors := w.nodes[0], w.nodes[1:]
		w.isolate(absent)
		require.True(t, w.recovers())
		for range 4 {
			n := survivors[w.IntN(2)]
			w.cutOff(n, absent)
			w.write()
			w.stop(n, false)
			w.spoil(n, w.IntN(len(n.copies)))
			w.start(n)
			require.True(t, w.recovers(), "seed %d", seed)
		}
		clear(w.cut)
		require.True(t, w.recovers(), "seed %d", seed)
	}
}
