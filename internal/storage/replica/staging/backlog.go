package staging

import (
	"context"
	"maps"
	"slices"
	"time"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// A majority is enough, so a slow replica may meet an entry while its files are still on their way.
// It waits for those instead of fetching them as well, and lets others lead until it has caught up.

const (
	// patience is how long a replica may wait for a file before it counts as behind.
	patience = 500 * time.Millisecond
	// behindFor is how long it then does so.
	behindFor = 3 * time.Second
	// silentAfter is how long after its last bytes a sender is taken to have nothing more on its way.
	silentAfter = 2 * time.Second
)

// A file has no name until its last byte, so only the sender knows what a stream carries.
const isSending = wire.Method[sendingRequest, bool]("staging.sending")

type sendingRequest struct {
	Key key
	To  placement.NodeID
}

func (s *Store) sending(_ context.Context, req sendingRequest) (bool, error) {
	if s.config.Slow() { // another replica's copy will come sooner
		return false, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for st := range s.streams {
		if f := st.whole.Load(); f != nil && (key{st.shard, *f}) == req.Key && st.peer.ID == req.To {
			return true, nil
		}
	}
	return false, nil
}

// isSlow gives the metas' verdict on a node.
func (s *Store) isSlow(id placement.NodeID) bool { return s.config.Peer(id).Slow }

func (s *Store) heardFrom(sender placement.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.senders[sender] = time.Now()
}

// expects reports whether a node whose bytes are arriving has the file among them. Another's copy comes sooner than a slow one's.
func (s *Store) expects(ctx context.Context, k key) bool {
	s.mu.Lock()
	maps.DeleteFunc(s.senders, func(_ placement.NodeID, at time.Time) bool { return time.Since(at) > silentAfter })
	senders := slices.Collect(maps.Keys(s.senders))
	s.mu.Unlock()
	senders = slices.DeleteFunc(senders, s.isSlow)
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	answers := make(chan bool, len(senders))
	for _, id := range senders {
		go func() {
			yes, _ := isSending.Call(ctx, s.config.Client, s.config.Peer(id).Addr, sendingRequest{k, s.config.Node}) // no answer is a no
			answers <- yes
		}()
	}
	for range senders {
		if <-answers {
			return true
		}
	}
	return false
}

// noteLanding counts a build of the file in or out.
func (s *Store) noteLanding(k key, change int) {
	r, _ := s.use(k)
	s.mu.Lock()
	defer s.mu.Unlock()
	r.landing += change
}

// awaitStream waits for as long as the file is on its way, from a peer or to this node's disk, and reports whether it has come.
func (s *Store) awaitStream(ctx context.Context, k key, r *record) bool {
	here := func() bool {
		_, condition := s.use(k)
		return condition >= hashed && s.sealed(k)
	}
	isLanding := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return r.landing > 0 && ctx.Err() == nil
	}
	for !k.File.Small() && !here() && (isLanding() || s.expects(ctx, k)) {
		select {
		case <-r.arrived:
		case <-time.After(patience):
			s.behindAt.Store(new(time.Now()))
		case <-ctx.Done():
		}
	}
	return here()
}

// Behind reports whether this node has lately waited long for a file that other replicas had.
func (s *Store) Behind() bool {
	at := s.behindAt.Load()
	return at != nil && time.Since(*at) < behindFor
}
