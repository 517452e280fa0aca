package plan

import (
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/data/schema"
)

// Reading stands for all that decides which primary keys the rows of a given input get. Tables store it.
// It is 0 if the input does not decide them. A typed input has instants, which a text column spells in the session's zone.
func (r *Recipe) Reading(typed bool) (uint64, error) {
	if !r.GivesKeys(false) {
		return 0, nil
	}
	columns := r.Table.Indexes[0].Columns
	rules, definitions := FollowedRules(r.Rules), r.definitionsBehind(namesOf(r.Table, columns)...)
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
		column := r.Table.Columns[position]
		name, kind := strings.ToLower(column.Name), column.Type.Kind
		settings["key "+name] = true
		if labels := column.Type.Labels; len(labels) > 0 { // a key has a label's number, so their order decides it
			settings["labels "+name] = labels
		}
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

// Filters stand for all that decides which rows of a given input WHERE keeps: the first as tables store it now, and any
// other as 0.6 did. The first is 0 with no WHERE.
func (r *Recipe) Filters() ([]uint64, error) {
	current, err := r.filter(true)
	if err != nil {
		return nil, err
	}
	former, err := r.filter(false)
	return []uint64{current, former}, err
}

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
