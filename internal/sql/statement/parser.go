package statement

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltext"
)

// Parser wraps another parser. Either hook may be nil.
type Parser struct {
	Inner sql.Parser
	// Read takes a statement that Inner's grammar lacks from the start of text,
	// and says where it ends. It returns nil for any other.
	Read func(text string, options ast.ParserOptions) (stmt ast.Statement, end int)
	// Replace is given what Inner parsed, and returns what is to run.
	Replace func(ast.Statement) ast.Statement
}

var _ sql.Parser = Parser{}

// ParseSimple is what the engine reads stored expressions with, so it has no hooks.
func (p Parser) ParseSimple(query string) (ast.Statement, error) { return p.Inner.ParseSimple(query) }

// Parse implements sql.Parser.
func (p Parser) Parse(ctx *sql.Context, query string, multi bool) (ast.Statement, string, string, error) {
	return p.ParseWithOptions(ctx, query, ';', multi, sql.LoadSqlMode(ctx).ParserOptions())
}

// ParseWithOptions implements sql.Parser.
func (p Parser) ParseWithOptions(
	ctx context.Context, query string, delimiter rune, multi bool, options ast.ParserOptions,
) (stmt ast.Statement, parsed, remainder string, err error) {
	if p.Read != nil {
		if query, err = sqltext.Respell(query, options); err != nil {
			return nil, "", "", err
		}
		text := sql.RemoveSpaceAndDelimiter(query, delimiter)
		if stmt, end := p.Read(text, options); stmt != nil {
			if !multi && end < len(text) {
				return Fail(SyntaxError("only one statement may be sent at a time")), text, "", nil
			}
			return stmt, sql.RemoveSpaceAndDelimiter(text[:end], delimiter), text[end:], nil
		}
	}
	stmt, parsed, remainder, err = p.Inner.ParseWithOptions(ctx, query, delimiter, multi, options)
	return p.replace(stmt), parsed, remainder, err
}

// ParseOneWithOptions implements sql.Parser.
func (p Parser) ParseOneWithOptions(ctx context.Context, query string, options ast.ParserOptions) (ast.Statement, int, error) {
	stmt, _, rest, err := p.ParseWithOptions(ctx, query, ';', true, options)
	return stmt, len(query) - len(rest), err
}

func (p Parser) replace(stmt ast.Statement) ast.Statement {
	if stmt == nil || p.Replace == nil {
		return stmt
	}
	return p.Replace(stmt)
}

// SyntaxError is MySQL's error 1064.
func SyntaxError(format string, args ...any) error {
	return fault.New(fault.BadInput, "syntax error: "+format, args...).WithCode(1064)
}
