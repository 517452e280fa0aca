package kv

import (
	"context"
	"slices"
	"strings"
	"sync"
)

// Memory is a Store that keeps every revision in memory, for simulations. The zero value is empty.
type Memory struct {
	mu      sync.Mutex
	commits int64
	history map[string][]Entry // oldest first; a nil Value is a deletion
}

// As in etcd, an empty store is at revision 1.
func (m *Memory) revision() int64 { return m.commits + 1 }

// Read implements Store.
func (m *Memory) Read(_ context.Context, q Query) (Result, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if q.Revision == 0 {
		q.Revision = m.revision()
	}
	entries := slices.DeleteFunc(m.at(q.Span, q.Revision), func(e Entry) bool { return e.Key < q.From })
	return Result{Revision: q.Revision, Entries: q.Trim(entries)}, nil
}

// Commit implements Store.
func (m *Memory) Commit(_ context.Context, c Commit) (Committed, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, guard := range c.Guards {
		var newest int64
		for _, entry := range m.at(guard.Span, m.revision()) {
			newest = max(newest, entry.Revision)
		}
		if newest > guard.Revision || newest < guard.Revision && !guard.Prefix {
			return Committed{Revision: m.revision()}, nil
		}
	}
	if m.history == nil {
		m.history = map[string][]Entry{}
	}
	m.commits++
	for _, write := range c.Writes {
		changed := []Entry{{Key: write.Key}}
		if write.Value == nil {
			changed = m.at(write.Span, m.revision())
		}
		for _, old := range changed {
			m.history[old.Key] = append(m.history[old.Key], Entry{Key: old.Key, Value: write.Value, Revision: m.revision()})
		}
	}
	return Committed{OK: true, Revision: m.revision()}, nil
}

func (m *Memory) at(span Span, revision int64) []Entry {
	keys := []string{span.Key}
	if span.Prefix {
		keys = nil
		for key := range m.history {
			if strings.HasPrefix(key, span.Key) {
				keys = append(keys, key)
			}
		}
		slices.Sort(keys)
	}
	var entries []Entry
	for _, key := range keys {
		for _, entry := range slices.Backward(m.history[key]) {
			if entry.Revision <= revision {
				if entry.Value != nil {
					entries = append(entries, entry)
				}
				break
			}
		}
	}
	return entries
}
