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
	// Stretches are where nearly all rows go. Ranks is what is left of them, without any row that stays.
	Stretches, Ranks columns.Intervals
}

// Doomed returns a matcher for the rows that the job removes, or nil if only its tasks can tell. An undo has one if it
// takes back an import that only added rows.
func (r *Recipe) Doomed(t *schema.Table) (*sqltype.Matcher, error) {
	if r.Removes != nil {
		return sqltype.NewMatcher(t, *r.Removes)
	} else if undo, is := r.Correction.Kind.(UndoLoad); is && undo.Load.Ticket != 0 && undo.Load.Removed == 0 {
		return sqltype.NewImportMatcher(t, undo.Load.Ticket), nil
	}
	return nil, nil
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
