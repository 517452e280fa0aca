package sqlexpr

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"
)

type counting struct{ sql.Session }

func (counting) CountValue(*sql.Context, any, int) error { return nil }

// A walk of this document would never end.
func TestLookupDoesNotMeasureItsDocument(t *testing.T) {
	endless := map[string]any{"price": "7"}
	endless["zips"] = endless
	ctx := sql.NewContext(t.Context(), sql.WithSession(counting{sql.NewBaseSession()}))
	extract, _ := Function("json_extract")
	e := sql.Expression(expression.NewGetField(0, types.JSON, "tariff", false))
	for _, path := range []string{"$.zips", "$.price"} {
		var err error
		e, err = extract.NewInstance(ctx, []sql.Expression{e, expression.NewLiteral(path, types.LongText)})
		require.NoError(t, err)
	}
	price, err := e.Eval(ctx, sql.Row{types.JSONDocument{Val: endless}})
	require.NoError(t, err)
	require.Equal(t, types.JSONDocument{Val: "7"}, price)
}
