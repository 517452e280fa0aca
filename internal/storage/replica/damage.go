package replica

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/damage"
	"bulkhead/internal/storage/replica/staging"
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

// Quarantine keeps a replica whose state is wrong from serving reads, taking proposals or being
// copied, until the process ends. It still logs and votes, and does not count as a good copy.
func (h *Host) Quarantine(shard int) {
	if g := h.group(shard); g != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.quarantined = true
		g.wake()
	}
}

// IsOnlyReplica reports whether no other node could apply an entry of the shard.
func (h *Host) IsOnlyReplica(shard int) bool { return len(h.peers(shard)) == 0 }

// ReadLogFiles is damage.ReadFiles for the store of the logs.
func (h *Host) ReadLogFiles(pace damage.Pace) error { return h.logs.ReadFiles(pace) }

func (g *group) damaged() bool { return !g.damagedUntil.IsZero() && time.Now().Before(g.damagedUntil) }

// unsound reports whether this replica's own state makes it fail where another would not.
func (g *group) unsound() bool { return g.damaged() || g.applyErr != nil || g.quarantined }

// suspectFiles follows a failure to apply. A staged file may have been damaged since it was hashed, so the next try
// hashes and replaces it. If the peers have deleted their copies by then, only a rebuild gets the replica past the entry.
func (g *group) suspectFiles(cause error) {
	h := g.host
	if lost, ok := errors.AsType[*staging.LostError](cause); ok && h.config.Events != nil {
		h.config.Events.DataCorruption(pebble.DataCorruptionInfo{Path: lost.Path, Details: cause})
	}
	held, _ := h.config.Machine.Files(g.shard) // or after the next failure
	h.files.Distrust(g.shard, held)
}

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
