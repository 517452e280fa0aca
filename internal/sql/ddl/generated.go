package ddl

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
)

// readGenerated reads the expression of a generated column or of an index.
func readGenerated(e ast.Expr, where string) (*schema.Generated, error) {
	names, err := inspect(e, where, changing)
	g := &schema.Generated{Expression: sqlexpr.Spell(withoutParentheses(e), nil), Revised: sqlexpr.Revises()}
	for _, name := range names {
		if !slices.ContainsFunc(g.Names, func(known string) bool { return strings.EqualFold(known, name) }) {
			g.Names = append(g.Names, name)
		}
	}
	return g, err
}

func withoutParentheses(e ast.Expr) ast.Expr {
	if enclosed, ok := sqlexpr.Written(e).(*ast.ParenExpr); ok {
		return withoutParentheses(enclosed.Expr)
	}
	return e
}

// readGeneratedColumn returns nil for an ordinary column.
func readGeneratedColumn(declared ast.ColumnType) (*schema.Generated, error) {
	if declared.GeneratedExpr == nil {
		return nil, nil
	}
	if declared.Default != nil || declared.OnUpdate != nil || declared.Autoincrement {
		return nil, fault.New(fault.BadInput, "Incorrect usage of DEFAULT, ON UPDATE or AUTO_INCREMENT and generated column").WithCode(1221)
	}
	g, err := readGenerated(declared.GeneratedExpr, "a generated column")
	g.Stored = bool(declared.Stored)
	return g, err
}

// readKeyExpression returns the hidden column for a part of an index. It has no type until apply.
func readKeyExpression(e ast.Expr) (schema.Column, error) {
	if _, isColumn := sqlexpr.Written(withoutParentheses(e)).(*ast.ColName); isColumn {
		return schema.Column{}, fault.New(fault.BadInput,
			"Functional index on a column is not allowed. Consider using a regular index instead.").WithCode(3762)
	}
	g, err := readGenerated(e, "an index")
	g.Hidden = true
	return schema.Column{Name: "(" + g.Expression + ")", Nullable: true, Generated: g}, err
}

var errExpressionInPrimaryKey = fault.New(fault.BadInput, "The primary key cannot be a functional index").WithCode(3756)

// apply is Change.Apply. It first gives the change's expressions their collations and types, which depend on the result.
func apply(ctx *sql.Context, change schema.Change, t *schema.Table) (*schema.Table, error) {
	final, err := change.Apply(t)
	if err != nil {
		return nil, err
	}
	for _, clause := range change.Clauses {
		if repeatsExpression(clause, t) {
			position, _ := t.Column(clause.Name)
			kept := *clause.Column.Generated
			kept.Revised, clause.Column.Generated = t.Columns[position].Generated.Revised, &kept
		} else if err := keepCollation(ctx, final, clause.Column, false); err != nil {
			return nil, err
		}
		for _, hidden := range clause.Expressions {
			// A plain index may do without a collation that keys lack. It then serves no comparison under that.
			if err := keepCollation(ctx, final, hidden, clause.Unique || codec.HasCollation(ctx.GetCollation().Name())); err != nil {
				return nil, err
			}
			if hidden.Type, err = keyType(final, hidden); err != nil {
				return nil, err
			}
		}
	}
	return change.Apply(t)
}

// repeatsExpression reports whether a MODIFY restates a generated column's, which must then mean what it did.
func repeatsExpression(clause schema.Clause, t *schema.Table) bool {
	position, found := t.Column(clause.Name)
	if clause.Op != schema.ModifyColumn || !found || clause.Column.Generated == nil || t.Columns[position].Generated == nil {
		return false
	}
	spell := func(g *schema.Generated) string {
		tree, err := sqlexpr.Read(g.Expression)
		if err != nil {
			return g.Expression
		}
		return sqlexpr.SpellEnclosed(withoutParentheses(tree))
	}
	return spell(t.Columns[position].Generated) == spell(clause.Column.Generated)
}

// rebuildRetypedKeys makes a change drop and add each index with an expression to which it gives another type.
func rebuildRetypedKeys(change schema.Change, t *schema.Table) (schema.Change, error) {
	final, err := change.Apply(t)
	if err != nil {
		return change, err
	}
	isRetyped := func(position int) bool {
		column := &final.Columns[position]
		if !column.IsKeyExpression() || !schema.SourcesChange(t, final, position) {
			return false
		}
		typ, err := keyType(final, column) // which fails again when the index is added
		return err != nil || !reflect.DeepEqual(typ, column.Type)
	}
	for _, index := range final.Indexes {
		i, isOld := t.Index(index.ID)
		if !isOld || !slices.ContainsFunc(index.Columns, isRetyped) {
			continue
		}
		name := t.Indexes[i].Name
		change.Clauses = slices.DeleteFunc(change.Clauses, func(c schema.Clause) bool {
			return c.Op == schema.RenameIndex && strings.EqualFold(c.Name, name)
		})
		change.Clauses = append(change.Clauses, schema.Clause{Op: schema.DropIndex, Name: name}, final.Redefinition(index))
	}
	return change, nil
}

// keepCollation takes a statement's column, or nil. It leaves a stored expression, as a dump or a rebuilt index has it.
func keepCollation(ctx *sql.Context, t *schema.Table, column *schema.Column, asKey bool) (err error) {
	if column != nil && column.Generated != nil && column.Generated.Columns == nil && !session.Restores(ctx) {
		kept := *column.Generated
		kept.Expression, err = sqltype.KeepCollation(ctx, t, kept.Expression, asKey)
		column.Generated = &kept
	}
	return err
}

// keyType returns a type that holds every value of an expression, even once its columns have been widened.
func keyType(t *schema.Table, hidden *schema.Column) (schema.Type, error) {
	ctx := sqltype.GeneratingSession()
	e, err := sqltype.Bind(ctx, t, hidden.Generated.Expression)
	if err != nil {
		return schema.Type{}, unusable(hidden, err)
	}
	typ, err := sqltype.FromEngine(sqlexpr.ColumnType(ctx, e))
	if err != nil {
		return typ, unusable(hidden, err)
	}
	return widest(typ)
}

func widest(t schema.Type) (schema.Type, error) {
	switch t.Kind {
	case schema.Int:
		t.Bits, t.Boolean, t.Bit = 64, false, false
	case schema.Decimal:
		t.Precision = types.DecimalTypeMaxPrecision
	case schema.Enum, schema.Text:
		t = schema.Type{Kind: schema.Text, Length: codec.MaxKeySize - 1, Collation: t.Collation}
	case schema.Binary:
		t = schema.Type{Kind: schema.Binary, Length: codec.MaxKeySize - 1}
	case schema.DateTime, schema.Time:
		t.Scale = types.MaxDatetimePrecision
	case schema.JSON:
		return t, fault.New(fault.BadInput,
			"Cannot create a functional index on a function that returns a JSON or GEOMETRY value.").WithCode(3753)
	default:
	}
	return t.Revise(), nil
}

func unusable(column *schema.Column, cause error) error {
	if fault.Is(cause, fault.Unsupported) {
		return cause
	}
	return fault.New(fault.BadInput, "the expression of %s cannot be used: %w", column.Name, cause).WithCode(3102)
}

// checkGenerated refuses an expression that would fail on every row, or give a session's own answer.
func checkGenerated(ctx *sql.Context, old, t *schema.Table) error {
	for _, position := range t.GeneratedColumns() {
		column := &t.Columns[position]
		generating, e, err := sqltype.BindGenerated(t, column.Generated)
		if err != nil {
			return unusable(column, err)
		}
		// 0.6.0 took these, with the date 1970-01-01. Its tables can still be altered and restored.
		isKept := session.Restores(ctx) || position < len(old.Columns) && old.Columns[position].Type.Kind == column.Type.Kind &&
			reflect.DeepEqual(old.Columns[position].Generated, column.Generated)
		if !isKept && (sqlexpr.ReadsToday(generating, e) || column.Type.Kind.HasDate() && types.IsTimespan(e.Type(generating))) {
			return fault.NotSupported("generating %s, which would put a TIME on today's date (use TIMESTAMP(day, time)),", column.Name)
		}
		if err := (sqlexpr.EnumCheck{Context: generating}).Value(e); err != nil && !isKept {
			return err
		}
		zoned, err := sqltype.DependsOnZone(t, column.Generated.Expression)
		if err != nil {
			return err
		}
		if zoned || column.Type.Kind == schema.Timestamp {
			return fault.NotSupported("generating %s, whose value would depend on the session's time zone (use DATETIME),", column.Name)
		}
	}
	return nil
}
