package meta

import (
	"context"
	"expvar"
	"math/rand/v2"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// etcd sends no heartbeat and answers none while it syncs its disk. A short election timeout therefore
// deposes a sound leader on slow disks, above all while a third meta is away. So Raft's own timeout
// is long, and elections are started early by a sign that needs no disk: the leader's process is silent.

const (
	raftTimeout = deadline.Election
	// Losing the elected meta stalls timestamps for one silence if it is paused or cut off.
	baseSilence = 500 * time.Millisecond
	// In a large cluster a needless election costs more: every node moves to the new meta at once,
	// which keeps that one from answering in turn. So the silence grows with the nodes.
	silencePerNode = 5 * time.Millisecond
)

// silence is how long the leader may take to answer the other metas.
func (s *server) silence() time.Duration {
	return min(max(baseSilence, time.Duration(s.ExpectNodes)*silencePerNode), raftTimeout)
}

// watchLeader stands for election while there is no leader that works. The rests between
// rounds grow, since a new one undoes one that is still waiting for the voters' disks.
func (s *session) watchLeader(ctx context.Context) {
	var slow sync.WaitGroup
	defer slow.Wait()
	slow.Go(func() { s.replaceSlowLeader(ctx) })
	var rest time.Duration
	var campaigned time.Time
	for wait.Sleep(ctx, s.silence()/10+rand.N(s.silence()/5)) {
		if s.leaderWorks(ctx) {
			rest = 0
		} else if time.Since(campaigned) >= rest {
			s.campaign(ctx)
			campaigned, rest = time.Now(), min(max(s.silence(), 4*rest), raftTimeout)
		}
	}
}

func (s *session) leaderWorks(ctx context.Context) bool {
	leader := s.otherLeader()
	if leader == "" {
		return s.etcd.Lead() != 0
	}
	ctx, cancel := context.WithTimeout(ctx, s.silence())
	defer cancel()
	status, err := metarpc.Describe.Call(ctx, s.client, leader, struct{}{})
	if ctx.Err() != nil {
		return s.silence() == raftTimeout // then Raft is the better judge of a leader that is swamped with calls
	}
	return err == nil && status.Quorate
}

// campaign does what Raft's timeout would. It begins with a pre-vote, which a meta that still follows
// the leader refuses, so one that is mistaken disturbs nobody. etcd has no call for this, and
// Raft takes the message only from a local sender.
func (s *session) campaign(ctx context.Context) {
	if s.raftIsBehind() {
		return
	}
	_ = s.etcd.Process(ctx, &raftpb.Message{ // fails only if etcd is stopping
		Type: raftpb.MsgHup.Enum(), From: new(raft.LocalApplyThread), To: new(uint64(s.etcd.MemberID())),
	})
}

// raftIsBehind reports whether Raft has yet to hear that its committed entries are applied. A campaign reads those,
// and panics if etcd has compacted them. etcd shows this only as a variable, for the last one that the process started.
func (s *session) raftIsBehind() bool {
	status := expvar.Get("raft.status").(expvar.Func).Value().(raft.Status)
	return status.ID == uint64(s.etcd.MemberID()) && status.Applied < status.GetCommit()
}
