package admin

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/sql/statement"
)

func TestAConditionStopsCopyingVariablesAtItsLimit(t *testing.T) {
	ctx := sql.NewEmptyContext()
	require.NoError(t, ctx.SetUserVariable(ctx, "b", strings.Repeat("x", maxCondition), types.LongText))
	parsed, err := ast.Parse("DELETE FROM t WHERE v IN (@b" + strings.Repeat(", @b", 99) + ")")
	require.NoError(t, err)
	condition, err := conditionOf(ctx, statement.Name{Table: "t"}, parsed.(*ast.Delete).Where.Expr, nil)
	require.ErrorContains(t, err, "condition of more than")
	require.Less(t, len(condition.Variables), 3)
}
