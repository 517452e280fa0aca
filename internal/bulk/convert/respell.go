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
}

// respell leaves a result as it is unless its origin may have a file's own spelling.
func (t *transformer) respell(result, origin sql.Expression, as sqlexpr.Reading, to sql.Type) sql.Expression {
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
	r := &respelt{Expression: result, t: t, as: as, field: NoField}
	if read, ok := origin.(*expression.GetField); ok {
		r.field = t.fieldAt(read.Index())
	}
	if !slices.ContainsFunc(sqltype.FieldsOf(t.session, origin), t.holdsText) {
		return result
	} else if as == sqlexpr.AsNumber && t.spelling.point == 0 {
		return t.doubt(result, origin, to)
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
	read, inSQL := r.t.spelling.respellTime, spelling{order: "ymd", firstYear: mysqlsFirstYear}.respellTime
	differs := r.t.spelling.order != "" && r.t.spelling.order != "ymd" || r.t.spelling.firstYear != 0
	if r.as == sqlexpr.AsNumber {
		read, inSQL, differs = r.t.spelling.respellNumber, respellSQLNumber, true
	}
	if clock, inUTC := strings.CutSuffix(strings.TrimSpace(text), "Z"); inUTC && r.as == sqlexpr.AsClock {
		text, value = clock, clock
	}
	spelt, err := read(text)
	switch {
	case r.as == sqlexpr.AsTime && (err != nil || !strings.Contains(text, ":")):
		return value, nil
	case r.as != sqlexpr.AsNumber && r.t.spelling.order == "" && !r.t.loadData && hasTwoDates(text):
		return nil, fault.New(fault.BadInput, "%s %v", quote([]byte(text)), format.TwoDates)
	case errors.Is(err, format.TwoCenturies):
		return nil, fault.New(fault.BadInput, "%s %v", quote([]byte(text)), err)
	case !differs && !strings.HasSuffix(spelt, "+00:00"):
		return value, nil
	case err != nil && r.field == NoField:
		return value, nil
	case err != nil:
		return nil, fault.New(fault.BadInput, "%s %v", quote([]byte(text)), err)
	}
	if r.field == NoField {
		if other, err := inSQL(text); err == nil && other != spelt {
			return nil, fault.New(fault.BadInput, "%s is %s in SQL, and %s by decimal_separator or date_format: use REPLACE or STR_TO_DATE",
				quote([]byte(text)), other, spelt)
		}
	}
	return spelt, nil
}

func hasTwoDates(text string) bool {
	_, _, err := newInstant(schema.Type{}, spelling{}).readDateTime(&format.Field{Text: []byte(text)})
	return errors.Is(err, format.TwoDates)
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
	sign := "-"[:oneIf(x.negative)]
	switch zeros := func(n int) []byte { return bytes.Repeat([]byte("0"), n) }; {
	case len(x.digits) == 0:
		return sign + "0", nil
	case max(x.magnitude, -x.magnitude) > spell.MaxDecimalDigits:
		return fmt.Sprintf("%s0.%se%d", sign, x.digits, x.magnitude), nil
	case x.magnitude <= 0:
		return fmt.Sprintf("%s0.%s%s", sign, zeros(-x.magnitude), x.digits), nil
	case x.magnitude >= len(x.digits):
		return fmt.Sprintf("%s%s%s", sign, x.digits, zeros(x.magnitude-len(x.digits))), nil
	default:
		return fmt.Sprintf("%s%s.%s", sign, x.digits[:x.magnitude], x.digits[x.magnitude:]), nil
	}
}

func (s spelling) respellTime(text string) (string, error) {
	s.order = cmp.Or(s.order, "ymd")
	micros, absolute, err := newInstant(schema.Type{}, s).readDateTime(&format.Field{Text: []byte(text)})
	if err != nil {
		return "", err
	} else if !absolute && micros%day == 0 && !strings.Contains(text, ":") {
		return string(spell.Day(nil, micros/day)), nil
	}
	return string(spell.Timestamp(nil, time.UnixMicro(micros).UTC(), absolute)), nil
}
