package sqlexpr

import (
	"fmt"
	"math"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"bulkhead/internal/data/sqlvalue"
)

// Declarer derives the types that MySQL declares for expressions.
type Declarer struct {
	Context *sql.Context
	// Known gives the types of what only a planner can see into: columns and subqueries.
	Known func(sql.Expression) (Declared, bool)
}

// Declare returns the type of an expression's results.
func (r Declarer) Declare(e sql.Expression) Declared {
	d := r.declare(e)
	if d.isFloat() {
		if places := doublePlaces(r.Context, e); places > 0 {
			d.scale = places
		}
	} else if d.countsExactly() && d.scale < Scale(r.Context, e) { // a rule that missed a case must not round a table's values
		return r.widest(e)
	}
	return d
}

func (r Declarer) declare(e sql.Expression) Declared {
	if d, ok := r.Known(e); ok {
		return d
	}
	name := ""
	switch e := e.(type) {
	case *expression.Literal:
		return declareConstant(e).by(byQuery)
	case *arithmetic:
		return r.arithmetic(e)
	case *expression.Alias, *expression.CollatedExpression, *expression.DistinctExpression:
		return r.declare(e.Children()[0]).by(byFunction)
	case *expression.UserVar:
		if e.Type(r.Context) == types.Null { // it has no value yet
			return declaredString(untypedLength*utf8Bytes, true)
		}
	case *expression.BindVar:
		d := declaredString(untypedLength, false)
		d.untyped = true
		return d
	case anyValue:
		return r.DeclareChoice(e.Type(r.Context), e.Child)
	case *collection:
		name = e.name
	case *call:
		if e.hidden {
			return r.converted(e)
		}
		name, _, _ = strings.Cut(e.name, "(")
	case *clock:
		return DeclareColumn(e.typ, e.scale).by(byFunction)
	case interface{ FunctionName() string }:
		name = e.FunctionName()
	}
	if rule, ok := declarations[strings.ToLower(name)]; ok {
		return rule(declaring{r, e, e.Children()})
	}
	return r.widest(e)
}

// converted looks through a call that the user did not write, since MySQL goes by the operand as it was written.
func (r Declarer) converted(c *call) Declared {
	if number := roundedNumber(c); number != nil {
		return r.declare(number).by(byFunction)
	}
	operand := c.args[0]
	isVariable := isA[*expression.UserVar](operand) || isA[*expression.SystemVar](operand)
	if isVariable || strings.HasPrefix(c.name, roundedTime) && isA[*expression.Literal](operand) { // or a parameter that has become a TIME
		return r.widest(c)
	} else if types.IsBit(c.typ) {
		return r.widest(c)
	} else if types.IsBit(operand.Type(r.Context)) && isNumber(c.typ) { // a client would read its digits as bits
		return declaredInteger(int64(bitWidth(operand.Type(r.Context))), true)
	}
	return r.declare(operand)
}

// widest is the type of a function of which only its family is known.
func (r Declarer) widest(e sql.Expression) Declared {
	switch t := e.Type(r.Context); {
	case t == types.Boolean:
		return declaredInteger(1, false)
	case types.IsInteger(t):
		return declaredInteger(bigintLength, types.IsUnsigned(t))
	case types.IsFloat(t):
		d := declaredDouble()
		d.kind = t.Type()
		return d
	default:
		return DeclareColumn(t, TimeScale(r.Context, e)).by(byFunction)
	}
}

// DeclareParameter returns the type of a constant that was sent for a placeholder, which holds any other of its kind.
// A DECIMAL keeps its own digits.
func DeclareParameter(value *expression.Literal) Declared {
	switch d := declareConstant(value); {
	case d.isWhole():
		return declaredInteger(bigintLength, d.unsigned).by(byQuery)
	case d.binary:
		return declaredString(max(d.length, math.MaxUint16), true).by(byQuery)
	case d.isString():
		return declaredString(max(d.length, untypedLength), false).by(byQuery)
	default:
		return d.by(byQuery)
	}
}

func declareConstant(literal *expression.Literal) Declared {
	switch t, value := literal.Typ, literal.Value(); {
	case value == nil:
	case t == types.Boolean:
		return declaredInteger(1, false)
	case types.IsInteger(t):
		bits, negative := sqlvalue.BitsOf(nil, value)
		if !negative && bits > math.MaxInt64 {
			return declaredInteger(int64(len(fmt.Sprint(value))), true)
		}
		return declaredInteger(int64(len(strings.TrimPrefix(fmt.Sprint(value), "-")))+1, false)
	case types.IsDecimal(t):
		number := sqlvalue.Padded(new(apd.Decimal).Abs(sqlvalue.DecimalOf(nil, value)), 0)
		scale := min(int(-number.Exponent), types.DecimalTypeMaxScale)
		return declaredDecimal(max(int(number.NumDigits())+int(number.Exponent), 1)+scale, scale)
	case isUntyped(literal) || isWord(literal):
		return declaredString(untypedLength, false)
	case isText(t) || isBytes(t):
		text, _ := sqlvalue.Scalar(value).(string)
		return declaredString(int64(units(isBytes(t)).count(text)), isBytes(t))
	}
	return DeclareColumn(literal.Typ, 0)
}

func (r Declarer) arithmetic(a *arithmetic) Declared {
	const mostPrecision, mostScale = types.DecimalTypeMaxPrecision, types.DecimalTypeMaxScale
	left, right := r.declare(a.LeftChild), r.declare(a.RightChild)
	left, right = left.beside(right), right.beside(left)
	var precision int
	scale, unsigned := max(left.scale, right.scale), a.typ == types.Uint64
	switch a.Op {
	case "div":
		places := right.scale
		if places == anyPlaces {
			places = right.precision()
		}
		return wholeNumber(min(left.wholeDigits()+places, bigintLength), unsigned)
	case "*":
		precision, scale = min(left.precision()+right.precision(), mostPrecision), min(left.scale+right.scale, mostScale)
	case "/":
		precision, scale = min(left.precision()+right.scale+QuotientDigits, mostPrecision), min(left.scale+QuotientDigits, mostScale)
	case "%":
		precision = max(left.precision(), right.precision())
	default:
		precision = max(left.wholeDigits(), right.wholeDigits()) + 1 + scale
	}
	isWhole := a.Op != "/" && scale == 0 && left.kind != sqltypes.Decimal && right.kind != sqltypes.Decimal
	switch {
	case !left.countsExactly() || !right.countsExactly():
		d := declaredDouble()
		d.unsigned = a.Op == "%" && left.unsigned
		return d
	case isWhole && a.Op == "%": // which has room for a sign even if it has none
		return declaredInteger(int64(precision)+1, unsigned)
	case isWhole:
		return wholeNumber(precision, unsigned)
	case a.Op == "%" && left.unsigned:
		return unsignedDecimal(precision+1, scale)
	case a.Op != "-" && left.unsigned && right.unsigned:
		return unsignedDecimal(precision, scale)
	default:
		return declaredDecimal(precision, scale)
	}
}

func unsignedDecimal(precision, scale int) Declared {
	d := declaredDecimal(precision, scale)
	d.length, d.unsigned = d.length-1, true
	return d
}

// wholeNumber is an integer of so many digits.
func wholeNumber(digits int, unsigned bool) Declared {
	return declaredInteger(int64(digits+sqlvalue.Truth(!unsigned)), unsigned)
}

// declaring is a call whose type is being derived.
type declaring struct {
	Declarer
	e    sql.Expression
	args []sql.Expression
}

func (f declaring) arg(i int) Declared { return f.declare(f.args[i]) }
func (f declaring) binary() bool       { return isBytes(f.e.Type(f.Context)) }

// length is how much of the result an argument can take.
func (f declaring) length(i int) int64 { return f.arg(i).lengthIn(f.binary()) }

// lengths adds up those of the arguments from one on.
func (f declaring) lengths(from int) (sum int64) {
	for i := from; i < len(f.args); i++ {
		sum += f.length(i)
	}
	return sum
}

// count is the value of an argument, if it is a constant number.
func (f declaring) count(i int) (_ int64, known bool) {
	if i >= len(f.args) || !isNumber(unconverted(f.args[i]).Type(f.Context)) { // reading text may warn
		return 0, false
	}
	value, known := constant(f.Context, f.args[i])
	if !known {
		return 0, false
	}
	return int64(max(min(sqlvalue.IntegerOf(nil, value), math.MaxInt32), math.MinInt32)), true
}
