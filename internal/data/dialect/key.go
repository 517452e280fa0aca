package dialect

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
)

// columnCoercibility is the rank of a column's collation. A COLLATE clause has a lower one, and a constant a higher.
const columnCoercibility = 2

// collationOf returns the collation under which the operands compare, or "" if they
// are not all text or compare as bytes.
func collationOf(ctx *sql.Context, operands ...sql.Expression) string {
	if hasType(ctx, operands, func(t sql.Type) bool { return t != types.Null && !isText(t) }) {
		return ""
	}
	collation, _ := coercibility(ctx, operands)
	if !codec.HasCollation(collation.Name()) {
		return ""
	}
	return collation.Name()
}

// coercibility finds the columns and COLLATE clauses that text comes from. Many of the engine's functions lose them.
func coercibility(ctx *sql.Context, operands []sql.Expression) (collation sql.CollationID, rank byte) {
	collation, rank = sql.Collation_Default, columnCoercibility+1
	for _, e := range operands {
		if !isText(e.Type(ctx)) {
			continue
		}
		own, ownRank := sql.GetCoercibility(ctx, e)
		if _, cast := e.(*expression.Convert); !cast && ownRank > 0 && len(e.Children()) > 0 {
			if inner, innerRank := coercibility(ctx, e.Children()); innerRank <= columnCoercibility {
				own, ownRank = inner, innerRank
			}
		}
		if ownRank <= columnCoercibility {
			collation, rank = sql.ResolveCoercibility(collation, rank, own, ownRank)
		}
	}
	return collation, rank
}

// collated turns text into bytes that are equal where an index's keys are, so that scans and lookups agree.
// The engine's own comparisons know nothing of trailing spaces, or of ß being ss.
func collated(e sql.Expression, collation string) sql.Expression {
	if collation == "" {
		return e
	}
	return wrap(collation, e, types.LongBlob, func(ctx *sql.Context, value any) (any, error) {
		text, err := types.ConvertToString(ctx, value, types.LongText, nil)
		return string(codec.OrderKey(collation, []byte(text))), err
	})
}

// ordered keeps a text's value, and gives it a type that compares as collated does.
func ordered(ctx *sql.Context, e sql.Expression) sql.Expression {
	text, ok := e.Type(ctx).(types.StringType)
	if !ok {
		return e
	}
	return retyped(e, orderedText{text, collationOf(ctx, e)})
}

// Ordered returns a type of text that compares as collated does.
func Ordered(text sql.Type, collation string) sql.Type {
	if collation == "" {
		return text
	}
	return orderedText{text.(types.StringType), collation}
}

type orderedText struct {
	types.StringType
	collation string
}

func (o orderedText) Promote() sql.Type { return Ordered(o.StringType.Promote(), o.collation) }

func (o orderedText) Compare(ctx context.Context, a, b any) (int, error) {
	if hasNull, order := types.CompareNulls(a, b); hasNull {
		return order, nil
	}
	x, xErr := types.ConvertToString(ctx, a, types.LongText, nil)
	y, yErr := types.ConvertToString(ctx, b, types.LongText, nil)
	return bytes.Compare(codec.OrderKey(o.collation, []byte(x)), codec.OrderKey(o.collation, []byte(y))), errors.Join(xErr, yErr)
}

// Picked returns the expression behind the argument of MIN or MAX.
func Picked(argument sql.Expression) sql.Expression {
	if c, ok := argument.(*call); ok {
		if _, ok := c.typ.(orderedText); ok {
			return c.args[0]
		}
	}
	return argument
}

func sortKey(ctx *sql.Context, e sql.Expression) sql.Expression {
	return collated(jsonKey(ctx, e), collationOf(ctx, e))
}

// groupKey is for hashing, by which the engine would also tell 0 from 0.00.
func groupKey(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !types.IsDecimal(e.Type(ctx)) {
		return sortKey(ctx, e)
	}
	return digits(e)
}

func digits(e sql.Expression) sql.Expression {
	return wrap("digits", e, types.LongBlob, func(ctx *sql.Context, value any) (any, error) {
		number, err := decimal(ctx, value)
		if err != nil {
			return nil, err
		}
		reduced, _ := new(apd.Decimal).Reduce(number)
		return reduced.Text('f'), nil
	})
}

// distinctKey is a groupKey in quotes. For DISTINCT the engine joins values with commas, and spells NULL as <nil>.
func distinctKey(ctx *sql.Context, e sql.Expression) sql.Expression {
	if t := e.Type(ctx); !types.IsText(t) && !types.IsDecimal(t) && !types.IsTimespan(t) {
		return jsonKey(ctx, e)
	}
	return wrap("quoted", groupKey(ctx, e), types.LongText, func(_ *sql.Context, value any) (any, error) {
		return strconv.Quote(fmt.Sprint(value)), nil
	})
}

// Grouped returns the expression behind a key of GROUP BY.
func Grouped(key sql.Expression) sql.Expression {
	if c, ok := key.(*call); ok && c.hidden && c.typ == types.LongBlob {
		return c.args[0]
	}
	return key
}

// column reads a node's result. It counts from the end, because a subquery's rows start with the outer query's.
type column struct {
	fromEnd int
	typ     sql.Type
}

func columnsOf(ctx *sql.Context, node sql.Node) (columns []sql.Expression) {
	schema := node.Schema(ctx)
	for i, c := range schema {
		columns = append(columns, &column{len(schema) - i, c.Type})
	}
	return columns
}

func (c *column) Resolved() bool               { return true }
func (c *column) String() string               { return fmt.Sprint("column -", c.fromEnd) }
func (c *column) Type(*sql.Context) sql.Type   { return c.typ }
func (c *column) IsNullable(*sql.Context) bool { return true }
func (c *column) Children() []sql.Expression   { return nil }

func (c *column) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) { return c, nil }

func (c *column) Eval(_ *sql.Context, row sql.Row) (any, error) { return row[len(row)-c.fromEnd], nil }

func (c *column) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, _ := c.typ.CollationCoercibility(ctx)
	return collation, columnCoercibility
}
