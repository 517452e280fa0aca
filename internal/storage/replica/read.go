package replica

import (
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"bulkhead/internal/base/fault"
)

// reads batches a group's barriers. One batch at a time asks the leader; those
// who come meanwhile form the next, since an answer covers only requests made before the question.
type reads struct {
	next      *readBatch
	asked     *readBatch
	confirmed []*readBatch // waiting for their index to be applied
	lastID    uint64
}

type readBatch struct {
	id    uint64
	since int // tick
	index uint64
	err   error
	done  chan struct{}
}

func (b *readBatch) finish(err error) {
	b.err = err
	close(b.done)
}

// ReadBarrier returns once this replica, leader or not, has applied every write
// that was confirmed before the call. It gives fault.NotLeader if this replica cannot.
func (h *Host) ReadBarrier(ctx context.Context, shard int) error {
	g := h.group(shard)
	if g == nil {
		return h.noReplica(shard)
	}
	var batch *readBatch
	err := g.await(ctx, func() (bool, error) {
		if g.stuck() {
			return false, g.cannotServe()
		} else if !g.trusted || g.leader == 0 {
			return false, nil
		}
		if g.reads.next == nil {
			g.reads.lastID++
			g.reads.next = &readBatch{id: g.reads.lastID, since: g.now, done: make(chan struct{})}
		}
		batch = g.reads.next
		g.askRead()
		g.advance()
		return true, nil
	})
	if err != nil {
		return err
	}
	select {
	case <-batch.done:
		return batch.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *group) askRead() {
	if r := &g.reads; r.asked == nil {
		r.asked, r.next = r.next, nil
		g.repeatRead()
	}
}

// repeatRead sends the open question, which Raft drops without a word if the leader changes.
func (g *group) repeatRead() {
	if g.reads.asked != nil {
		g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, g.reads.asked.id))
	}
}

func (g *group) confirmRead(state raft.ReadState) {
	r := &g.reads
	if r.asked == nil || r.asked.id != binary.BigEndian.Uint64(state.RequestCtx) {
		return
	}
	r.asked.index = state.Index
	r.confirmed, r.asked = append(r.confirmed, r.asked), nil
	r.release(g.applied)
	g.askRead()
}

func (g *group) tickReads() {
	r := &g.reads
	expire := func(b *readBatch, ticks int) bool {
		if g.now-b.since <= ticks && !g.stuck() {
			return false
		}
		b.finish(fault.New(fault.NotLeader, "the replica of shard %d on node %d cannot catch up with a leader", g.shard, g.host.config.Node))
		return true
	}
	r.confirmed = slices.DeleteFunc(r.confirmed, func(b *readBatch) bool { return expire(b, barrierTicks) })
	switch {
	case r.asked == nil:
	case expire(r.asked, requestTicks):
		r.asked = nil
		g.askRead()
	case g.now-r.asked.since > 1:
		g.repeatRead()
	}
}

func (r *reads) release(applied uint64) {
	r.confirmed = slices.DeleteFunc(r.confirmed, func(b *readBatch) bool {
		if b.index <= applied {
			b.finish(nil)
		}
		return b.index <= applied
	})
}

func (r *reads) fail(err error) {
	for _, b := range append(r.confirmed, r.asked, r.next) {
		if b != nil {
			b.finish(err)
		}
	}
	r.next, r.asked, r.confirmed = nil, nil, nil
}

func (r *reads) idle() bool { return r.asked == nil && len(r.confirmed) == 0 }

// Incarnation is a time in which a replica's state only moves forwards. It can be compared.
type Incarnation struct{ raft *raft.RawNode }

// Incarnation reports false unless this node's replica is sound, keeps up, and has a leader.
func (h *Host) Incarnation(shard int) (_ Incarnation, ok bool) {
	g := h.group(shard)
	if g == nil {
		return Incarnation{}, false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return Incarnation{g.raft}, g.leader != 0 && g.fit()
}
