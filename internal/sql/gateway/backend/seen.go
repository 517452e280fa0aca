package backend

import (
	"slices"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
)

// losesIdentity reports whether the engine's row is not enough to find the stored one:
// it lacks a hidden row id, and a local time may stand for two instants.
func (t *Table) losesIdentity() bool {
	_, keyless := t.stored.RowIDColumn()
	return keyless || (t.zone != time.UTC && slices.ContainsFunc(t.stored.Visible, t.isTimestamp))
}

// seenRows holds the stored rows that a write statement has read from such a table, by
// what the engine sees of them. Rows that look the same to it are interchangeable.
type seenRows struct {
	table *Table
	mu    sync.Mutex
	rows  map[string][][]codec.Value
	ids   map[string]bool
}

func (t *Table) seen(ctx *sql.Context) *seenRows {
	type key schema.TableID
	return session.Local(ctx, key(t.stored.ID), func() *seenRows {
		return &seenRows{table: t, rows: map[string][][]codec.Value{}, ids: map[string]bool{}}
	})
}

func (s *seenRows) look(ctx *sql.Context, row sql.Row) (string, error) {
	encoded, err := s.table.encodeRow(ctx, row)
	if err != nil {
		return "", err
	}
	key, value := s.table.codec.AppendRow(nil, nil, encoded)
	return string(key) + string(value), nil
}

// add remembers a row. One that was seen before counts only if again is set.
func (s *seenRows) add(ctx *sql.Context, stored []codec.Value, again bool) error {
	look, err := s.look(ctx, s.table.decodeRow(stored, s.table.stored.Visible, nil))
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// A join or a subquery reads a row many times.
	if id := string(s.table.codec.AppendRowKey(nil, stored)); again || !s.ids[id] {
		s.ids[id], s.rows[look] = true, append(s.rows[look], stored)
	}
	return nil
}

// take returns a stored row that looks like row and forgets it, or nil if the statement has taken them all.
func (s *seenRows) take(ctx *sql.Context, row sql.Row) ([]codec.Value, error) {
	look, err := s.look(ctx, row)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	alike := s.rows[look]
	if len(alike) == 0 {
		return nil, nil
	}
	stored := alike[len(alike)-1]
	s.rows[look] = alike[:len(alike)-1]
	return stored, nil
}
