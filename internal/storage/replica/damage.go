package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/fault"
)

// NoteDamage has another replica lead the shard for a while, since this one could not read its data.
func (h *Host) NoteDamage(shard int) {
	if g := h.group(shard); g != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.damagedUntil = time.Now().Add(h.ticks(damageTicks))
		g.wake()
	}
}

func (g *group) damaged() bool { return !g.damagedUntil.IsZero() && time.Now().Before(g.damagedUntil) }

// guardedLog keeps from Raft the failure to read an entry, at which it would panic.
type guardedLog struct {
	raft.Storage
	failed func(error)
}

func (l guardedLog) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	entries, err := l.Storage.Entries(lo, hi, maxSize)
	if fault.Is(err, fault.Corrupt) && l.failed != nil {
		l.failed(err)
	}
	return entries, err
}
