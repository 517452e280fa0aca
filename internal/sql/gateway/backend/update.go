package backend

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
)

const erKeyUpdatedTwice = 1706

// assignment is one column = value.
type assignment struct {
	ordinal int
	value   sql.Expression
	column  assigner
	// unchanged is set if the value needs no conversion or check.
	unchanged bool
}

type assignments []assignment

func (e *editor) assignment(set *expression.SetField) assignment {
	ordinal := e.schema.IndexOfColName(set.LeftChild.(*expression.GetField).Name())
	a := assignment{ordinal: ordinal, value: set.RightChild, column: e.assigner(ordinal, e.ignore)}
	transform.InspectExpr(nil, a.value, func(_ *sql.Context, part sql.Expression) bool { // an ENUM has been made its label
		switch part.(type) {
		case unchanged:
			a.value, a.unchanged = part, true
		case undeclaredDefault:
			a.value = part
		}
		return a.unchanged
	})
	return a
}

// Unchanged marks the value of an assignment that is the assigned column itself.
func Unchanged(column sql.Expression) sql.Expression {
	return unchanged{expression.NewAlias(nil, column.String(), column)}
}

type unchanged struct{ *expression.Alias }

func (unchanged) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return Unchanged(children[0]), nil
}

// evaluate returns the new values. It also puts each in columns, unless that is nil, where the later assignments see it.
func (all assignments) evaluate(ctx *sql.Context, row, columns sql.Row) (values sql.Row, err error) {
	values = make(sql.Row, len(all))
	for i, a := range all {
		if values[i], err = valueFor(ctx, a.value, row); err != nil {
			return nil, err
		} else if a.unchanged {
			continue
		}
		if values[i], err = a.column.assignRequired(ctx, values[i]); err != nil {
			return nil, err
		}
		if columns != nil && !a.column.isGenerated() {
			columns[a.ordinal] = values[i]
		}
	}
	return values, nil
}

// assigned returns a copy of a row with the values of assignments.
func (e *editor) assigned(ctx *sql.Context, before []codec.Value, all assignments, values sql.Row,
) (after []codec.Value, err error) {
	after = slices.Clone(before)
	for i, a := range all {
		if a.column.isGenerated() {
			continue
		}
		position := e.stored.Visible[a.ordinal]
		if at, ok := values[i].(time.Time); ok && e.decode(position, before[position]) == any(at) {
			after[position] = before[position] // keeps the instant of an ambiguous local time
		} else if after[position], err = e.encode(ctx, position, values[i]); err != nil {
			return nil, err
		}
	}
	return after, nil
}

// assign stores the values of assignments in a row, and returns the row if that changed it.
func (e *editor) assign(ctx *sql.Context, before []codec.Value, all assignments, values sql.Row) (after []codec.Value, err error) {
	if after, err = e.assigned(ctx, before, all, values); err != nil {
		return nil, err
	}
	if changed, err := e.replace(ctx, before, after, all); changed || err != nil {
		return after, err
	}
	// MySQL locks a row that it leaves as it was, and programs count on that.
	session.LockRow(ctx, e.writer.Txn, e.codec.AppendRowKey(nil, before))
	return nil, nil
}

// replace reports whether it has changed the row.
func (e *editor) replace(ctx *sql.Context, before, after []codec.Value, all assignments) (changed bool, err error) {
	if e.writer.Same(before, after) {
		return false, nil
	}
	if err := e.stampUpdate(ctx, after, all); err != nil {
		return false, err
	}
	if err := e.writer.Generate(ctx, after); err != nil {
		return false, err
	}
	if ok, err := e.check(ctx, after); !ok {
		return false, err
	}
	err = e.change(ctx, before, after)
	if duplicate, ok := errors.AsType[*table.Duplicate](err); ok {
		return false, e.refuseDuplicate(ctx, duplicate)
	}
	if position, ok := e.stored.AutoIncrementColumn(); err == nil && ok && after[position].Int != before[position].Int {
		err = e.raiseIDs(ctx, e.idOf(position, after[position]))
	}
	return err == nil, err
}

// stampUpdate sets the columns with ON UPDATE CURRENT_TIMESTAMP that the statement does not set itself.
func (e *editor) stampUpdate(ctx *sql.Context, row []codec.Value, all assignments) (err error) {
	for ordinal, position := range e.stored.Visible {
		column := &e.stored.Columns[position]
		if column.OnUpdate == "" || slices.ContainsFunc(all, func(a assignment) bool { return a.ordinal == ordinal }) {
			continue
		}
		now := ctx.QueryTime().Truncate(time.Duration(math.Pow10(9 - column.Type.Scale))).In(e.zone)
		if e.isTimestamp(position) {
			now = now.UTC()
		}
		if row[position], err = sqltype.Encode(ctx, column.Type, now); err != nil {
			return err
		}
	}
	return nil
}

// updated is an UPDATE's work on one target.
type updated struct {
	*target
	assignments
	// shared is set if the statement also joins the table under another name. As in MySQL, its assignments
	// then all read the row as it was, and the names take their turns once the join has ended.
	shared bool
	// place orders the targets as the statement lists them.
	place  sql.TableId
	keys   [][]byte
	values []sql.Row

	found, changed int
}

// waitsForJoin is false under a Diversion, which has one target and never reads its own writes.
func (u *updated) waitsForJoin() bool { return u.shared && u.diversion == nil }

func (b Builder) update(ctx *sql.Context, n *plan.Update, outer sql.Row) (sql.RowIter, error) {
	source, ok := n.Child.(*plan.UpdateSource)
	if !ok {
		return nil, fault.NotSupported("this form of UPDATE")
	}
	targets, err := updatedBy(ctx, n, source)
	if targets == nil || err != nil {
		return nil, err
	}
	err = b.inBatches(ctx, source.Child, outer, func(row sql.Row) (size int, _ error) {
		for _, u := range targets {
			made, err := u.take(ctx, row)
			if err != nil {
				return 0, err
			}
			size += made
		}
		return size, nil
	}, func(last bool) error {
		for _, u := range targets {
			if last || !u.waitsForJoin() {
				if err := u.flush(ctx); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return written(ctx, resultOf(ctx, targets)), err
}

func resultOf(ctx *sql.Context, targets []*updated) types.OkResult {
	var info plan.UpdateInfo
	for _, u := range targets {
		info.Matched, info.Updated = info.Matched+u.found, info.Updated+u.changed
	}
	return UpdateResult(ctx, info)
}

// UpdateResult is what the client is told of an UPDATE's counts.
func UpdateResult(ctx *sql.Context, info plan.UpdateInfo) (result types.OkResult) {
	result.InsertID, _ = session.Of(ctx).InsertID()
	ctx.GetLastQueryInfo().FoundRows.Store(int64(info.Matched))
	if result.Info, result.RowsAffected = info, uint64(info.Updated); countsFoundRows(ctx) {
		result.RowsAffected = uint64(info.Matched)
	}
	return result
}

// updatedBy returns nil for a table that is the engine's own.
func updatedBy(ctx *sql.Context, n *plan.Update, source *plan.UpdateSource) (targets []*updated, err error) {
	for _, e := range source.UpdateExprs.ExplicitUpdateExprs() {
		set := e.(*expression.SetField)
		field, ok := set.LeftChild.(*expression.GetField)
		if !ok {
			return nil, fault.NotSupported("an UPDATE of %s", set.LeftChild)
		}
		at := slices.IndexFunc(targets, func(u *updated) bool { return strings.EqualFold(u.name, field.Table()) })
		if at < 0 {
			t, err := targetIn(ctx, source.Child, field.Table(), n.Ignore, n.IsJoin)
			if t == nil || err != nil {
				return nil, err
			}
			if err := t.enforce(ctx, false); err != nil {
				return nil, err
			}
			at, targets = len(targets), append(targets, &updated{target: t, place: field.TableId(), shared: n.IsJoin && t.occurrences(source.Child) > 1})
		}
		u := targets[at]
		a := u.assignment(set)
		a.column.passing = ctx
		u.assignments = append(u.assignments, a)
	}
	slices.SortStableFunc(targets, func(a, b *updated) int { return cmp.Compare(a.place, b.place) })
	for _, u := range targets {
		movesRow := slices.ContainsFunc(u.assignments, func(a assignment) bool { return u.schema.Schema[a.ordinal].PrimaryKey })
		if other := slices.IndexFunc(targets, func(o *updated) bool { return o != u && o.stored.ID == u.stored.ID }); movesRow && other >= 0 {
			return nil, fault.New(fault.BadInput, "Primary key/partition key update is not allowed since the table is updated both as '%s' and '%s'.",
				u.name, targets[other].name).WithCode(erKeyUpdatedTwice)
		}
	}
	return targets, nil
}

// occurrences counts the table's names in a plan.
func (t *Table) occurrences(node sql.Node) (count int) {
	if source, ok := node.(sql.TableNode); ok {
		if other, ours := source.UnderlyingTable().(*Table); ours && other.stored.ID == t.stored.ID {
			return 1
		}
	}
	for _, child := range node.Children() {
		count += t.occurrences(child)
	}
	return count
}

func (u *updated) take(ctx *sql.Context, row sql.Row) (size int, err error) {
	key, err := u.keyOf(ctx, row)
	if key == nil || err != nil {
		return 0, err
	}
	var columns sql.Row
	if !u.shared {
		row = slices.Clone(row)
		columns = u.part(row)
	}
	values, err := u.evaluate(ctx, row, columns)
	if err == nil && u.waitsForJoin() {
		err = session.Reserve(ctx, sizeOf(values))
	}
	u.keys, u.values = append(u.keys, key), append(u.values, values)
	return sizeOf(values), err
}

func (u *updated) flush(ctx *sql.Context) error {
	for i, key := range u.keys {
		if i%batchRows == 0 {
			if err := u.readAhead(ctx, i, min(i+batchRows, len(u.keys))); err != nil {
				return err
			}
		}
		before, err := u.writer.Current(ctx, key)
		if err != nil {
			return err
		} else if before == nil {
			return u.writer.NotCurrent()
		}
		after, err := u.assign(ctx, before, u.assignments, u.values[i])
		if err != nil {
			return err
		}
		if u.found++; after != nil {
			u.changed++
		}
	}
	u.keys, u.values = nil, nil
	return nil
}

// readAhead reads some of the batch's rows at once, and then the unique keys that they will move to.
func (u *updated) readAhead(ctx *sql.Context, from, to int) error {
	if err := u.writer.ExpectKeys(ctx, u.keys[from:to]); err != nil || !u.mayChangeUniqueColumn() {
		return err
	}
	var rows [][]codec.Value
	for i, grown := from, 0; i < to && grown < batchBytes; i++ {
		row, err := u.writer.Current(ctx, u.keys[i])
		if row != nil && err == nil {
			row, err = u.assigned(ctx, row, u.assignments, u.values[i])
		}
		before := storedSize(row)
		if row == nil || err != nil || u.stampUpdate(ctx, row, u.assignments) != nil || u.writer.Codec.Generate(row) != nil {
			break // flush meets it in its turn
		}
		rows, grown = append(rows, row), grown+storedSize(row)-before
	}
	return u.writer.ExpectToo(ctx, rows)
}

func (u *updated) mayChangeUniqueColumn() bool {
	mayChange := func(position int) bool {
		column := &u.stored.Columns[position]
		return column.Generated != nil || column.OnUpdate != "" ||
			slices.ContainsFunc(u.assignments, func(a assignment) bool { return u.stored.Visible[a.ordinal] == position })
	}
	return slices.ContainsFunc(u.stored.Indexes, func(index schema.Index) bool {
		return index.Unique && slices.ContainsFunc(index.Columns, mayChange)
	})
}
