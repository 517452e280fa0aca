package ddl

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltext"
)

// readHinted parses CREATE INDEX and DROP INDEX with a closing ALGORITHM or
// LOCK, which the engine's grammar lacks. Every build is online, so they are dropped.
func (r *Runner) readHinted(text string, options ast.ParserOptions) (stmt ast.Statement, end int) {
	plain, end := sqltext.CutHints(text, options)
	if end == 0 {
		return r.readRewriting(text, options)
	}
	stmt, err := parse(plain, options)
	if err != nil {
		return nil, 0
	}
	return r.replace(stmt), end
}

// readRewriting parses an ALTER TABLE with words of which the engine's grammar keeps no sign.
func (r *Runner) readRewriting(text string, options ast.ParserOptions) (_ ast.Statement, end int) {
	words, end := sqltext.FindAlterWords(text, options)
	if words == (sqltext.AlterWords{}) {
		return nil, 0
	}
	stmt, _ := parse(text[:end], options)
	if alter, ok := stmt.(*ast.AlterTable); ok {
		return r.alter(alterStatement{alter, words}), end
	}
	return nil, 0
}

func parse(text string, options ast.ParserOptions) (ast.Statement, error) {
	parser := sqlexpr.Parser{Parser: sql.DefaultMySQLParser}
	stmt, _, _, err := parser.ParseWithOptions(context.Background(), text, ';', false, options)
	return stmt, err
}
