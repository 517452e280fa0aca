// Package pushdown sends expressions to the nodes that hold the rows, and has their scans apply filters.
//
// An expression travels as a tree of operator names, and is built again by the
// gateway's own constructors, so it means on the node what it means at the gateway.
package pushdown

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/statement"
)

// Expr is an expression over one row.
type Expr struct {
	Op     string
	Args   []Expr          `cbor:",omitempty"`
	Column int             `cbor:",omitempty"` // of opColumn, by position
	Type   *schema.Type    `cbor:",omitempty"` // of opLiteral, where it is nil for NULL, and of a hidden opCall
	Value  *codec.Value    `cbor:",omitempty"`
	Call   *sqlexpr.Recipe `cbor:",omitempty"`
}

const (
	opColumn  = "column"
	opLiteral = "literal"
	// opCall is any function that is not among the operators. It may read the Settings.
	opCall = "call"
)

type builder func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error)

func unary[E sql.Expression](build func(sql.Expression) E) builder {
	return func(_ *sql.Context, args []sql.Expression) (sql.Expression, error) { return build(args[0]), nil }
}

func binary[E sql.Expression](build func(a, b sql.Expression) E) builder {
	return func(_ *sql.Context, args []sql.Expression) (sql.Expression, error) {
		return build(args[0], args[1]), nil
	}
}

// isTrue makes a constant again of the TRUE or FALSE that Literal has described.
func isTrue(e sql.Expression) sql.Expression {
	if literal, ok := e.(*expression.Literal); ok && literal.Typ == types.Boolean {
		whole, _ := types.CoalesceInt(literal.Value())
		return expression.NewLiteral(whole != 0 || literal.Value() == true, types.Boolean)
	}
	return expression.NewIsTrue(e)
}

// operators travel by their names alone: they read nothing of the session.
var operators = func() map[string]builder {
	known := map[string]builder{
		"And":                binary(expression.NewAnd),
		"Or":                 binary(expression.NewOr),
		"Xor":                binary(expression.NewXor),
		"IsTrue":             unary(isTrue),
		"IsFalse":            unary(expression.NewIsFalse),
		"Not":                unary(expression.NewNot),
		"IsNull":             unary(expression.NewIsNull),
		"Equals":             binary(expression.NewEquals),
		"NullSafeEquals":     binary(expression.NewNullSafeEquals),
		"LessThan":           binary(expression.NewLessThan),
		"LessThanOrEqual":    binary(expression.NewLessThanOrEqual),
		"GreaterThan":        binary(expression.NewGreaterThan),
		"GreaterThanOrEqual": binary(expression.NewGreaterThanOrEqual),
		"InTuple":            binary(expression.NewInTuple),
		"Between": func(_ *sql.Context, args []sql.Expression) (sql.Expression, error) {
			return expression.NewBetween(args[0], args[1], args[2]), nil
		},
		"Tuple": func(_ *sql.Context, args []sql.Expression) (sql.Expression, error) {
			return expression.NewTuple(args...), nil
		},
		"HashInTuple": func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			return expression.NewHashInTuple(ctx, args[0], args[1])
		},
	}
	pure := map[string]bool{
		"abs": true, "char_length": true, "coalesce": true, "concat": true, "concat_ws": true, "crc32": true,
		"date": true, "date_format": true, "hour": true, "day": true, "if": true, "ifnull": true, "left": true, "length": true, "lower": true,
		"month": true, "right": true, "rtrim": true, "substring": true, "upper": true, "year": true,
	}
	for _, f := range function.BuiltIns {
		if pure[f.FunctionName()] {
			if corrected, ok := sqlexpr.Function(f.FunctionName()); ok {
				f = corrected
			}
			known[f.FunctionName()+"()"] = f.NewInstance
		}
	}
	for collations := sql.NewCollationsIterator(); ; {
		collation, ok := collations.Next()
		if !ok {
			break
		}
		known["Match "+collation.Name] = binary(func(a, b sql.Expression) sql.Expression { return sqlexpr.NewMatch(a, b, nil, collation.ID) })
	}
	known["case()"] = sqlexpr.Case
	for name, build := range sqlexpr.Hidden() {
		known[name+"()"] = func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) { return build(ctx, args[0]), nil }
	}
	for _, op := range []string{"+", "-", "*", "/", "%", "div"} {
		known[op] = func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			return sqlexpr.Arithmetic(ctx, args[0], args[1], op)
		}
	}
	return known
}()

// Resolver returns what a column reference stands for: a Column, or a Literal from an outer query.
// It is also asked about any other expression that cannot travel as it is, such as a subquery.
type Resolver func(sql.Expression) (Expr, bool)

// Column refers to the stored column at a position.
func Column(position int) Expr { return Expr{Op: opColumn, Column: position} }

// Null is the constant NULL.
func Null() Expr { return Expr{Op: opLiteral} }

// IsColumn reports whether e is a plain column.
func (e Expr) IsColumn() bool { return e.Op == opColumn }

// IsConstant reports whether e is a plain constant other than NULL.
func (e Expr) IsConstant() bool { return e.Op == opLiteral && e.Type != nil }

// Apply is one of the operators, such as "/" or "ifnull()".
func Apply(operator string, args ...Expr) Expr { return Expr{Op: operator, Args: args} }

// Integer is a BIGINT constant.
func Integer(n int64) Expr {
	return Expr{Op: opLiteral, Type: &schema.Type{Kind: schema.Int, Bits: 64}, Value: &codec.Value{Int: n}}
}

// TypeOf returns the travelling form of one of the engine's types, if it has one.
func TypeOf(typ sql.Type) (schema.Type, bool) {
	if d, ok := typ.(sql.DecimalType); ok && d.Precision() > types.DecimalTypeMaxPrecision {
		typ = d.Promote()
	} else if typ == types.Null {
		return schema.Type{}, true
	}
	stored, err := sqltype.FromEngine(typ)
	return stored.Revise(), err == nil && sqltype.ToEngine(stored).Equals(typ)
}

// Literal describes a constant, if it can travel unchanged.
func Literal(ctx *sql.Context, value any, typ sql.Type) (Expr, bool) {
	if value == nil {
		return Null(), true
	}
	stored, ok := TypeOf(typ)
	if !ok {
		return Expr{}, false
	}
	encoded, ok := Encode(stored, value)
	if !ok { // such as JSON, or a value that the engine has left in another form than its type's
		var err error
		if encoded, err = sqltype.Encode(ctx, stored, value); err != nil {
			return Expr{}, false
		}
		order, err := typ.Compare(ctx, sqltype.Decode(stored, encoded), value)
		ok = err == nil && order == 0
	}
	literal := Expr{Op: opLiteral, Type: &stored, Value: &encoded}
	if _, isTruth := value.(bool); isTruth { // which is stored as 1 or 0, though JSON tells them apart
		return Apply("IsTrue", literal), ok && stored.Boolean
	}
	return literal, ok
}

// Constant describes the value of an expression that is the same for all rows. Unlike a Literal, it keeps the
// expression's type if it is NULL, and its rank among collations.
func Constant(ctx *sql.Context, value any, e sql.Expression) (Expr, bool) {
	typ := sqlexpr.ColumnType(ctx, e)
	literal, ok := Literal(ctx, value, typ)
	if value != nil && !types.IsText(typ) {
		return literal, ok
	}
	stored, travels := TypeOf(typ)
	recipe := sqlexpr.RecipeOfConstant(ctx, e)
	described := Expr{Op: opCall, Call: &recipe, Type: &stored, Args: []Expr{literal}}
	return described, ok && travels && !sqlexpr.HasOldWeights(ctx, e)
}

// Describe returns the travelling form of e, if it has one. The Columns that resolve gives are those of t.
func Describe(ctx *sql.Context, t *schema.Table, e sql.Expression, resolve Resolver) (Expr, bool) {
	return new(Room).Describe(ctx, t, e, resolve)
}

// Describe is the function of that name, for one of several expressions.
func (r *Room) Describe(ctx *sql.Context, t *schema.Table, e sql.Expression, resolve Resolver) (Expr, bool) {
	return describer{ctx, t, resolve, r}.describe(e, maxDepth)
}

type describer struct {
	ctx     *sql.Context
	table   *schema.Table
	resolve Resolver
	room    *Room
}

// maxDepth keeps a request within the nesting that the wire's decoder takes.
const maxDepth = 256

func (d describer) describe(e sql.Expression, depth int) (Expr, bool) {
	if d.room.isFull() {
		return Expr{}, false
	}
	switch e := sqlexpr.Unmarked(e).(type) {
	case *expression.Literal:
		return d.room.admit(Literal(d.ctx, e.Value(), e.Type(d.ctx)))
	case *expression.Alias:
		return d.describe(e.Child, depth)
	case *expression.GetField:
		return d.room.admit(d.resolve(e))
	}
	if depth == 0 {
		return Expr{}, false
	}
	var described Expr
	var ok bool
	if op := operatorOf(d.ctx, sqlexpr.Unmarked(e)); operators[op] != nil {
		described, ok = d.withArgs(Expr{Op: op}, sqlexpr.Unmarked(e).Children(), depth)
		ok = ok && d.keepsKind(e, described)
	} else {
		described, ok = d.call(sqlexpr.Unmarked(e), depth)
	}
	if !ok {
		return d.room.admit(d.resolve(e))
	}
	return described, true
}

// keepsKind reports whether the nodes would compute a number in the same kind of type. A constructor chooses that by
// its operands as they were written, as for a parameter.
func (d describer) keepsKind(e sql.Expression, described Expr) bool {
	typ := e.Type(d.ctx)
	if typ == types.Boolean || !types.IsNumber(typ) {
		return true
	}
	remade, err := described.Build(d.ctx, d.table)
	return err == nil && remade.Type(d.ctx).Type() == typ.Type()
}

// operatorOf returns the name under which e may be among the operators.
func operatorOf(ctx *sql.Context, e sql.Expression) string {
	switch e := e.(type) {
	case expression.ArithmeticOp:
		if sqlexpr.DependsOnMode(ctx, e) {
			return ""
		}
		return strings.ToLower(e.Operator())
	case *sqlexpr.Match:
		if escape, ok := e.Escape.(*expression.Literal); e.Escape != nil && (!ok || escape.Value() != `\`) {
			return ""
		}
		return "Match " + e.Collation.Name()
	case *expression.IsTrue:
		if e.String() != expression.NewIsTrue(e.Child).String() { // only its text tells it from IS FALSE
			return "IsFalse"
		}
	case sql.FunctionExpression:
		return strings.ToLower(e.FunctionName()) + "()"
	}
	return reflect.Indirect(reflect.ValueOf(e)).Type().Name()
}

func (d describer) withArgs(described Expr, operands []sql.Expression, depth int) (Expr, bool) {
	for _, operand := range operands {
		arg, ok := d.describe(operand, depth-1)
		if !ok {
			return Expr{}, false
		}
		described.Args = append(described.Args, arg)
	}
	return described, true
}

// call describes a function by its recipe, if the nodes will make the same function from that.
func (d describer) call(e sql.Expression, depth int) (Expr, bool) {
	recipe, lists, ok := sqlexpr.RecipeOf(e)
	if !ok || slices.Contains(statement.Random, recipe.Name) || slices.Contains(statement.Effectful, recipe.Name) {
		return Expr{}, false
	}
	described := Expr{Op: opCall, Call: &recipe}
	if typ, ok := TypeOf(e.Type(d.ctx)); ok && recipe.Hidden {
		described.Type = &typ
	}
	// Only one list is described, or nested calls would take exponential time.
	at := slices.IndexFunc(lists, func(operands []sql.Expression) bool {
		remade, err := described.remake(d.ctx, operands)
		return err == nil && sqlexpr.Alike(d.ctx, e, remade)
	})
	if at < 0 {
		return Expr{}, false
	}
	if described, ok = d.withArgs(described, lists[at], depth); !ok {
		return Expr{}, false
	}
	remade, err := described.Build(d.ctx, d.table)
	return described, err == nil && sqlexpr.Alike(d.ctx, e, remade)
}

func (e Expr) remake(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	if e.Call.Spelled {
		return sqltype.BindOperator(ctx, e.Call.Name, operands)
	}
	var typ sql.Type
	if e.Type != nil {
		typ = sqltype.ToEngine(*e.Type)
	}
	return sqlexpr.Remake(ctx, *e.Call, typ, operands)
}

// ReadsSettings reports whether e may mean something else under other Settings.
func (e Expr) ReadsSettings() bool {
	return e.Op == opCall || slices.ContainsFunc(e.Args, Expr.ReadsSettings)
}

// Columns lists those that the expressions read, some perhaps more than once.
func Columns(expressions ...Expr) (positions []int) {
	for _, e := range expressions {
		if e.Op == opColumn {
			positions = append(positions, e.Column)
		}
		positions = append(positions, Columns(e.Args...)...)
	}
	return positions
}

// Mark sets want for the columns that e reads.
func (e Expr) Mark(want []bool) {
	if e.Op == opColumn {
		want[e.Column] = true
	}
	for _, arg := range e.Args {
		arg.Mark(want)
	}
}

// Build makes an expression over a row that is indexed like t.Columns.
func (e Expr) Build(ctx *sql.Context, t *schema.Table) (sql.Expression, error) {
	switch {
	case e.Op == opColumn:
		column := t.Columns[e.Column]
		field := expression.NewGetFieldWithTable(e.Column, 0, sqltype.ToEngine(column.Type), t.Database, t.Name, column.Name, column.Nullable)
		if column.Type.HasOldWeights() {
			field = sqlexpr.WithOldWeights(field)
		}
		return field, nil
	case e.Op == opLiteral && e.Type == nil:
		return expression.NewLiteral(nil, types.Null), nil
	case e.Op == opLiteral:
		return sqlexpr.Constant(Decode(*e.Type, *e.Value), sqltype.ToEngine(*e.Type)), nil
	case e.Op != opCall && operators[e.Op] == nil:
		return nil, fault.New(fault.Unsupported, "this node has no operator %s", e.Op)
	}
	args := make([]sql.Expression, len(e.Args))
	for i, arg := range e.Args {
		var err error
		if args[i], err = arg.Build(ctx, t); err != nil {
			return nil, err
		}
	}
	if e.Op == opCall {
		return e.remake(ctx, args)
	}
	return operators[e.Op](ctx, args)
}
