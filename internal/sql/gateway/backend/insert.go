package backend

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
)

// insertion is one INSERT or REPLACE.
type insertion struct {
	*editor
	plan *plan.InsertInto
	// projections make a row of the table from one of the source.
	projections []sql.Expression
	assigners   []assigner
	onDuplicate assignments
	selects     bool
	batch       []newRow

	affected int
	// changed is set once a row has been added or changed, and met once ON DUPLICATE KEY UPDATE has run.
	changed, met bool
	// lastID is in the AUTO_INCREMENT column of the last row that the statement dealt with.
	lastID uint64
}

type newRow struct {
	values []codec.Value
	// source is the row as a SELECT gave it, if ON DUPLICATE KEY UPDATE may read that.
	source    sql.Row
	generated bool // its AUTO_INCREMENT value was made up
}

func (b Builder) insert(ctx *sql.Context, n *plan.InsertInto, outer sql.Row) (sql.RowIter, error) {
	destination, err := plan.GetInsertable(n.Destination)
	t, ours := destination.(*Table)
	if err != nil || !ours {
		return nil, err
	}
	source := n.Source.(*plan.Project)
	i := &insertion{plan: n}
	if i.editor, err = t.editor(ctx, n.Ignore); err != nil {
		return nil, err
	}
	if err := i.enforce(ctx, n.Checks()); err != nil {
		return nil, err
	}
	for ordinal, e := range source.Projections {
		if auto, ok := e.(*expression.AutoIncrement); ok {
			e = auto.Child
		}
		i.projections, i.assigners = append(i.projections, e), append(i.assigners, t.assigner(ordinal, n.Ignore))
	}
	if n.OnDupExprs.HasUpdates() {
		for _, e := range n.OnDupExprs.ExplicitUpdateExprs() {
			i.onDuplicate = append(i.onDuplicate, i.assignment(e.(*expression.SetField)))
		}
		_, listed := source.Child.(*plan.Values)
		i.selects = !listed
	}
	err = b.inBatches(ctx, source.Child, outer, func(row sql.Row) error { return i.take(ctx, row) }, func(bool) error { return i.flush(ctx) })
	return written(ctx, types.OkResult{RowsAffected: uint64(i.affected), InsertID: i.insertID(ctx)}), err
}

// insertID is what MySQL tells the client.
func (i *insertion) insertID(ctx *sql.Context) uint64 {
	switch generated := session.Of(ctx).InsertID(); {
	case generated != 0:
		return generated
	case i.met && i.onDuplicate.setsInsertID(ctx):
		return uint64(ctx.GetLastQueryInfo().LastInsertId.Load())
	case i.changed:
		return i.lastID
	default:
		return 0
	}
}

func (i *insertion) take(ctx *sql.Context, source sql.Row) error {
	row, err := rowexec.ProjectRow(ctx, i.projections, source)
	if err != nil {
		return err
	}
	for ordinal, column := range i.assigners {
		switch {
		case i.schema.Schema[ordinal].AutoIncrement:
			row[ordinal], err = column.assign(ctx, row[ordinal])
		case i.plan.DeferredDefaults.Contains(ordinal):
			row[ordinal], err = i.implicitDefault(ctx, i.stored.Visible[ordinal])
		default:
			row[ordinal], err = column.assignRequired(ctx, row[ordinal])
		}
		if err != nil {
			return err
		}
	}
	added := newRow{}
	if i.selects {
		added.source = slices.Clone(source)
	}
	added.values, err = i.encodeRow(ctx, row)
	i.batch = append(i.batch, added)
	return err
}

// implicitDefault is for a NOT NULL column without a default that the statement leaves out.
func (i *insertion) implicitDefault(ctx *sql.Context, position int) (any, error) {
	column := &i.stored.Columns[position]
	if column.Type.Kind == schema.Enum {
		return uint16(1), nil
	}
	return zeroOf(column.Type), i.warnIfIgnored(ctx,
		fault.New(fault.BadInput, "Field '%s' doesn't have a default value", column.Name).WithCode(mysql.ERNoDefaultForField))
}

func (i *insertion) flush(ctx *sql.Context) error {
	if err := i.number(ctx); err != nil {
		return err
	}
	rows := make([][]codec.Value, len(i.batch))
	for n, row := range i.batch {
		if position, keyless := i.stored.RowIDColumn(); keyless {
			row.values[position] = codec.RowID(uint64(i.writer.Txn.Snapshot(i.stored).At), i.provider.rowIDs.Add(1))
		}
		rows[n] = row.values
	}
	if err := i.writer.Expect(ctx, rows); err != nil {
		return err
	}
	for _, row := range i.batch {
		if err := i.add(ctx, row); err != nil {
			return err
		}
	}
	i.batch = nil
	return nil
}

func (i *insertion) add(ctx *sql.Context, row newRow) error {
	i.noteID(row.values)
	if ok, err := i.check(ctx, row.values); !ok {
		return err
	}
	for {
		err := i.change(ctx, nil, row.values)
		duplicate, taken := errors.AsType[*table.Duplicate](err)
		switch {
		case !taken:
			if i.affected, i.changed = i.affected+1, true; row.generated {
				session.Of(ctx).NoteInsertID(i.lastID)
			}
			return err
		case i.onDuplicate != nil:
			return i.updateInstead(ctx, duplicate.Existing, row)
		case !i.plan.IsReplace:
			return i.warnIfIgnored(ctx, duplicateEntry(duplicate))
		}
		if err := i.change(ctx, duplicate.Existing, nil); err != nil {
			return err
		}
		// MySQL updates the row that the last unique key finds, and doesn't count it if that changes nothing.
		if !duplicate.Last || !i.writer.Same(duplicate.Existing, row.values) {
			i.affected++
		}
	}
}

func (i *insertion) noteID(row []codec.Value) {
	if position, ok := i.stored.AutoIncrementColumn(); ok {
		i.lastID = uint64(row[position].Int)
	}
}

// updateInstead runs ON DUPLICATE KEY UPDATE. Its expressions read the existing row followed by the new one,
// and then by that of the SELECT, if there is one.
func (i *insertion) updateInstead(ctx *sql.Context, existing []codec.Value, row newRow) error {
	both := append(i.decodeRow(row.values, i.decodeRow(existing, nil)), row.source...)
	values, err := i.onDuplicate.evaluate(ctx, both, both)
	if err != nil {
		return err
	}
	i.met = true
	i.noteID(existing)
	after, err := i.assign(ctx, existing, i.onDuplicate, values)
	if after != nil {
		i.affected, i.changed = i.affected+2, true
		i.noteID(after)
	} else if countsFoundRows(ctx) {
		i.affected++
	}
	return err
}

// number fills in AUTO_INCREMENT values. Each passes all that come before it, given ones too.
func (i *insertion) number(ctx *sql.Context) error {
	position, ok := i.stored.AutoIncrementColumn()
	if !ok {
		return nil
	}
	column, keepZero := i.assigner(slices.Index(i.stored.Visible, position), false), sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero)
	var above uint64
	var waiting []*newRow
	reserve := func() error {
		first, err := i.reserveIDs(ctx, uint64(len(waiting)), above)
		for n := 0; err == nil && n < len(waiting); n++ {
			_, err = column.assign(ctx, first+uint64(n))
			waiting[n].values[position], waiting[n].generated = codec.Value{Int: int64(first) + int64(n)}, true
		}
		above, waiting = 0, nil
		return err
	}
	for n := range i.batch {
		given := i.batch[n].values[position]
		if given.Null || (given.Int == 0 && !keepZero) {
			waiting = append(waiting, &i.batch[n])
			continue
		}
		if len(waiting) > 0 {
			if err := reserve(); err != nil {
				return err
			}
		}
		above = max(above, i.idOf(position, given))
	}
	if len(waiting) == 0 && above == 0 {
		return nil
	}
	return reserve()
}

// idOf returns the AUTO_INCREMENT value that later ones must pass.
func (t *Table) idOf(position int, v codec.Value) uint64 {
	if v.Null || (v.Int < 0 && !t.stored.Columns[position].Type.Unsigned) {
		return 0
	}
	return uint64(v.Int)
}
