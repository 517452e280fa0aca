package ddl

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
)

// readHinted parses CREATE INDEX and DROP INDEX with a closing ALGORITHM or
// LOCK, which the engine's grammar lacks. Every build is online, so they are dropped.
func (r *Runner) readHinted(text string, options ast.ParserOptions) (stmt ast.Statement, end int) {
	plain, end := sqlexpr.CutHints(text, options)
	if end == 0 {
		return nil, 0
	}
	stmt, _, _, err := sqlexpr.Parser{Parser: sql.DefaultMySQLParser}.ParseWithOptions(context.Background(), plain, ';', false, options)
	if err != nil {
		return nil, 0
	}
	return r.replace(stmt), end
}
