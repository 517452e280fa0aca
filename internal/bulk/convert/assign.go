package convert

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	engine "github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/data/timezone"
)

// SQL's own spellings. An import also reads those of spreadsheets, which MySQL's INSERT refuses.
var (
	sqlNumeral  = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?`)
	sqlTemporal = regexp.MustCompile(`^\s*-?\d[\d\s[:punct:]TZ]*$`)

	errSpelling     = errors.New("is not in SQL's spelling")
	errTimeAsNumber = fault.NotSupported("storing a date or time as a number without a CAST")

	// ErrJSONScalar has a code of its own in MySQL.
	ErrJSONScalar = errors.New("is a JSON value of another kind")
)

// Assigner converts the engine's values to one type as MySQL's strict mode does. The engine's own conversions
// clamp, wrap and truncate; an import's don't, so every value goes through those, as the text that stands for it.
type Assigner struct {
	to   schema.Type
	zone *time.Location
	// generates is set for a generated column. Its older rows may depend on an ENUM's reading 'true' as the label '1'.
	generates bool
	// Parse is the type's Parser.
	Parse func(*codec.Value, *format.Field) error
}

// NewAssigner returns one for a session in the given zone.
func NewAssigner(t schema.Type, zone *time.Location) Assigner {
	return Assigner{to: t, zone: zone, Parse: Parser(t, zone)}
}

// Assign returns the stored form of a value that is not NULL, from an expression that is sqlexpr.Assignable.
// If it returns a text, an error reads as a sentence about that.
func (a Assigner) Assign(ctx *sql.Context, value any) (stored codec.Value, text []byte, err error) {
	if document, ok := value.(sql.JSONWrapper); ok && a.to.Kind == schema.JSON {
		stored, err = sqltype.Encode(ctx, a.to, document)
		return stored, nil, err
	}
	field, err := a.fieldOf(ctx, value)
	if err == nil && a.to.Kind == schema.Enum && isNumber(value) {
		stored.Int, err = a.place(field.Text)
	} else if err == nil {
		err = a.parse(&stored, &field)
	}
	if number, ok := value.(float32); ok && errors.Is(err, ErrTooLong) && !a.to.Bit { // MySQL keeps the digits that fit
		return a.Assign(ctx, strconv.FormatFloat(float64(number), 'g', -1, 32))
	} else if ok && errors.Is(err, ErrAtLimit) { // as when a column is copied
		err = nil
	}
	return stored, field.Text, err
}

// parse is Parse for one of SQL's values, whose text is never a boolean.
func (a Assigner) parse(v *codec.Value, field *format.Field) error {
	field.Typed = field.Typed && (a.to.Kind != schema.Enum || a.generates)
	return a.Parse(v, field)
}

func isNumber(value any) bool {
	switch value.(type) {
	case string, []byte, sql.JSONWrapper, time.Time, engine.Timespan:
		return false
	}
	return true
}

// place reads a number as that of an ENUM's label, whatever the labels are.
func (a Assigner) place(numeral []byte) (int64, error) {
	whole, _, _ := bytes.Cut(numeral, []byte("."))
	place, err := strconv.ParseInt(string(whole), 10, 64)
	if err != nil || place < 1 || place > int64(len(a.to.Labels)) {
		return 0, errors.New("is not one of the labels")
	}
	return place, nil
}

// fieldOf is the table of pairs. What it lacks is refused.
func (a Assigner) fieldOf(ctx *sql.Context, value any) (format.Field, error) {
	if a.to.Bit {
		return bitsField(value)
	}
	kind := a.to.Kind
	switch v := value.(type) {
	case string:
		return stringField(kind, append([]byte{}, v...))
	case []byte:
		return stringField(kind, append([]byte{}, v...))
	case sql.JSONWrapper:
		return a.documentField(ctx, v)
	case time.Time:
		return a.instantField(v)
	case engine.Timespan:
		if kind.HasDate() {
			today := timezone.Clock(ctx.QueryTime(), a.zone).Truncate(24 * time.Hour).UTC()
			return a.instantField(today.Add(v.AsTimeDuration()))
		} else if isNumeric(kind) {
			return format.Field{}, errTimeAsNumber
		}
		return scalarField(kind, v.Bytes())
	case bool:
		return a.fieldOf(ctx, oneIf(v))
	case float32:
		if a.to.Large { // MySQL gives TEXT and BLOB what a FLOAT prints as, and VARCHAR all digits
			printed, err := sqlexpr.Printable(engine.Float32).SQL(ctx, nil, v)
			return format.Field{Text: printed.Raw(), Typed: true}, err
		}
		return a.fieldOf(ctx, float64(v))
	case float64:
		return doubleField(ctx, kind, v)
	case *apd.Decimal:
		if v.Sign() < 0 && (a.to.Unsigned || kind == schema.Year) { // even if it rounds to 0
			return format.Field{Text: v.Append(nil, 'f')}, outOfRange(a.to)
		}
		return scalarField(kind, v.Append(nil, 'f'))
	case int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64:
		return scalarField(kind, fmt.Append(nil, v))
	default:
		return format.Field{}, fault.NotSupported("storing such a value (%T) as %s", value, a.to)
	}
}

func isNumeric(kind schema.Kind) bool {
	return kind == schema.Int || kind == schema.Decimal || kind == schema.Float || kind == schema.Year
}

func stringField(kind schema.Kind, text []byte) (field format.Field, err error) {
	if isNumeric(kind) {
		if numeral, whole := LeadingNumeral(kind, text); !whole {
			err = errSpelling
		} else if kind != schema.Year { // whose zero is 2000 unless the text has four characters, spaces included
			text = numeral
		}
	} else if (kind.HasDate() || kind == schema.Time) && !sqlTemporal.Match(text) {
		err = errSpelling
	}
	return format.Field{Text: text, Typed: kind != schema.Year}, err
}

// LeadingNumeral returns what a column of numbers reads of a text, and whether only white space follows.
func LeadingNumeral(kind schema.Kind, text []byte) (numeral []byte, whole bool) {
	const space = " \t\n\v\f\r"
	if kind == schema.Int || kind == schema.Year { // MySQL skips less before these
		text = bytes.TrimLeft(text, " \t")
	} else {
		text = bytes.TrimLeft(text, space)
	}
	numeral = sqlNumeral.Find(text)
	return numeral, numeral != nil && len(bytes.TrimRight(text, space)) == len(numeral)
}

// scalarField is for a number or a time.
func scalarField(kind schema.Kind, text []byte) (field format.Field, err error) {
	if kind == schema.JSON {
		err = errors.New("is not a JSON text, and may need a CAST")
	}
	return format.Field{Text: text, Typed: true}, err
}

func doubleField(ctx *sql.Context, kind schema.Kind, x float64) (format.Field, error) {
	switch kind {
	case schema.Int, schema.Year:
		const digits = 20 // of the largest integer. The shortest spelling of a DOUBLE past 2^53 is another number.
		return scalarField(kind, strconv.AppendFloat(nil, math.RoundToEven(x), 'g', digits, 64))
	case schema.Decimal, schema.Float:
		return scalarField(kind, fmt.Append(nil, x))
	case schema.Text, schema.Binary:
		printed, err := sqlexpr.Printable(engine.Float64).SQL(ctx, nil, x)
		return format.Field{Text: printed.Raw(), Typed: true}, err
	default:
		return scalarField(kind, strconv.AppendFloat(nil, x, 'f', -1, 64))
	}
}

func (a Assigner) instantField(clock time.Time) (format.Field, error) {
	switch kind := a.to.Kind; {
	case kind == schema.Year && clock.Equal(engine.ZeroTime):
		return scalarField(kind, []byte("0000"))
	case kind.HasDate() && clock.Equal(engine.ZeroTime):
		return scalarField(kind, []byte("0000-00-00 00:00:00"))
	case kind == schema.Year:
		return scalarField(kind, clock.AppendFormat(nil, "2006"))
	case isNumeric(kind):
		return format.Field{}, errTimeAsNumber
	case kind == schema.Time:
		return scalarField(kind, clock.AppendFormat(nil, time.TimeOnly+".999999"))
	case kind == schema.Timestamp && timezone.Repeated(clock):
		return scalarField(kind, timezone.Instant(clock, a.zone).AppendFormat(nil, time.RFC3339Nano))
	default:
		return scalarField(kind, clock.AppendFormat(nil, time.DateTime+".999999"))
	}
}

// documentField gives a column of strings the document's text, and any other the scalar that the document is.
func (a Assigner) documentField(ctx *sql.Context, document sql.JSONWrapper) (format.Field, error) {
	kind := a.to.Kind
	text, err := sqlexpr.ExactText(ctx, expression.NewLiteral(document, engine.JSON), nil)
	field := format.Field{Text: []byte(text)}
	if err != nil || !isNumeric(kind) && !kind.HasDate() && kind != schema.Time {
		return field, err
	}
	scalar, err := document.ToInterface(ctx)
	switch scalar.(type) {
	case nil, []any, map[string]any:
	case string:
		fraction := (kind == schema.Int || kind == schema.Year) && bytes.ContainsAny(field.Text, ".eE")
		if !fraction && (kind != schema.Time || bytes.Contains(field.Text, []byte(":"))) {
			return a.fieldOf(ctx, scalar)
		}
	case time.Time, engine.Timespan:
		return a.fieldOf(ctx, scalar)
	default:
		if isNumeric(kind) {
			return a.fieldOf(ctx, scalar)
		}
	}
	return field, cmp.Or(err, ErrJSONScalar)
}
