package plan

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/changes"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// Changes are the rows that a statement has removed from one table and added to it, as package changes keeps them.
type Changes struct {
	changes.Summary
	// Table and Generation are the table's in the statement's Snapshot.
	Table      schema.TableID
	Generation uint64
	Snapshot   mvcc.Snapshot
	// Notes and Edits are only in the jobs of 0.7.0.
	Notes []byte
	Edits []int `cbor:",omitempty" since:"6"`
	// MaxID is the highest AUTO_INCREMENT value of a table that the statement creates.
	MaxID uint64
	// Line is the statement's, or 0 if it frees no key.
	Line mvcc.Timestamp `cbor:",omitempty" since:"7"`
	// Reads are the statement's, or nil if they are not known.
	Reads *txn.Watched `cbor:",omitempty" since:"6"`
}

// ApplyChanges reads the task's Span of a statement's File of changes.
type ApplyChanges struct {
	wholeRows
	File source.Object
	// Snapshot is the statement's. The rows that it removes must not have been written since.
	Snapshot mvcc.Snapshot
}

// Host lets any node read the file.
func (ApplyChanges) Host(Task) (int, bool) { return 0, false }

// Changing plans a spec that has Changes. Like a commit, it is fault.Conflict if the table's schema has changed since.
func Changing(spec Spec, t *schema.Table, origin mvcc.Timestamp) (*Plan, error) {
	c := spec.Changes
	recipe := Recipe{Table: t, Origin: origin, Removes: spec.Removes}
	recipe.Input.Kind = ApplyChanges{File: spec.Sent[0], Snapshot: c.Snapshot}
	p := &Plan{Format: formatVersion, Recipe: recipe, Generation: t.Generation}
	for id, end := range c.Cuts {
		task := Task{ID: id, Table: order.NameOf(t).String(), Span: source.Span{Start: p.Bytes, End: end}}
		p.Tasks, p.Bytes = append(p.Tasks, task), end
	}
	p.boundFiles()
	if t.ID != c.Table || t.Generation != c.Generation {
		return p, fault.New(fault.Conflict, "the schema of table %q changed during the statement", t.Name)
	}
	return p, nil
}
