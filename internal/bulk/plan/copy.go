package plan

import (
	"maps"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// CopyRows is the task of IMPORT INTO ... FROM TABLE. It converts the rows of one shard of the source.
type CopyRows struct {
	wholeRows
	perShard
	// Table is as it was at the snapshot At.
	Table *schema.Table
	At    mvcc.Timestamp
	// Columns has the position in Table of each of the recipe's fields.
	Columns []int
	// Where picks the rows of a statement, and is nil for an import. Updates is set if that writes them back in their place.
	Where   *schema.Condition `cbor:",omitempty"`
	Updates bool              `cbor:",omitempty"`
	// Spares is the replace_where of a table's copy into itself. The later rows that it leaves in place are not copied.
	Spares *schema.Condition `cbor:",omitempty" since:"8"`
	// Rewrites picks the rows of a rewrite's pass instead. Where then only says which of them a backfill updates.
	Rewrites *RewritePass `cbor:",omitempty"`
}

// Backfills reports whether the copy is a pass of a rewrite that runs an UPDATE.
func (s CopyRows) Backfills() bool { return s.Rewrites != nil && s.Updates }

// Imports reports whether the copy is FROM TABLE.
func (s CopyRows) Imports() bool { return s.Where == nil && s.Rewrites == nil }

// KeepsRows reports whether its rows stay those of the source. An INSERT makes new ones.
func (s CopyRows) KeepsRows() bool { return s.Where == nil || s.Updates }

// copyOptions are those that do not speak of files.
var copyOptions = []string{
	"detached", "dry_run", "ignore_unknown_columns", "label", "max_bad_rows", "on_duplicate", "reload", "replace_where", "reused_names",
}

// CheckCopyOptions refuses those that mean nothing for a table.
func CheckCopyOptions(given map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(given)) {
		if !slices.Contains(copyOptions, name) {
			return fault.New(fault.BadInput, "option %s is for files, and FROM TABLE reads none", name)
		}
	}
	return nil
}

// Copy plans the reading of another table. CopyFrom must follow, once the snapshot is known.
func Copy(recipe Recipe) *Plan {
	recipe.MaxFiles = unknownSizeFiles
	recipe.Input.Kind = CopyRows{}
	return &Plan{Format: formatVersion, Recipe: recipe, Generation: recipe.Table.Generation}
}

// CopyFrom gives the plan a task for each shard of the source, which may have another number of them than the target.
func (p *Plan) CopyFrom(spec Spec, source *schema.Table, at mvcc.Timestamp) error {
	p.Tasks = shardTasks(spec.From.String(), source.Shards)
	return p.ReadFrom(spec, source, at)
}

// ReadFrom matches the columns of a table by name, under the rules of a file's header.
func (r *Recipe) ReadFrom(spec Spec, source *schema.Table, at mvcc.Timestamp) (err error) {
	if spec.Selects != nil {
		return r.selectFrom(spec, source, at)
	}
	if r.Columns, err = mapColumns(r.Table, spec.Columns); err != nil {
		return err
	}
	if source.ID == r.Table.ID && r.Options.OnDuplicate != "" {
		return fault.New(fault.BadInput, "a table cannot be its own source under on_duplicate: that would undo the writes made meanwhile")
	}
	listed := len(spec.Columns) > 0
	for _, position := range source.Visible {
		name := source.Columns[position].Name
		isInput := len(r.Transform.Readers(convert.InputPrefix+name)) > 0
		if _, known := r.Table.Column(name); !known && !listed && !isInput && !r.Options.Dialect.IgnoreUnknownColumns {
			return fault.New(fault.BadInput, "table %s has no column %s, which %s has: list the columns to copy, or give ignore_unknown_columns",
				r.Table.Name, name, source.Name).WithCode(1054)
		}
	}
	fields := r.fields()
	for i, column := range r.Target().Columns {
		_, found := source.Column(column.Name)
		switch {
		case found:
		case listed && !column.Computed || column.Input:
			return fault.New(fault.BadInput, "table %s has no column %s", source.Name, column.Name).WithCode(1054)
		case column.Required:
			return fault.New(fault.BadInput, "table %s has no column %s, which is in a unique key of %s: list the columns to copy if it is to get its default",
				source.Name, column.Name, r.Table.Name).WithCode(1054)
		default:
			r.Columns = slices.DeleteFunc(slices.Clone(r.Columns), func(position int) bool { return position == fields[i].position })
		}
	}
	from := CopyRows{Table: source, At: at}
	if source.ID == r.Table.ID {
		from.Spares = r.Removes
	}
	for _, f := range r.fields() {
		position, _ := source.Column(f.name)
		from.Columns = append(from.Columns, position)
	}
	if len(from.Columns) == 0 {
		return fault.New(fault.BadInput, "tables %s and %s have no column in common", r.Table.Name, source.Name)
	}
	r.Input.Kind = from
	_, err = r.Converter()
	return err
}

// Source returns the table that a copy reads, or nil for any other job.
func (r *Recipe) Source() *CopyRows {
	if source, ok := r.Input.Kind.(CopyRows); ok {
		return &source
	}
	return nil
}

// Copier turns the source's values into rows, with a Converter of the recipe's.
func (s CopyRows) Copier(converter *convert.Converter) *convert.Copier {
	types := make([]schema.Type, len(s.Columns))
	for i, position := range s.Columns {
		types[i] = s.Table.Columns[position].Type
	}
	return convert.NewCopier(converter, types)
}

// Needed marks the columns that are read: those to copy, the primary key, and any provenance that is kept.
func (s CopyRows) Needed() []bool {
	needed := make([]bool, len(s.Table.Columns))
	for _, position := range slices.Concat(s.Columns, s.Table.Indexes[0].Columns) {
		needed[position] = true
	}
	for position := range needed {
		needed[position] = needed[position] || s.KeepsRows() && s.Table.IsProvenance(position)
	}
	return needed
}
