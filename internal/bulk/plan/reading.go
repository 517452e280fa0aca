package plan

import (
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
)

// Reading stands for all that decides which primary keys the rows of a given input get. Tables store it.
// A table with no key may be a stage for one that has, so there it covers every column.
// It is 0 if the input does not decide them. A typed input has instants, which a text column spells in the session's zone.
func (r *Recipe) Reading(typed bool) (uint64, error) {
	columns := r.Table.Indexes[0].Columns
	if _, keyless := r.Table.RowIDColumn(); keyless {
		columns = r.Table.Visible
		if slices.ContainsFunc(namesOf(r.Table, columns), r.Transform.Varies) {
			return 0, nil
		}
	} else if !r.GivesKeys(false) {
		return 0, nil
	}
	return r.reading(FollowedRules(r.Rules), typed, columns, r.definitionsBehind(namesOf(r.Table, columns)...))
}

// FormerReading is the Reading of 0.6, which knew columns only by their names.
func (r *Recipe) FormerReading(typed bool) (uint64, error) {
	return r.reading(formerRules, typed, r.Table.IdentifyingColumns(), nil)
}

// FormerReadingHolds reports whether no migration can have changed the keys that a FormerReading gives.
func (r *Recipe) FormerReadingHolds() bool {
	mayHaveChanged := func(position int) bool {
		c := r.Table.Columns[position]
		shifted := r.Options.Dialect.NoHeader && (r.Table.FirstID() != r.Table.ID ||
			slices.ContainsFunc(r.Table.Columns[:position], func(c schema.Column) bool { return c.Dropped }))
		return shifted || c.Type.Kind != schema.Int && c.Type.Kind != schema.Date || c.Default != ""
	}
	return r.Table.Generation == 1 && r.Table.FirstID() == r.Table.ID ||
		len(r.keyAssignments()) == 0 && !slices.ContainsFunc(r.Table.Indexes[0].Columns, mayHaveChanged)
}

func (r *Recipe) reading(rules int, typed bool, columns []int, definitions []any) (uint64, error) {
	dialect := r.Options.Dialect
	dialect.IgnoreUnknownColumns = false
	settings := map[string]any{"rules": rules, "dialect": dialect, "zero id": r.KeepZeroID}
	// A column that is added at the end changes no key. A list of columns may, and so may columns that have moved.
	if !slices.Equal(r.Columns, r.Table.Writable()) || !slices.IsSorted(r.Columns) {
		settings["columns"] = r.Columns
	}
	if definitions != nil {
		settings["definitions"] = definitions
	}
	for _, position := range columns {
		settings["key "+strings.ToLower(r.Table.Columns[position].Name)] = true
		kind := r.Table.Columns[position].Type.Kind
		if kind.HasDate() || kind == schema.Text && typed {
			settings["zone"], settings["dates"] = r.TimeZone, r.Options.DateFormat
		} else if kind != schema.Text {
			settings["decimals"] = r.Options.DecimalSeparator
		}
	}
	if r.Transform != nil && r.Transform.List != nil {
		settings["list"] = r.Transform.List
	}
	if assignments, _ := r.Transform.Behind(namesOf(r.Table, columns)...); len(assignments) > 0 { // an expression may depend on any setting
		settings["set"], settings["connection"] = assignments, r.Connection
		settings["zone"], settings["dates"], settings["decimals"] = r.TimeZone, r.Options.DateFormat, r.Options.DecimalSeparator
	}
	var ordered []any
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		ordered = append(ordered, name, settings[name])
	}
	encoded, err := wire.Marshal(ordered)
	return xxh3.Hash(encoded), err
}

// definitionsBehind describes the named columns, and those that SET makes them of. It leaves out only what is known
// to change no value, so a new field counts by itself.
func (r *Recipe) definitionsBehind(names ...string) (definitions []any) {
	_, reads := r.Transform.Behind(names...)
	for _, name := range reads {
		position, isColumn := r.Table.Column(name)
		if !isColumn {
			continue
		}
		c := r.Table.Columns[position]
		c.Name, c.Comment, c.Backfill, c.Nullable, c.AutoIncrement = strings.ToLower(c.Name), "", nil, false, false
		if c.Type.Labels, c.Type.Precision = nil, 0; c.Type.Kind == schema.Int {
			c.Type = schema.Type{Kind: schema.Int}
		}
		definitions = append(definitions, c)
		if r.Options.Dialect.NoHeader { // the column takes another field once an earlier one is dropped
			definitions = append(definitions, slices.Index(r.Columns, position))
		}
	}
	return definitions
}

// keyAssignments returns the part of SET that the primary key depends on.
func (r *Recipe) keyAssignments() []convert.Assignment {
	var names []string
	for _, position := range r.Table.Indexes[0].Columns {
		names = append(names, r.Table.Columns[position].Name)
	}
	assignments, _ := r.Transform.Behind(names...)
	return assignments
}

// Filter stands for all that decides which rows of a given input WHERE keeps. It is 0 with no WHERE. Tables store it.
func (r *Recipe) Filter() (uint64, error) { return r.filter(true) }

// FormerFilter is the Filter of 0.6.
func (r *Recipe) FormerFilter() (uint64, error) { return r.filter(false) }

func (r *Recipe) filter(withDefinitions bool) (uint64, error) {
	if r.Transform == nil || r.Transform.Where == nil {
		return 0, nil
	}
	where := r.Transform.Where
	assignments, _ := r.Transform.Behind(where.Reads...)
	settings := []any{where, assignments, r.Transform.List, r.TimeZone, r.Connection, r.Options.Dialect, r.Options.DateFormat, r.Options.DecimalSeparator}
	if withDefinitions {
		settings = append(settings, r.definitionsBehind(where.Reads...))
	}
	if where.Volatile || slices.ContainsFunc(assignments, func(a convert.Assignment) bool { return a.Value.Volatile }) {
		settings = append(settings, r.Origin) // no other job keeps the same rows
	}
	encoded, err := wire.Marshal(settings)
	return xxh3.Hash(encoded), err
}

// CopiesKeys reports whether a copy makes its primary keys of the very values that its source's Readings cover.
func (r *Recipe) CopiesKeys(from *CopyRows) bool {
	_, keyless := from.Table.RowIDColumn()
	for _, position := range r.Table.Indexes[0].Columns {
		i := slices.Index(r.Columns, position)
		if i < 0 || r.Table.Columns[position].Generated != nil {
			return false
		}
		was := from.Table.Columns[from.Columns[i]]
		covered := slices.Contains(from.Table.Indexes[0].Columns, from.Columns[i]) ||
			keyless && !was.AutoIncrement && was.Generated == nil && (was.Default == "" || sqlexpr.IsConstant(was.Default))
		if !covered || !r.Table.Columns[position].Type.CopiesWhole(was.Type) {
			return false
		}
	}
	return len(r.keyAssignments()) == 0
}

// KeySources returns the positions of the source's columns that a copy's primary keys depend on.
func (r *Recipe) KeySources(from *CopyRows) (positions []int) {
	columns := slices.Clone(r.Table.Indexes[0].Columns)
	for i := 0; i < len(columns); i++ {
		if generated := r.Table.Columns[columns[i]].Generated; generated != nil {
			columns = append(columns, generated.Columns...)
		}
	}
	_, reads := r.Transform.Behind(namesOf(r.Table, columns)...)
	for _, name := range reads {
		position, found := from.Table.Column(strings.TrimPrefix(name, convert.InputPrefix))
		if found && slices.Contains(from.Columns, position) && !r.Transform.Replaces(name) {
			positions = append(positions, position)
		}
	}
	return positions
}
