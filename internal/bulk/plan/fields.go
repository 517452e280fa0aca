package plan

import (
	"slices"
	"strings"

	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
)

// field is a value that an import takes from each row of its input.
type field struct {
	name string
	// position is that of the column that it fills, or convert.NoColumn if it is only for SET and WHERE.
	position int
	// folderOnly is set if a file with no header has no place for it.
	folderOnly bool
	// isInput is set if SET or WHERE reads it.
	isInput bool
}

// fields lists them in the order of a file with no header. There a column list only names
// the file's own fields, so the columns that it leaves out follow, for folders to fill.
func (r *Recipe) fields() (fields []field) {
	for _, position := range r.Columns {
		fields = append(fields, field{name: r.Table.Columns[position].Name, position: position})
	}
	noHeader := r.Options.Dialect.NoHeader
	if noHeader {
		for at, name := range r.listedInputs {
			fields = slices.Insert(fields, at, field{name: name, position: convert.NoColumn})
		}
		for _, position := range r.Table.Writable() {
			if !slices.Contains(r.Columns, position) {
				fields = append(fields, field{name: r.Table.Columns[position].Name, position: position, folderOnly: true})
			}
		}
	}
	for _, e := range r.Transform.Expressions() {
		for _, read := range e.Reads {
			name, isInput := strings.CutPrefix(read, convert.InputPrefix)
			if at := fieldNamed(fields, name); isInput && at >= 0 {
				fields[at].isInput = true
			} else if isInput {
				fields = append(fields, field{name: name, position: convert.NoColumn, folderOnly: noHeader, isInput: true})
			}
		}
	}
	return fields
}

// listedInputs yields the inputs of the column list, with their places in it.
func (r *Recipe) listedInputs(yield func(at int, name string) bool) {
	if r.Transform == nil {
		return
	}
	for at, listed := range r.Transform.List {
		if name, isInput := strings.CutPrefix(listed, convert.InputPrefix); isInput && !yield(at, name) {
			return
		}
	}
}

// fieldNamed prefers an input of the column list to a column of the same name. It returns -1 if there is neither.
func fieldNamed(fields []field, name string) int {
	found := -1
	for at, f := range fields {
		if strings.EqualFold(f.name, name) && (found < 0 || f.position == convert.NoColumn) {
			found = at
		}
	}
	return found
}

// inputs returns where each field goes, and those that SET and WHERE read. A file's are text, and a table's keep their types.
// Readers spell some values for their column, as they do a JSON string for a JSON column. So each column that
// takes a file's field has its own view of that, and so have the expressions.
func (r *Recipe) inputs() (positions []int, inputs []convert.Input, views []format.View) {
	fields, from := r.fields(), r.Source()
	for i, f := range fields {
		positions = append(positions, f.position)
		if !f.isInput {
			continue
		}
		viewFor := func(position int) int {
			if from != nil || position == r.storedIn(f) {
				return i
			}
			views = append(views, format.View{Of: i, TargetColumn: r.targetColumn(f, position)})
			return len(fields) + len(views) - 1
		}
		input := convert.Input{Name: convert.InputPrefix + f.name, Field: i, Type: convert.TextInput, Taken: map[int]int{}}
		for _, position := range r.takers(f) {
			input.Taken[position] = viewFor(position)
		}
		var own schema.Kind
		if r.loads(f) {
			own = r.Table.Columns[f.position].Type.Kind
		}
		switch {
		case from != nil:
			input.Type = from.Table.Columns[from.Columns[i]].Type
		case own == schema.Binary:
			input.Type = convert.BinaryInput
		case own == schema.Text, own == schema.Time: // the one is spelt alike, and the other shows that a count is a duration
		case slices.ContainsFunc(r.Transform.Readers(input.Name), func(e convert.Expression) bool { return !e.IsInput }):
			input.Field = viewFor(convert.NoColumn)
		}
		inputs = append(inputs, input)
	}
	return positions, inputs, views
}

// loads reports whether a field fills the column of its own name.
func (r *Recipe) loads(f field) bool { return f.position != convert.NoColumn && !r.computes(f) }

// takers lists the columns to which SET may give a field as it is.
func (r *Recipe) takers(f field) (positions []int) {
	if !f.isInput {
		return nil
	}
	for _, a := range r.Transform.Set {
		if position, ok := r.Table.Column(a.Column); ok && a.Takes(convert.InputPrefix+f.name, r.Table.Columns[position].Type.Kind) {
			positions = append(positions, position)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(positions)))
}

// storedIn returns the position of the column that a field is spelt for, or convert.NoColumn.
func (r *Recipe) storedIn(f field) int {
	if r.loads(f) {
		return f.position
	}
	return append(r.takers(f), convert.NoColumn)[0]
}

// computes reports whether a field's column gets another value in its place.
func (r *Recipe) computes(f field) bool {
	return r.Transform.Replaces(f.name) || r.Table.Columns[f.position].Generated != nil
}

// Target tells the file readers which columns to look for. A unique key's column
// is required, since without it every row would get NULL there, which never collides.
func (r *Recipe) Target() format.Target {
	target := format.Target{Known: namesOf(r.Table, r.Table.Visible), Lake: r.Lake, Listed: r.Listed}
	if r.Source() == nil {
		_, _, target.Views = r.inputs()
	}
	for _, name := range r.listedInputs {
		target.Known = append(target.Known, name)
	}
	_, behindKey := r.Transform.Behind(namesOf(r.Table, r.Table.Indexes[0].Columns)...)
	for slot, f := range r.fields() {
		if isAmong(behindKey, f.name) {
			target.KeyFields = append(target.KeyFields, slot)
		}
		column := r.targetColumn(f, r.storedIn(f))
		column.Input, column.Computed = f.isInput, !f.isInput && f.position != convert.NoColumn && r.computes(f)
		if f.isInput {
			column.Expressions, column.FeedsInteger = r.expressionsReaching(f), r.feedsInteger(f)
		}
		target.Columns = append(target.Columns, column)
	}
	return target
}

// expressionsReaching joins the texts of those that read an input, or a column that SET has made from it.
func (r *Recipe) expressionsReaching(f field) (texts string) {
	for _, e := range r.Transform.Expressions() {
		_, reads := r.Transform.Behind(e.Reads...)
		if slices.ContainsFunc(reads, func(name string) bool { return strings.EqualFold(name, convert.InputPrefix+f.name) }) {
			texts += e.Text
		}
	}
	return texts
}

// feedsInteger reports whether SET computes the integer column of an input's own name from it.
func (r *Recipe) feedsInteger(f field) bool {
	return f.position != convert.NoColumn && r.Table.Columns[f.position].Type.Kind == schema.Int
}

func (r *Recipe) targetColumn(f field, position int) format.TargetColumn {
	if position == convert.NoColumn {
		return format.TargetColumn{Name: f.name, FolderOnly: f.folderOnly, Kind: schema.Text, Nullable: true}
	}
	column := r.Table.Columns[position]
	keyed := slices.ContainsFunc(r.Table.Indexes, func(index schema.Index) bool {
		return index.Unique && !index.WriteOnly && (index.ID == schema.PrimaryID || !r.Merges()) && slices.Contains(index.Columns, position)
	})
	// Otherwise an expression says what becomes of a missing value.
	alone := position == f.position && r.loads(f) || slices.ContainsFunc(r.Transform.Set, func(a convert.Assignment) bool {
		return a.Value.IsInput && strings.EqualFold(a.Column, column.Name)
	})
	return format.TargetColumn{
		Name: f.name, FolderOnly: f.folderOnly, Required: alone && keyed && !column.AutoIncrement && !f.folderOnly,
		Nullable: column.Nullable || !alone, HasDefault: alone && !r.Merges() && column.Default != "" && !strings.EqualFold(column.Default, "NULL"),
		JSON: column.Type.Kind == schema.JSON, Binary: column.Type.Kind == schema.Binary, Kind: column.Type.Kind, Length: column.Type.Length,
	}
}

// fills reports whether a column's value follows from the bytes of the input alone.
func (r *Recipe) fills(position int) bool {
	name := r.Table.Columns[position].Name
	if !r.Transform.Assigns(name) {
		return slices.Contains(r.Columns, position) && r.Table.Columns[position].Generated == nil
	}
	assignments, reads := r.Transform.Behind(name)
	return !r.Transform.Varies(name) && !slices.ContainsFunc(reads, func(read string) bool {
		other, isColumn := r.Table.Column(read)
		setsDefault := func(a convert.Assignment) bool { return a.Value.Text == "" && strings.EqualFold(a.Column, read) }
		if !isColumn || r.Transform.Replaces(read) && !slices.ContainsFunc(assignments, setsDefault) {
			return false
		}
		byDefault := r.Table.Columns[other].Default
		return byDefault != "" && !sqlexpr.IsConstant(byDefault) // it may be the clock or chance
	})
}
