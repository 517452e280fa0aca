package sqlexpr

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/stretchr/testify/require"
)

func TestAnOperandIsAsLargeAsItsSpelling(t *testing.T) {
	pair := expression.Tuple{null, null}
	for name, nest := range map[string]func(sql.Expression) sql.Expression{
		"BETWEEN": func(e sql.Expression) sql.Expression { return expression.NewBetween(e, null, null) },
		"IN":      func(e sql.Expression) sql.Expression { return expression.NewInTuple(e, pair) },
		"rows":    func(e sql.Expression) sql.Expression { return expression.NewLessThan(expression.Tuple{e, null}, pair) },
	} {
		require.True(t, hasFewNodes(nest(null), new(mostRepeated)), name)
		require.False(t, hasFewNodes(nest(nest(nest(nest(nest(nest(null)))))), new(mostRepeated)), name)
	}
}
