package sqlexpr

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
)

// convertSides gives the sides the form in which an index holds them.
func convertSides(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	if sides, large := holdLargeParts(ctx, e); large != nil {
		body, err := e.WithChildren(ctx, sides...)
		if err == nil {
			body, err = convertSides(ctx, body)
		}
		if err != nil {
			return nil, err
		}
		return holding(ctx, e, large, body), nil
	}
	if bounds := asRange(ctx, e); bounds != nil {
		return bounds, nil
	}
	if c, ok := e.(expression.Comparer); ok {
		if left, right, found := warningOfBlanks(ctx, c.Left(), c.Right()); found {
			changed, err := e.WithChildren(ctx, left, right)
			if err != nil {
				return nil, err
			}
			return convertSides(ctx, changed)
		}
	}
	sides := storedTimes(ctx, e, typeSides(ctx, e.Children()))
	if comparesLabels(ctx, e) {
		sides = mapped(ctx, sides, asLabel)
	}
	list, isList := sides[1].(expression.Tuple)
	switch e.(type) {
	case *expression.Between:
		if allOfType(ctx, sides, types.IsText) {
			return spellBetween(ctx, []sql.Expression{underOneCollation(ctx, sides[0], sides[1:]), sides[1], sides[2]})
		} else if sides = allAlike(ctx, sides); sides == nil {
			return spellBetween(ctx, typeSides(ctx, e.Children()))
		}
	case *expression.InTuple, *expression.HashInTuple:
		if !isList || isA[expression.Tuple](sides[0]) {
			return e, nil
		} else if len(list) == 1 && doublePlaces(ctx, sides[0], list[0]) > 0 { // MySQL reads it as =
			return expression.NewEquals(withinPlaces(ctx, sides[0], list[0])), nil
		}
		left := underOneCollation(ctx, sides[0], list)
		if isText(left.Type(ctx)) && hasType(ctx, list, types.IsTime) && hasType(ctx, list, isText) {
			left, list = refusingOddDate(ctx, left), mapped(ctx, list, refusingOddDate)
			return expression.NewOr(anyEqual(ctx, left, list), refusingNoDate(left)), nil
		}
		all := allAlike(ctx, append([]sql.Expression{left}, list...))
		if all == nil {
			return anyEqual(ctx, left, list), nil
		}
		return expression.NewInTuple(all[0], expression.Tuple(all[1:])), nil
	default:
		left, right := withinPlaces(ctx, sides[0], sides[1])
		left, right = alike(ctx, left, right)
		sides = []sql.Expression{left, right}
	}
	if slices.EqualFunc(sides, e.Children(), Same) {
		return e, nil
	}
	return e.WithChildren(ctx, sides...)
}

// refusingOddDate is for the texts of an IN that has dates too. MySQL may compare those texts with each other as dates,
// which gives another answer if a date has an unusual spelling.
func refusingOddDate(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !isText(e.Type(ctx)) {
		return e
	}
	return wrap("plain date", e, e.Type(ctx), func(ctx *sql.Context, value any) (any, error) {
		text, err := sqlvalue.StringOf(ctx, value)
		written, isDate := sqlvalue.ReadClock(strings.TrimSpace(text))
		if isDate && text != strings.TrimSuffix(written.At.Format(time.DateTime), " 00:00:00") {
			return nil, fault.NotSupported("the spelling '%.64s' in an IN of dates and text (use CAST)", text)
		}
		return value, err
	})
}

// refusingNoDate is false. It is for a text that such an IN has not found: read as dates, all texts that are none are equal.
func refusingNoDate(e sql.Expression) sql.Expression {
	return wrap("some date", e, types.Boolean, func(ctx *sql.Context, value any) (any, error) {
		if _, _, isDate := sqlvalue.ReadInstant(ctx, value); !isDate {
			return nil, fault.NotSupported("looking for '%.64s', which is no date, in an IN of dates and text (use CAST)", sqlvalue.Scalar(value))
		}
		return false, nil
	})
}

// spellBetween is for bounds that ask for different conversions. Among numbers and strings, MySQL compares all three as DOUBLEs,
// and among dates and strings as dates.
func spellBetween(ctx *sql.Context, sides []sql.Expression) (sql.Expression, error) {
	if types.IsTimespan(sides[0].Type(ctx)) && hasType(ctx, sides, types.IsTime) && hasType(ctx, sides, isString) {
		return refused(ctx, retyped(sides[0], types.Boolean), "a TIME BETWEEN a date and text"), nil
	}
	if hasType(ctx, sides, isNumber) && hasType(ctx, sides, isString) && !hasType(ctx, sides, isTemporal) {
		sides = mapped(ctx, sides, asDouble)
	} else if isString(sides[0].Type(ctx)) && hasType(ctx, sides[1:], isString) && hasType(ctx, sides, types.IsTime) {
		sides = mapped(ctx, sides, asComparedInstant)
	}
	return expression.NewAnd(before(ctx, sides[1], sides[0], true), before(ctx, sides[0], sides[2], true)), nil
}

// asRange spells a comparison of DATE(column) with a day as a range of the column, which an index or the nodes check quickly.
// It returns nil for anything else.
func asRange(ctx *sql.Context, e sql.Expression) sql.Expression {
	sides := e.Children()
	date, ok := sides[0].(*call)
	if !ok || date.name != "date" {
		return nil
	}
	column, ok := date.args[0].(*expression.GetField)
	first, last := constantDay(ctx, sides[1]), constantDay(ctx, sides[len(sides)-1])
	if !ok || first.IsZero() || last.IsZero() {
		return nil
	}
	from := func(at time.Time) sql.Expression {
		return expression.NewGreaterThanOrEqual(column, expression.NewLiteral(at, types.Datetime))
	}
	before := func(at time.Time) sql.Expression {
		return expression.NewLessThan(column, expression.NewLiteral(at, types.Datetime))
	}
	switch e.(type) {
	case *expression.Equals, *expression.Between:
		return expression.NewAnd(from(first), before(last.Add(sqlvalue.Day)))
	case *expression.GreaterThanOrEqual:
		return from(first)
	case *expression.GreaterThan:
		return from(first.Add(sqlvalue.Day))
	case *expression.LessThan:
		return before(first)
	case *expression.LessThanOrEqual:
		return before(first.Add(sqlvalue.Day))
	default:
		return nil
	}
}

// constantDay returns the day that a literal names, if it is one and has a next.
func constantDay(ctx *sql.Context, e sql.Expression) (at time.Time) {
	if literal, ok := e.(*expression.Literal); ok {
		text, _ := asText(ctx, literal).Eval(ctx, nil) // what fails is no day
		if at, _ = time.Parse(time.DateOnly, fmt.Sprint(text)); at.Year() < 1000 || at.Add(sqlvalue.Day).Year() > 9999 {
			return time.Time{}
		}
	}
	return at
}

// comparesLabels reports whether a comparison goes by an ENUM's label, where the engine and its indexes would go by the number.
func comparesLabels(ctx *sql.Context, e sql.Expression) bool {
	sides := e.Children()
	left, right := sides[0].Type(ctx), sides[1].Type(ctx)
	both := types.IsEnum(left) && types.IsEnum(right)
	switch e.(type) {
	case *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual, *expression.Between:
		return both || hasType(ctx, sides, types.IsEnum) && hasType(ctx, sides, isText)
	default:
		return both && !left.Equals(right)
	}
}
