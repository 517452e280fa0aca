package convert

import (
	"fmt"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/data/sqlvalue"
)

// Default gives a column its default in one session, as if the statement had listed the expression.
type Default struct {
	expression sql.Expression
	assigner   Assigner
}

// NewDefault binds the default of a column that has one. The zone is ctx's.
func NewDefault(ctx *sql.Context, c schema.Column, zone *time.Location) (*Default, error) {
	ctx = sqlvalue.InDefinition(ctx)
	e, err := sqltype.Bind(ctx, &schema.Table{}, c.Default)
	if err != nil {
		return nil, err
	}
	return &Default{sqlexpr.Assignable(ctx, e, sqltype.ToEngine(c.Type)), NewAssigner(c.Type, zone)}, nil
}

// IsRandom reports whether the value may differ from row to row.
func (d *Default) IsRandom() bool { return sqltype.IsRandom(d.expression) }

// Strict works out the value, and refuses what INSERT would. But a JSON column takes a constant such as (0), which dumps may hold.
func (d *Default) Strict(ctx *sql.Context) (codec.Value, error) {
	if d.assigner.to.Kind == schema.JSON {
		return d.Value(ctx)
	}
	return d.assigner.evaluate(sqlvalue.InDefinition(ctx), d.expression, nil)
}

// Value is Strict, but a constant that an earlier release let into a definition keeps the value that it had there.
func (d *Default) Value(ctx *sql.Context) (codec.Value, error) {
	v, err := d.assigner.evaluate(sqlvalue.InDefinition(ctx), d.expression, nil)
	if constant, ok := d.expression.(*expression.Literal); ok && err != nil && !d.assigner.to.Kind.HasDate() {
		if lenient, err := sqltype.Convert(ctx, d.assigner.to, constant.Value()); err == nil {
			return lenient, nil
		}
	}
	return v, err
}

// evaluate returns the stored form of an expression that is sqlexpr.Assignable.
func (a Assigner) evaluate(ctx *sql.Context, e sql.Expression, row sql.Row) (codec.Value, error) {
	value, err := e.Eval(ctx, row)
	if err != nil || value == nil {
		return codec.Value{Null: true}, err
	}
	stored, text, err := a.Assign(ctx, value)
	if err != nil && text != nil {
		err = fmt.Errorf("%s %w", quote(text), err)
	}
	return stored, err
}
