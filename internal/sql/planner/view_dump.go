package planner

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltext"
)

// ForDump returns a view whose text would make the same view today. Its own text does not say which columns its tables
// had, so a table whose new column could take over a name is narrowed to the old ones.
func ForDump(v *schema.View, defined *catalog.View) *schema.View {
	text := sqltext.EscapeCarriageReturns(v.Text()) // the mysql client drops those before a line feed
	words := sqltext.BareNames(text)
	narrowed := func(names []string) []string {
		name := catalog.Name{Database: names[0], Table: names[1]}
		isNew := func(column string) bool { return !v.Knows(name.Database, name.Table, column) }
		mayTakeOver := func(column string) bool { return isNew(column) && (words[strings.ToLower(column)] || words["natural"]) }
		if columns := columnsOf(defined, name); slices.ContainsFunc(columns, mayTakeOver) {
			return slices.DeleteFunc(slices.Clone(columns), isNew)
		}
		return nil
	}
	places, isNarrowed := sqltext.References(text), false
	text = sqltext.Replace(text, places, func(n int, own string) string {
		r := places[n]
		if r.Kind == sqltext.StarReference || len(r.Names) < 2 || len(narrowed(r.Names)) == 0 {
			return own
		} else if r.Kind == sqltext.ColumnReference { // a derived table has no database
			return text[r.Rest:r.End]
		}
		isNarrowed = true
		var columns []string
		for _, column := range narrowed(r.Names) {
			columns = append(columns, sqlexpr.QuoteName(column))
		}
		derived := "(SELECT " + strings.Join(columns, ", ") + " FROM " + own + ")"
		if !beginsWithAlias(text[r.End:]) {
			derived += " AS " + sqlexpr.QuoteName(r.Names[1])
		}
		return derived
	})
	if isNarrowed { // a derived table takes none, and they change no answer
		text = sqltext.WithoutIndexHints(text)
	}
	dumped := *v
	dumped.Query = cutAtDatabase(text, v.Database)
	return &dumped
}

func columnsOf(defined *catalog.View, name catalog.Name) (columns []string) {
	if v, isView := defined.FindView(name); isView {
		return v.Columns
	} else if t, isTable := defined.Table(name.Database, name.Table); isTable {
		for _, position := range t.Visible {
			columns = append(columns, t.Columns[position].Name)
		}
	}
	return columns
}

// beginsWithAlias takes what follows a table's name.
func beginsWithAlias(rest string) bool {
	for t := range sqltext.Tokens(rest, ast.ParserOptions{}) {
		_, err := ast.Parse("SELECT 1 FROM (SELECT 1) " + t.Text)
		return t.Is("as") || err == nil && (t.Kind == sqltext.WordToken || t.Kind == sqltext.NameToken)
	}
	return false
}
