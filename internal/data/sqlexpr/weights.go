package sqlexpr

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// weightSet has the weights that texts bring to their collation. A constant brings none.
type weightSet byte

const (
	oldWeights weightSet = 1 << iota
	mysqlWeights
)

type oldEqualityKey struct{}

// WithOldEquality binds expressions as releases before 0.6.0 did, where a column's old weights also decided what is equal.
func WithOldEquality(ctx *sql.Context) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, oldEqualityKey{}, true))
}

// oldColumn marks a field in place of its table's id, which only the engine's own fields have. A type has no room for a mark.
const oldColumn = 1

// WithOldWeights marks the field of a stored column that schema.Type.HasOldWeights, or of what holds text from one.
func WithOldWeights(f *expression.GetField) *expression.GetField {
	return expression.NewGetFieldWithTable(f.Index(), oldColumn, f.Type(nil), f.Database(), f.Table(), f.Name(), f.IsNullable(nil))
}

// HasOldWeights reports whether only such columns, what is computed from them, and constants give the operands their collation.
// They then sort as the columns' indexes have them. The plan has no say in it.
func HasOldWeights(ctx *sql.Context, operands ...sql.Expression) bool {
	return weightsOf(ctx, operands) == oldWeights
}

func weightsOf(ctx *sql.Context, operands []sql.Expression) (brought weightSet) {
	collation, _ := coercibility(ctx, operands)
	if !codec.HasCollation(collation.Name() + schema.OldWeights) {
		return mysqlWeights
	}
	for _, e := range operands {
		own, rank := coercibility(ctx, []sql.Expression{e})
		if own != collation || rank > columnCoercibility || isLiteral(e) {
			continue
		}
		var its weightSet
		if c, ok := e.(*call); ok && c.weights != 0 {
			its = c.weights
		} else if field, ok := e.(*expression.GetField); ok && field.TableId() == oldColumn {
			its = oldWeights
		} else if rank > 0 {
			its = weightsOf(ctx, e.Children())
		}
		if brought |= its; its == 0 {
			brought |= mysqlWeights
		}
	}
	return brought
}
