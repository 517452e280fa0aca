package sqlexpr

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

// evaluatingOnce builds a form that uses its operand several times, as CASE, IN and BETWEEN do. An operand that may vary, or is so large
// that nesting such forms would take exponential time, is evaluated first, and build is given what reads that value.
func evaluatingOnce(ctx *sql.Context, written, operand sql.Expression, build func(sql.Expression) (sql.Expression, error)) (sql.Expression, error) {
	room := 64
	if isA[expression.Tuple](operand) || repeatable(operand, &room) {
		return build(operand)
	}
	body, err := build(Like(ctx, held{ColumnType(ctx, operand)}, operand))
	if err != nil {
		return nil, err
	}
	_, rank := coercibility(ctx, []sql.Expression{body})
	return ranked(&call{name: "once", written: written, args: []sql.Expression{operand, body}, typ: body.Type(ctx),
		choose: func(ctx *sql.Context, row sql.Row, args []sql.Expression) (any, error) {
			value, err := args[0].Eval(ctx, row)
			if err != nil {
				return nil, err
			}
			return args[1].Eval(ctx, append(slices.Clip(row), value))
		}}, rank), nil
}

// repeatable reports whether e has one value for one row, and no more nodes than there is room for.
func repeatable(e sql.Expression, room *int) bool {
	varying, ok := e.(sql.NonDeterministicExpression)
	if *room--; *room < 0 || ok && varying.IsNonDeterministic() {
		return false
	}
	return e == nil || !slices.ContainsFunc(e.Children(), func(child sql.Expression) bool { return !repeatable(child, room) })
}

// held reads the value that evaluatingOnce has put at the end of the row.
type held struct{ typ sql.Type }

func (h held) Resolved() bool               { return true }
func (h held) String() string               { return "operand" }
func (h held) Type(*sql.Context) sql.Type   { return h.typ }
func (h held) IsNullable(*sql.Context) bool { return true }
func (h held) Children() []sql.Expression   { return nil }

func (h held) Eval(_ *sql.Context, row sql.Row) (any, error) { return row[len(row)-1], nil }

func (h held) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) { return h, nil }
