package plan

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/schema"
)

// Readings stand for all that decides which primary keys the rows of a given input get: the first as tables store it now,
// and the other as releases up to 0.8 did, which took in more. They are 0 if the input does not decide the keys.
// A typed input has instants, which a text column spells in the session's zone. The former is also 0 if those releases
// made other keys of these files: reread is as in Totals.
func (r *Recipe) Readings(typed bool, reread []format.Usage) (current, former uint64, _ error) {
	if !r.GivesKeys(false) {
		return 0, 0, nil
	}
	columns := r.Table.Indexes[0].Columns
	rules, definitions := r.rulesOfKeys(), r.definitionsBehind(namesOf(r.Table, columns)...)
	dialect := r.Options.Dialect
	dialect.IgnoreUnknownColumns = false
	settings := map[string]any{"rules": rules, "dialect": dialect, "zero id": r.KeepZeroID}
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
	formerly := maps.Clone(settings)
	if !slices.Equal(r.Columns, r.Table.Writable()) || !slices.IsSorted(r.Columns) {
		formerly["columns"] = r.Columns
	}
	assignments, reads := r.Transform.Behind(namesOf(r.Table, columns)...)
	if ahead := r.columnsUpTo(reads); dialect.NoHeader && (!slices.Equal(ahead, r.Table.Writable()[:len(ahead)]) || !slices.IsSorted(ahead)) {
		settings["columns"] = ahead
	}
	if r.Transform != nil && r.Transform.List != nil {
		if formerly["list"] = r.Transform.List; dialect.NoHeader {
			settings["list"] = r.listUpTo(reads)
		}
	}
	if len(assignments) > 0 {
		for _, s := range []map[string]any{settings, formerly} {
			s["set"], s["connection"] = assignments, r.Connection
			s["zone"], s["dates"], s["decimals"] = r.TimeZone, r.Options.DateFormat, r.Options.DecimalSeparator
		}
		settings["zone"], settings["connection"] = r.sessionBehind(reads, assignments)
	}
	mayDiffer, differs := r.keysDiffer(reread)
	if mayDiffer {
		settings["rules"] = max(rules, Rules.At(8))
	}
	current, err := hashOfSettings(settings)
	if differs {
		return current, 0, err
	}
	former, formerErr := hashOfSettings(formerly)
	return current, former, cmp.Or(err, formerErr)
}

func hashOfSettings(settings map[string]any) (uint64, error) {
	var ordered []any
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		ordered = append(ordered, name, settings[name])
	}
	return hashOf(ordered)
}

func hashOf(value any) (uint64, error) {
	encoded, err := wire.Marshal(value)
	return xxh3.Hash(encoded), err
}

func isAmong(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool {
		return strings.EqualFold(name, strings.TrimPrefix(other, convert.InputPrefix))
	})
}

// columnsUpTo ends with the last of the named ones. With no header, only those decide which fields the named ones take.
func (r *Recipe) columnsUpTo(names []string) []int {
	columns := r.Columns
	for len(columns) > 0 && !isAmong(names, r.Table.Columns[columns[len(columns)-1]].Name) {
		columns = columns[:len(columns)-1]
	}
	return columns
}

// listUpTo is columnsUpTo for a list with inputs.
func (r *Recipe) listUpTo(names []string) []string {
	list := r.Transform.List
	for len(list) > 0 && !isAmong(names, strings.TrimPrefix(list[len(list)-1], convert.InputPrefix)) {
		list = list[:len(list)-1]
	}
	return list
}

var (
	plainTokens = regexp.MustCompile("(?i)`[^`]*`|'[^'\\\\]*'|[-+*.,()<>=! ]|\\b(\\d+|and|or|not|in|between|is|null|true|false)\\b")
	word        = regexp.MustCompile(`\w+\(?`)
)

// isPlain reports whether an expression has only names, constants, sums and comparisons.
func isPlain(e convert.Expression) bool {
	withoutNames := word.ReplaceAllStringFunc(e.Text, func(w string) string {
		if isAmong(e.Reads, w) {
			return " "
		}
		return w
	})
	return plainTokens.ReplaceAllString(withoutNames, "") == ""
}

// sessionBehind returns the session's settings as far as some expressions, which read the named columns, may depend on them.
// A column's own collation decides how it compares, and numbers have no zone.
func (r *Recipe) sessionBehind(reads []string, assignments []convert.Assignment, more ...convert.Expression) (zone string, _ *schema.Connection) {
	for _, a := range assignments {
		more = append(more, a.Value)
	}
	if slices.ContainsFunc(more, func(e convert.Expression) bool { return !isPlain(e) }) {
		return r.TimeZone, r.Connection
	}
	for _, name := range reads {
		position, isColumn := r.Table.Column(name)
		if !isColumn {
			return r.TimeZone, r.Connection
		} else if kind := r.Table.Columns[position].Type.Kind; kind != schema.Int && kind != schema.Decimal {
			zone = r.TimeZone
		}
	}
	return zone, nil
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

// Filters stand for all that decides which rows of a given input WHERE keeps: the first as tables store it now, and the
// others as 0.8 and 0.6 did. The first is 0 with no WHERE.
func (r *Recipe) Filters() (filters []uint64, _ error) {
	if r.Transform == nil || r.Transform.Where == nil {
		return []uint64{0}, nil
	}
	where, options := r.Transform.Where, r.Options
	assignments, reads := r.Transform.Behind(where.Reads...)
	oldest := []any{where, assignments, r.Transform.List, r.TimeZone, r.Connection, options.Dialect, options.DateFormat, options.DecimalSeparator}
	definitions := r.definitionsBehind(where.Reads...)

	var list []string
	if options.Dialect.IgnoreUnknownColumns = false; options.Dialect.NoHeader {
		list = r.listUpTo(reads)
	}
	zone, connection := r.sessionBehind(reads, assignments, *where)
	current := []any{where, assignments, list, zone, connection, options.Dialect, options.DateFormat, options.DecimalSeparator, definitions}
	for _, settings := range [][]any{current, append(slices.Clip(oldest), definitions), oldest} {
		if where.Volatile || slices.ContainsFunc(assignments, func(a convert.Assignment) bool { return a.Value.Volatile }) {
			settings = append(settings, r.Origin) // no other job keeps the same rows
		}
		filter, err := hashOf(settings)
		if err != nil {
			return nil, err
		}
		filters = append(filters, filter)
	}
	return filters, nil
}
