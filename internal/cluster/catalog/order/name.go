package order

import (
	"cmp"
	"slices"
	"strings"

	"bulkhead/internal/data/schema"
)

// Name is a table's full name, which matches whatever its case. With no Table it is
// a database, and with neither the whole cluster.
type Name struct{ Database, Table string }

func (n Name) String() string { return cmp.Or(n.Database, "*") + "." + cmp.Or(n.Table, "*") }

// Overlaps reports whether n shares a table with one of the names. A database shares all of its own.
func (n Name) Overlaps(names ...Name) bool {
	return slices.ContainsFunc(names, func(other Name) bool {
		return n == other || Fold(n.Database) == Fold(other.Database) && (n.Table == "" || other.Table == "" || Fold(n.Table) == Fold(other.Table))
	})
}

// Fold returns the spelling by which names of databases and tables are compared.
func Fold(name string) string { return strings.ToLower(name) }

// NameOf is the name that a table has.
func NameOf(t *schema.Table) Name { return Name{Database: t.Database, Table: t.Name} }
