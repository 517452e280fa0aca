package plan

import (
	"reflect"

	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A Kind says what a task does, and holds what only such tasks need to know. All of its fields travel to the
// workers, are saved with the plan and count in Recipe.Encoding.
//
// To add one, declare its type, list it in kinds, and give it a case in the worker's runTask.
type Kind interface {
	// Fills lists the positions of the indexes of t that a load of such tasks must write.
	Fills(t *schema.Table) []int
	// Host returns the shard that the task reads, if it must run on a replica of one.
	Host(task Task) (shard int, ok bool)
}

// kinds has the name under which each Kind is sent and stored, so a name never changes.
var kinds = map[string]reflect.Type{
	"read_files":    reflect.TypeFor[ReadFiles](),
	"copy_rows":     reflect.TypeFor[CopyRows](),
	"restore_rows":  reflect.TypeFor[RestoreRows](),
	"only_read":     reflect.TypeFor[OnlyRead](),
	"scan_indexed":  reflect.TypeFor[ScanIndexed](),
	"remove_rows":   reflect.TypeFor[RemoveRows](),
	"remove_copied": reflect.TypeFor[RemoveCopied](),
	"apply_changes": reflect.TypeFor[ApplyChanges](),
	"undo_load":     reflect.TypeFor[UndoLoad](),
	"apply_draft":   reflect.TypeFor[ApplyDraft](),
}

// ReadFiles turns the pieces of files that the task lists into rows.
type ReadFiles struct{ wholeRows }

// Host lets any node read a file.
func (ReadFiles) Host(Task) (int, bool) { return 0, false }

// ScanIndexed is the task of an index build. It makes the new indexes' entries for the rows of one shard.
type ScanIndexed struct {
	perShard
	// Keys are the rows of one slice.
	Keys KeyRange `cbor:",omitzero"`
	// Version is the slice's. It keeps the outputs of a slice that is read again apart from those of the first try.
	Version mvcc.Timestamp `cbor:",omitempty"`
	// Recounts has the rows counted again by other means. A slice leaves that to its build's check.
	Recounts bool `cbor:",omitempty"`
}

// Fills lists the indexes that are being built.
func (ScanIndexed) Fills(t *schema.Table) []int {
	return indexesWhere(t, func(index schema.Index) bool { return index.WriteOnly })
}

// RemoveRows makes deletions for the rows of one shard that meet Recipe.Removes.
type RemoveRows struct {
	wholeRows
	perShard
}

// ApplyDraft compares the draft of one shard with its stored rows. It makes the unique entries of the rows that
// come, and deletions for those that they replace. If the recipe has a condition, it also does the work of RemoveRows.
type ApplyDraft struct {
	wholeRows
	perShard
	// GeneratedFrom, unless 0, is the first AUTO_INCREMENT value that the DraftPass made up.
	// All of the input's own are lower.
	GeneratedFrom uint64 `cbor:",omitempty"`
}

// wholeRows is part of the kinds that add or remove rows, and so touch every index.
type wholeRows struct{}

func (wholeRows) Fills(t *schema.Table) []int {
	return indexesWhere(t, func(schema.Index) bool { return true })
}

// perShard is part of the kinds that have one task for each shard.
type perShard struct{}

func (perShard) Host(task Task) (int, bool) { return task.ID % firstCorrection, true }

func indexesWhere(t *schema.Table, wanted func(schema.Index) bool) (positions []int) {
	for position, index := range t.Indexes {
		if wanted(index) {
			positions = append(positions, position)
		}
	}
	return positions
}

// AnyKind holds a Kind, or none, and encodes it together with its name.
type AnyKind struct{ Kind }

type namedKind struct {
	Name   string
	Fields cbor.RawMessage
}

// MarshalCBOR implements cbor.Marshaler.
func (k AnyKind) MarshalCBOR() ([]byte, error) {
	fields, err := wire.Marshal(k.Kind)
	if err != nil || k.Kind == nil {
		return fields, err
	}
	for name, kind := range kinds {
		if kind == reflect.TypeOf(k.Kind) {
			return wire.Marshal(namedKind{name, fields})
		}
	}
	return nil, fault.New(fault.Internal, "%T is not listed among the kinds of task", k.Kind)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (k *AnyKind) UnmarshalCBOR(encoded []byte) error {
	var named *namedKind
	if err := wire.Unmarshal(encoded, &named); err != nil || named == nil {
		return err
	}
	kind, known := kinds[named.Name]
	if !known {
		return fault.New(fault.Unsupported, "this release has no task of the kind %q", named.Name)
	}
	fields := reflect.New(kind)
	if err := wire.UnmarshalStrict(named.Fields, fields.Interface()); err != nil {
		return err
	}
	k.Kind = fields.Elem().Interface().(Kind)
	return nil
}

// KindOf returns the kind of one of the plan's tasks.
func (r *Recipe) KindOf(task Task) Kind {
	if task.IsCorrection() {
		return r.Correction.Kind
	}
	return r.Input.Kind
}

// Fills lists the positions of the indexes of t that the load must write.
func (r *Recipe) Fills(t *schema.Table) []int {
	if r.Input.Kind == nil {
		return r.Correction.Fills(t)
	}
	return r.Input.Fills(t)
}

// WritesRows reports whether the load adds or removes rows. If not, it only adds index entries for stored ones.
func (r *Recipe) WritesRows() bool {
	filled := r.Fills(r.Table)
	return len(filled) > 0 && filled[0] == 0
}

// Shuffled lists the positions of the indexes whose entries travel from workers to builders.
// A builder that gets rows derives from them the entries that lie on the same shard.
func (r *Recipe) Shuffled() (positions []int) {
	if r.Pass == DraftPass {
		return []int{0}
	}
	derivesLocal := r.WritesRows()
	for _, position := range r.Fills(r.Table) {
		if !derivesLocal || r.Table.Indexes[position].Unique {
			positions = append(positions, position)
		}
	}
	return positions
}
