package convert

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/kernel"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/data/sqlvalue"
)

// formula is a bound expression of SET, or a condition of WHERE, which gives 1 or 0. The engine defines its value,
// but takes about as long for a row as all the rest of an import does. So three shortcuts come first.
type formula struct {
	*transformer
	expression sql.Expression
	// reads has the positions of its fields.
	reads  []int
	random bool
	// assigner is nil for a condition.
	assigner *Assigner
	taken    []takenInput
	// doubted has the sources of the expression's nodes of that name.
	doubted []*column

	// Each shortcut is nil if it does not apply. Known has results by the values that were read,
	// which serves any function of a status, a code or a day.
	kernel *kernel.Kernel
	test   sqltype.Test
	known  map[string]codec.Value
	// credit rises when known has a result, and falls when it has not.
	credit int

	// Scratch space.
	results codec.Vector
	value   codec.Value
	field   format.Field
	stored  []codec.Value
	boxed   sql.Row
	text    []byte
}

// takenInput is one that a formula may give as it is. Its column then reads the field itself.
type takenInput struct {
	position, field int
	parser          parser
}

// Bounds on the results that a formula remembers: how many, and how long each and its key may be.
const mostKnown, longestKnown = 2048, 128

// newFormula makes one that gives values of a type, or with none a condition.
func (t *transformer) newFormula(e sql.Expression, to *schema.Type) (f *formula, err error) {
	f = &formula{transformer: t, expression: e, reads: sqltype.FieldsOf(t.session, e), random: sqltype.IsRandom(e), credit: mostKnown}
	f.reads = slices.Compact(slices.Sorted(slices.Values(f.reads)))
	f.stored, f.boxed = make([]codec.Value, len(t.vectors)), make(sql.Row, len(t.vectors))
	if to != nil {
		f.assigner = new(NewAssigner(*to, t.zone))
	}
	if f.random {
		f.expression, _, err = transform.Expr(t.session, e, t.repeatable)
		return f, err
	}
	if e, err = f.withoutDoubts(e); err != nil {
		return nil, err
	}
	f.kernel, f.known = kernel.Compile(t.session, e, t.vectors), map[string]codec.Value{}
	isZoned := func(position int) bool {
		return t.wide.Columns[position].Type.Kind == schema.Timestamp && t.zone != time.UTC
	}
	if to == nil && !slices.ContainsFunc(f.reads, isZoned) {
		f.test = sqltype.StoredTest(t.session, t.wide, e)
	}
	t.session.ClearWarnings() // those of the constants that were tried
	return f, nil
}

func (f *formula) isConstant() bool { return !f.random && len(f.reads) == 0 }

// isSameInFile reports whether it reads at most SOURCE_FILE().
func (f *formula) isSameInFile() bool {
	return f.isConstant() || !f.random && f.reads[0] == len(f.vectors)-1
}

// evaluate sets v to the value for a row of the batch. Its bytes are valid until the next call.
func (f *formula) evaluate(v *codec.Value, row int) (err error) {
	*v, f.row = codec.Value{}, row
	needsEngine := f.taken != nil || f.raisesDoubt()
	if f.kernel != nil && !needsEngine {
		status := f.kernel.Eval(row)
		if v.Null = status == kernel.Null; v.Null || status == kernel.Known && f.store(v) {
			return nil
		}
	}
	for _, position := range f.reads {
		f.stored[position] = f.vectors[position].Value(row)
	}
	switch {
	case f.test != nil && !needsEngine:
		v.Int = int64(oneIf(f.test(f.stored)))
	case f.known != nil && !needsEngine && f.makeKey():
		*v, err = f.remembered()
	default:
		*v, err = f.byEngine()
	}
	for _, position := range f.reads {
		f.stored[position].Bytes = nil // they may be in memory that is leased
	}
	return err
}

// makeKey spells the values that were read in f.text, unless they are too long.
func (f *formula) makeKey() bool {
	f.text = f.text[:0]
	for _, position := range f.reads {
		v := &f.stored[position]
		if len(f.text)+len(v.Bytes) > longestKnown {
			return false
		}
		if kind := f.wide.Columns[position].Type.Kind; kind != schema.Text && kind != schema.Binary && kind != schema.JSON {
			f.text = binary.LittleEndian.AppendUint64(f.text, uint64(v.Int))
		}
		f.text = append(append(f.text, byte(oneIf(v.Null)), byte(oneIf(f.isTyped(f.fieldAt(position)))), byte(len(v.Bytes))), v.Bytes...)
	}
	return true
}

func (f *formula) remembered() (codec.Value, error) {
	if v, ok := f.known[string(f.text)]; ok {
		f.credit++
		return v, nil
	}
	v, err := f.byEngine()
	f.credit--
	if f.credit < 0 { // the values hardly repeat
		f.known = nil
	} else if err == nil && len(f.known) < mostKnown && len(v.Bytes) <= longestKnown {
		v.Bytes = slices.Clone(v.Bytes)
		f.known[string(f.text)] = v
	}
	return v, err
}

func (f *formula) byEngine() (v codec.Value, err error) {
	if err := f.stopped(); err != nil {
		return v, err
	}
	defer clear(f.boxed)
	for _, position := range f.reads {
		if f.boxed[position], err = sqltype.Load(f.wide.Columns[position].Type, f.stored[position], f.zone); err != nil {
			return v, err
		}
	}
	if f.taken != nil {
		v, err = f.take()
	} else if f.assigner != nil {
		v, err = f.assigner.evaluate(f.session, f.expression, f.boxed)
	} else {
		var result any
		result, err = sql.EvaluateCondition(f.session, f.expression, f.boxed)
		v.Int = int64(oneIf(sql.IsTrue(result)))
	}
	return v, sqltype.Judge(f.session, err)
}

// take evaluates a choice among inputs and other values.
func (f *formula) take() (v codec.Value, _ error) {
	result, err := f.expression.Eval(f.session, f.boxed)
	if err != nil || result == nil {
		return codec.Value{Null: true}, err
	}
	text, isText := sqlvalue.Scalar(result).(string)
	for _, input := range f.taken {
		if own := &f.stored[input.position]; !slices.Contains(f.chosen, input.position) || !isText || own.Null || text != string(own.Bytes) {
			continue
		}
		var field format.Field
		f.batch.Columns[input.field].Field(&field, f.row)
		if err := input.parser.parse(&v, &field); err != nil {
			return v, fmt.Errorf("%s %w", quote(field.Text), err)
		}
		return v, nil
	}
	return f.assigner.evaluate(f.session, sqlexpr.Constant(result, f.expression.Type(f.session)), nil)
}

// store converts the kernel's value as the Assigner would, or reports false to leave that to it.
func (f *formula) store(v *codec.Value) bool {
	k := f.kernel
	if f.assigner == nil {
		v.Int = k.Digits
		return k.Kind == kernel.Exact
	}
	switch to := &f.assigner.to; {
	case k.Kind == kernel.Text:
		return (to.Kind == schema.Text || to.Kind == schema.Enum) && f.parse(v, k.Text)
	case k.Kind == kernel.Clock && to.Kind == schema.Date:
		v.Int = k.Digits / day
		return k.Digits%day == 0
	case k.Kind == kernel.Clock:
		v.Int = k.Digits
		return to.Kind == schema.DateTime && k.Digits%int64(powersOfTen[6-to.Scale]) == 0
	case to.Bit || to.Places > 0:
		return false
	case to.Kind == schema.Float:
		x, ok := k.AsDouble()
		if *v = codec.FloatValue(x); to.Bits == 32 {
			*v = codec.FloatValue(float64(float32(x)))
		}
		return ok && math.Abs(x) <= math.MaxFloat32
	case to.Kind != schema.Int && to.Kind != schema.Decimal:
		return false
	case k.Kind == kernel.Double:
		return f.storeDouble(v, k.Double)
	default:
		digits, ok := k.AtScale(to.Scale)
		return ok && f.storeDigits(v, digits, k.Digits < 0)
	}
}

// storeDouble is for an integer or DECIMAL column.
func (f *formula) storeDouble(v *codec.Value, x float64) bool {
	to := &f.assigner.to
	scaled := x * math.Pow10(to.Scale)
	rounded := math.RoundToEven(scaled)
	// A DECIMAL rounds the shortest spelling of x. The product is too near to that to round otherwise, except beside a half.
	const precise, nearHalf = 1e12, 0.499
	if math.Abs(scaled) < precise && (to.Kind == schema.Int || math.Abs(scaled-rounded) < nearHalf) {
		return f.storeDigits(v, int64(rounded), math.Signbit(x))
	}
	f.text = strconv.AppendFloat(f.text[:0], x, 'e', -1, 64)
	return to.Kind == schema.Decimal && f.parse(v, f.text)
}

func (f *formula) storeDigits(v *codec.Value, digits int64, negative bool) bool {
	to := &f.assigner.to
	if v.Int = digits; negative && to.Unsigned {
		return false
	} else if to.Kind == schema.Int {
		return uint64(max(digits, -digits)) <= to.Largest()
	}
	return (&kernel.Value{Digits: digits}).HasAtMost(to.Precision)
}

func (f *formula) parse(v *codec.Value, text []byte) bool {
	f.field = format.Field{Text: text, Typed: true, UTF8: !f.hasBytes}
	err := f.assigner.parse(v, &f.field)
	f.field.Text = nil
	return err == nil
}
