package admin

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/sql/statement"
)

// upsert is the privilege that INSERT ... ON DUPLICATE KEY UPDATE asks for. The parser asks only for INSERT.
const upsert = "INSERT AND UPDATE"

// authorizer closes the gaps in the engine's privilege checks.
type authorizer struct{ sql.AuthorizationHandler }

func (h authorizer) HandleAuth(ctx *sql.Context, state sql.AuthorizationQueryState, auth ast.AuthInformation) error {
	if auth.AuthType == upsert {
		auth.AuthType = ast.AuthType_UPDATE
		if err := h.HandleAuth(ctx, state, auth); err != nil {
			return err
		}
		auth.AuthType = ast.AuthType_INSERT
	}
	if err := h.AuthorizationHandler.HandleAuth(ctx, state, auth); err != nil {
		return err
	}
	if auth.TargetType != ast.AuthTargetType_SingleTableIdentifier && auth.TargetType != ast.AuthTargetType_MultipleTableIdentifiers {
		return nil
	}
	for names := auth.TargetNames; len(names) >= 2; names = names[2:] {
		database := cmp.Or(names[0], ctx.GetCurrentDatabase())
		switch {
		case strings.EqualFold(database, "mysql") && isWrite(auth.AuthType):
			// The engine would change only this node's copy.
			return fault.New(fault.Denied, "Access denied: the tables of mysql are read-only; use ALTER USER, GRANT and the like").WithCode(1044)
		case strings.EqualFold(database, "information_schema") && strings.EqualFold(names[1], "processlist"):
			// It shows every session's statement, which may hold a password.
			process := ast.AuthInformation{AuthType: ast.AuthType_PROCESS, TargetType: ast.AuthTargetType_Global}
			if err := h.AuthorizationHandler.HandleAuth(ctx, state, process); err != nil {
				return err
			}
		}
	}
	return nil
}

func isWrite(authType string) bool {
	return authType == ast.AuthType_INSERT || authType == ast.AuthType_UPDATE || authType == ast.AuthType_DELETE || authType == ast.AuthType_REPLACE
}

// cluster is what a global privilege is held on.
var cluster statement.Name
