package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
	"bulkhead/internal/storage/replica/raftlog"
)

const sendSnapshot = wire.Upload[snapshotHeader, struct{}]("replica.snapshot")

// snapshotHeader precedes the Machine's stream. The receiver fetches the files by their hashes.
type snapshotHeader struct {
	Shard    int
	From, To membership.ID
	Term     uint64
	At       membership.Position
	Config   membership.Config
	Files    []File
	// Empty says that no command was ever applied, and nothing follows.
	Empty bool
	// Urgent says that the shard has no majority without the receiver, so no limit applies.
	Urgent bool `cbor:",omitempty"`
	// Bytes is about what the Machine's stream will take on the disk.
	Bytes int64 `cbor:",omitempty"`
}

// CopyCheck runs before a replica is copied to another node, and puts the copy off by an error.
// holders are the other voters that could be compared. A copy that a majority needs has none.
type CopyCheck func(ctx context.Context, shard int, holders []placement.NodeID) error

// BeforeCopy sets the check for all later snapshots.
func (h *Host) BeforeCopy(check CopyCheck) { h.beforeCopy.Store(&check) }

// startSnapshot answers Raft's request to send one.
func (g *group) startSnapshot(m *pb.Message) {
	h := g.host
	header := snapshotHeader{Shard: g.shard, From: g.verdict.ID, To: membership.ID(m.GetTo())}
	if g.sending[header.To] {
		return // from an earlier term, and its end is reported just the same
	}
	g.sending[header.To], header.Urgent = true, g.urgent(header.To)
	h.spawn(func() {
		status := raft.SnapshotFinish
		err := g.sendSnapshot(header)
		if err != nil {
			status = raft.SnapshotFailure
		}
		if err != nil && !fault.Is(err, fault.NotLeader) {
			slog.Warn("cannot send a snapshot", "shard", g.shard, "node", header.To.Node(), "error", err)
			h.pause(h.ticks(idleTicks / 2))
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.sending, header.To)
		if g.raft != nil {
			g.raft.ReportSnapshot(uint64(header.To), status)
			if h.logsOnly() {
				g.handOverToAnotherLog()
			}
			g.advance()
		}
	})
}

func (g *group) sendSnapshot(header snapshotHeader) error {
	h := g.host
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	slots := h.urgentOut
	if !header.Urgent {
		slots = h.snapshotOut
		to := header.To
		h.spawn(func() {
			defer cancel() // Raft then asks for another, which is urgent
			g.awaitUrgency(ctx, to)
		})
	}
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if check := h.beforeCopy.Load(); check != nil {
		var holders []placement.NodeID
		if !header.Urgent {
			holders = g.awaitHolders(ctx, header.To)
		}
		if err := (*check)(ctx, g.shard, holders); err != nil {
			return err
		}
	}
	snapshot, err := g.capture(ctx, &header)
	if pebble.IsCorruptionError(err) {
		h.NoteDamage(g.shard)
	}
	if err != nil {
		return err
	}
	addr := h.layout.Load().Nodes[header.To.Node()].Addr
	if header.Empty {
		_, err = sendSnapshot.Send(ctx, h.config.Client, addr, header, nil)
		return err
	}
	if h.config.SnapshotBytes != nil {
		header.Bytes = h.config.SnapshotBytes(g.shard)
	}
	body, sink := io.Pipe()
	written := make(chan error)
	go func() {
		err := snapshot.Write(sink)
		if sink.CloseWithError(err); pebble.IsCorruptionError(err) {
			h.NoteDamage(g.shard)
		}
		written <- snapshot.Close()
	}()
	_, err = sendSnapshot.Send(ctx, h.config.Client, addr, header, struct {
		io.Reader
		io.Closer
	}{h.sending(ctx, header, body), body})
	return errors.Join(err, body.Close(), <-written)
}

// awaitHolders gives the voters a while to show whether they have the shard. One that stays silent may have it.
func (g *group) awaitHolders(ctx context.Context, receiver membership.ID) []placement.NodeID {
	for ticks := 0; ; ticks++ {
		nodes, known := g.holders(receiver)
		if known || ticks >= stallTicks || !wait.Sleep(ctx, g.host.config.Tick) {
			return nodes
		}
	}
}

// holders leaves out the voters that await a copy, if the receiver is one of them: each would wait for the other's
// answer. A move waits for all.
func (g *group) holders(receiver membership.ID) (nodes []placement.NodeID, known bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	voters := slices.Clone(g.log.Config.Voters)
	if !slices.Contains(voters, receiver) {
		return membership.Nodes(voters), true
	}
	voters, known = slices.DeleteFunc(voters, func(id membership.ID) bool { return g.sending[id] }), true
	if g.raft != nil && len(voters) >= placement.DefaultCopies { // fewer are never compared
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			known = known && (progress.Match > 0 || !slices.Contains(voters, membership.ID(id)))
		})
	}
	return membership.Nodes(voters), known
}

// capture completes the header, and takes the state that goes with it.
func (g *group) capture(ctx context.Context, header *snapshotHeader) (Snapshot, error) {
	h := g.host
	g.machine.Lock()
	defer g.machine.Unlock()
	g.mu.Lock()
	// After a crash the Machine may be ahead of the commit index, which cannot rise while most replicas
	// await a snapshot. What it held at the start was committed before this leader's election, so the log has the same entry.
	at := g.applied
	if g.openedAt <= g.log.Durable().Index && len(g.pendingConfigs()) == 0 {
		at = max(at, g.openedAt)
	}
	term, err := g.log.Storage().Term(at)
	header.At, header.Config, header.Empty = membership.Position{Term: term, Index: at}, g.log.Config, g.machineAt == 0
	if !g.leads() || g.machineAt > at || g.applyErr != nil || g.quarantined {
		err = fault.New(fault.NotLeader, "the replica no longer leads, or its state is not fit to send")
	}
	header.Term = g.log.Term
	g.mu.Unlock()
	if err != nil || header.Empty {
		return nil, err
	}
	if header.Files, err = h.config.Machine.Files(g.shard); err != nil {
		return nil, err
	}
	h.files.Keep(ctx, g.shard, header.Files...)
	return h.config.Machine.Snapshot(g.shard)
}

// receiveSnapshot installs the state first, and then tells Raft. That order is safe
// after a crash: the state is committed, and entries that it covers are skipped.
// Two may arrive at once, so that a leader that pauses halfway does not block the next.
func (h *Host) receiveSnapshot(ctx context.Context, header snapshotHeader, body io.Reader) (none struct{}, err error) {
	if err := h.checkAddressee(header.To.Node()); err != nil {
		return none, err
	}
	g := h.group(header.Shard)
	if g == nil || !h.enter() {
		return none, h.noReplica(header.Shard)
	}
	defer h.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()

	g.mu.Lock()
	wanted := g.raft != nil && g.verdict.ID == header.To && !g.dropIfForked(header.Term, header.At)
	g.mu.Unlock()
	if !wanted {
		return none, fault.New(fault.NotLeader, "the replica is not ready for a snapshot")
	}
	if !header.Empty {
		err = g.install(ctx, header, body)
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	if err != nil || g.raft == nil || !h.cutoffs.hears(header.From.Node()) {
		return none, err
	}
	g.snapshotted = header.Config
	err = g.raft.Step(&pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(uint64(header.From)), To: new(uint64(header.To)), Term: &header.Term,
		Snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
			Index: &header.At.Index, Term: &header.At.Term, ConfState: raftlog.ConfState(header.Config),
		}},
	})
	g.advance()
	return none, err
}

func (g *group) install(ctx context.Context, header snapshotHeader, body io.Reader) error {
	h := g.host
	h.files.Keep(ctx, g.shard, header.Files...)
	if err := h.files.Secure(ctx, g.shard, header.Files); err != nil {
		return err
	}
	own, err := h.admitSnapshot(ctx, header)
	if err != nil {
		return err
	}
	defer h.arrivals.end(own)
	if err := h.checkFits(header); err != nil {
		return err
	}
	body = snapshotBody{ctx, h, g.shard, own, h.paced(ctx, header, body)}
	incoming, err := h.config.Machine.Receive(g.shard, header.At.Index, body)
	if err != nil {
		return err
	}
	defer incoming.Close()
	g.machine.Lock()
	defer g.machine.Unlock()
	if at, err := g.machinePosition(); err != nil || at >= header.At.Index {
		return err
	}
	if err := incoming.Install(); err != nil {
		return err
	}
	h.files.Release(g.shard, header.Files)
	slog.Info("installed a snapshot", "shard", g.shard, "index", header.At.Index)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.machineAt = header.At.Index
	return nil
}

// snapshotBody ends a long snapshot when the Host closes, or before it fills the disk.
type snapshotBody struct {
	ctx     context.Context
	host    *Host
	shard   int
	arrival *arrival
	io.Reader
}

func (r snapshotBody) Read(p []byte) (int, error) {
	if err := cmp.Or(r.ctx.Err(), r.host.reserve(r.shard).Check(r.host.config.Dir)); err != nil {
		return 0, err
	}
	n, err := r.Reader.Read(p)
	r.arrival.advance(n)
	return n, err
}
