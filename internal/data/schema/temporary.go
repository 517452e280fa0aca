package schema

import "strings"

// Each temporary table is alone in a database of its own, which no statement can name. So jobs, queues and the past
// treat it like any other table, and nothing that lists databases meets it. See journal/temporary-tables.md.

const temporaryPrefix, temporaryInfix = "temporary ", " in "

// TemporaryDatabase takes a token that is never used again, and the database that the table's session sees it in.
// It ends in a space, which no real database's name may.
func TemporaryDatabase(token, shown string) string {
	return temporaryPrefix + token + temporaryInfix + shown + " "
}

// IsTemporary reports whether a database's name is a TemporaryDatabase.
func IsTemporary(database string) bool {
	return len(database) > len(temporaryPrefix) && strings.HasSuffix(database, " ") && strings.EqualFold(database[:len(temporaryPrefix)], temporaryPrefix)
}

// ShownDatabase is the one that statements name the table by.
func (t *Table) ShownDatabase() string {
	if !IsTemporary(t.Database) {
		return t.Database
	}
	_, shown, _ := strings.Cut(t.Database, temporaryInfix)
	return strings.TrimSuffix(shown, " ")
}
