package loader

import (
	"context"
	"maps"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
)

// A tick fetches its members' entries, and so goes at the pace of the slowest gateway's link. One that keeps a tick waiting
// is tardy for a while. Its batches then board only once the loader has fetched their entries, beside the ticks.

const (
	// fetchPatience is how long a tick waits for a batch's entries.
	fetchPatience = 5 * time.Second
	// tardyFor counts from a gateway's last slow fetch.
	tardyFor = time.Minute
)

func (s *Service) noteTardy(gateways ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.tardyUntil, func(_ string, until time.Time) bool { return time.Now().After(until) })
	for _, gateway := range gateways {
		s.tardyUntil[gateway] = time.Now().Add(tardyFor)
	}
}

// awaitsEntries needs mu.
func (s *Service) awaitsEntries(m *member) bool {
	return m.Routed.Parts == nil && time.Now().Before(s.tardyUntil[m.Routed.Gateway])
}

// fetchAhead needs mu. It takes one batch at a time from each gateway, until the line has as many entries as the largest batch.
func (l *line) fetchAhead() {
	var atHand int64
	for _, m := range l.waiting {
		if m.fetched != nil {
			m.Routed.Parts, atHand = m.fetched, atHand+m.Routed.Size
		}
	}
	for _, m := range l.waiting {
		if from := m.Routed; atHand < l.Service.room(m.Shards) && l.awaitsEntries(m) && !l.fetching[from.Gateway] {
			l.fetching[from.Gateway] = true
			go l.fetch(m, source{Routing: from.ID, Gateway: from.Gateway}, m.Shards)
		}
	}
}

func (l *line) fetch(m *member, from source, shards int) {
	ctx, cancel := context.WithTimeout(l.Life, LongestWait)
	defer cancel()
	began := time.Now()
	parts, err := goroutines.Try("a fetch of entries", func() ([]part, error) { return l.partsOf(ctx, from, everyShard(shards)) })
	if time.Since(began) > fetchPatience/2 {
		l.noteTardy(from.Gateway)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	m.fetched, m.isUnfetched = parts, err != nil
	delete(l.fetching, from.Gateway)
	wait.Nudge(l.arrived)
}
