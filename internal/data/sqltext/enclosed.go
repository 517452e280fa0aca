package sqltext

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

// OpenQuery blanks the parentheses around a text's first statement, where the engine's grammar takes none.
// Everything else keeps its place.
func OpenQuery(text string, options sqlparser.ParserOptions) (string, error) {
	const deepest = 64 // each pair takes a pass
	for range deepest {
		from, to, err := outerParentheses(text, options)
		if to == 0 {
			return text, err
		}
		text = text[:from] + " " + text[from+1:to] + " " + text[to+1:]
	}
	return text, nil
}

// outerParentheses finds the pair that holds a whole query. Without one, to is 0.
func outerParentheses(text string, options sqlparser.ParserOptions) (from, to int, _ error) {
	depth, isQuery := 0, false
	for t := range StatementTokens(text, options) {
		switch {
		case t.Kind == CommentToken || t.Text == ";":
		case to > 0 && t.isAny("order limit"):
			return 0, 0, fault.NotSupported("ORDER BY or LIMIT after the parentheses around a whole query (put it inside them)")
		case to > 0:
			return 0, 0, nil
		case t.Text == "(":
			if depth++; depth == 1 {
				from = t.At
			}
		case !isQuery:
			if isQuery = depth > 0 && t.isAny("select with"); !isQuery {
				return 0, 0, nil
			}
		case t.Text == ")":
			if depth--; depth == 0 {
				to = t.At
			}
		}
	}
	return from, to, nil
}
