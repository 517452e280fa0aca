package replica

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

const raftStream = wire.Upload[streamHeader, struct{}]("replica.raft")

type streamHeader struct{ From, To placement.NodeID }

const (
	flagFit        byte = 1 << iota // the sender is trusted and keeps up
	flagSleep                       // the sender has stopped ticking
	flagWake                        // not for Raft: the group should tick
	flagFull                        // the sender's disk has no room for new rows
	flagNothingNew                  // the answer is to an append without entries
	flagLogFull                     // the sender's disk has no room for its log
	flagServes                      // the sender could answer as a leader, if slowly
	flagTrails                      // the receiver's log trails the sender's, who leads
)

// envelope is a Raft message on the wire: size (4), shard (4), flags (1), everyoneHas (8), message.
type envelope struct {
	shard       int
	flags       byte
	everyoneHas uint64
	message     *pb.Message
}

const envelopeHeader = 17

// entryCopies counts an entry as it is read, decoded, logged and read back.
const entryCopies = 6

// mostReused is the largest buffer that a stream keeps.
const mostReused = 256 << 10

func (e envelope) appendTo(b []byte) ([]byte, error) {
	start := len(b)
	b = binary.BigEndian.AppendUint32(b, 0)
	b = append(binary.BigEndian.AppendUint32(b, uint32(e.shard)), e.flags)
	b, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint64(b, e.everyoneHas), e.message)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start-envelopeHeader))
	return b, nil
}

// readEnvelope gives io.EOF between envelopes. It reuses scratch.
func readEnvelope(r io.Reader, scratch *[]byte) (envelope, error) {
	header := slices.Grow((*scratch)[:0], envelopeHeader)[:envelopeHeader]
	if _, err := io.ReadFull(r, header); err != nil {
		return envelope{}, err
	}
	size := int(binary.BigEndian.Uint32(header))
	e := envelope{int(binary.BigEndian.Uint32(header[4:])), header[8], binary.BigEndian.Uint64(header[9:]), new(pb.Message)}
	if size > mostReused {
		memory.MakeRoom(entryCopies * size)
	}
	body := slices.Grow(header[:0], size)[:size]
	if size <= mostReused {
		*scratch = body
	}
	if _, err := io.ReadFull(r, body); err != nil {
		return e, err
	}
	return e, proto.Unmarshal(body, e.message)
}

// transport keeps one ordered stream to each peer that has had messages lately.
// It may lose messages, which Raft repeats, and so never has to block a sender.
type transport struct {
	host       *Host
	mostQueued int

	mu       sync.Mutex
	outboxes map[placement.NodeID]*outbox
}

type outbox struct {
	filled chan struct{}

	mu      sync.Mutex
	queued  []byte
	running bool
	// hurriedAt is when a message last had to leave at once. latest, unless nil, sends those that wait for company.
	hurriedAt time.Time
	latest    *time.Timer
}

// unhurried reports whether no client waits for a message, since it only raises a commit index or answers one that does.
// It leaves with the next other message, which is the next tick's heartbeat at the latest.
func unhurried(e envelope) bool {
	switch m := e.message; m.GetType() {
	case pb.MsgApp:
		return len(m.GetEntries()) == 0
	case pb.MsgAppResp:
		return e.flags&flagNothingNew != 0 && !m.GetReject()
	}
	return false
}

// routine reports whether a message is a tick's heartbeat or its answer, and confirms no read. On a busy link it can
// go with the next other one.
func routine(m *pb.Message) bool {
	return (m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgHeartbeatResp) && len(m.GetContext()) == 0
}

// spares reports whether a message only keeps a crowded node's replica in step, for a leader that has another for its
// majority. That node then gets its entries in fewer packets, and syncs them together.
func (t *transport) spares(e envelope, to placement.NodeID) bool {
	layout, from := t.host.layout.Load(), t.host.config.Node
	leader, follower := from, to
	switch m := e.message; {
	case m.GetType() == pb.MsgAppResp, m.GetType() == pb.MsgHeartbeatResp && routine(m):
		leader, follower = to, from
	case m.GetType() != pb.MsgApp && !routine(m):
		return false
	}
	isPrompt := func(id placement.NodeID) bool { return id != leader && id != follower && layout.Nodes[id].Prompt() }
	return layout.Nodes[follower].Crowded && e.shard < len(layout.Shards) && slices.ContainsFunc(layout.Shards[e.shard].Replicas, isPrompt)
}

// A message that is left to go with the next one waits for at most a tick over partsOfTick.
const partsOfTick = 3

func newTransport(h *Host) *transport {
	return &transport{host: h, mostQueued: int(min(max(h.config.Memory/64, 2<<20), 64<<20)), outboxes: map[placement.NodeID]*outbox{}}
}

func (t *transport) send(e envelope) {
	to := membership.ID(e.message.GetTo()).Node()
	t.mu.Lock()
	box := t.outboxes[to]
	if box == nil {
		box = &outbox{filled: make(chan struct{}, 1)}
		t.outboxes[to] = box
	}
	t.mu.Unlock()

	box.mu.Lock()
	defer box.mu.Unlock()
	// Heartbeats and votes still pass when entries have filled the queue.
	if len(box.queued) > 2*t.mostQueued || len(box.queued) > t.mostQueued && len(e.message.GetEntries()) > 0 {
		return
	}
	queued, err := e.appendTo(box.queued)
	if err != nil {
		slog.Error("cannot encode a Raft message", "shard", e.shard, "error", err)
		return
	}
	box.queued = queued
	switch longest := t.host.config.Tick / partsOfTick; {
	case unhurried(e):
	case t.spares(e, to), routine(e.message) && time.Since(box.hurriedAt) < longest:
		if box.latest == nil {
			box.latest = time.AfterFunc(longest, func() { wait.Nudge(box.filled) })
		}
	case routine(e.message):
		t.host.logs.Cork.Nudge(box.filled)
	default:
		box.hurriedAt = time.Now()
		t.host.logs.Cork.Nudge(box.filled)
	}
	if !box.running {
		box.running = true
		t.host.spawn(func() { t.deliver(to, box) })
	}
}

// deliver opens streams for as long as there are messages.
func (t *transport) deliver(to placement.NodeID, box *outbox) {
	h := t.host
	for running := true; running; {
		ctx, cancel := context.WithCancel(h.ctx)
		body := &outboxReader{box: box, ctx: ctx, cancel: cancel, idle: h.ticks(barrierTicks), timer: time.NewTimer(time.Hour)}
		_, err := raftStream.Send(wire.Urgent(ctx), h.config.Client, h.layout.Load().Nodes[to].Addr, streamHeader{h.config.Node, to}, body)
		cancel()
		if err != nil {
			slog.Debug("a Raft stream broke", "node", to, "error", err)
			h.unreachable(to)
			box.take(nil) // stale by the time that the peer is back
			if !h.pause(h.config.Tick / 2) {
				return
			}
		}
		box.mu.Lock()
		running = len(box.queued) > 0
		box.running = running
		box.mu.Unlock()
	}
}

// take swaps the queued bytes for a spent buffer.
func (b *outbox) take(spent []byte) []byte {
	if cap(spent) > mostReused {
		spent = nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.latest != nil {
		b.latest.Stop()
		b.latest = nil
	}
	taken := b.queued
	b.queued = spent[:0]
	return taken
}

// outboxReader is one stream's body. Each read sends all that has queued up since the last.
type outboxReader struct {
	box    *outbox
	ctx    context.Context
	cancel context.CancelFunc
	idle   time.Duration
	timer  *time.Timer

	batch []byte
	sent  int
}

func (r *outboxReader) Read(p []byte) (int, error) {
	for r.sent == len(r.batch) {
		if r.ctx.Err() != nil {
			return 0, r.ctx.Err()
		}
		if r.batch, r.sent = r.box.take(r.batch), 0; len(r.batch) > 0 {
			break
		}
		r.timer.Reset(r.idle)
		select {
		case <-r.box.filled:
		case <-r.timer.C:
			return 0, io.EOF
		case <-r.ctx.Done():
		}
	}
	n := copy(p, r.batch[r.sent:])
	r.sent += n
	return n, nil
}

func (r *outboxReader) Close() error {
	r.cancel()
	return nil
}

func (t *transport) receive(_ context.Context, header streamHeader, body io.Reader) (none struct{}, err error) {
	h := t.host
	var scratch []byte
	var arrived []envelope
	reader := bufio.NewReaderSize(body, 32<<10)
	for err = h.checkAddressee(header.To); err == nil; err = h.checkOpen() {
		arrived, err = readArrived(arrived[:0], reader, &scratch)
		t.step(header.From, arrived)
		clear(arrived)
		if errors.Is(err, io.EOF) {
			return none, nil
		} else if err != nil {
			return none, err
		}
	}
	return none, err
}

// readArrived appends the next envelope, and those after it for which it need not wait.
func readArrived(arrived []envelope, r *bufio.Reader, scratch *[]byte) ([]envelope, error) {
	for {
		e, err := readEnvelope(r, scratch)
		if err != nil {
			return arrived, err
		}
		arrived = append(arrived, e)
		next, _ := r.Peek(r.Buffered())
		if len(next) < envelopeHeader || len(next) < envelopeHeader+int(binary.BigEndian.Uint32(next)) {
			return arrived, nil
		}
	}
}

// step gives messages that came together one write of the log, and one answer.
func (t *transport) step(from placement.NodeID, arrived []envelope) {
	h := t.host
	if h.layout.Load().Nodes[from].GivenUp {
		return
	}
	if h.spend(len(arrived)); len(arrived) > 1 {
		h.logs.Cork.Hold()
		defer h.logs.Cork.Release()
	}
	for _, e := range arrived {
		h.noteRoom(from, e.flags)
		// A group may count on this node before the map says so.
		if g := h.ensureGroup(e.shard); g != nil {
			g.receive(e)
		}
	}
}
