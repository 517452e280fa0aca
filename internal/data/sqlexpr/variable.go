package sqlexpr

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/sqlvalue"
)

// VariableText is text on its way into a user variable. The engine would guess its type from the value alone, so the session unpacks it.
type VariableText struct {
	Text string
	Type sql.Type
}

// AsVariable converts a value that a user variable is set to. That keeps text with its collation, and a time, an ENUM or JSON as text.
func AsVariable(ctx *sql.Context, e sql.Expression) sql.Expression {
	const name = "variable"
	c, isCall := e.(*call)
	if isBytes(e.Type(ctx)) && (!isCall || c.name != "bytes") { // the engine takes any string for text
		return asBytes(ctx, e)
	} else if e.Type(ctx) == types.Float32 { // a variable has no FLOAT, which would print only six digits
		return converted(e, types.Float64)
	} else if t := e.Type(ctx); isCall && c.name == name || !isText(t) && !isTemporal(t) && !types.IsEnum(t) && !types.IsJSON(t) {
		return e
	}
	isTime := isTemporal(e.Type(ctx))
	e = asText(ctx, e)
	collation, rank := coercibility(ctx, []sql.Expression{e})
	if isTime {
		collation = sql.Collation_latin1_swedish_ci // as in MySQL, so that it yields to any column's
	} else if rank > columnCoercibility && collation == nearest(ctx.GetCollation()) {
		collation = ctx.GetCollation() // which yields to a column's, if its character set is narrower
	}
	typ := types.CreateLongText(collation)
	return wrap(name, e, typ, func(ctx *sql.Context, value any) (any, error) {
		text, err := sqlvalue.StringOf(ctx, value)
		return VariableText{text, typ}, err
	})
}
