package plan

import (
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/storage/shard"
)

// Retiring is how a job removes long stretches of rows by the ranks of their primary keys' first field, so that they
// need no deletions.
type Retiring struct {
	// Spans are where the rows that go have been counted. Ranks lie within them, and have no row that stays.
	Spans, Ranks columns.Intervals
	// Witnessed is how many rows of the WitnessShard go, each of which has been judged by itself.
	Witnessed int64
}

// Reason is what a shard keeps with a retirement, so that its rows can be judged again for as long as they are stored.
type Reason struct {
	Doom
	// Table is as the job has read it. The catalog may forget that before the rows are purged.
	Table *schema.Table
}

// WitnessShard is the one whose rows show where the stretches are.
const WitnessShard = 0

// Doom says which rows a job removes: those that meet a condition, or else those of the import with a ticket.
type Doom struct {
	Where  *schema.Condition `cbor:",omitempty"`
	Ticket mvcc.Timestamp    `cbor:",omitempty"`
}

// Doom is nil if only the job's tasks can tell. An undo has one if it takes back an import that only added rows.
func (r *Recipe) Doom() *Doom {
	if r.Removes != nil {
		return &Doom{Where: r.Removes}
	} else if undo, is := r.Correction.Kind.(UndoLoad); is && undo.Load.Ticket != 0 && undo.Load.Removed == 0 {
		return &Doom{Ticket: undo.Load.Ticket}
	}
	return nil
}

// Matcher finds those rows in the table as the job has read it.
func (d *Doom) Matcher(t *schema.Table) (*sqltype.Matcher, error) {
	if d.Where != nil {
		return sqltype.NewMatcher(t, *d.Where)
	}
	return sqltype.NewImportMatcher(t, d.Ticket), nil
}

// MayRetire reports whether rows of a table can be retired. Their first field must have a rank of its own. An index
// that is being built may yet get entries for them, at a later version than the job's.
func MayRetire(t *schema.Table) bool {
	return columns.Numeric(codec.New(t).Layout(0).Key[0]) && len(t.UnfinishedIndexes()) == 0
}

// For returns what the shards store, for a job that has read its table at a version. It is nil if r is.
func (r *Retiring) For(table *codec.Table, version mvcc.Timestamp) *shard.Retirement {
	if r == nil {
		return nil
	}
	fields, primary := map[schema.IndexID]packed.RowField{}, table.Layout(0).Key
	for i, index := range table.Schema.Indexes {
		key := table.Layout(i).Key
		fields[index.ID] = packed.RowField{InKey: true, Layout: key[:len(key)-len(primary)+1]}
		if i > 0 && index.Unique {
			fields[index.ID] = packed.RowField{Layout: primary[:1]}
		}
	}
	return &shard.Retirement{UpTo: version, Ranks: r.Ranks, Fields: fields}
}
