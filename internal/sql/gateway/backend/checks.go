package backend

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/data/sqlvalue"
	"bulkhead/internal/sql/session"
)

// check is one of a table's CHECKs, bound for a statement.
type check struct {
	schema.Check
	condition sql.Expression
	// The rest is for a restore, whose rows were judged in a zone and by a release that the dump does not name.
	restores, dependsOnZone bool
	byOldWeights            sql.Expression
	// These are set only if the CHECK has come with the rows.
	withoutBinary, byOrderOfJSON sql.Expression
}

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
		if c.condition, err = sqltype.BindCondition(sqlvalue.InDefinition(ctx), e.stored, stored.Expression); err == nil && restores {
			if c.dependsOnZone, err = sqltype.DependsOnZone(e.stored, stored.Expression); err == nil {
				c.byOldWeights, err = sqltype.BindCondition(sqlexpr.WithOldEquality(ctx), e.stored.WithOldWeights(), stored.Expression)
			}
		}
		if err == nil && made {
			c.withoutBinary, _ = sqltype.BindWithoutBinary(sqlexpr.WithOldEquality(ctx), e.stored.WithOldWeights(), stored.Expression) // one that needs its BINARY excuses nothing
			c.byOrderOfJSON, err = sqltype.BindCondition(sqlexpr.WithOrderOfJSON(ctx), e.stored, stored.Expression)
		}
		if err != nil {
			return err
		}
		e.checks = append(e.checks, c)
	}
	return nil
}

// mayHavePassed reports whether a row that breaks a CHECK could have met it where it was dumped.
func (e *editor) mayHavePassed(ctx *sql.Context, c check, stored []codec.Value, row sql.Row) bool {
	var instants []int64
	for _, position := range c.Columns {
		if value := stored[position]; !value.Null && e.isTimestamp(position) {
			instants = append(instants, value.Int)
		} else if e.stored.Columns[position].Type.Kind == schema.Text && sqltype.WithOffset.Match(value.Bytes) {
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
	meets := func(judge *sql.Context, earlier sql.Expression) bool {
		if earlier == nil {
			return false
		}
		violated, err := sqltype.Violates(judge, earlier, row)
		return err == nil && !violated
	}
	return c.dependsOnZone || meets(e.checksOwn, c.byOldWeights) || meets(e.checksOwn, c.byOrderOfJSON) ||
		meets(sqlexpr.WithFlatContains(e.checksOwn), c.withoutBinary)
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
