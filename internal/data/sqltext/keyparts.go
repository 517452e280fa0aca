package sqltext

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// EncloseKeyParts doubles the parentheses around each expression of an index or a generated column, in a text's first statement.
// The engine's parser takes a comparison or a condition there only in a second pair.
func EncloseKeyParts(text string, options sqlparser.ParserOptions) string {
	var enclosed strings.Builder
	var last Token
	var copied, depth, listDepth, doubledDepth int
	var awaitsList bool
	for t := range StatementTokens(text, options) {
		doubles := false
		switch {
		case t.Kind == CommentToken:
			continue
		case last.Text == "" && !t.isAny("create alter"):
			return text
		case t.isAny("key index unique") && listDepth == 0:
			awaitsList = true
		case t.Text == ",":
			awaitsList = false
		case t.Text == "(" && awaitsList:
			depth++
			awaitsList, listDepth = false, depth
		case t.Text == "(":
			isPart := listDepth > 0 && depth == listDepth && (last.Text == "(" || last.Text == ",")
			depth++
			if doubledDepth == 0 && (isPart || last.Is("as")) {
				doubles, doubledDepth = true, depth
			}
		case t.Text == ")":
			if depth == doubledDepth {
				doubles, doubledDepth = true, 0
			}
			depth--
			if depth < listDepth {
				listDepth = 0
			}
		}
		if doubles {
			enclosed.WriteString(text[copied:t.At] + t.Text)
			copied = t.At
		}
		last = t
	}
	return enclosed.String() + text[copied:]
}
