package sqlexpr

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// The functions of this file follow a text through an expression, for imports, whose texts need not be in SQL's spelling.

// Reading is what a text is taken for.
type Reading int

// AsTime is a time of day, which may follow a date. AsClock is a date and time whose zone the expression names itself.
const (
	AsText Reading = iota
	AsNumber
	AsDate
	AsTime
	AsClock
)

// ReadingFor returns how a text becomes a value of a type.
func ReadingFor(t sql.Type) Reading {
	switch {
	case isNumber(t):
		return AsNumber
	case types.IsTime(t):
		return AsDate
	case types.IsTimespan(t):
		return AsTime
	}
	return AsText
}

// ownReadings are those of the functions that leave their arguments to no conversion.
var ownReadings = map[string][]Reading{
	"sign": {AsNumber}, "from_unixtime": {AsNumber}, "date_add": {AsDate, AsNumber}, "date_sub": {AsDate, AsNumber},
	"unix_timestamp": {AsDate}, "timediff": {AsTime, AsTime}, "extract": {AsTime},
}

// ReadingOf returns what e takes one of its operands for, if that is text.
func ReadingOf(e sql.Expression, operand int) Reading {
	c, ok := e.(*call)
	if !ok {
		return AsText
	}
	name, rest, _ := strings.Cut(c.name, "(")
	switch own := ownReadings[name]; {
	case c.converts():
		return ReadingFor(c.typ)
	case operand > 0 && strings.Contains(rest, "_"): // an interval of several fields
		return AsText
	case name == "extract" && slices.ContainsFunc([]string{"YEAR", "QUARTER", "MONTH", "WEEK", "DAY "}, func(unit string) bool { return strings.HasPrefix(rest, unit) }):
		return AsDate
	case operand < len(own):
		return own[operand]
	}
	return AsText
}

func (c *call) converts() bool { return c.hidden || strings.HasPrefix(c.format, "convert(") }

// ChangeResults passes each expression that e may take its value from, as it is, through change.
// Where that only holds the value of another, the other is given as its origin.
func ChangeResults(e sql.Expression, change func(result, origin sql.Expression) sql.Expression) sql.Expression {
	return changeResults(e, nil, change)
}

func changeResults(e sql.Expression, operands []sql.Expression, change func(result, origin sql.Expression) sql.Expression) sql.Expression {
	c, ok := e.(*call)
	inner := e
	if ok && c.hidden {
		inner = c.args[0]
	}
	if h, isHeld := inner.(held); isHeld && h.operand < len(operands) {
		return change(e, operands[h.operand])
	} else if isHeld { // by an expression around the one that was given
		return change(e, nil)
	} else if !ok || !isChoice(c) {
		return change(e, e)
	}
	changed := *c
	changed.args = slices.Clone(c.args)
	if c.name == "once" {
		operands = c.args
	}
	for i, arg := range c.args {
		if c.name == "coalesce" || c.name == "ifnull" || i%2 == 1 && c.name != "once" || i == len(c.args)-1 {
			changed.args[i] = changeResults(arg, operands, change)
		}
	}
	return &changed
}

func isChoice(c *call) bool {
	return slices.Contains([]string{"coalesce", "ifnull", "if", "case", "once"}, c.name)
}

// ChangeReadings is ChangeResults for every operand in e that is read as a number or a time.
// Change also gets the type to which e casts it, or else DOUBLE.
func ChangeReadings(ctx *sql.Context, e sql.Expression,
	change func(result, origin sql.Expression, as Reading, to sql.Type) sql.Expression,
) (sql.Expression, error) {
	var visit func(e sql.Expression, operands []sql.Expression, hasZone bool) (sql.Expression, bool, error)
	visit = func(e sql.Expression, operands []sql.Expression, hasZone bool) (_ sql.Expression, changed bool, _ error) {
		children := slices.Clone(e.Children())
		for i := range children {
			if c, ok := e.(*call); ok && c.name == "once" && i == len(children)-1 {
				operands = c.args
			} else if ok && c.name == "convert_tz" {
				hasZone = true
			}
			child, below, err := visit(children[i], operands, hasZone)
			if err != nil {
				return nil, false, err
			}
			if as := ReadingOf(e, i); as != AsText {
				if hasZone && as == AsDate {
					as = AsClock
				}
				to := sql.Type(types.Float64)
				if c := e.(*call); c.converts() {
					to = c.typ
				}
				child = changeResults(child, operands, func(result, origin sql.Expression) sql.Expression {
					read := change(result, origin, as, to)
					below = below || !Same(read, result)
					return read
				})
			}
			children[i], changed = child, changed || below
		}
		if !changed {
			return e, false, nil
		}
		e, err := e.WithChildren(ctx, children...)
		return e, true, err
	}
	e, _, err := visit(e, nil, false)
	return e, err
}

// cutting are the functions that give their first argument, or a part of it, with its marks and its order as they were.
var cutting = strings.Fields(`trim ltrim rtrim left right substring substr mid substring_index regexp_substr upper ucase lower lcase lpad convert`)

// Cut returns the operand whose spelling the text of e keeps, or nil if it has none or several.
// With givesPoint, e has put a decimal point into that text itself.
func Cut(ctx *sql.Context, e sql.Expression) (operand sql.Expression, givesPoint bool) {
	c, ok := e.(*call)
	if isA[*expression.CollatedExpression](e) {
		return e.Children()[0], false
	} else if !ok {
		return nil, false
	}
	switch name, _, _ := strings.Cut(c.name, "("); {
	case isChoice(c):
		var results []sql.Expression
		ChangeResults(e, func(result, origin sql.Expression) sql.Expression {
			if result.Type(ctx) != types.Null {
				results = append(results, origin)
			}
			return result
		})
		if len(results) == 1 {
			return results[0], false
		}
	case name == "replace" || name == "regexp_replace":
		old, _ := constant(ctx, c.args[1])
		if with, known := constant(ctx, c.args[2]); known && !strings.ContainsAny(fmt.Sprint(with), "$.") { // a $ may change the order
			return c.args[0], false
		} else if fmt.Sprint(with) == "." && strings.Contains(fmt.Sprint(old), ",") {
			return c.args[0], true
		}
	case c.hidden || slices.Contains(cutting, name):
		return c.args[0], false
	}
	return nil, false
}

// Edits reports whether e makes another text of one that comes from the given field.
func Edits(ctx *sql.Context, e sql.Expression, field int) bool {
	var reads func(e sql.Expression, edited bool) bool
	reads = func(e sql.Expression, edited bool) bool {
		if read, ok := e.(*expression.GetField); ok {
			return edited && read.Index() == field
		}
		c, isCall := e.(*call)
		edited = edited || !isNumber(e.Type(ctx)) && (!isCall || !isChoice(c) && !c.hidden && c.name != "hex")
		return slices.ContainsFunc(e.Children(), func(child sql.Expression) bool { return reads(child, edited) })
	}
	return reads(e, false)
}

// Noting has e's value, and calls note whenever that is not NULL.
func Noting(ctx *sql.Context, e sql.Expression, note func()) sql.Expression {
	return wrap("noting", e, e.Type(ctx), func(_ *sql.Context, value any) (any, error) {
		note()
		return value, nil
	})
}

// PassedFields is Passed for a bound expression.
func PassedFields(e sql.Expression) (fields []int) {
	ChangeResults(e, func(result, origin sql.Expression) sql.Expression {
		if read, ok := origin.(*expression.GetField); ok {
			fields = append(fields, read.Index())
		} else if c, ok := origin.(*call); ok && c.hidden {
			fields = append(fields, PassedFields(c.args[0])...)
		} else if ok && isChoice(c) {
			fields = append(fields, PassedFields(c)...)
		}
		return result
	})
	return fields
}

// Passed names the columns whose value a written expression may have as it is.
func Passed(e ast.Expr) (names []string) {
	var results []ast.Expr
	switch n := Written(e).(type) {
	case *ast.ColName:
		return []string{n.Name.String()}
	case *ast.ParenExpr:
		results = append(results, n.Expr)
	case *ast.CaseExpr:
		for _, when := range n.Whens {
			results = append(results, when.Val)
		}
		results = append(results, n.Else)
	case *ast.FuncExpr:
		name := n.Name.Lowered()
		for i, argument := range n.Exprs {
			if a, ok := argument.(*ast.AliasedExpr); ok && (name == "coalesce" || name == "ifnull" || name == "if" && i > 0 || name == "nullif" && i == 0) {
				results = append(results, a.Expr)
			}
		}
	}
	for _, result := range results {
		names = append(names, Passed(result)...)
	}
	return names
}
