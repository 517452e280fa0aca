package meta

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// etcd confirms its leader in the loop that also syncs its log, so a linearizable read waits for the disks whenever
// the catalog is being written. The oracle asks the other metas' memory instead, for two things. A meta stops naming
// a leader before it votes for another. And no node has heard of a revision that lies past the marks of a majority.

const askAllegiance = wire.Method[struct{}, allegiance]("meta.allegiance")

// allegiance is whom a meta follows, and its mark. Leader is 0 if it does not vote.
type allegiance struct {
	_      struct{} `cbor:",toarray"`
	Leader uint64
	Mark   metarpc.Mark
}

// A bare majority has askOthersAfter to answer. After askEtcdAfter the question is left to Raft.
const askOthersAfter, askEtcdAfter = 5 * time.Millisecond, 250 * time.Millisecond

func (s *server) allegiance(context.Context, struct{}) (allegiance, error) {
	session := s.session.Load()
	if session == nil {
		return allegiance{}, nil
	}
	a := allegiance{Leader: session.etcd.Lead(), Mark: s.marker.get()}
	if !s.marker.isTaken() || a.Mark.Member != uint64(session.etcd.MemberID()) {
		return allegiance{}, nil
	}
	return a, nil
}

// leadCheck confirms a term, for one caller at a time.
type leadCheck struct {
	// own is this meta's allegiance, and ask begins to get another's. A failure names no leader.
	own func() allegiance
	ask func(ctx context.Context, addr string, done func(allegiance, error))
	// others returns the other metas, and how many of them make a majority with this one.
	others func() (addrs []string, needed int)
	// quickest are those that made the last majority.
	quickest []string
	limit    time.Duration
}

func (s *session) newLeadCheck() *leadCheck {
	return &leadCheck{
		limit: askEtcdAfter,
		own: func() allegiance {
			own, _ := s.allegiance(context.Background(), struct{}{}) // it never fails
			return own
		},
		ask: func(ctx context.Context, addr string, done func(allegiance, error)) {
			askAllegiance.Start(ctx, s.client, addr, struct{}{}, done)
		},
		others: func() (addrs []string, needed int) {
			for name, addr := range s.peers() {
				if name != s.Name {
					addrs = append(addrs, addr)
				}
			}
			return addrs, s.quorum() - 1
		},
	}
}

// confirm reports whether most metas followed this one after the call began.
// Then all that any node had heard by that time lies in the log up to marked.
func (c *leadCheck) confirm(ctx context.Context) (marked uint64, ok bool) {
	type answer struct {
		allegiance
		addr string
	}
	own := c.own()
	if own.Leader == 0 || own.Leader != own.Mark.Member {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(wire.Urgent(ctx), c.limit)
	defer cancel()
	others, needed := c.others()
	answers, pending := make(chan answer, len(others)), 0
	var asked, agreed []string
	askAll := func(addrs []string) {
		for _, addr := range addrs {
			if slices.Contains(others, addr) && !slices.Contains(asked, addr) {
				asked, pending = append(asked, addr), pending+1
				c.ask(ctx, addr, func(theirs allegiance, _ error) { answers <- answer{theirs, addr} })
			}
		}
	}
	askAll(c.quickest)
	hedge := time.NewTimer(askOthersAfter)
	defer hedge.Stop()
	for marked = own.Mark.Log.LastIndex; len(agreed) < needed; {
		if len(agreed)+pending < needed {
			askAll(others)
		}
		if len(agreed)+pending < needed {
			return 0, false
		}
		select {
		case <-ctx.Done():
			return 0, false
		case <-hedge.C:
			askAll(others)
		case a := <-answers:
			pending--
			if a.Leader == own.Leader && a.Mark.Era == own.Mark.Era {
				agreed, marked = append(agreed, a.addr), max(marked, a.Mark.Log.LastIndex)
			}
		}
	}
	c.quickest = agreed
	return marked, true
}
