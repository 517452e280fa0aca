package sqltext

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// FirstWord returns a text's first token that is no comment, in lower case, or "" if it has none. It does not copy a long text.
func FirstWord(text string) string {
	const longestKeyword = 32
	for t := range Tokens(text, sqlparser.ParserOptions{}) {
		if t.Kind != CommentToken && t.Text != ";" {
			return strings.ToLower(t.Text[:min(len(t.Text), longestKeyword)])
		}
	}
	return ""
}

// EndsTransaction reports whether a text's first statement is a COMMIT or ROLLBACK with keywords and comments alone.
func EndsTransaction(text string) bool {
	const mostWords = 7 // COMMIT WORK AND NO CHAIN NO RELEASE
	words := 0
	for t := range StatementTokens(text, sqlparser.ParserOptions{}) {
		switch {
		case t.Kind == CommentToken || t.Text == ";" && words > 0:
		case words == 0 && t.isAny("commit rollback") || words > 0 && words < mostWords && t.isAny("work and no chain release"):
			words++
		default:
			return false
		}
	}
	return words > 0
}

// QuotesWildcard reports whether a GRANT or REVOKE has a quoted * or an empty name after its ON. The engine's tree has a wildcard for either.
func QuotesWildcard(text string, options sqlparser.ParserOptions) bool {
	if word := FirstWord(text); word != "grant" && word != "revoke" {
		return false
	}
	var inLevel bool
	for t := range StatementTokens(text, options) {
		if inLevel = t.Is("on") || inLevel && !t.isAny("to from"); inLevel && t.Kind == NameToken && slices.Contains([]string{"", "*"}, strings.Trim(t.Text, t.Text[:1])) {
			return true
		}
	}
	return false
}

// MayRead reports whether a statement could read one of the columns: it names one, or takes all of a table's.
func MayRead(text string, options sqlparser.ParserOptions, columns string) bool {
	var last Token
	for t := range Tokens(text, options) {
		name := Token{Kind: WordToken, Text: strings.Trim(t.Text, "`\"")}
		if t.Text == "*" && last.Text != "(" || t.isAny("natural table") || name.isAny(columns) {
			return true
		}
		last = t
	}
	return false
}
