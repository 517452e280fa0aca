package loaded

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// Unlike a file, a table changes between two copies. Its rows collide with those of the first only if none
// that is still there has got other values in the columns of which the copies make their keys.

// sourceState is a source as a copy found it.
type sourceState struct {
	Table, FirstID schema.TableID
	Snapshot       mvcc.Snapshot
	// Columns make the copy's keys. Watchers has watcherOf for those of them that are watched.
	Columns  []int
	Watchers []schema.IndexID
	// Edits are those of the Columns, and Moves those of the source's own primary key.
	Edits, Moves editCount
	// Queries is the version up to which a query may have stored loaded rows again.
	Queries mvcc.Timestamp
	// Keys spans the source's primary keys.
	Keys txn.Span
}

func (s sourceState) isWatched() bool { return len(s.Watchers) == len(s.Columns) }

// wasAlwaysWatched trusts only the primary key, since any other may have been built after a change.
func (s sourceState) wasAlwaysWatched() bool {
	return s.isWatched() && !slices.ContainsFunc(s.Watchers, func(index schema.IndexID) bool { return index != schema.PrimaryID })
}

// sourceReader is the history of a copy's source, at the timestamp of the rows.
type sourceReader struct {
	History
	*reader
	sourceState
	emptied emptying
	// renumbered is set if a row may ever have got other values in the Columns, as far as they are watched.
	renumbered bool
}

func (h History) readSource(ctx context.Context, r *reader, columns []int) (s sourceReader, err error) {
	t := r.table
	s = sourceReader{History: h, reader: r}
	s.sourceState = sourceState{Table: t.ID, FirstID: t.FirstID(), Snapshot: r.tx.Snapshot(t), Columns: columns}
	for _, position := range columns {
		if index, watched := watcherOf(t, position); watched {
			s.Watchers = append(s.Watchers, index)
		}
	}
	if s.Edits, err = h.countEdits(ctx, r, columns); err != nil {
		return s, err
	}
	if s.Moves, err = h.countEdits(ctx, r, t.Indexes[0].Columns); err != nil {
		return s, err
	}
	if s.Queries, err = r.lastNote(ctx, Copied); err != nil {
		return s, err
	}
	if s.Keys, err = r.spanOfRows(ctx); err != nil {
		return s, err
	}
	if s.renumbered = s.Edits != 0; !s.renumbered && !hasAllEdits(t) {
		if s.renumbered, err = r.hasNote(ctx, Moved, 0); err != nil {
			return s, err
		}
	}
	s.emptied, err = h.lastEmptying(ctx, r)
	return s, err
}

// hasAllEdits is false for a table from before cluster version 6.
func hasAllEdits(t *schema.Table) bool { return t.Lineage.Identity != 0 }

// spanOfRows returns the zero Span if the table has none, or none within the given spans.
func (r *reader) spanOfRows(ctx context.Context, within ...txn.Span) (txn.Span, error) {
	var ends [2][]byte
	for i := range ends {
		key, _, err := r.tx.Scan(txn.Range{Table: r.id, Index: schema.PrimaryID, Spans: within, Reverse: i == 1}).Next(ctx)
		if errors.Is(err, io.EOF) {
			return txn.Span{}, nil
		} else if err != nil {
			return txn.Span{}, err
		}
		ends[i] = slices.Clone(key[codec.PrefixLen:])
	}
	return txn.Span{Lo: ends[0], Hi: codec.After(ends[1])}, nil
}

// earlierCopies is what a table knows of its copies of one source.
type earlierCopies struct {
	// last is the latest state of the source that the table's rows agree with, or nil.
	last *sourceState
	// until is when the source was last read, or later.
	until mvcc.Timestamp
	// first is what the first copy saw of which the table may have rows, or nil.
	first *mvcc.Snapshot
}

func (h History) earlierCopies(ctx context.Context, source schema.TableID, marks []mark) (c earlierCopies, _ error) {
	err := h.view(ctx, func(r *reader) error {
		if err := r.readRecords(ctx, marks); err != nil {
			return err
		}
		for _, m := range marks {
			load := r.records[m.Job]
			if m.Origin != 0 || load.Source == nil {
				c.until = max(c.until, load.Version)
			} else if c.last == nil || c.last.Snapshot.At < load.Source.Snapshot.At {
				c.last, c.until = load.Source, max(c.until, load.Source.Snapshot.At)
			}
		}
		sources := r.table.Lineage.Sources
		if i := slices.IndexFunc(sources, func(s schema.Source) bool { return s.ID == source }); i >= 0 {
			c.first = &sources[i].Snapshot
		}
		return nil
	})
	return c, err
}

// keepsKeys looks for proof that no row which the earlier copies read now has other values in the Columns.
func (s sourceReader) keepsKeys(ctx context.Context, c earlierCopies) (bool, error) {
	last := c.last
	switch {
	case s.emptied.Of.At > c.until:
		return true, nil
	case last == nil:
		if neverEdited := s.wasAlwaysWatched() && !s.renumbered && s.Queries == 0; neverEdited || c.first == nil {
			return neverEdited, nil
		}
		return s.isUnchanged(ctx, *c.first)
	case last.FirstID != s.FirstID: // a backup tells only whether a column was ever changed
		return s.isWatched() && slices.Equal(last.Columns, s.Columns) && last.isWatched() && s.Edits == 0 && last.Edits == 0 && s.Queries == 0, nil
	case last.Queries != s.Queries:
		return false, nil
	}
	if slices.Equal(last.Columns, s.Columns) {
		since := last.Snapshot
		if s.Edits.equals(last.Edits) {
			if s.isWatched() && slices.Equal(last.Watchers, s.Watchers) {
				return true, nil
			}
			since.LastLoad = math.MaxUint64 // no job has changed them
		}
		if unchanged, err := s.isUnchanged(ctx, since); err != nil || unchanged && last.Table == s.id {
			return err == nil, err
		}
	}
	if !s.Moves.equals(last.Moves) || c.until != last.Snapshot.At {
		return false, nil
	} else if last.Keys.Hi == nil {
		return true, nil
	}
	remain, err := s.hasRows(ctx, last.Keys)
	return !remain, err
}

func (s sourceReader) isUnchanged(ctx context.Context, since mvcc.Snapshot) (bool, error) {
	changed, err := s.Txns.ChangedSince(ctx, s.id, since)
	return !changed, err
}

// isAsLoaded reports whether the Columns of a source with no key have the values that its files gave them.
func (s sourceReader) isAsLoaded(ctx context.Context) (bool, error) {
	switch lineage := s.table.Lineage; {
	case len(lineage.Sources) > 0 || s.Edits != 0:
		return false, nil
	case hasAllEdits(s.table):
		return true, nil
	case len(lineage.FormerIDs) > 0:
		return false, nil
	}
	return s.isUnchanged(ctx, mvcc.Snapshot{LastLoad: math.MaxUint64})
}
