package backend

import (
	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/sql/session"
)

// idSupply is an insertion's AUTO_INCREMENT values. Only a row that is stored moves it.
type idSupply struct {
	// next is the first of left values that the statement has reserved and not used.
	next, left uint64
	// above is the highest given value since the last reservation, or 0.
	above uint64
}

// pass has all later values be greater than id.
func (s *idSupply) pass(id uint64) {
	switch {
	case s.left == 0 || id >= s.next && id-s.next >= s.left:
		s.left, s.above = 0, max(s.above, id)
	case id >= s.next:
		s.next, s.left = id+1, s.left-(id-s.next+1)
	}
}

// wantsID reports whether a row leaves its AUTO_INCREMENT value to the table.
func (i *insertion) wantsID(ctx *sql.Context, row []codec.Value) bool {
	position, ok := i.stored.AutoIncrementColumn()
	return ok && (row[position].Null || row[position].Int == 0 && !sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero))
}

// number gives the first of the batch's remaining rows the next value. It reserves for all that the
// statement is known to need, since drivers take one statement's values for consecutive.
func (i *insertion) number(ctx *sql.Context, remaining []newRow) (err error) {
	for ; i.ids.left == 0 && len(i.spareIDs) > 0; i.spareIDs = i.spareIDs[1:] {
		given := i.ids.above
		i.ids = idSupply{next: i.spareIDs[0].First, left: i.spareIDs[0].Count}
		i.ids.pass(given)
	}
	if i.ids.left == 0 {
		count := uint64(i.unread)
		for _, row := range remaining {
			if row.generated {
				count++
			}
		}
		first, err := i.reserveIDs(ctx, count, i.ids.above)
		if err != nil {
			return err
		}
		i.ids = idSupply{next: first, left: count}
		if i.reusesIDs() {
			session.Of(ctx).NoteUsedIDs(session.IDSpan{First: first, Count: count})
		}
	}
	position, _ := i.stored.AutoIncrementColumn()
	remaining[0].values[position] = codec.Value{Int: int64(i.ids.next)}
	_, err = i.idAssigner.assign(ctx, i.ids.next)
	return err
}

// reusesIDs reports whether each try of the statement begins with the values of the earlier ones. Those have raised the
// counter, so new values could be the very ones that later rows give. Another writer may have taken an old value
// meanwhile, so this is only for a statement that would then fail, and not replace or skip a row.
func (i *insertion) reusesIDs() bool {
	return i.copies && i.stored.ID != 0 && !i.plan.IsReplace && !i.plan.Ignore && i.onDuplicate == nil
}

// foresee returns the remaining rows as they will be stored if none is refused, as far as the reserved values last.
func (i *insertion) foresee(remaining []newRow) (rows [][]codec.Value) {
	position, numbered := i.stored.AutoIncrementColumn()
	ids := i.ids
	for _, row := range remaining {
		if row.generated && ids.left == 0 {
			break
		} else if row.generated {
			row.values[position] = codec.Value{Int: int64(ids.next)}
		}
		if rows = append(rows, row.values); numbered {
			ids.pass(i.idOf(position, row.values[position]))
		}
	}
	return rows
}

// noteStored follows the storing of a row.
func (i *insertion) noteStored(row []codec.Value) {
	i.changed = true
	if position, ok := i.stored.AutoIncrementColumn(); ok {
		i.ids.pass(i.idOf(position, row[position]))
	}
}

// idOf returns the AUTO_INCREMENT value that later ones must pass.
func (t *Table) idOf(position int, v codec.Value) uint64 {
	if v.Null || (v.Int < 0 && !t.stored.Columns[position].Type.Unsigned) {
		return 0
	}
	return uint64(v.Int)
}
