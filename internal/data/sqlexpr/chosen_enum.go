package sqlexpr

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
)

// IF, CASE, NULLIF, ELT, MIN and MAX give an ENUM's label. Asked for a number, MySQL's give its place instead, unless the plan has kept the label
// in a temporary table on the way. So such a request is refused. Stored definitions that make one keep the label's number, which their
// rows and indexes were made with.

var errChosenEnum = fault.NotSupported("an ENUM that IF, CASE, NULLIF, ELT, MIN, MAX or UNION has chosen, as a number or a condition " +
	"(inside the choice, write tier + 0 for its place, or CAST(tier AS CHAR) for its label),")

// EnumCheck finds such requests in corrected expressions.
type EnumCheck struct {
	Context *sql.Context
	// Origin, if set, returns the expression that MySQL may put in the place of a column or a subquery, or nil.
	Origin func(sql.Expression) sql.Expression
	// Passages, which Origin needs, are kept for the whole statement, since each level of a query may read a column many times.
	Passages Passages
	// holdsChoice is set inside a form whose operand is evaluated once, and is such a choice.
	holdsChoice bool
}

// Passages has what is known of the choices behind columns.
type Passages map[passage]bool

type passage struct {
	choice *call
	chosen bool
}

// Value refuses an expression that takes a chosen ENUM for a number.
func (k EnumCheck) Value(e sql.Expression) error {
	if e == nil {
		return nil
	}
	operands := e.Children()
	if c, ok := e.(*call); ok && c.name == "once" {
		k.holdsChoice = slices.ContainsFunc(operands[:len(operands)-1], k.isChosen)
	}
	for i, operand := range operands {
		if readsNumber(e, i) && k.isChosen(operand) {
			return errChosenEnum
		} else if err := k.Value(operand); err != nil {
			return err
		}
	}
	return nil
}

// Condition is Value, for an expression that is asked whether it is true.
func (k EnumCheck) Condition(e sql.Expression) error {
	if k.isChosen(e) {
		return errChosenEnum
	}
	return k.Value(e)
}

// readsNumber reports whether MySQL asks an operand for a number. Its CAST to an integer asks for text.
func readsNumber(e sql.Expression, operand int) bool {
	switch e := e.(type) {
	case *expression.And, *expression.Or, *expression.Xor, *expression.Not, *expression.IsTrue:
		return true
	case *call:
		if e.name == "if" || e.name == "case" {
			return operand%2 == 0 && operand < len(e.args)-1
		}
		return ReadingOf(e, operand) == AsNumber && !strings.HasSuffix(strings.ToLower(e.format), "signed)") && (!e.hidden || !isNumber(e.args[0].Type(nil)))
	}
	return false
}

func (k EnumCheck) isChosen(e sql.Expression) bool {
	return isString(e.Type(k.Context)) && k.passesEnum(e, false)
}

// passesEnum reports whether e may hand on an ENUM that a choice has made. With chosen, e is itself a result of one.
func (k EnumCheck) passesEnum(e sql.Expression, chosen bool) bool {
	if types.IsEnum(e.Type(k.Context)) {
		return chosen
	}
	c, isCall := e.(*call)
	var results []sql.Expression
	switch {
	case isA[held](e):
		return k.holdsChoice
	case isA[*aggregation.Min](e) || isA[*aggregation.Max](e):
		return types.IsEnum(unconverted(e.Children()[0]).Type(k.Context))
	case !isCall:
		if k.Origin == nil {
			return false
		}
		origin := k.Origin(e)
		choice, isChoice := origin.(*call)
		if !isChoice {
			return origin != nil && k.passesEnum(origin, chosen)
		}
		passes, known := k.Passages[passage{choice, chosen}]
		if !known {
			passes = k.passesEnum(origin, chosen)
			k.Passages[passage{choice, chosen}] = passes
		}
		return passes
	case c.keepsLabel:
	case c.hidden:
		return k.passesEnum(c.args[0], chosen)
	case c.name == "once":
		k.holdsChoice = k.passesEnum(c.args[0], false)
		return k.passesEnum(c.args[len(c.args)-1], chosen)
	case c.name == "if" || c.name == "case":
		results = resultsOf(c.args)
	case c.name == "elt":
		results = c.args[1:]
	}
	return slices.ContainsFunc(results, func(result sql.Expression) bool { return k.passesEnum(result, true) })
}

// Label is for a place in which MySQL always reads an ENUM's text, such as a subquery's result. It leaves any other expression as it is.
func (k EnumCheck) Label(e sql.Expression) sql.Expression {
	if !isString(e.Type(k.Context)) || !k.passesEnum(e, true) {
		return e
	}
	text := asText(k.Context, e)
	label := Like(k.Context, retyped(text, text.Type(k.Context)), text).(*call)
	label.keepsLabel = true
	return label
}
