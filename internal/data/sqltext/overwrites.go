package sqltext

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// MayOverwrite reports whether a text's first statement may remove or change stored rows, so that its place among the
// imports matters. It does not parse, and errs towards true.
func MayOverwrite(text string) bool {
	switch FirstWord(text) {
	case "delete", "update", "replace", "with", "execute":
		return true
	case "insert":
		return hasToken(text, func(t Token) bool { return t.Is("duplicate") })
	case "load":
		return hasToken(text, func(t Token) bool { return t.isAny("replace replace_where") })
	case "import":
		return hasToken(text, func(t Token) bool { return t.isAny("replace_where on_duplicate") })
	}
	return false
}

// ImportsInOrder reports whether an IMPORT has replace_where or on_duplicate = 'update', with which it waits for earlier ones.
func ImportsInOrder(text string) bool {
	return hasToken(text, func(t Token) bool {
		return t.Is("replace_where") || strings.EqualFold(strings.Trim(t.Text, `'"`), "update")
	})
}

func hasToken(text string, matches func(Token) bool) bool {
	for t := range StatementTokens(text, sqlparser.ParserOptions{}) {
		if matches(t) {
			return true
		}
	}
	return false
}
