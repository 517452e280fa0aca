package replica

import (
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/staging"
)

// applyBatch is a MsgStorageApply, and the run of Raft that awaits its response.
type applyBatch struct {
	message *pb.Message
	from    *raft.RawNode
}

func (g *group) queueApply(m *pb.Message) {
	g.committed = append(g.committed, applyBatch{m, g.raft})
	if !g.applying {
		g.applying, g.appliedAt = true, time.Now()
		g.host.spawn(g.applyCommitted)
	}
}

// applyCommitted runs for as long as the shard has committed entries, so a slow command delays no other shard.
func (g *group) applyCommitted() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.committed) > 0 && !g.closed {
		batches := g.committed
		g.committed = nil
		var entries []*pb.Entry
		for _, batch := range batches {
			// A restarted Raft replays the log, which may overlap what its last run handed out.
			for _, entry := range batch.message.GetEntries() {
				if len(entries) == 0 || entry.GetIndex() > entries[len(entries)-1].GetIndex() {
					entries = append(entries, entry)
				}
			}
		}
		g.mu.Unlock()
		g.applyAll(entries)
		g.mu.Lock()
		for _, batch := range batches {
			if batch.from == g.raft {
				g.respond(batch.message.GetResponses())
			}
		}
	}
	g.applying = false
}

// applyAll retries until it succeeds or the group closes: skipping an entry would diverge.
func (g *group) applyAll(entries []*pb.Entry) {
	for len(entries) > 0 {
		done, err := g.applyInTurn(entries)
		entries = entries[done:]
		g.mu.Lock()
		if g.applyErr = err; err == nil {
			g.appliedWithFiles = g.applied
		} else {
			g.wake() // a leader hands over
		}
		closed := g.closed
		g.mu.Unlock()
		if closed {
			return
		}
		if err != nil {
			slog.Error("cannot apply, so this replica lags", "shard", g.shard, "error", err)
			g.suspectFiles(err)
			g.host.pause(g.host.ticks(idleTicks))
		}
	}
}

// applyRun applies entries up to and including the first that has files, and returns how many.
func (g *group) applyRun(entries []*pb.Entry) (int, error) {
	h := g.host
	g.machine.Lock()
	defer g.machine.Unlock()
	machineAt, err := g.machinePosition()
	if err != nil {
		return 0, err
	}
	var run []payload
	var commands []Entry
	var last payload
	for _, entry := range entries {
		last = decode(entry)
		run = append(run, last)
		if last.isCommand && entry.GetIndex() > machineAt {
			commands = append(commands, Entry{entry.GetIndex(), last.Command, last.Files})
		}
		if len(last.Files) > 0 {
			break
		}
	}
	unsynced, err := g.layOut(last, entries[len(run)-1].GetIndex() > machineAt)
	if err != nil {
		return 0, err
	}
	h.spend(len(commands) * applyCost)
	var results []any
	if len(commands) > 0 {
		if results, err = h.config.Machine.Apply(g.shard, commands); err != nil {
			return 0, err
		}
	}
	g.finishRun(entries[:len(run)], run, commands, results)
	// The proposer need not wait for this, since the entry holds the bytes. The next command might link them.
	if err := h.files.Secure(h.ctx, g.shard, unsynced); err != nil {
		return 0, err
	}
	return len(run), nil
}

var errClosed = errors.New("the replica is closed")

// machinePosition needs the machine lock. It asks the Machine only when the group cannot know.
func (g *group) machinePosition() (uint64, error) {
	g.mu.Lock()
	closed, at, known := g.closed, g.machineAt, g.applyErr == nil
	g.mu.Unlock()
	if closed {
		return 0, errClosed
	} else if known {
		return at, nil
	}
	at, err := g.host.config.Machine.Applied(g.shard)
	if err == nil {
		g.mu.Lock()
		g.machineAt = at
		g.mu.Unlock()
	}
	return at, err
}

// layOut puts an entry's files on the disk, and returns those that are not yet synced.
// Small files are written even on a replay, since a crash may have come before their sync.
func (g *group) layOut(p payload, isNew bool) (unsynced []File, err error) {
	for _, data := range p.Inline {
		f, err := g.host.files.Put(g.shard, data)
		if err != nil {
			return nil, err
		}
		unsynced = append(unsynced, f)
	}
	if isNew {
		err = g.host.files.Secure(g.host.ctx, g.shard, staging.Large(p.Files))
	}
	// No copy can come. Whatever reads the files checks them again, so only their own table need stop.
	if _, lost := errors.AsType[*staging.LostError](err); lost && g.host.IsOnlyReplica(g.shard) {
		err = nil
	}
	return unsynced, err
}

func (g *group) finishRun(entries []*pb.Entry, run []payload, commands []Entry, results []any) {
	g.mu.Lock()
	defer g.mu.Unlock()
	last := entries[len(entries)-1]
	if g.applyStuck() {
		g.unstuckAt = time.Now()
	}
	g.appliedAt = time.Now()
	g.lastApplied = placement.Position{Term: last.GetTerm(), Index: last.GetIndex()}
	if len(g.proposals) > 0 && g.host.config.Confirming != nil {
		g.host.config.Confirming(g.shard, g.lastApplied)
	}
	for i, entry := range entries {
		index := entry.GetIndex()
		var result outcome
		ran := len(commands) > 0 && commands[0].Index == index
		if ran {
			result.value, g.machineAt = results[0], index
			commands, results = commands[1:], results[1:]
		}
		if p := g.proposals[index]; p != nil {
			if p.term != entry.GetTerm() {
				result = outcome{err: fault.New(fault.NotLeader, "shard %d elected another leader", g.shard)}
			} else if !ran {
				result.err = g.outcomeUnknown()
			}
			p.done <- result
			delete(g.proposals, index)
		}
		if run[i].config != nil {
			g.changeMembers(run[i])
		}
		g.applied = max(g.applied, index)
	}
	g.reads.release(g.applied)
}

// changeMembers applies only the direct successor. The replica may already have
// later members from a survey, a snapshot, the catalog or its last run.
func (g *group) changeMembers(p payload) {
	if g.closed || p.config.Version != g.log.Config.Version+1 {
		return
	}
	g.log.Config = *p.config
	g.log.Save(func() {})
	if g.raft != nil {
		g.raft.ApplyConfChange(p.change)
		g.wake()
	}
}
