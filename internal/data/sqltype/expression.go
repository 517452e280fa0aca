package sqltype

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/data/sqlvalue"
)

// functionsOnly is a catalog with no tables, in which an expression means what it does in a statement.
var functionsOnly = sync.OnceValue(func() sql.Catalog {
	return analyzer.NewCatalog(corrected{sql.NewDatabaseProvider()}, sql.EngineOverrides{})
})

type corrected struct{ sql.DatabaseProvider }

func (corrected) Function(_ *sql.Context, _, name string) (sql.Function, bool) {
	return sqlexpr.Function(name)
}

// Bind compiles a stored expression, which is a CHECK, a default or a job's condition, as a statement of ctx's session would.
// The result belongs to one goroutine and that session. It reads a row that is indexed like t.Columns.
func Bind(ctx *sql.Context, t *schema.Table, text string, variables ...schema.Variable) (sql.Expression, error) {
	return (&binder{table: t, variables: variables}).bind(ctx, text)
}

func (b *binder) bind(ctx *sql.Context, text string) (e sql.Expression, err error) {
	defer func() {
		if recover() != nil { // as the engine's binder does on what belongs in a query
			e, err = nil, fault.New(fault.BadInput, "the expression is not valid here")
		}
	}()
	tree, err := sqlexpr.Read(text)
	if err != nil {
		return nil, fault.New(fault.BadInput, "%w", err)
	}
	if tree = sqlexpr.Substitute(tree, b.replacement); b.err != nil {
		return nil, b.err
	}
	if e, err = sqlexpr.Build(planbuilder.New(ctx, functionsOnly(), nil), tree); err == nil {
		err = sqlexpr.CheckOperands(ctx, e, 1)
	}
	if err == nil {
		e, err = sqlexpr.CorrectExpression(sqlexpr.WithParameters(ctx, nil, nil), e) // its constants are not the statement's parameters
	}
	if err != nil && fault.From(err).Kind == fault.Internal {
		err = fault.New(fault.BadInput, "%w", err)
	}
	return e, err
}

// BindCondition is Bind, for an expression that is asked whether it is true.
func BindCondition(ctx *sql.Context, t *schema.Table, text string, variables ...schema.Variable) (sql.Expression, error) {
	return (&binder{table: t, variables: variables}).bindCondition(ctx, text)
}

// BindCheck is BindCondition for a CHECK: see schema.Check for revised.
func BindCheck(ctx *sql.Context, t *schema.Table, text string, revised bool) (sql.Expression, error) {
	return (&binder{table: t, unrevised: !revised}).bindCondition(ctx, text)
}

func (b *binder) bindCondition(ctx *sql.Context, text string) (sql.Expression, error) {
	if b.unrevised {
		ctx = sqlexpr.Unrevised(ctx)
	}
	e, err := b.bind(ctx, text)
	if err != nil {
		return nil, err
	}
	return sqlexpr.AsCondition(ctx, e), nil
}

// CheckEnums refuses a new condition that takes an ENUM for another number than MySQL might. Its other faults are left to what binds it for use.
func CheckEnums(t *schema.Table, condition string, variables ...schema.Variable) error {
	quiet := GeneratingSession() // whose warnings reach no client
	if err := SetVariables(quiet, variables); err != nil {
		return err
	}
	if e, err := Bind(quiet, t, condition, variables...); err == nil {
		return sqlexpr.EnumCheck{Context: quiet}.Condition(e)
	}
	return nil
}

// BindWithoutBinary is BindCondition as a release before 0.5.0 had it, where BINARY before a constant did not outrank a column's collation.
func BindWithoutBinary(ctx *sql.Context, t *schema.Table, text string) (sql.Expression, error) {
	return (&binder{table: t, dropsBinary: true, unrevised: true}).bindCondition(ctx, text)
}

// binder finds the columns that an expression names.
type binder struct {
	table       *schema.Table
	variables   []schema.Variable
	dropsBinary bool
	unrevised   bool
	err         error
}

func (b *binder) replacement(tree ast.Expr) ast.Expr {
	switch e := tree.(type) {
	case *ast.FuncExpr:
		if e.Name.Lowered() == "any_value" && len(e.Exprs) == 1 && e.Over == nil {
			if argument, ok := e.Exprs[0].(*ast.AliasedExpr); ok {
				return sqlexpr.AnyValueOf(sqlexpr.Substitute(argument.Expr, b.replacement))
			}
		}
		if aggregates, _ := planbuilder.IsMySQLAggregateFuncName(nil, e.Name.Lowered()); aggregates || e.Over != nil {
			b.err = fault.New(fault.BadInput, "%s is not worked out from one row", ast.String(e)).WithCode(mysql.ERInvalidGroupFuncUse)
		}
	case *ast.SubstrExpr:
		if e.Name != nil { // where only a name can stand
			call := &ast.FuncExpr{Name: ast.NewColIdent("substring")}
			for _, argument := range []ast.Expr{e.Name, e.From, e.To} {
				if argument != nil {
					call.Exprs = append(call.Exprs, &ast.AliasedExpr{Expr: argument})
				}
			}
			return sqlexpr.Substitute(call, b.replacement)
		}
	case *ast.UnaryExpr:
		if b.dropsBinary && e.Operator == ast.BinaryStr && !sqltree.Contains(e.Expr, isColumn) {
			return sqlexpr.Substitute(e.Expr, b.replacement)
		}
	case ast.InjectedExpr: // as sqlexpr has wrapped a CAST
		cast, ok := sqlexpr.Written(e).(*ast.ConvertExpr)
		if ok && b.dropsBinary && strings.EqualFold(cast.Type.Type, "binary") && cast.Type.Length == nil && !sqltree.Contains(cast.Expr, isColumn) {
			return sqlexpr.Substitute(cast.Expr, b.replacement)
		}
	case *ast.ColName:
		name := e.Name.String()
		if slices.ContainsFunc(b.variables, func(v schema.Variable) bool { return v.Name == name }) {
			return e
		} else if position, ok := b.table.Column(name); ok {
			return sqlexpr.Built(Field(position, b.table.Columns[position]))
		}
		b.err = fault.New(fault.BadInput, "Unknown column '%s'", name).WithCode(mysql.ERBadFieldError)
	}
	return nil
}

func isColumn(node ast.SQLNode) bool {
	_, is := node.(*ast.ColName)
	return is
}

// Field reads a column's value from the given place in a row.
func Field(at int, c schema.Column) sql.Expression {
	const table = "row" // a field without one counts as a computed value, which MySQL compares otherwise
	field := expression.NewGetFieldWithTable(at, 0, ToEngine(c.Type), "", table, c.Name, c.Nullable)
	if c.Type.Kind == schema.Time {
		return sqlexpr.WithScale(field, c.Type.Scale)
	} else if c.Type.HasOldWeights() {
		return sqlexpr.WithOldWeights(field)
	}
	return sqlexpr.WithShownPlaces(field, c.Type.Places)
}

// Violates reports whether a row fails a bound CHECK. An unknown result passes.
func Violates(ctx *sql.Context, check sql.Expression, row sql.Row) (bool, error) {
	result, err := sql.EvaluateCondition(sqlvalue.InDefinition(ctx), check, row)
	return err == nil && sql.IsFalse(result), err
}

// IsRandom reports whether e may give another value each time, even with the current time fixed.
func IsRandom(e sql.Expression) bool {
	return transform.InspectExpr(sql.NewEmptyContext(), e, func(_ *sql.Context, e sql.Expression) bool {
		function, ok := e.(sql.FunctionExpression)
		return ok && slices.Contains([]string{"uuid", "uuid_short", "rand", "random_bytes", "sysdate"}, strings.ToLower(function.FunctionName()))
	})
}

// BindOperator builds an operator from its SQL, which is a format, around operands that are already bound.
func BindOperator(ctx *sql.Context, format string, operands []sql.Expression) (sql.Expression, error) {
	names := make([]any, len(operands))
	for i := range names {
		names[i] = sqlexpr.QuoteName(strconv.Itoa(i))
	}
	tree, err := sqlexpr.Read(fmt.Sprintf(format, names...))
	if err != nil {
		return nil, err
	}
	return sqlexpr.Build(planbuilder.New(ctx, functionsOnly(), nil), sqlexpr.Substitute(tree, func(e ast.Expr) ast.Expr {
		if name, ok := e.(*ast.ColName); ok {
			if i := slices.Index(names, any(sqlexpr.QuoteName(name.Name.String()))); i >= 0 {
				return sqlexpr.Built(operands[i])
			}
		}
		return nil
	}))
}
