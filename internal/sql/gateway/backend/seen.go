package backend

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
)

// losesIdentity reports whether the engine's row is not enough to find the stored one:
// it lacks a hidden row id, and a local time may stand for two instants.
func (t *Table) losesIdentity() bool {
	_, keyless := t.stored.RowIDColumn()
	return keyless || (t.zone != time.UTC && slices.ContainsFunc(t.stored.Indexes[0].Columns, t.isTimestamp))
}

// seenRows holds the keys of the rows that a write statement has read from such a table, by
// what the engine sees of them. Rows that look the same to it are interchangeable.
type seenRows struct {
	table *Table
	mu    wait.Mutex
	rows  map[string][][]byte
	ids   map[string]bool
}

func (t *Table) seen(ctx *sql.Context) *seenRows {
	type key schema.TableID
	return session.Local(ctx, key(t.stored.ID), func() *seenRows {
		return &seenRows{table: t, rows: map[string][][]byte{}, ids: map[string]bool{}}
	})
}

func (s *seenRows) digest(ctx *sql.Context, row sql.Row) (string, error) {
	row = slices.Clone(row)
	for i, value := range row {
		if document, staysText := value.(*types.LazyJSONDocument); staysText {
			row[i] = document.Bytes
		}
	}
	encoded, err := s.table.encodeRow(ctx, row)
	if err != nil {
		return "", err
	}
	key, value := s.table.codec.AppendRow(nil, nil, encoded)
	digest := sha256.Sum256(append(key, value...))
	return string(digest[:]), nil
}

func (s *seenRows) add(ctx *sql.Context, stored []codec.Value) error {
	digest, err := s.digest(ctx, s.table.decodeRow(ctx, stored, nil))
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// A join or a subquery reads a row many times.
	if key := s.table.codec.AppendRowKey(nil, stored); !s.ids[string(key)] {
		s.ids[string(key)], s.rows[digest] = true, append(s.rows[digest], key)
		return session.Reserve(ctx, 2*(len(key)+len(digest)+valueBytes))
	}
	return nil
}

// seenCursor counts the rows of each digest that one reader of seenRows has had.
type seenCursor map[string]int

// next returns the key of a row that looks like row, or nil if the cursor has had them all.
func (s *seenRows) next(ctx *sql.Context, row sql.Row, taken seenCursor) ([]byte, error) {
	digest, err := s.digest(ctx, row)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if taken[digest] == len(s.rows[digest]) {
		return nil, nil
	}
	taken[digest]++
	return s.rows[digest][taken[digest]-1], nil
}
