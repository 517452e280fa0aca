package attach

import (
	"context"
	"log/slog"
	"time"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// A majority is enough, so a peer that keeps files waiting is left behind, be it for its
// link, its processor or its disk. It is told so, and lets others lead while it catches up.

const (
	// patience is how long one peer may hold files up, beyond a quarter of the time that passes.
	patience = time.Second
	// behindFor is how long it then gets no streams.
	behindFor = 15 * time.Second
)

const leftBehind = wire.Method[struct{}, struct{}]("attach.behind")

// debt is the time that a peer has cost, less what has been forgiven.
type debt struct {
	owed time.Duration
	at   time.Time
}

// add reports whether patience has run out.
func (d *debt) add(delay time.Duration, now time.Time) bool {
	d.owed, d.at = max(d.owed-now.Sub(d.at)/4, 0)+delay, now
	return d.owed > patience
}

// blame notes that a file has waited for this peer alone, and cuts the stream once that
// has gone too far: for this file, or for the average of those that are being written.
func (s *Store) blame(st *stream, delay time.Duration) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	peer := s.peer(st.peer.ID)
	all, this := peer.debt.add(delay/time.Duration(max(s.writing.Load(), 1)), now), st.debt.add(delay, now)
	if shunned := now.Before(peer.shunnedUntil); shunned {
		st.cancel()
	} else if all || this {
		st.cancel()
		peer.shunnedUntil = now.Add(behindFor)
		slog.Warn("a slow replica is left behind, and must fetch staged files later", "node", st.peer.Name)
		go func() { _, _ = leftBehind.Call(s.ctx, s.config.Client, st.peer.Addr, struct{}{}) }() // at worst it leads on
	}
}

// standing is how a peer has taken streams.
type standing struct {
	debt         debt
	shunnedUntil time.Time
}

// peer needs mu.
func (s *Store) peer(id placement.NodeID) *standing {
	if s.peers[id] == nil {
		s.peers[id] = new(standing)
	}
	return s.peers[id]
}

func (s *Store) fallBehind(context.Context, struct{}) (struct{}, error) {
	s.behindAt.Store(new(time.Now()))
	return struct{}{}, nil
}

// Behind reports whether a peer has stopped sending files here because this node took them too slowly.
func (s *Store) Behind() bool {
	at := s.behindAt.Load()
	return at != nil && time.Since(*at) < behindFor
}
