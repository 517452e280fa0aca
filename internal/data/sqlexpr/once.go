package sqlexpr

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// mostRepeated is how many nodes an operand may have, and still be spelt out at each use.
const mostRepeated = 64

// evaluatingOnce builds a form that uses its operand several times, as CASE, IN and BETWEEN do. An operand that may vary, or is so large
// that nesting such forms would take exponential time, is evaluated first, and build is given what reads that value.
func evaluatingOnce(ctx *sql.Context, written, operand sql.Expression, build func(sql.Expression) (sql.Expression, error)) (sql.Expression, error) {
	room := mostRepeated
	if isA[expression.Tuple](operand) || hasFewNodes(operand, &room) && !varies(operand) {
		return build(operand)
	}
	body, err := build(Like(ctx, held{typ: ColumnType(ctx, operand)}, operand))
	if err != nil {
		return nil, err
	}
	return holding(ctx, written, []sql.Expression{operand}, body), nil
}

// holding evaluates body with the values of some operands at the end of the row, the first one last.
func holding(ctx *sql.Context, written sql.Expression, operands []sql.Expression, body sql.Expression) sql.Expression {
	_, rank := coercibility(ctx, []sql.Expression{body})
	return ranked(&call{name: "once", written: written, args: append(operands, body), typ: body.Type(ctx),
		choose: func(ctx *sql.Context, row sql.Row, args []sql.Expression) (_ any, err error) {
			last := len(args) - 1
			longer := append(slices.Clip(row), make(sql.Row, last)...)
			for i, operand := range args[:last] {
				if longer[len(longer)-1-i], err = operand.Eval(ctx, row); err != nil {
					return nil, err
				}
			}
			return args[last].Eval(ctx, longer)
		}}, rank)
}

// holdLargeParts takes those out of the sides of a comparison of rows, which is spelt with each part several times.
func holdLargeParts(ctx *sql.Context, e sql.Expression) (sides, large []sql.Expression) {
	c, compares := e.(expression.Comparer)
	if !compares || !isA[expression.Tuple](c.Left()) || !isA[expression.Tuple](c.Right()) {
		return nil, nil
	}
	var hold func(part sql.Expression) sql.Expression
	hold = func(part sql.Expression) sql.Expression {
		if row, isRow := part.(expression.Tuple); isRow {
			return expression.Tuple(each(row, hold))
		} else if room := mostRepeated; hasFewNodes(part, &room) {
			return part
		}
		large = append(large, part)
		return Like(ctx, held{ColumnType(ctx, part), len(large) - 1}, part)
	}
	sides = []sql.Expression{hold(c.Left()), c.Right()}
	if !isA[*expression.InTuple](e) && !isA[*expression.HashInTuple](e) { // whose list is used once
		sides[1] = hold(sides[1])
	}
	return sides, large
}

// hasFewNodes reports whether e has no more nodes than there is room for, once it is spelt out.
func hasFewNodes(e sql.Expression, room *int) bool {
	if *room--; *room < 0 || e == nil {
		return *room >= 0
	}
	for i, child := range e.Children() {
		for range usesOf(e, i) {
			if !hasFewNodes(child, room) {
				return false
			}
		}
	}
	return true
}

// usesOf is how often e may be spelt with one of its operands, or evaluate it.
func usesOf(e sql.Expression, operand int) int {
	switch e := e.(type) {
	case *expression.Between:
		if operand == 0 {
			return 2
		}
	case *expression.InTuple:
		if list, _ := e.Right().(expression.Tuple); operand == 0 {
			return max(len(list), 1)
		}
	case expression.Comparer:
		if isA[expression.Tuple](e.Left()) {
			return 2
		}
	}
	return 1
}

// varies reports whether e may have several values for one row.
func varies(e sql.Expression) bool {
	varying, ok := e.(sql.NonDeterministicExpression)
	return ok && varying.IsNonDeterministic() || e != nil && slices.ContainsFunc(e.Children(), varies)
}

// held reads a value that holding has put at the end of the row.
type held struct {
	typ     sql.Type
	operand int
}

func (h held) Resolved() bool               { return true }
func (h held) String() string               { return "operand" + strings.Repeat("'", h.operand) }
func (h held) Type(*sql.Context) sql.Type   { return h.typ }
func (h held) IsNullable(*sql.Context) bool { return true }
func (h held) Children() []sql.Expression   { return nil }

func (h held) Eval(_ *sql.Context, row sql.Row) (any, error) { return row[len(row)-1-h.operand], nil }

func (h held) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) { return h, nil }
