package backend

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqljson"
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
	// passing has the Passage of those assignments. Their subqueries keep the statement's.
	passing *sql.Context
	selects bool
	// repeats is set if its query may hand on rows of its own table.
	repeats bool
	// unnoted is its query's, until that gives a row.
	unnoted *schema.Note
	// ticket and takers are set if the statement is an import.
	ticket mvcc.Timestamp
	takers *encode.Takers
	// skipped are the stored keys for which an import has left rows out.
	skipped [][]byte
	// yielded are those for which a replacing one has, since a later import has brought them.
	yielded skips.Keys
	batch   []newRow
	// unread counts the rows of VALUES that have yet to join a batch.
	unread int
	ids    idSupply
	// spareIDs are left from the statement's earlier tries.
	spareIDs []session.IDSpan
	// idAssigner refuses a generated value that its column cannot hold, even under IGNORE.
	idAssigner assigner

	affected int
	// Of the records that the source gave, some were added. Others matched a row, and may have updated it.
	records, added, matched, updated int
	// deleted counts the rows that REPLACE has removed.
	deleted int
	// changed is set once a row has been added or changed.
	changed bool
	// lastID is in the AUTO_INCREMENT column of the last row that the statement dealt with.
	lastID uint64
}

type newRow struct {
	values []codec.Value
	// source is the row as a SELECT gave it, if ON DUPLICATE KEY UPDATE may read that.
	source    sql.Row
	generated bool // its AUTO_INCREMENT value is made up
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
	if err := i.enforce(ctx, session.Restores(ctx)); err != nil {
		return nil, err
	}
	for ordinal, e := range source.Projections {
		if auto, ok := e.(*expression.AutoIncrement); ok {
			e = auto.Child
		}
		if t.schema.Schema[ordinal].AutoIncrement {
			i.idAssigner = t.assigner(ordinal, false)
		}
		i.projections, i.assigners = append(i.projections, e), append(i.assigners, t.assigner(ordinal, n.Ignore))
		i.assigners[ordinal].onlyStores = true
	}
	if n.OnDupExprs.HasUpdates() {
		for _, e := range n.OnDupExprs.ExplicitUpdateExprs() {
			i.onDuplicate = append(i.onDuplicate, i.assignment(e.(*expression.SetField)))
		}
		i.passing = ctx.WithContext(i.onDuplicate.passage(t.schema.Schema).With(ctx.Context))
		for n := range i.onDuplicate {
			i.onDuplicate[n].column.passing = i.passing
		}
	}
	if listed, ok := source.Child.(*plan.Values); ok {
		i.unread = len(listed.ExpressionTuples)
	} else {
		i.selects, i.copies = i.onDuplicate != nil, true
		if query, ok := source.Child.(interface{ Flows() []Flow }); ok {
			i.findDonors(query.Flows())
		}
	}
	if i.reusesIDs() {
		i.spareIDs = session.Of(ctx).UsedIDs(t.stored.ID)
	}
	err = b.inBatches(ctx, source.Child, outer, func(row sql.Row) (int, error) { return i.take(ctx, row) }, func(bool) error { return i.flush(ctx) })
	return written(ctx, types.OkResult{RowsAffected: uint64(i.affected), InsertID: i.insertID(ctx), Info: i.info(ctx)}), err
}

// info counts duplicates as MySQL does. An INSERT of one listed row has no such text.
func (i *insertion) info(ctx *sql.Context) fmt.Stringer {
	switch listed := !i.copies; {
	case listed && i.records == 1:
		return nil
	case i.plan.Ignore:
		return session.RecordsInfo{Records: i.records, Duplicates: i.records - i.added - i.updated}
	case listed && countsFoundRows(ctx):
		return session.RecordsInfo{Records: i.records, Duplicates: i.deleted + i.matched}
	default:
		return session.RecordsInfo{Records: i.records, Duplicates: i.deleted + i.updated}
	}
}

// insertID is what MySQL tells the client.
func (i *insertion) insertID(ctx *sql.Context) uint64 {
	id, ok := session.Of(ctx).InsertID()
	if !ok && i.changed && !i.selects { // an upsert from a query tells only an id that it has made up
		return i.lastID
	}
	return id
}

func (i *insertion) take(ctx *sql.Context, source sql.Row) (size int, err error) {
	row, err := evaluate(ctx, i.projections, source)
	if err != nil {
		return 0, err
	}
	for ordinal, column := range i.assigners {
		if i.schema.Schema[ordinal].AutoIncrement {
			row[ordinal], err = column.assign(ctx, row[ordinal])
		} else {
			row[ordinal], err = column.assignRequired(ctx, row[ordinal])
		}
		if err != nil {
			return 0, err
		}
	}
	added := newRow{}
	if i.selects {
		added.source = slices.Clone(source)
	}
	if added.values, err = i.encodeRow(ctx, row); err != nil {
		return 0, err
	}
	added.generated = i.wantsID(ctx, added.values)
	i.batch, i.unread = append(i.batch, added), max(i.unread-1, 0)
	return sizeOf(row), nil
}

func (i *insertion) flush(ctx *sql.Context) error {
	if err := i.noteDonors(ctx); err != nil {
		return err
	}
	origin := i.origin(ctx)
	for _, row := range i.batch {
		i.codec.Originate(row.values, origin)
	}
	if position, keyless := i.stored.RowIDColumn(); keyless {
		for _, row := range i.batch {
			row.values[position] = codec.RowID(uint64(i.writer.Txn.ReadAt()), i.provider.rowIDs.Add(1))
		}
	}
	for len(i.batch) > 0 {
		ready, err := i.generate(ctx)
		if err == nil {
			err = i.addFirst(ctx, ready)
		}
		if err != nil {
			return err
		}
		clear(i.batch[:ready])
		i.batch = i.batch[ready:]
	}
	i.batch = nil
	return i.raiseIDs(ctx, i.ids.above)
}

// origin needs no call, since no other transaction has this one's timestamp.
func (i *insertion) origin(ctx *sql.Context) schema.Origin {
	tx := i.writer.Txn
	if i.copies {
		return tx.Origins().Query(tx.ReadAt(), i.repeats)
	}
	if i.stored.RestoredAt != 0 && session.Restores(ctx) && time.Since(time.Unix(0, i.stored.RestoredAt)) < schema.DumpSpan {
		return tx.Origins().Dumped(i.stored)
	}
	return tx.Origins().Insert(tx.ReadAt())
}

// generate works out the generated columns of the batch's first rows. The batch's size did not count those.
func (i *insertion) generate(ctx *sql.Context) (rows int, _ error) {
	for grown := 0; rows < len(i.batch) && grown < batchBytes; rows++ {
		values := i.batch[rows].values
		before := storedSize(values)
		if err := i.writer.Generate(ctx, values); err != nil {
			return 0, err
		}
		grown += storedSize(values) - before
	}
	return rows, nil
}

func (i *insertion) addFirst(ctx *sql.Context, rows int) error {
	expected := 0 // how many rows' keys have been read ahead
	for n, row := range i.batch[:rows] {
		if ok, err := i.check(ctx, row.values); err != nil {
			return err
		} else if !ok {
			i.noteID(row.values)
			continue
		}
		if row.generated {
			if err := i.number(ctx, i.batch[n:]); err != nil {
				return err
			}
		}
		if n >= expected {
			ahead := i.foresee(i.batch[n:rows])
			if err := i.writer.Expect(ctx, ahead); err != nil {
				return err
			}
			expected = n + len(ahead)
		}
		if err := i.add(ctx, row); err != nil {
			return err
		}
	}
	return nil
}

func (i *insertion) add(ctx *sql.Context, row newRow) error {
	i.noteID(row.values)
	i.records++
	for replacing := false; ; replacing = true {
		if p, ok := i.stored.Provenance(); ok && i.ticket != 0 {
			row.values[p.Ticket] = codec.Value{Int: int64(i.ticket)}
		}
		err := i.change(ctx, nil, row.values)
		duplicate, taken := errors.AsType[*table.Duplicate](err)
		switch {
		case !taken:
			i.noteStored(row.values)
			i.added++
			i.affected++
			if row.generated {
				session.Of(ctx).NoteInsertID(i.lastID)
			}
			return err
		case i.onDuplicate != nil:
			return i.updateInstead(ctx, duplicate.Existing, row)
		case i.takers != nil && i.takers.Of(i.codec.AppendRow(nil, nil, duplicate.Existing)) != 0:
			return fault.New(fault.Conflict, "an earlier statement is removing such rows of table %s", i.stored.Name).Because(fault.BeingRemoved)
		case !i.plan.IsReplace:
			return cmp.Or(i.refuseDuplicate(ctx, duplicate), i.noteSkipped(ctx, duplicate.Key))
		case duplicate.Index == 0 && i.codec.IsLater(duplicate.Existing, i.ticket): // it counts as replaced by that row
			i.yielded.Add(duplicate.Key, skips.MostBytes)
			i.added++
			i.deleted++
			return nil
		}
		if err := i.change(ctx, duplicate.Existing, nil); err != nil {
			return err
		}
		if !replacing { // of several rows that make way, the new one continues the first
			i.codec.Inherit(row.values, duplicate.Existing)
		}
		if err := i.noteMove(ctx, duplicate.Existing, row.values); err != nil { // another unique key may have found it
			return err
		}
		// MySQL updates the row that the last unique key finds, and doesn't count it if that changes nothing.
		if !duplicate.Last || !i.writer.Same(duplicate.Existing, row.values) {
			i.deleted++
			i.affected++
		}
	}
}

func (i *insertion) noteID(row []codec.Value) {
	if position, ok := i.stored.AutoIncrementColumn(); ok {
		i.lastID = uint64(row[position].Int)
	}
}

// keepEqualDocuments has an upsert leave a row alone if it would only respell the numbers of its documents, as MySQL's does.
// One that is too large to parse equals only its own text.
func (i *insertion) keepEqualDocuments(ctx *sql.Context, existing []codec.Value, values sql.Row) {
	if !slices.ContainsFunc(values, func(value any) bool { _, is := value.(sql.JSONWrapper); return is }) {
		return
	}
	old := make(sql.Row, len(values))
	for n, a := range i.onDuplicate {
		position := i.stored.Visible[a.ordinal]
		old[n] = i.scanned(i.passing, position, existing[position])
		stored, err := i.encode(ctx, position, values[n])
		equal := unparsed(old[n]) == nil && unparsed(values[n]) == nil && sqljson.EqualDocuments(old[n], values[n])
		if !equal && (err != nil || stored.Null != existing[position].Null ||
			!stored.Null && (stored.Int != existing[position].Int || !bytes.Equal(stored.Bytes, existing[position].Bytes))) {
			return
		}
	}
	copy(values, old)
}

// updateInstead runs ON DUPLICATE KEY UPDATE. Its expressions read the existing row followed by the new one,
// and then by that of the SELECT, if there is one.
func (i *insertion) updateInstead(ctx *sql.Context, existing []codec.Value, row newRow) error {
	if err := i.documents(ctx, i, func(int) bool { return true }).reserve(i.passing, existing, row.values); err != nil {
		return err
	}
	both := append(i.decodeRow(i.passing, row.values, i.decodeRow(i.passing, existing, nil)), row.source...)
	values, err := i.onDuplicate.evaluate(ctx, both, both)
	if err != nil {
		return err
	}
	i.noteID(existing)
	i.keepEqualDocuments(ctx, existing, values)
	after, err := i.assign(ctx, existing, i.onDuplicate, values)
	i.matched++
	if after != nil {
		i.updated++
		i.affected += 2
		if position, ok := i.stored.AutoIncrementColumn(); ok && after[position].Int != existing[position].Int {
			i.noteStored(after)
		}
		i.changed = true
		i.noteID(after)
	} else if countsFoundRows(ctx) {
		i.affected++
	}
	return err
}
