package ddl

import (
	"cmp"
	"errors"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// changing functions may be defaults, but a CHECK must give one answer for one row.
var changing = slices.Concat(strings.Fields(`curdate current_date curtime current_time unix_timestamp utc_date utc_time utc_timestamp`),
	sqlexpr.CurrentTime, statement.Random)

var errGroupFunction = fault.New(fault.BadInput, "Invalid use of group function").WithCode(1111)

// inspect lists the columns that e names. It refuses what cannot be worked out
// from one row, and the functions in refused.
func inspect(e ast.Expr, where string, refused []string) (columns []string, err error) {
	err = sqltree.Walk(func(node ast.SQLNode) (bool, error) {
		switch node := node.(type) {
		case *ast.Subquery:
			return false, fault.NotSupported("a subquery in %s", where)
		case *ast.FuncExpr:
			if name := node.Name.Lowered(); slices.Contains(statement.SessionBound, name) || slices.Contains(refused, name) {
				return false, fault.NotSupported("%s() in %s", strings.ToUpper(name), where)
			} else if node.IsAggregate() || node.Over != nil {
				return false, errGroupFunction
			}
		case *ast.GroupConcatExpr:
			return false, errGroupFunction
		case *ast.ColName:
			if strings.HasPrefix(node.Name.String(), "@") || !node.Qualifier.IsEmpty() {
				return false, fault.NotSupported("%s in %s", ast.String(node), where)
			}
			columns = append(columns, node.Name.String())
		}
		return true, nil
	}, e)
	return columns, err
}

// readDefault returns the text to store for a default, which may be nil. A TIMESTAMP's constant is stored as an instant,
// and another date with an offset as this session's clock reading, so that neither moves with a writer's zone.
func readDefault(ctx *sql.Context, e ast.Expr, t schema.Type) (string, error) {
	if _, null := e.(*ast.NullVal); null || e == nil {
		return "", nil
	}
	columns, err := inspect(e, "a DEFAULT", nil)
	if err == nil && len(columns) > 0 {
		err = fault.NotSupported("a DEFAULT that names the column '%s'", columns[0])
	}
	text := sqlexpr.Spell(e, nil)
	if err != nil || !t.Kind.HasDate() || !sqlexpr.IsConstant(text) || t.Kind != schema.Timestamp && !endsInOffset.MatchString(text) {
		return text, err
	}
	layout := time.DateTime + ".999999"
	if t.Kind == schema.Timestamp {
		layout += "-07:00"
	}
	if v, _, err := evalDefault(ctx, schema.Column{Type: t, Default: text}); err == nil { // checkExpressions reports a failure
		if at, ok := sqltype.Decode(t, v).(time.Time); ok {
			text = at.Format("'" + layout + "'")
		}
	}
	return text, nil
}

var endsInOffset = regexp.MustCompile(`(Z|[+-]\d\d:?\d\d)\s*'$`)

func invalidDefault(column string, cause any) error {
	return fault.New(fault.BadInput, "Invalid default value for '%s': %v", column, cause).WithCode(1067)
}

// evalDefault works out a column's default now, which also shows that it fits the column.
func evalDefault(ctx *sql.Context, column schema.Column) (v codec.Value, random bool, err error) {
	if column.AutoIncrement {
		return v, false, invalidDefault(column.Name, "the column is AUTO_INCREMENT")
	}
	zone, err := sqltype.Zone(session.TimeZone(ctx))
	if err != nil {
		return v, false, err
	}
	d, err := convert.NewDefault(ctx, column, zone)
	if err == nil {
		v, err = d.Strict(ctx)
	}
	if err == nil && v.Null && !column.Nullable {
		err = errors.New("the column is NOT NULL")
	}
	if err != nil {
		return v, false, invalidDefault(column.Name, err)
	}
	return v, d.IsRandom(), nil
}

// checkExpressions refuses a table whose defaults or CHECKs would fail on every row. What it keeps of the old table is no bar.
func checkExpressions(ctx *sql.Context, old, t *schema.Table) error {
	return cmp.Or(checkUsable(ctx, old, t), checkChosenEnums(ctx, old, t))
}

// checkChosenEnums refuses a new CHECK that takes an ENUM for another number than MySQL might.
func checkChosenEnums(ctx *sql.Context, old, t *schema.Table) error {
	for _, check := range t.Checks {
		if old.HasCheck(check) || session.Restores(ctx) {
			continue
		}
		if err := sqltype.CheckEnums(t, check.Expression); err != nil {
			return err
		}
	}
	return nil
}

func checkUsable(ctx *sql.Context, old, t *schema.Table) error {
	for _, position := range t.Visible {
		column := t.Columns[position]
		if column.Default == "" || position < len(old.Columns) && reflect.DeepEqual(old.Columns[position], column) {
			continue
		}
		if _, _, err := evalDefault(ctx, column); err != nil && (old.ID != 0 || !restoresDefault(ctx, column)) {
			return err
		}
	}
	for _, check := range t.Checks {
		bound, err := sqltype.Bind(ctx, t, check.Expression)
		if isKept := old.HasCheck(check); err != nil && !isKept {
			return fault.New(fault.BadInput, "a CHECK constraint of '%s' cannot be used: %w", t.Name, err).WithCode(3814)
		} else if err != nil || !isKept {
			continue
		}
		for _, position := range check.Columns {
			if column := t.Columns[position]; printsOtherwise(old.Columns[position].Type, column.Type) && sqlexpr.Prints(ctx, bound, position) {
				return fault.NotSupported("giving more digits to '%s', which the CHECK constraint '%s' reads as text,", column.Name, check.Name)
			}
		}
	}
	return checkGenerated(ctx, old, t)
}

// checkRewritten is checkExpressions for a table whose rows will all meet its CHECKs anew, and whose ENUMs may have
// another collation.
func checkRewritten(ctx *sql.Context, old, t *schema.Table) error {
	for _, position := range t.Visible {
		column := t.Columns[position]
		if column.Type.Kind != schema.Enum {
			continue
		}
		if _, err := types.CreateEnumType(slices.Clone(column.Type.Labels), sqltype.Collation(column.Type.Collation)); err != nil {
			return fault.New(fault.BadInput, "Column '%s': %w", column.Name, err).WithCode(1291)
		}
	}
	unchecked := old.Clone()
	unchecked.Checks = nil
	return cmp.Or(checkUsable(ctx, unchecked, t), checkChosenEnums(ctx, old, t))
}

// restoresDefault excuses a dump's expression whose value does not fit. One such as ('2038-01-19 04:00:00') does in its
// writers' zone, and an earlier release took (NOW()) for a number or a document.
func restoresDefault(ctx *sql.Context, column schema.Column) bool {
	if sqlexpr.IsConstant(column.Default) || !session.Restores(ctx) {
		return false
	}
	column.Type = schema.Type{Kind: schema.DateTime}
	_, _, err := evalDefault(ctx, column)
	return err == nil
}

// printsOtherwise reports whether a column's values have another text once it is widened. Stored rows are not judged again.
func printsOtherwise(old, next schema.Type) bool {
	return old.Scale != next.Scale || old.Kind == schema.Float && old.Bits != next.Bits
}

// backfill returns what the rows that exist will hold in a new column, unless that varies from row to row.
func backfill(ctx *sql.Context, column schema.Column) (_ []byte, varies bool, _ error) {
	var v codec.Value
	switch kind := column.Type.Kind; {
	case column.AutoIncrement:
		return nil, true, nil
	case column.Default != "":
		own, err := sqltype.NewSession(session.TimeZone(ctx), ctx.QueryTime(), sqltype.ConnectionOf(ctx))
		if err != nil {
			return nil, false, err
		}
		v, random, err := evalDefault(own, column)
		err = sqltype.Judge(own, err)
		if random {
			return nil, true, err
		}
		return codec.Encode(column.Type, v), false, err
	case column.Nullable:
		return nil, false, nil
	case kind.HasDate() && column.Generated == nil:
		return nil, false, fault.NotSupported("ADD COLUMN %s NOT NULL without a DEFAULT", column.Type)
	case kind == schema.Enum:
		v.Int = 1
	case kind == schema.JSON:
		v.Bytes = []byte("null")
	case kind == schema.Binary && column.Type.Fixed:
		v.Bytes = make([]byte, column.Type.Length)
	}
	return codec.Encode(column.Type, v), false, nil
}

// readCheck reads a constraint that a statement adds.
func readCheck(constraint *ast.ConstraintDefinition) (clause schema.Clause, err error) {
	def, ok := constraint.Details.(*ast.CheckConstraintDefinition)
	if !ok {
		return clause, fault.NotSupported("FOREIGN KEY")
	}
	if !def.Enforced {
		return clause, fault.NotSupported("CHECK ... NOT ENFORCED")
	}
	clause = schema.Clause{Op: schema.AddCheck, Name: constraint.Name, Text: sqlexpr.Spell(def.Expr, nil)}
	clause.Columns, err = inspect(def.Expr, "a CHECK constraint", changing)
	return clause, err
}
