package sqlexpr

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"bulkhead/internal/data/sqlvalue"
)

// MySQL shows PI() to six places, and what is made of it and exact numbers to as many as they call for.
// The values keep all their digits, but = and < compare only those places.

const (
	piPlaces = 6
	// markedPlaces names a call that tells the places of a DOUBLE in a column.
	markedPlaces = "places"
)

// shownPlaces returns the places of a number, unless it is a DOUBLE that shows all its digits.
func shownPlaces(ctx *sql.Context, e sql.Expression) (places int, fixed bool) {
	if t := e.Type(ctx); isExact(t) || t == types.Null {
		return Scale(ctx, e), true
	}
	operands, more := e.Children(), 0
	switch e := e.(type) {
	case anyValue:
		if isUnrevised(ctx) {
			return 0, false
		}
	case *arithmetic:
		if e.Op == "/" {
			more = QuotientDigits
		}
	case *call:
		if e.name == "pi" {
			return piPlaces, true
		} else if e.name == markedPlaces {
			return e.digits, true
		} else if e.name == merged || e.choose == nil && !e.hidden && !slices.Contains([]string{"abs", "greatest", "least", negation}, e.name) {
			return 0, false
		}
	case interface{ FunctionName() string }:
		if name := strings.ToLower(e.FunctionName()); name == "avg" {
			more = QuotientDigits
		} else if name != "sum" && name != "min" && name != "max" {
			return 0, false
		}
	default:
		return 0, false
	}
	places, fixed = mostPlaces(ctx, operands...)
	return places + more, fixed && places+more <= types.DecimalTypeMaxScale
}

// mostPlaces is shownPlaces for several numbers together.
func mostPlaces(ctx *sql.Context, operands ...sql.Expression) (places int, fixed bool) {
	for _, operand := range operands {
		own, fixed := shownPlaces(ctx, operand)
		if !fixed {
			return 0, false
		}
		places = max(places, own)
	}
	return places, true
}

// doublePlaces returns the places of numbers that are made of PI(), FLOAT(M,D) columns and exact ones, or else 0.
func doublePlaces(ctx *sql.Context, operands ...sql.Expression) int {
	if !hasType(ctx, operands, types.IsFloat) {
		return 0
	} else if places, fixed := mostPlaces(ctx, operands...); fixed && (places >= piPlaces || hasPlacedColumn(operands...)) {
		return places
	}
	return 0
}

// hasPlacedColumn reports whether any of the expressions reads a column that shows a fixed number of places.
func hasPlacedColumn(list ...sql.Expression) bool {
	return slices.ContainsFunc(list, func(e sql.Expression) bool {
		c, ok := e.(*call)
		return ok && c.name == markedPlaces || hasPlacedColumn(e.Children()...)
	})
}

// WithShownPlaces marks a FLOAT or a DOUBLE as showing so many places, unless they are 0.
func WithShownPlaces(e sql.Expression, places int) sql.Expression {
	if places == 0 {
		return e
	}
	marked := retyped(e, e.Type(sql.NewEmptyContext()))
	marked.name, marked.digits, marked.marks = markedPlaces, places, true
	return marked
}

// withinPlaces returns operands that are equal if the given ones differ by less than half of the last place that they show.
func withinPlaces(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression) {
	if lefts, rights, ok := rows(left, right); ok {
		lefts, rights = slices.Clone(lefts), slices.Clone(rights)
		for i := range lefts {
			lefts[i], rights[i] = withinPlaces(ctx, lefts[i], rights[i])
		}
		return lefts, rights
	}
	places := doublePlaces(ctx, left, right)
	if places == 0 {
		return narrowedFor(ctx, left, right), narrowedFor(ctx, right, left)
	}
	return operator("(%s - %s)", types.Int64, func(a *arguments) any {
		if math.Abs(a.double(0)-a.double(1)) < 5/math.Pow10(places+1) {
			return 0
		}
		return cmp.Compare(a.double(0), a.double(1))
	}, left, right), expression.NewLiteral(int64(0), types.Int64)
}

// narrowedFor gives a DOUBLE or a text that a FLOAT(M,D) column could hold the digits that it would have there, as MySQL does in WHERE.
func narrowedFor(ctx *sql.Context, e, column sql.Expression) sql.Expression {
	mark, ok := column.(*call)
	if !ok || mark.name != markedPlaces || mark.typ != types.Float32 || !IsColumn(mark) || !isText(e.Type(ctx)) && !types.IsFloat(e.Type(ctx)) {
		return e
	}
	value, ok := constant(ctx, e)
	if !ok {
		return e
	}
	number, err := strconv.ParseFloat(fmt.Sprint(sqlvalue.Scalar(value)), 64)
	if _, fraction, _ := strings.Cut(strconv.FormatFloat(number, 'f', -1, 64), "."); err != nil || len(fraction) > mark.digits || !(math.Abs(number) <= math.MaxFloat32) {
		return e
	}
	return expression.NewLiteral(float64(float32(number)), types.Float64)
}

// ColumnPlaces returns those of a number that is made from FLOAT(M,D) columns, or else 0.
func ColumnPlaces(ctx *sql.Context, e sql.Expression) int {
	if !types.IsFloat(e.Type(ctx)) || !hasPlacedColumn(e) {
		return 0
	}
	return doublePlaces(ctx, e)
}

// numberPrinter returns the type that prints a number otherwise than its own would, or nil.
func numberPrinter(ctx *sql.Context, e sql.Expression) sql.Type {
	switch t := e.Type(ctx); t {
	case types.Float64, types.Float32:
		if places := doublePlaces(ctx, e); places > 0 {
			return toPlaces{t, places, isUnrevised(ctx)}
		}
	case types.Year:
		if c, ok := e.(*call); ok && c.name == yearCast { // which shows the year 0 as 0
			return toPlaces{t, 0, false}
		}
	}
	return nil
}

// choosesFloatOrBigint reports whether a DOUBLE is chosen from those two types. MySQL prints it as a FLOAT.
func choosesFloatOrBigint(ctx *sql.Context, e sql.Expression) bool {
	c, ok := e.(*call)
	if !ok || c.typ != types.Float64 || c.choose == nil && !isExtreme(c.name) {
		return false
	}
	choices, _ := typeSources(c)
	kinds := []sql.Type{types.Float32, types.Int8, types.Int16, types.Int64, types.Uint64, types.Null}
	return len(choices) > 0 && !slices.ContainsFunc(choices, func(choice sql.Expression) bool {
		t := choice.Type(ctx)
		return !slices.ContainsFunc(kinds, t.Equals) && (!isWhole(t) || !isLiteral(choice)) // a whole constant is a BIGINT
	})
}

// asFloat32 prints a DOUBLE that has a fraction as a FLOAT.
type asFloat32 struct{ engineType }

func (f asFloat32) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	if number, ok := value.(float64); ok && number != math.Trunc(number) {
		return Printable(types.Float32).SQL(ctx, dest, float32(number))
	}
	return Printable(f.engineType).SQL(ctx, dest, value)
}

// toPlaces prints a number with so many places.
type toPlaces struct {
	engineType
	places    int
	unrevised bool
}

func (p toPlaces) SQL(_ *sql.Context, _ []byte, value any) (sqltypes.Value, error) {
	if value == nil {
		return sqltypes.NULL, nil
	}
	number := sqlvalue.DoubleOf(nil, value)
	text := strconv.FormatFloat(number, 'f', p.places, 64)
	if whole, fraction, _ := strings.Cut(strconv.FormatFloat(number, 'f', -1, 64), "."); len(fraction) < p.places && !p.unrevised { // no digit that tells nothing
		text = whole + "." + fraction + strings.Repeat("0", p.places-len(fraction))
	}
	return sqltypes.MakeTrusted(p.Type(), []byte(text)), nil
}

// AllDigits undoes the rounding that ResultType has chosen for a DOUBLE.
func AllDigits(t sql.Type) sql.Type {
	switch rounded := t.(type) {
	case toPlaces:
		return rounded.engineType
	case asFloat32:
		return rounded.engineType
	default:
		return t
	}
}
