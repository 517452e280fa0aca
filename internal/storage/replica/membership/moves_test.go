package membership_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
	"bulkhead/internal/storage/replica/raftlog"
)

// These schedules also move the shard among five nodes by the real Converge, as when a lost zone is rebuilt.

func changesMembers(entry *pb.Entry) bool { return entry.GetType() != pb.EntryNormal }

func decodeChange(entry *pb.Entry) (change pb.ConfChangeI, next membership.Config) {
	change = new(pb.ConfChange)
	if entry.GetType() == pb.EntryConfChangeV2 {
		change = new(pb.ConfChangeV2)
	}
	must(proto.Unmarshal(entry.GetData(), change.(proto.Message)))
	must(wire.Unmarshal(change.AsV2().GetContext(), &next))
	return change, next
}

func (d disk) pending() (configs []membership.Config) {
	for _, entry := range d.entries {
		if !changesMembers(entry) {
			continue
		}
		if _, next := decodeChange(entry); next.Version > d.config.Version {
			configs = append(configs, next)
		}
	}
	return configs
}

func (n *simulatedNode) changeMembers(change pb.ConfChangeI, next membership.Config) {
	if next.Version == n.disk.config.Version+1 {
		n.disk.config = next
		n.raft.ApplyConfChange(change)
	}
}

func (n *simulatedNode) withdraw() { n.raft, n.verdict, n.trusted = nil, membership.Verdict{}, false }

// retarget has the shard leave one node for another.
func (w *world) retarget(from, to *simulatedNode) {
	if i := slices.Index(w.place.Target, from.id); i >= 0 && !slices.Contains(w.place.Target, to.id) {
		w.place.Target = slices.Clone(w.place.Target)
		w.place.Target[i] = to.id
	}
}

// followMap tells the catalog of a replica's members, or takes the catalog's. A replica that was removed is erased.
func (w *world) followMap(n *simulatedNode) {
	config := n.disk.config
	switch {
	case n.process == nil:
	case w.place.ConfIndex < config.Version:
		if n.raft != nil {
			w.place.Replicas, w.place.ConfIndex = membership.Nodes(config.Members()), config.Version
		}
	case !slices.Contains(slices.Concat(w.place.Replicas, w.place.Target), n.id):
		n.withdraw()
		n.disk, n.fresh = n.copies[0], false
		w.mark(n)
		if w.forgetful == n.id {
			w.forgetful = 0
		}
	case n.raft != nil:
		if step := config.RecordedRemoval(w.place); step.Action != membership.None {
			change, err := raftlog.ConfChange(step)
			must(err)
			n.changeMembers(change, step.Next)
		}
	}
}

// converge has a leader take its next step.
func (w *world) converge(n *simulatedNode) {
	w.act(n, func(node *raft.RawNode) error {
		status := node.Status()
		term, _ := n.storage.Term(status.GetCommit())
		if status.RaftState != raft.StateLeader || term != status.GetTerm() || len(n.disk.pending()) > 0 {
			return nil
		}
		nodes := map[nodeID]placement.Node{}
		for _, other := range w.nodes {
			nodes[other.id] = placement.Node{Live: true}
		}
		fit := func(id membership.ID) bool {
			member := w.nodes[id.Node()-1]
			return member.process != nil && member.trusted && member.verdict.ID == id
		}
		step := membership.Group{Leader: n.verdict.ID, Config: n.disk.config, Target: w.place.Target, Nodes: nodes, Fit: fit}.Converge()
		switch step.Action {
		case membership.None:
			return nil
		case membership.HandOver:
			node.TransferLeader(uint64(step.Member))
			return nil
		}
		change, err := raftlog.ConfChange(step)
		must(err)
		return node.ProposeConfChange(change)
	})
}

// endTransfer plays Raft's timeout, after which a leader whose heir has not stood takes writes again.
func (w *world) endTransfer(n *simulatedNode) {
	w.act(n, func(node *raft.RawNode) error {
		if node.BasicStatus().LeadTransferee != raft.None {
			node.TransferLeader(uint64(n.verdict.ID))
		}
		return nil
	})
}

func (w *world) stepAmongMoves() {
	n := w.nodes[w.IntN(len(w.nodes))]
	switch draw := w.IntN(100); {
	case draw < 4:
		w.retarget(n, w.nodes[w.IntN(len(w.nodes))])
	case draw < 24:
		for _, n := range w.nodes {
			w.converge(n)
		}
	case draw < 34:
		w.followMap(n)
	case draw < 40:
		w.endTransfer(n)
	case draw < 46:
		w.settle()
	case draw < 48:
		clear(w.cut)
	default:
		w.step()
	}
}

func (w *world) reachesTarget() bool {
	for range 30 {
		serves := w.recovers()
		for _, n := range w.nodes {
			w.followMap(n)
			w.converge(n)
			w.deliverAll()
			w.endTransfer(n)
		}
		if serves && slices.Equal(slices.Sorted(slices.Values(w.place.Replicas)), slices.Sorted(slices.Values(w.place.Target))) {
			return true
		}
	}
	return false
}

// simulateMoves returns how many changes of members a schedule has made, and what went wrong in it.
func simulateMoves(seed int, marksLast bool, flaw flaw) (changes uint64, failure any) {
	defer func() { failure = recover() }()
	w := newWorld(uint64(seed), 3, 2, flaw)
	w.keepMarks(seed, marksLast)
	w.settle()
	for range 1000 {
		w.stepAmongMoves()
	}
	changes = w.place.ConfIndex
	clear(w.cut)
	for _, n := range w.nodes {
		w.start(n)
	}
	if !w.reachesTarget() {
		panic("the shard does not reach its target once the faults have ended")
	}
	return changes, nil
}

func TestSimulatedRestartsLoseNothingWhileTheShardMoves(t *testing.T) {
	t.Parallel()
	total := 0
	for seed := range *schedules {
		changes, failure := simulateMoves(seed, false, "")
		require.Nil(t, failure, "seed %d", seed)
		_, failure = simulateMoves(seed, true, "")
		require.Nil(t, failure, "seed %d, with marks", seed)
		total += int(changes)
	}
	t.Log(total, "changes of members")
	require.Greater(t, total, 3**schedules)
}
