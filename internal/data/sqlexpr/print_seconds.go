package sqlexpr

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// The engine has a single TIME type, which hides its digits of a second. An expression tells them instead.

// WithScale marks a TIME as having so many digits of a second.
func WithScale(e sql.Expression, scale int) sql.Expression {
	if scale == 0 {
		return e
	}
	marked := roundTime(e, scale)
	marked.marks = true
	return marked
}

// Unmarked undoes WithScale and WithShownPlaces.
func Unmarked(e sql.Expression) sql.Expression {
	if c, ok := e.(*call); ok && c.marks {
		return c.args[0]
	}
	return e
}

// TimeScale returns the digits of a second in a TIME: the most of any time that it is made from. It is 0 for other types.
func TimeScale(ctx *sql.Context, e sql.Expression) (scale int) {
	c, isCall := e.(*call)
	switch {
	case !types.IsTimespan(e.Type(ctx)):
		return 0
	case isCall && strings.HasPrefix(c.name, roundedTime):
		return knownScale(c)
	case isCall:
		scale = c.digits
	}
	for _, child := range e.Children() {
		if t := child.Type(ctx); types.IsTimespan(t) {
			scale = max(scale, TimeScale(ctx, child))
		} else if !types.IsNumber(t) {
			scale = max(scale, secondScale(ctx, child))
		}
	}
	return scale
}

// ResultType is the type in which an expression's values are sent to a client.
func ResultType(ctx *sql.Context, e sql.Expression) sql.Type {
	if printer := numberPrinter(ctx, e); printer != nil {
		return printer
	} else if choosesFloatOrBigint(ctx, e) {
		return asFloat32{types.Float64}
	} else if t := e.Type(ctx); !types.IsTimespan(t) {
		return t
	}
	return scaledTime{Printable(types.Time), TimeScale(ctx, e)}
}

// scaleText has a TIME or PI() keep its digits when it is read as text.
func scaleText(ctx *sql.Context, text *call) sql.Expression {
	if text.name == "text" {
		if scale := TimeScale(ctx, text.args[0]); scale > 0 {
			return printedAs("scaled text", text.args[0], scaledTime{types.Time, scale}, text.typ)
		} else if printer := numberPrinter(ctx, text.args[0]); printer != nil {
			return printedAs("scaled text", text.args[0], printer, text.typ)
		}
	}
	return text
}

// scaledTime prints so many digits of a second, and more if a value has them.
type scaledTime struct {
	engineType
	scale int
}

func (s scaledTime) Precision() int { return s.scale }

func (s scaledTime) String() string {
	name, _, _ := strings.Cut(s.engineType.String(), "(")
	return strings.TrimSuffix(fmt.Sprintf("%s(%d)", name, s.scale), "(0)")
}

func (s scaledTime) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	printed, err := s.engineType.SQL(ctx, dest, value)
	if err != nil || printed.IsNull() {
		return printed, err
	}
	seconds, fraction, _ := bytes.Cut(printed.Raw(), []byte("."))
	if fraction = bytes.TrimRight(fraction, "0"); len(fraction) > 0 || s.scale > 0 {
		seconds = slices.Concat(seconds, []byte("."), fraction, bytes.Repeat([]byte("0"), max(s.scale-len(fraction), 0)))
	}
	return sqltypes.MakeTrusted(printed.Type(), seconds), nil
}
