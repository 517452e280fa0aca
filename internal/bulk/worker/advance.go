package worker

import (
	"context"
	"maps"
	"slices"
)

// Advance is how far a task has got: its rows, and the bytes of its files.
type Advance struct {
	Task        int
	Rows, Bytes int64
}

// meter shows the advance of one attempt at a task, until it is closed.
type meter struct {
	session *session
	task    int
}

func (m *meter) note(rows uint64, bytes int64) {
	m.session.mu.Lock()
	defer m.session.mu.Unlock()
	m.session.advances[m] = Advance{m.task, int64(rows), bytes}
}

func (m *meter) close() {
	m.session.mu.Lock()
	defer m.session.mu.Unlock()
	delete(m.session.advances, m)
}

func (s *session) underway(context.Context, Order) ([]Advance, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.advances)), nil
}
