package sqlexpr

import (
	"cmp"
	"context"
	"strings"

	"bulkhead/internal/data/sqltext"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// queryOfCreate returns where the query of a CREATE TABLE ... SELECT begins, or 0 for any other statement.
func queryOfCreate(text string, options sqlparser.ParserOptions) int {
	count, depth, opened := 0, 0, 0
	var previous sqltext.Token
	for t := range sqltext.StatementTokens(text, options) {
		if t.Kind == sqltext.CommentToken {
			continue
		}
		count++
		switch {
		case count == 2 && t.Is("temporary"):
			count--
		case count == 1 && !t.Is("create"), count == 2 && !t.Is("table"):
			return 0
		case (t.Is("select") || t.Is("with")) && previous.Text != "." && (depth == 0 || opened > 0):
			return cmp.Or(opened, t.At)
		case t.Text == "(":
			if depth++; depth == 1 {
				opened = t.At
			}
		case t.Text == ")":
			depth, opened = depth-1, 0
		default:
			opened = 0
		}
		previous = t
	}
	return 0
}

// parseCreateSelect reads the table and the query apart. The grammar allows only some queries there, and the checks
// of a definition would mistake a window's PARTITION BY. It returns no statement if the text is of another kind.
func (p Parser) parseCreateSelect(
	ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions,
) (_ *sqlparser.DDL, parsed, rest string, _ error) {
	at := queryOfCreate(text, options)
	if at == 0 || strings.HasPrefix(strings.ToUpper(text[at:]), "WITH SYSTEM VERSIONING") {
		return nil, "", "", nil
	}
	query, parsed, rest, err := p.ParseWithOptions(ctx, text[at:], delimiter, multi, options)
	if err != nil {
		return nil, "", "", err
	}
	stmt, _, _, err := p.parse(ctx, text[:at]+" SELECT 1", delimiter, false, options)
	if err != nil {
		return nil, "", "", err
	}
	create, isCreate := stmt.(*sqlparser.DDL)
	selection, selects := query.(sqlparser.SelectStatement)
	if !isCreate || !selects || create.OptSelect == nil {
		return nil, "", "", nil
	}
	create.OptSelect.Select = selection
	return create, text[:at] + parsed, rest, nil
}
