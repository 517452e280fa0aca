package schema

import (
	"cmp"
	"slices"
	"strings"
)

// View is a named query. It knows its tables only by name, and so follows whichever have those names.
type View struct {
	Database, Name string
	// Query is the text, cut wherever it names the view's own database, so that a restore can give it another.
	// Every table in it has a database, and every star has been spelled out.
	Query []string
	// Local says that the query means the same without those names, in a session that uses that database.
	Local bool `cbor:",omitempty"`
	// Columns name the query's results. Listed says that its text alone might name them otherwise.
	Columns []string
	Listed  bool `cbor:",omitempty"`
	// Sources keep a column that a table gains or loses from changing what a name in the query stands for.
	Sources []ViewSource `cbor:",omitempty"`
	// Algorithm is UNDEFINED, MERGE or TEMPTABLE.
	Algorithm string
	Definer   Definer
	// Invoker is set if the query runs with its reader's privileges, and not with the definer's.
	Invoker bool `cbor:",omitempty"`
	// CharacterSet and Collation are those of the connection that made it. Its constants have that collation.
	CharacterSet, Collation string
}

// Definer names an account, which need not exist.
type Definer struct{ User, Host string }

// ViewSource is a table or a view that a view reads, with the columns that it had when that was made.
type ViewSource struct {
	// Database is empty for the view's own.
	Database string `cbor:",omitempty"`
	Name     string
	Columns  []string
}

// Text is the query for a session in any database.
func (v *View) Text() string {
	return strings.Join(v.Query, "`"+strings.ReplaceAll(v.Database, "`", "``")+"`.")
}

// TextIn is the query for a session that uses a database. A dump of it can then be loaded under another name.
func (v *View) TextIn(database string) string {
	if v.Local && strings.EqualFold(database, v.Database) {
		return strings.Join(v.Query, "")
	}
	return v.Text()
}

// ColumnsOf returns those that one of the query's tables had when the view was made.
func (v *View) ColumnsOf(database, table string) []string {
	for _, s := range v.Sources {
		if strings.EqualFold(cmp.Or(s.Database, v.Database), database) && strings.EqualFold(s.Name, table) {
			return s.Columns
		}
	}
	return nil
}

// Knows reports whether a column is among those.
func (v *View) Knows(database, table, column string) bool {
	return slices.ContainsFunc(v.ColumnsOf(database, table), func(known string) bool { return strings.EqualFold(known, column) })
}
