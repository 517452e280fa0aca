package backend

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// quoteColumns puts the columns of a CHECK in back quotes, by which Django finds them in information_schema. The parser reads it the same.
func (t *Table) quoteColumns(expression string) string {
	var quoted strings.Builder
	tokens, copied := sqlparser.NewStringTokenizer(expression), 0
	for kind, word := tokens.Scan(); kind != 0 && kind != sqlparser.LEX_ERROR; kind, word = tokens.Scan() {
		end := min(tokens.Position-1, len(expression)) // the tokenizer reads one byte ahead
		if _, isColumn := t.stored.Column(string(word)); kind != sqlparser.ID || !isColumn {
			continue
		}
		if before, bare := strings.CutSuffix(expression[copied:end], string(word)); bare && expression[end-1] != '`' && !strings.HasPrefix(expression[end:], "(") {
			quoted.WriteString(before + "`" + string(word) + "`")
			copied = end
		}
	}
	return quoted.String() + expression[copied:]
}
