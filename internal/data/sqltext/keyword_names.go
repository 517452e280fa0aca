package sqltext

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// halfReserved are names to MySQL. The engine's grammar takes them for a column's in a query, but not for an alias or an index.
const halfReserved = "account attribute avg comment event execute file first format full identified next none off password process reload shutdown super view"

// QuoteKeywordNames quotes the words of a text's first statement that stand where only a name can, and where the engine's grammar takes no keyword.
func QuoteKeywordNames(text string, options sqlparser.ParserOptions) string {
	var quoted strings.Builder
	var first, earlier, before, word Token
	copied := 0
	step := func(after Token) {
		if word.Kind == WordToken && word.Text[0] >= 'A' && isNamePlace(first, earlier, before, word, after) {
			quoted.WriteString(text[copied:word.At] + "`" + word.Text + "`")
			copied, word.Kind = word.At+len(word.Text), NameToken
		}
		earlier, before, word = before, word, after
	}
	for t := range StatementTokens(text, options) {
		if t.Kind == CommentToken || t.Text == ";" {
			continue
		} else if first.Text == "" {
			first = t
		}
		step(t)
	}
	step(Token{})
	return quoted.String() + text[copied:]
}

func isNamePlace(first, earlier, before, word, after Token) bool {
	ends, alters := after.Text == "" || after.Text == ",", first.Is("alter")
	switch {
	case alters && before.Is("change"):
		return !word.Is("column")
	case alters && (before.Is("column") && earlier.Is("change") || before.Is("after") && ends):
		return true
	case before.Is("constraint"):
		return after.isAny("unique primary check")
	case first.isAny("savepoint release rollback"):
		return before.isAny("savepoint to") && ends
	case !word.isAny(halfReserved):
		return false
	case before.isAny("key unique"): // which a column's COMMENT or FIRST may follow
		return after.Text == "("
	case before.Is("as"):
		return after.Text != "("
	}
	return after.Text == "." || before.Is("index") || before.Text == "(" && earlier.Is("index") ||
		alters && (before.isAny("alter column") && after.isAny("set drop") || before.Is("to") && ends)
}
