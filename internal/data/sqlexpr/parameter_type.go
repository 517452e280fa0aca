package sqlexpr

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlvalue"
)

// Many drivers send numbers and times as text, and MySQL gives a ? the type of what stands beside it.
// Such a parameter is a literal of the type that MySQL has for one until then, VARCHAR(16383), which no other constant has.
// It is spelled as a CAST to that length, so that it means the same in a job's condition.
const untypedLength = 16383

// instantLength marks the text of a DATETIME parameter in the same way, since beside a TIME that stands for its time of day.
const instantLength = untypedLength - 1

var mayBeNumberOrTime = regexp.MustCompile(`^[-+\d\s.:/TeE]{1,100}$`)

// Untyped lets a Parameter that is text take its type from its place in an expression.
func Untyped(parameter sqlparser.Expr) sqlparser.Expr {
	if text, ok := parameter.(*sqlparser.SQLVal); !ok || text.Type != sqlparser.StrVal || !mayBeNumberOrTime.Match(text.Val) {
		return parameter
	}
	return marked(parameter, untypedLength)
}

func marked(parameter sqlparser.Expr, length int) sqlparser.Expr {
	to := &sqlparser.ConvertType{Type: "char", Length: sqlparser.NewIntVal([]byte(strconv.Itoa(length)))}
	return withOwnType(&sqlparser.ConvertExpr{Name: "cast", Expr: parameter, Type: to})
}

// untypedLiteral returns nil unless e and the length of its CAST are what Untyped wrote.
func untypedLiteral(e sql.Expression, length int) sql.Expression {
	if literal, ok := e.(*expression.Literal); ok && length == untypedLength && isText(literal.Typ) {
		if text, ok := literal.Value().(string); ok && mayBeNumberOrTime.MatchString(text) {
			return expression.NewLiteral(text, types.MustCreateString(sqltypes.VarChar, untypedLength, literal.Typ.(sql.StringType).Collation()))
		}
	}
	return nil
}

// TypeParameters gives the untyped parameters among some operands the kind of the others, if those are all numbers, all instants or all TIMEs.
func TypeParameters(ctx *sql.Context, operands ...sql.Expression) []sql.Expression {
	if describeAmong(ctx, operands); !slices.ContainsFunc(operands, isUntyped) {
		return operands
	}
	var read func(*sql.Context, string) sql.Expression
	switch others := slices.DeleteFunc(nonNull(ctx, operands), isUntyped); {
	case len(others) == 0:
		return operands
	case allOfType(ctx, others, isNumber):
		read = numberLiteral
	case allOfType(ctx, others, types.IsTime):
		read = instantLiteral
	case allOfType(ctx, others, types.IsTimespan):
		read = durationLiteral
	default:
		return operands
	}
	return each(operands, func(e sql.Expression) sql.Expression { return withParameters(ctx, e, read) })
}

// parametersAs gives the untyped parameters from which a value is worked out the kind of the column or the CAST that takes it.
func parametersAs(ctx *sql.Context, e sql.Expression, to sql.Type) sql.Expression {
	if isA[*expression.Literal](e) { // its text is converted
		return e
	}
	return checkExtremes(ctx, typedAs(ctx, e, to), to)
}

// typedAs is parametersAs, also for a bare parameter.
func typedAs(ctx *sql.Context, e sql.Expression, to sql.Type) sql.Expression {
	switch describeFor(ctx, e, to); {
	case types.IsYear(to) && !isNumber(e.Type(ctx)) && choosesNull(e): // MySQL leaves it text, and '0' is 2000 where 0 is not
		return e
	case types.IsFloat(to):
		return withParameters(ctx, e, doubleLiteral)
	case isNumber(to):
		return withParameters(ctx, e, numberLiteral)
	case isNumber(e.Type(ctx)):
		return e
	case types.IsTime(to):
		return withParameters(ctx, e, instantLiteral)
	case types.IsTimespan(to):
		return withParameters(ctx, e, durationLiteral)
	}
	return e
}

func choosesNull(e sql.Expression) bool {
	if c, ok := e.(*call); ok && c.nullIf != nil {
		return true
	}
	sources, _ := typeSources(e)
	return slices.ContainsFunc(sources, func(source sql.Expression) bool { return source.Type(nil) == types.Null })
}

// ParametersFor is parametersAs for an expression that is yet to be bound. Set compared if its values meet others before they are stored.
func ParametersFor(e sqlparser.Expr, to sql.Type, compared bool) sqlparser.Expr {
	return onceBuilt(e, func(ctx *sql.Context, built sql.Expression) (sql.Expression, error) {
		switch {
		case !compared:
			return parametersAs(ctx, built, to), nil
		case types.IsYear(to) && isA[*expression.Literal](built):
			return yearParameter(ctx, built.(*expression.Literal)), nil
		default:
			return typedAs(ctx, built, to), nil
		}
	})
}

// typeResults is TypeParameters for the results among firstTrue's arguments.
func typeResults(ctx *sql.Context, args []sql.Expression) []sql.Expression {
	return withResults(args, TypeParameters(ctx, resultsOf(args)...))
}

func resultsOf(args []sql.Expression) (results []sql.Expression) {
	for i := 1; i < len(args); i += 2 {
		results = append(results, args[i])
	}
	return append(results, args[len(args)-1])
}

func withResults(args, results []sql.Expression) []sql.Expression {
	args = slices.Clone(args)
	for i, result := range results {
		args[min(2*i+1, len(args)-1)] = result
	}
	return args
}

// typeSides is TypeParameters for a comparison. A column of times needs none, since it converts any constant, and so does a YEAR.
func typeSides(ctx *sql.Context, sides []sql.Expression) []sql.Expression {
	if list, ok := sides[1].(expression.Tuple); !ok {
		sides = timesOfDay(ctx, sides)
	} else if len(list) == 1 { // MySQL reads it as =
		both := timesOfDay(ctx, []sql.Expression{sides[0], list[0]})
		sides = []sql.Expression{both[0], expression.Tuple(both[1:])}
	}
	if IsColumn(sides[0]) && !isNumber(sides[0].Type(ctx)) || hasType(ctx, sides, types.IsYear) {
		return sides
	} else if list, ok := sides[1].(expression.Tuple); ok && !isA[expression.Tuple](sides[0]) {
		all := TypeParameters(ctx, slices.Concat(sides[:1], []sql.Expression(list))...)
		return []sql.Expression{all[0], expression.Tuple(all[1:])}
	}
	return TypeParameters(ctx, sides...)
}

var instantFormat = fmt.Sprintf("convert(%%s, char(%d))", instantLength)

// isInstantParameter reports whether e is a DATETIME that was sent as one.
func isInstantParameter(e sql.Expression) bool {
	cast, ok := e.(*call)
	if !ok || !types.IsDatetimeType(cast.typ) || !strings.HasPrefix(cast.format, "convert(") || !isLiteral(cast) {
		return false
	}
	c, ok := cast.args[0].(*call)
	for ok && c.hidden {
		c, ok = c.args[0].(*call)
	}
	return ok && c.format == instantFormat
}

// timesOfDay drops the date of a DATETIME parameter among TIMEs.
func timesOfDay(ctx *sql.Context, sides []sql.Expression) []sql.Expression {
	if !slices.ContainsFunc(sides, isInstantParameter) {
		return sides
	}
	others := slices.DeleteFunc(nonNull(ctx, sides), func(e sql.Expression) bool { return isInstantParameter(e) || isUntyped(e) })
	if len(others) == 0 || !allOfType(ctx, others, types.IsTimespan) {
		return sides
	}
	return each(sides, func(e sql.Expression) sql.Expression {
		if !isInstantParameter(e) {
			return e
		}
		return roundTime(e, sqlvalue.MicroDigits)
	})
}

// asExactParameter is for ROUND, TRUNCATE and FORMAT, which take a parameter for a DECIMAL wherever they stand.
func asExactParameter(ctx *sql.Context, e sql.Expression) sql.Expression {
	return checkExtremes(ctx, withParameters(ctx, e, numberLiteral), Fixed(0))
}

// typeSources returns the operands from which an expression has its type, and what makes it anew from others.
func typeSources(e sql.Expression) ([]sql.Expression, func(*sql.Context, []sql.Expression) sql.Expression) {
	if a, ok := e.(*arithmetic); ok {
		return a.Children(), func(ctx *sql.Context, operands []sql.Expression) sql.Expression {
			remade, _ := Arithmetic(ctx, operands[0], operands[1], a.Op) // only rows fail
			return remade
		}
	}
	c, ok := e.(*call)
	switch {
	case !ok:
	case c.hidden && c.name == "numeric":
		return c.args, func(ctx *sql.Context, operands []sql.Expression) sql.Expression { return asNumeric(ctx, operands[0]) }
	case c.format == negation:
		return c.args, func(ctx *sql.Context, operands []sql.Expression) sql.Expression { return negate(ctx, operands[0]) }
	case c.name == "coalesce" || c.name == "ifnull":
		return unprinted(c.args), func(ctx *sql.Context, args []sql.Expression) sql.Expression { return namedAs(c, coalesce(ctx, args)) }
	case isExtreme(c.name):
		return unprinted(c.args), func(ctx *sql.Context, args []sql.Expression) sql.Expression {
			return namedAs(c, choiceFunctions()[c.name](ctx, args))
		}
	case keepsKind[c.name] != "":
		return c.args, func(ctx *sql.Context, args []sql.Expression) sql.Expression {
			return namedAs(c, numberFunctions()[keepsKind[c.name]].build(ctx, args))
		}
	case c.nullIf != nil:
		return c.nullIf, func(ctx *sql.Context, args []sql.Expression) sql.Expression {
			remade, _ := nullIf(nil)(ctx, args) // only rows fail
			return remade
		}
	case c.name == "if" || c.name == "case":
		return unprinted(resultsOf(c.args)), func(ctx *sql.Context, results []sql.Expression) sql.Expression {
			return namedAs(c, firstTrue(ctx, withResults(c.args, results)))
		}
	}
	return nil, nil
}

// unprinted undoes the text that a choice has made of a number, such as ? + ?, for standing beside a parameter that was still text.
func unprinted(choices []sql.Expression) []sql.Expression {
	return each(choices, func(e sql.Expression) sql.Expression {
		if c, ok := e.(*call); ok && c.hidden && c.name == "text" {
			return c.args[0]
		}
		return e
	})
}

// keepsKind has the numberFunctions whose result is of their argument's kind.
var keepsKind = map[string]string{"abs": "abs", "floor": "floor", "ceil": "ceil ceiling", "ceiling": "ceil ceiling"}

func namedAs(old, c *call) *call {
	c.name, c.format, c.spellsNullIf = old.name, old.format, old.spellsNullIf
	return c
}

// isUntyped reports whether e has its type from untyped parameters alone.
func isUntyped(e sql.Expression) (found bool) {
	if literal, ok := e.(*expression.Literal); ok {
		text, ok := literal.Typ.(sql.StringType)
		return ok && text.Type() == sqltypes.VarChar && text.Length() == untypedLength
	}
	sources, _ := typeSources(e)
	for _, source := range slices.Backward(sources) { // a long sum is deep on its left
		if literal, ok := source.(*expression.Literal); ok && literal.Typ == types.Null {
			continue
		} else if found = isUntyped(source); !found {
			break
		}
	}
	return found
}

// withParameters has read convert the parameters of an expression that isUntyped. It leaves the text for which read returns nil.
func withParameters(ctx *sql.Context, e sql.Expression, read func(*sql.Context, string) sql.Expression) sql.Expression {
	if !isUntyped(e) {
		return e
	} else if sources, remake := typeSources(e); sources != nil {
		return remake(ctx, each(sources, func(e sql.Expression) sql.Expression { return withParameters(ctx, e, read) }))
	}
	if text, ok := e.(*expression.Literal).Value().(string); ok {
		if typed := read(ctx, text); typed != nil {
			return typed
		}
	}
	return e
}

func numberLiteral(_ *sql.Context, text string) sql.Expression {
	if !sqlvalue.WholeNumeral.MatchString(text) {
		return nil
	}
	number := sqlvalue.Padded(sqlvalue.DecimalOf(nil, text), 0)
	if n, err := number.Int64(); err == nil && number.Exponent == 0 {
		return expression.NewLiteral(n, types.Int64)
	} else if number.NumDigits() > types.DecimalTypeMaxPrecision || -number.Exponent > types.DecimalTypeMaxScale {
		return nil
	}
	return expression.NewLiteral(number, Fixed(int(-number.Exponent)))
}

// shortYear names the hidden call around a parameter under 100 that has been read as a YEAR.
// In a UNION with other types, MySQL takes it as it was written.
const shortYear = "short year"

func yearParameter(ctx *sql.Context, parameter *expression.Literal) sql.Expression {
	text := fmt.Sprint(parameter.Value())
	year := yearLiteral(ctx, text)
	switch {
	case year == nil || text == "0" && !isUntyped(parameter): // the number 0 is the year 0000
		return parameter
	case len(text) == len("0000"):
		return year
	}
	marked := retyped(year, types.Year)
	marked.name = shortYear
	return marked
}

func hasShortYear(e sql.Expression) bool {
	c, ok := e.(*call)
	return ok && c.name == shortYear || slices.ContainsFunc(e.Children(), hasShortYear)
}

// yearLiteral reads a text as a YEAR column does.
func yearLiteral(_ *sql.Context, text string) sql.Expression {
	year, err := strconv.Atoi(text)
	if err != nil || year < 0 || year >= 100 && year <= 1900 || year > 2155 {
		return nil
	} else if year < 100 && text != "0000" {
		year = sqlvalue.FullYear(year)
	}
	return expression.NewLiteral(int16(year), types.Year)
}

func doubleLiteral(_ *sql.Context, text string) sql.Expression {
	if !sqlvalue.WholeNumeral.MatchString(text) {
		return nil
	}
	return expression.NewLiteral(sqlvalue.DoubleOf(nil, text), types.Float64)
}

func instantLiteral(ctx *sql.Context, text string) sql.Expression {
	switch at, timed, ok := sqlvalue.ReadInstant(ctx, text); {
	case !ok:
		return nil
	case !timed:
		return expression.NewLiteral(at, types.Date)
	case at.Nanosecond() == 0:
		return expression.NewLiteral(at, datetime(0))
	default:
		return expression.NewLiteral(at, datetime(sqlvalue.MicroDigits))
	}
}

func durationLiteral(ctx *sql.Context, text string) sql.Expression {
	if _, err := time.Parse(time.DateTime, text); err == nil { // it stands for its time of day
		_, text, _ = strings.Cut(text, " ")
	}
	text = strings.TrimPrefix(text, "0000-00-00 ")
	if !isTime(sqltypes.Time, strings.TrimSpace(text)) {
		return nil
	}
	return asDuration(ctx, expression.NewLiteral(text, types.LongText))
}
