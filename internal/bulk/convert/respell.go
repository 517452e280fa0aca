package convert

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	engine "github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/format/spell"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/data/sqlvalue"
)

// respelt stands where an expression reads a file's text as a number or a time. It reads the text
// as a column would, by the import's options, and gives SQL's spelling of that value.
type respelt struct {
	sql.Expression
	t  *transformer
	as sqlexpr.Reading
	// field is the one whose spelling the text has, or NoField if it may have that or SQL's.
	field int
	// isYear is set if the number is a YEAR's, whose two digits follow two_digit_years.
	isYear bool
	// sources and isSighted are for sightMisread.
	sources   []*column
	isSighted bool
}

// respell leaves a result as it is unless its origin may have a file's own spelling.
func (t *transformer) respell(result, origin sql.Expression, as sqlexpr.Reading, to sql.Type) sql.Expression {
	isYear := engine.IsYear(to) && t.spelling.firstYear != 0
	if isYear {
		as = sqlexpr.AsNumber
	}
	if typ := result.Type(t.session); as == sqlexpr.AsText || !engine.IsText(typ) && !engine.IsJSON(typ) || t.fromTable {
		return result
	}
	for {
		operand, givesPoint := sqlexpr.Cut(t.session, origin)
		if givesPoint && as == sqlexpr.AsNumber {
			return result
		} else if operand == nil {
			break
		}
		origin = operand
	}
	if sqlexpr.ReadingFor(origin.Type(t.session)) != sqlexpr.AsText { // SQL has printed it
		return result
	}
	r := &respelt{Expression: result, t: t, as: as, field: NoField, isYear: isYear, sources: t.sourcesOf(origin)}
	if read, ok := origin.(*expression.GetField); ok {
		r.field = t.fieldAt(read.Index())
	}
	if !slices.ContainsFunc(sqltype.FieldsOf(t.session, origin), t.holdsText) {
		return result
	} else if as == sqlexpr.AsNumber && t.spelling.point == 0 && !isYear {
		return t.doubt(result, origin, to, r.field)
	}
	return r
}

// holdsText reports whether a column or an input may have a file's text as it was written.
func (t *transformer) holdsText(position int) bool {
	kind := t.wide.Columns[position].Type.Kind
	return position < len(t.vectors)-1 && (kind == schema.Text || kind == schema.Binary || kind == schema.JSON)
}

func (r *respelt) Children() []sql.Expression { return []sql.Expression{r.Expression} }

func (r *respelt) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *r
	changed.Expression = children[0]
	return &changed, nil
}

func (r *respelt) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := r.Expression.Eval(ctx, row)
	if err != nil || value == nil {
		return nil, err
	}
	text, isText := sqlvalue.Scalar(value).(string)
	if !isText || strings.TrimSpace(text) == "" || r.t.isTyped(r.field) {
		return value, nil
	}
	spelt, err := r.respell(text)
	if err != nil {
		return nil, fault.New(fault.BadInput, "%s %v", quote([]byte(text)), err)
	} else if spelt == text {
		return value, nil
	}
	r.sightMisread(text, spelt)
	return spelt, nil
}

// respell returns the text itself where SQL is left to read it.
func (r *respelt) respell(text string) (string, error) {
	s := r.t.spelling
	switch {
	case r.isYear:
		return s.respellYear(text)
	case r.as == sqlexpr.AsNumber:
		spelt, err := s.respellNumber(text)
		return r.unlessInDoubt(text, spelt, err, respellSQLNumber)
	case r.as == sqlexpr.AsTime:
		if clock, isClock := s.respellClock(text); isClock && r.t.loadData {
			return text, nil
		} else if isClock {
			return clock, nil
		}
	case r.as == sqlexpr.AsClock:
		text = strings.TrimSuffix(strings.TrimSpace(text), "Z")
	}
	if r.t.loadData {
		s.order = cmp.Or(s.order, "ymd")
	}
	spelt, err := s.respellTime(text)
	hasOptions := s.order != "" && s.order != "ymd" || s.firstYear != 0
	switch {
	case errors.Is(err, format.TwoDates), errors.Is(err, format.TwoCenturies):
		return "", err
	case err != nil && (r.as == sqlexpr.AsTime || !hasOptions), r.t.loadData && !hasOptions && !strings.HasSuffix(spelt, "+00:00"):
		return text, nil
	}
	return r.unlessInDoubt(text, spelt, err, respellSQLTime)
}

// unlessInDoubt takes what the options make of a text. One that an expression has put together may be in SQL's spelling instead.
func (r *respelt) unlessInDoubt(text, spelt string, err error, inSQL func(string) (string, error)) (string, error) {
	if r.field != NoField {
		return spelt, err
	} else if err != nil {
		return text, nil //nolint:nilerr // SQL judges it
	} else if other, err := inSQL(text); err == nil && other != spelt {
		return "", fmt.Errorf("is %s in SQL, and %s by decimal_separator or date_format: use REPLACE or STR_TO_DATE", other, spelt)
	}
	return spelt, nil
}

func respellSQLTime(text string) (string, error) {
	if parts, _, _ := splitDate([]byte(strings.TrimSpace(text)), ""); slices.ContainsFunc(parts[:], func(p datePart) bool { return p.digits == 0 }) {
		return "", errSpelling // SQL knows no month by its name
	}
	return spelling{order: "ymd", firstYear: mysqlsFirstYear}.respellTime(text)
}

func respellSQLNumber(text string) (string, error) {
	if _, whole := LeadingNumeral(schema.Decimal, []byte(text)); !whole {
		return "", errSpelling
	}
	return spelling{point: '.'}.respellNumber(text)
}

func (s spelling) respellNumber(text string) (string, error) {
	n := newNumerals(schema.Type{}, s.point)
	x, err := n.read(&format.Field{Text: []byte(text)})
	if err != nil {
		return "", err
	}
	return x.inSQL(), nil
}

func (x number) inSQL() string {
	sign := "-"[:oneIf(x.negative)]
	switch zeros := func(n int) []byte { return bytes.Repeat([]byte("0"), n) }; {
	case len(x.digits) == 0:
		return sign + "0"
	case max(x.magnitude, -x.magnitude) > spell.MaxDecimalDigits:
		return fmt.Sprintf("%s0.%se%d", sign, x.digits, x.magnitude)
	case x.magnitude <= 0:
		return fmt.Sprintf("%s0.%s%s", sign, zeros(-x.magnitude), x.digits)
	case x.magnitude >= len(x.digits):
		return fmt.Sprintf("%s%s%s", sign, x.digits, zeros(x.magnitude-len(x.digits)))
	default:
		return fmt.Sprintf("%s%s.%s", sign, x.digits[:x.magnitude], x.digits[x.magnitude:])
	}
}

func (s spelling) respellYear(text string) (string, error) {
	var v codec.Value
	err := s.parser(schema.Type{Kind: schema.Year}).parse(&v, &format.Field{Text: []byte(text)})
	return fmt.Sprintf("%04d", v.Int), err
}

// respellClock reports false if the text is no time, or has a date.
func (s spelling) respellClock(text string) (string, bool) {
	b, t := bytes.TrimSpace([]byte(text)), newInstant(schema.Type{Scale: 6}, s)
	c, rest, ok := t.readClock(b)
	if !ok || len(rest) > 0 {
		return "", false
	} else if !hasPoints(b) && !bytes.ContainsAny(b, "Mm") {
		return text, true
	}
	return string(spell.Duration(nil, c.micros(), second)), true
}

func (s spelling) respellTime(text string) (string, error) {
	micros, absolute, err := newInstant(schema.Type{}, s).readDateTime(&format.Field{Text: []byte(text)})
	if err != nil {
		return "", err
	} else if !absolute && micros%day == 0 && !hasClock([]byte(text)) {
		return string(spell.Day(nil, micros/day)), nil
	}
	return string(spell.Timestamp(nil, time.UnixMicro(micros).UTC(), absolute)), nil
}
