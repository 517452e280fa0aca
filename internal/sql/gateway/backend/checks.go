package backend

import (
	"regexp"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
)

// check is one of a table's CHECKs, bound for a statement.
type check struct {
	schema.Check
	condition sql.Expression
	// The rest is for a restore, whose rows were judged in a zone and by a release that the dump does not name.
	restores, dependsOnZone bool
	byOldWeights            sql.Expression
	// withoutBinary is set only if the CHECK has come with the rows.
	withoutBinary sql.Expression
}

// withOffset finds a time that is read as the session's clock at that instant.
var withOffset = regexp.MustCompile(`\d[+-]\d\d:\d\d`)

// enforce binds the table's CHECKs. A restore's have a session of their own, whose warnings fail nothing:
// IGNORE or an earlier release has stored rows on which they warn.
func (e *editor) enforce(ctx *sql.Context, restores bool) (err error) {
	made := restores && session.Of(ctx).Restored == e.stored.ID
	if restores && len(e.stored.Checks) > 0 {
		if ctx, err = sqltype.NewSession(session.TimeZone(ctx), ctx.QueryTime(), sqltype.ConnectionOf(ctx)); err != nil {
			return err
		}
		e.checksOwn = ctx
	}
	for _, stored := range e.stored.Checks {
		c := check{Check: stored, restores: restores}
		if c.condition, err = sqltype.BindCondition(ctx, e.stored, stored.Expression); err == nil && restores {
			if c.dependsOnZone, err = e.dependsOnZone(stored.Expression); err == nil {
				c.byOldWeights, err = sqltype.BindCondition(sqlexpr.WithOldEquality(ctx), e.stored.WithOldWeights(), stored.Expression)
			}
		}
		if err == nil && made {
			c.withoutBinary, _ = sqltype.BindWithoutBinary(sqlexpr.WithOldEquality(ctx), e.stored.WithOldWeights(), stored.Expression) // one that needs its BINARY excuses nothing
		}
		if err != nil {
			return err
		}
		e.checks = append(e.checks, c)
	}
	return nil
}

// dependsOnZone is false for a condition that only compares its TIMESTAMPs with each other, or asks whether they are NULL.
func (t *Table) dependsOnZone(condition string) (depends bool, err error) {
	tree, err := sqlexpr.Read(condition)
	if err != nil {
		return false, err
	}
	timestamps := func(operands ...ast.Expr) bool {
		return !slices.ContainsFunc(operands, func(e ast.Expr) bool {
			column, named := e.(*ast.ColName)
			if !named {
				return true
			}
			position, found := t.stored.Column(column.Name.String())
			return !found || !t.isTimestamp(position)
		})
	}
	err = sqltree.Walk(func(node ast.SQLNode) (bool, error) {
		switch e := node.(type) {
		case *ast.ComparisonExpr:
			return !timestamps(e.Left, e.Right), nil
		case *ast.RangeCond:
			return !timestamps(e.Left, e.From, e.To), nil
		case *ast.IsExpr:
			return !timestamps(e.Expr), nil
		case *ast.ColName:
			depends = depends || timestamps(e)
		case *ast.FuncExpr:
			depends = depends || e.Name.EqualString("from_unixtime")
		}
		return true, nil
	}, tree)
	return depends || withOffset.MatchString(condition), err
}

// mayHavePassed reports whether a row that breaks a CHECK could have met it where it was dumped.
func (e *editor) mayHavePassed(ctx *sql.Context, c check, stored []codec.Value, row sql.Row) bool {
	var instants []int64
	for _, position := range c.Columns {
		if value := stored[position]; !value.Null && e.isTimestamp(position) {
			instants = append(instants, value.Int)
		} else if e.stored.Columns[position].Type.Kind == schema.Text && withOffset.Match(value.Bytes) {
			return true
		}
	}
	// Before 0.5.0 they were compared by the clock, which repeats an hour. Any two instants may lie in one,
	// so that counts only if the CHECK has come with the rows.
	slices.Sort(instants)
	for i := 1; i < len(instants) && session.Of(ctx).Restored == e.stored.ID; i++ {
		if apart := instants[i] - instants[i-1]; apart > 0 && apart <= time.Hour.Microseconds() {
			return true
		}
	}
	return c.dependsOnZone || slices.ContainsFunc([]sql.Expression{c.byOldWeights, c.withoutBinary}, func(earlier sql.Expression) bool {
		if earlier == nil {
			return false
		}
		violated, err := sqltype.Violates(e.checksOwn, earlier, row)
		return err == nil && !violated
	})
}

// check reports whether a row may be stored. Under IGNORE a row that may not is no error.
func (e *editor) check(ctx *sql.Context, stored []codec.Value) (ok bool, err error) {
	if len(e.checks) == 0 {
		return true, nil
	}
	judge := ctx
	if e.checksOwn != nil {
		judge = e.checksOwn
		defer judge.ClearWarnings()
	}
	row := make(sql.Row, len(stored))
	for _, c := range e.checks {
		for _, position := range c.Columns {
			if row[position], err = e.load(position, stored[position]); err != nil {
				return false, err
			}
		}
		if violated, err := sqltype.Violates(judge, c.condition, row); err != nil {
			return false, err
		} else if !violated {
			continue
		}
		violation := fault.New(fault.BadInput, "Check constraint '%s' is violated.", c.Name).WithCode(erCheckViolated)
		if !c.restores || !e.mayHavePassed(ctx, c, stored, row) {
			return false, e.warnIfIgnored(ctx, violation)
		}
		ctx.Warn(erCheckViolated, "%s", violation.Error())
	}
	return true, nil
}
