// Package kernel evaluates the commonest SQL expressions on vectors of stored values, without allocating.
//
// It is only a shortcut past package sqlexpr, which defines what an expression means. A kernel is compiled from the
// expression that sqlexpr has bound, and answers Unsure for any row that would overflow, warn or fail.
// The caller then evaluates that expression for the row.
package kernel

import (
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
)

// Status says what a kernel has found for a row.
type Status uint8

const (
	Known Status = iota
	Null
	Unsure
)

// Kind says which fields of a Value a kernel sets.
type Kind uint8

const (
	other Kind = iota
	// Exact is an integer, a DECIMAL or a truth value.
	Exact
	Double
	// Text is valid UTF-8.
	Text
	// Clock is a DATE or a DATETIME. Its Digits are microseconds since 1970.
	Clock
	// Key is the bytes by which a collation compares a text. They are in Text.
	Key
)

// Value is a kernel's result. An exact number is Digits divided by ten to the power of Scale.
type Value struct {
	Digits int64
	Scale  int
	Double float64
	Text   []byte
}

// Kernel is a compiled expression. It belongs to one goroutine.
type Kernel struct {
	Kind Kind
	// Eval sets Value if it returns Known. The value is valid until the next call.
	Eval func(row int) Status
	Value

	typ    sql.Type
	buffer []byte
	batch  *batch // or nil
	// field is set if the expression is one.
	field      **codec.Vector
	isConstant bool
}

// Compile returns nil unless it knows every part of e, which must not be random. The session is one of
// sqltype.NewSession. Eval reads a field from the vector that has its index in vectors at that time.
func Compile(ctx *sql.Context, e sql.Expression, vectors []*codec.Vector) *Kernel {
	return compiler{ctx: ctx, vectors: vectors}.compile(e)
}

type compiler struct {
	ctx     *sql.Context
	vectors []*codec.Vector
	depth   int
}

// deepest bounds the nesting that is compiled, since each level searches all below it for fields.
const deepest = 64

func (c compiler) compile(e sql.Expression) *Kernel {
	c.depth++
	if c.depth > deepest {
		return nil
	}
	k := &Kernel{typ: e.Type(c.ctx)}
	k.Kind = kindOf(k.typ)
	if text, collation := sqlexpr.Collated(e); collation != "" {
		k.collate(c.compile(text), collation)
	} else if len(sqltype.FieldsOf(c.ctx, e)) == 0 && sqlexpr.IsValue(e) {
		c.constant(k, e)
	} else if k.Kind != other {
		c.operation(k, e)
	}
	if k.Eval == nil {
		return nil
	}
	return k
}

func kindOf(t sql.Type) Kind {
	text, isString := t.(types.StringType)
	switch {
	case types.IsInteger(t) || types.IsDecimal(t):
		return Exact
	case t == types.Float64:
		return Double
	case isString && text.CharacterSet() == sql.CharacterSet_utf8mb4:
		return Text
	case types.IsDateType(t) || types.IsDatetimeType(t):
		return Clock
	}
	return other
}

func (c compiler) constant(k *Kernel, e sql.Expression) {
	if k.Kind == other && k.typ != types.Null {
		return
	}
	value, err := e.Eval(c.ctx, nil)
	switch {
	case sqltype.Judge(c.ctx, err) != nil:
	case value == nil:
		k.Eval = func(int) Status { return Null }
	case k.set(c.ctx, value):
		k.Eval = func(int) Status { return Known }
		if k.Kind == Exact || k.Kind == Clock {
			k.batch = k.constantBatch()
		}
	}
	k.isConstant = true
}

// set takes one of the engine's values, if it is of the kernel's kind and fits.
func (k *Kernel) set(ctx *sql.Context, value any) bool {
	switch v := value.(type) {
	case string:
		k.Text = []byte(v)
		return k.Kind == Text && utf8.ValidString(v)
	case time.Time:
		k.Digits = v.UnixMicro()
		return k.Kind == Clock && v.Location() == time.UTC && k.inCalendar()
	case float64:
		k.Double = v
		return k.Kind == Double
	case *apd.Decimal:
		k.Digits, k.Scale = v.Coeff.Int64()*int64(v.Sign()), int(-v.Exponent)
		return k.Kind == Exact && v.Coeff.IsInt64() && k.Scale >= 0 && k.inRange()
	case bool, int, int8, int16, int32, int64, uint8, uint16, uint32, uint64:
		digits, fit, err := types.Int64.Convert(ctx, v)
		k.Digits, _ = digits.(int64)
		return k.Kind == Exact && err == nil && fit == sql.InRange && k.inRange()
	}
	return false
}

func (c compiler) operation(k *Kernel, e sql.Expression) {
	operands := e.Children()
	switch e := e.(type) {
	case *expression.GetField:
		k.readField(&c.vectors[e.Index()])
		return
	case *expression.InTuple, *expression.HashInTuple:
		operands = slices.Concat(operands[:1], operands[1].Children())
		if len(operands) > longestList {
			return
		}
	}
	if len(operands) == 0 {
		return
	}
	args := make([]*Kernel, len(operands))
	for i, operand := range operands {
		if args[i] = c.compile(operand); args[i] == nil {
			return
		}
	}
	switch e := e.(type) {
	case expression.ArithmeticOp:
		k.arithmetic(strings.ToLower(e.Operator()), args)
	case sql.FunctionExpression:
		k.function(e.FunctionName(), args)
	default:
		k.condition(e, args)
	}
	if k.Eval != nil && k.batch == nil {
		k.batch = k.vectorize(e, args)
	}
}

// longestList is how many elements of an IN are quicker to try in turn than the engine's hash of one value.
const longestList = 64

// function compiles a call, by the name that sqlexpr has given it.
func (k *Kernel) function(name string, args []*Kernel) {
	switch {
	case name == "coalesce" || name == "ifnull":
		k.coalesce(args)
	case name == "if" || name == "case":
		k.firstTrue(args)
	case name == "merged" && k.Kind == Text && have(args, Text):
		k.apply(func() bool { k.Text = args[0].Text; return true }, args)
	case args[0].Kind == Clock:
		k.apply(k.clockFunction(name, args), args)
	case k.Kind == Text:
		k.apply(k.textFunction(name, args), args)
	case k.Kind == Double:
		k.apply(k.doubleFunction(name, args), args)
	case k.Kind == Exact:
		k.apply(k.exactFunction(name, args), args)
	}
}

func (k *Kernel) readField(vector **codec.Vector) {
	k.Scale, k.field = k.typeScale(), vector
	if k.Kind == Exact || k.Kind == Clock {
		k.batch = k.fieldBatch(vector)
	}
	unsigned, isDate := types.IsUnsigned(k.typ), types.IsDateType(k.typ)
	k.Eval = func(row int) Status {
		v := *vector
		if v.IsNull(row) {
			return Null
		}
		switch k.Kind {
		case Text:
			k.Text = v.Bytes(row)
		case Double:
			k.Double = math.Float64frombits(uint64(v.Ints[row]))
		case Clock:
			k.Digits = v.Ints[row]
			if isDate {
				k.Digits *= day
			}
		default:
			// A DECIMAL that is past int64 has bytes.
			if k.Digits = v.Ints[row]; !k.inRange() || unsigned && k.Digits < 0 || len(v.Bytes(row)) > 0 {
				return Unsure
			}
		}
		return Known
	}
}

func (k *Kernel) typeScale() int {
	if decimal, ok := k.typ.(sql.DecimalType); ok {
		return int(decimal.Scale())
	}
	return 0
}

// body sets a kernel's value from those of its arguments, or reports false if it is unsure.
type body func() bool

// apply makes k a function that is NULL if any argument is. It does nothing without a body.
func (k *Kernel) apply(run body, args []*Kernel) {
	if run == nil {
		return
	}
	k.Eval = func(row int) Status {
		for _, arg := range args {
			if status := arg.Eval(row); status != Known {
				return status
			}
		}
		if !run() {
			return Unsure
		}
		return Known
	}
}

// have reports whether the arguments have just these kinds.
func have(args []*Kernel, kinds ...Kind) bool {
	return slices.EqualFunc(args, kinds, func(arg *Kernel, kind Kind) bool { return arg.Kind == kind })
}

// allHave lets the constant NULL pass for any kind.
func allHave(args []*Kernel, kind Kind) bool {
	return !slices.ContainsFunc(args, func(arg *Kernel) bool { return arg.Kind != kind && arg.typ != types.Null })
}

// comparesBytes reports whether no collation has a say in how the arguments compare.
func comparesBytes(args []*Kernel) bool {
	return !slices.ContainsFunc(args, func(arg *Kernel) bool { return arg.Kind == Text && !sqlexpr.ComparesBytes(arg.typ) })
}
