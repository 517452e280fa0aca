package backend

import (
	"cmp"
	"slices"
	"sync"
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
	readings                []sqltype.Reading
	// otherZones is made for the first row that needs it.
	otherZones func() (*sqltype.ZoneSearch, error)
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
		if c.condition, err = sqltype.BindCheck(sqlvalue.InDefinition(ctx), e.stored, stored.Expression, stored.Revised); err == nil && restores {
			read := func(ctx *sql.Context) ([]sqltype.Reading, error) { return e.readingsOf(ctx, stored, made) }
			if c.dependsOnZone, err = sqltype.DependsOnZone(e.stored, stored.Expression); err == nil {
				c.readings, err = read(ctx)
			}
			c.otherZones = sync.OnceValues(func() (*sqltype.ZoneSearch, error) {
				return sqltype.NewZoneSearch(e.stored, ctx.QueryTime(), sqltype.ConnectionOf(ctx), read)
			})
		}
		if err != nil {
			return err
		}
		e.checks = append(e.checks, c)
	}
	return nil
}

// readingsOf binds a CHECK as each release did. Made says that it has come with the rows.
func (e *editor) readingsOf(ctx *sql.Context, c schema.Check, made bool) (all []sqltype.Reading, failure error) {
	add := func(session *sql.Context, t *schema.Table) {
		condition, err := sqltype.BindCheck(session, t, c.Expression, c.Revised)
		all, failure = append(all, sqltype.Reading{Session: ctx, Condition: condition}), cmp.Or(failure, err)
	}
	add(sqlvalue.InDefinition(ctx), e.stored)
	if add(sqlexpr.WithOldEquality(ctx), e.stored.WithOldWeights()); !made {
		return all, failure
	}
	add(sqlexpr.WithOrderOfJSON(ctx), e.stored)
	add(sqlexpr.Unrevised(ctx), e.stored)
	// One that needs its BINARY excuses nothing.
	if condition, err := sqltype.BindWithoutBinary(sqlexpr.WithOldEquality(ctx), e.stored.WithOldWeights(), c.Expression); err == nil {
		all = append(all, sqltype.Reading{Session: sqlexpr.WithFlatContains(ctx), Condition: condition})
	}
	return all, failure
}

// mayHavePassed reports whether a row that breaks a CHECK could have met it where it was dumped.
func (e *editor) mayHavePassed(ctx *sql.Context, c check, stored []codec.Value, row sql.Row) (bool, error) {
	var instants []int64
	for _, position := range c.Columns {
		if value := stored[position]; !value.Null && e.isTimestamp(position) {
			instants = append(instants, value.Int)
		} else if e.stored.Columns[position].Type.Kind == schema.Text && sqltype.WithOffset.Match(value.Bytes) {
			c.dependsOnZone = true
		}
	}
	// Before 0.5.0 they were compared by the clock, which repeats an hour. Any two instants may lie in one,
	// so that counts only if the CHECK has come with the rows.
	slices.Sort(instants)
	for i := 1; i < len(instants) && session.Of(ctx).Restored == e.stored.ID; i++ {
		if apart := instants[i] - instants[i-1]; apart > 0 && apart <= time.Hour.Microseconds() {
			return true, nil
		}
	}
	if passes := sqltype.AnyPasses(c.readings, row); passes || !c.dependsOnZone {
		return passes, nil
	}
	zones, err := c.otherZones()
	if err != nil {
		return false, err
	}
	return zones.Passes(stored, c.Columns)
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
		if !c.restores {
			return false, e.warnIfIgnored(ctx, violation)
		} else if excused, err := e.mayHavePassed(ctx, c, stored, row); err != nil {
			return false, err
		} else if !excused {
			return false, e.warnIfIgnored(ctx, violation)
		}
		ctx.Warn(erCheckViolated, "%s", violation.Error())
	}
	return true, nil
}
