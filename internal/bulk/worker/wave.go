package worker

import (
	"slices"

	"bulkhead/internal/bulk/exchange"
)

// waveShare is the inverse of the share of a node's bulk memory that waves may take from its sorts.
const waveShare = 4

// wave collects for a few of a node's shards at a time what its inbox has no room for. A pull for
// each shard would bring so little from each of many workers that the calls cost more than the bytes.
type wave struct {
	*collector
	// users are the builds that hold its entries, and the session while it is the latest.
	users int
}

// joinWave returns the collector for an owned shard and those that follow it, or nil. Its entries last until leave is called.
func (s *session) joinWave(req BuildRequest) (_ *collector, leave func()) {
	owned := s.collectorOf(req.Owned).inbox.Shards()
	at, perShard := slices.Index(owned, req.Shard), req.Bytes/int64(s.recipe.Table.Shards)+1
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wave == nil || !slices.Contains(s.wave.inbox.Shards(), req.Shard) {
		width := min(int(s.waves.InboxRoom()*4/5/perShard), len(owned)-at) // parts have overheads, and shards differ
		if at < 0 || width < 2 {
			return nil, func() {}
		}
		s.wave.leave()
		s.wave = &wave{&collector{session: s, inbox: exchange.NewInbox(s.waves, owned[at:at+width])}, 1}
	}
	w := s.wave
	w.users++
	return w.collector, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		w.leave()
	}
}

// leave needs the session's mu.
func (w *wave) leave() {
	if w == nil {
		return
	}
	if w.users--; w.users == 0 {
		w.inbox.Close()
	}
}
