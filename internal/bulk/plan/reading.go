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
// A typed input has instants, which a text column spells in the session's zone.
func (r *Recipe) Reading(typed bool) (uint64, error) {
	dialect := r.Options.Dialect
	dialect.IgnoreUnknownColumns = false
	settings := map[string]any{"rules": FollowedRules(r.Rules), "dialect": dialect, "zero id": r.KeepZeroID}
	// A column that is added at the end changes no key. A list of columns may, and so may columns that have moved.
	if !slices.Equal(r.Columns, r.Table.Writable()) || !slices.IsSorted(r.Columns) {
		settings["columns"] = r.Columns
	}
	for _, position := range r.Table.Indexes[0].Columns {
		settings["key "+strings.ToLower(r.Table.Columns[position].Name)] = keyForm(r.Table.Columns[position])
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
	if assignments := r.keyAssignments(); len(assignments) > 0 { // an expression may depend on any setting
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

// keyForm is all of a column's definition but what is known to change no value, so a new field counts by itself.
func keyForm(c schema.Column) any {
	if (c.Type.Kind == schema.Int || c.Type.Kind == schema.Date) && c.Default == "" && c.Generated == nil {
		return true // as 0.6 recorded any column. No widening gives these other values.
	}
	c.Name, c.Comment, c.Backfill, c.Type.Labels = "", "", nil, nil
	if c.Type.Kind == schema.Text || !c.Type.Fixed {
		c.Type.Length, c.Type.Precision = 0, 0
	}
	return c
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
func (r *Recipe) Filter() (uint64, error) {
	if r.Transform == nil || r.Transform.Where == nil {
		return 0, nil
	}
	where := r.Transform.Where
	assignments, _ := r.Transform.Behind(where.Reads...)
	settings := []any{where, assignments, r.Transform.List, r.TimeZone, r.Connection, r.Options.Dialect, r.Options.DateFormat, r.Options.DecimalSeparator}
	if where.Volatile || slices.ContainsFunc(assignments, func(a convert.Assignment) bool { return a.Value.Volatile }) {
		settings = append(settings, r.Origin) // no other job keeps the same rows
	}
	encoded, err := wire.Marshal(settings)
	return xxh3.Hash(encoded), err
}

// CopiesKeys reports whether a copy gives its rows the very keys by which its source knows them.
func (r *Recipe) CopiesKeys(from *CopyRows) bool {
	for _, position := range r.Table.Indexes[0].Columns {
		i := slices.Index(r.Columns, position)
		if i < 0 || r.Table.Columns[position].Generated != nil || !slices.Contains(from.Table.Indexes[0].Columns, from.Columns[i]) {
			return false
		}
		was, is := from.Table.Columns[from.Columns[i]].Type, r.Table.Columns[position].Type
		if !is.CopiesWhole(was) {
			return false
		}
	}
	return len(r.keyAssignments()) == 0
}
