package exact

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
)

// Functions returns SUM and AVG by name, to take the place of the engine's.
func Functions() map[string]sql.Function {
	return map[string]sql.Function{
		"sum": sql.Function1{Name: "sum", Fn: func(ctx *sql.Context, e sql.Expression) sql.Expression {
			return &Sum{Aggregation: aggregation.NewSum(sqlexpr.Addend(ctx, e))}
		}},
		"avg": sql.Function1{Name: "avg", Fn: func(ctx *sql.Context, e sql.Expression) sql.Expression {
			return &Sum{Aggregation: aggregation.NewAvg(sqlexpr.Addend(ctx, e)), average: true}
		}},
	}
}

// Sum is SUM or AVG. The engine's function keeps its name, argument and window.
type Sum struct {
	sql.Aggregation
	average bool
}

// FunctionName is "sum" or "avg".
func (s *Sum) FunctionName() string {
	if s.average {
		return "avg"
	}
	return "sum"
}

// Argument is the expression that is added up.
func (s *Sum) Argument() sql.Expression { return s.Children()[0] }

// IsExact reports whether values of a type are added without rounding.
func IsExact(t sql.Type) bool { return types.IsInteger(t) || types.IsDecimal(t) || types.IsYear(t) }

// Type implements sql.Expression.
func (s *Sum) Type(ctx *sql.Context) sql.Type {
	argument := s.Argument().Type(ctx)
	if !IsExact(argument) {
		return types.Float64
	}
	scale := sqlexpr.Scale(ctx, s.Argument())
	if s.average {
		scale += sqlexpr.QuotientDigits
	}
	return sqlexpr.Fixed(scale)
}

// IsNullable is true, since the sum of no rows is NULL.
func (s *Sum) IsNullable(*sql.Context) bool { return true }

// WithChildren implements sql.Expression.
func (s *Sum) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	inner, err := s.Aggregation.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return s.around(inner), nil
}

// WithId implements sql.IdExpression.
func (s *Sum) WithId(id sql.ColumnId) sql.IdExpression { //nolint:revive,staticcheck // the engine's name
	return s.around(s.Aggregation.WithId(id))
}

// WithWindow implements sql.WindowAdaptableExpression.
func (s *Sum) WithWindow(ctx *sql.Context, window *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return s.around(s.Aggregation.WithWindow(ctx, window))
}

func (s *Sum) around(inner sql.Expression) *Sum {
	return &Sum{Aggregation: inner.(sql.Aggregation), average: s.average}
}

// Result is the function's value for a total.
func (s *Sum) Result(ctx *sql.Context, t *Total) any {
	switch exactly := IsExact(s.Argument().Type(ctx)); {
	case t.Count == 0:
		return nil
	case !exactly && s.average:
		return t.float / float64(t.Count)
	case !exactly:
		return t.float
	}
	sum := t.Exact(sqlexpr.Scale(ctx, s.Argument()))
	if s.average {
		return sqlexpr.Quotient(sum, apd.New(t.Count, 0))
	}
	return sum
}

// NewBuffer implements sql.Aggregation.
func (s *Sum) NewBuffer(ctx *sql.Context) (sql.AggregationBuffer, error) {
	argument, err := transform.Clone(ctx, s.Argument()) // DISTINCT keeps state
	if err != nil {
		return nil, err
	}
	return &buffer{sum: s, argument: argument, exactly: IsExact(argument.Type(ctx))}, nil
}

type buffer struct {
	sum      *Sum
	argument sql.Expression
	exactly  bool
	total    Total
}

func (b *buffer) Update(ctx *sql.Context, row sql.Row) error {
	value, err := b.argument.Eval(ctx, row)
	if err != nil {
		return err
	}
	return b.total.Add(ctx, value, b.exactly)
}

// ErrOverflow is for a total that has Overflowed.
var ErrOverflow = fault.New(fault.BadInput, "DOUBLE value is out of range in a sum").WithCode(mysql.ERDataOutOfRange)

func (b *buffer) Eval(ctx *sql.Context) (any, error) {
	if b.total.Overflowed() {
		return nil, ErrOverflow
	}
	return b.sum.Result(ctx, &b.total), nil
}

func (b *buffer) Dispose(ctx *sql.Context) { expression.Dispose(ctx, b.argument) }
