package simulation

import (
	"errors"
	"fmt"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
	"bulkhead/internal/storage/txn"
)

// expect fails the schedule on an error of any other kind.
func (a *actor) expect(err error, kinds ...fault.Kind) {
	if !fault.Is(err, kinds...) {
		a.must(err)
	}
}

// write is one transaction of a few inserts, updates, deletes and locks. Or it is
// blind, only inserts, and starts at the commit timestamp of an earlier one.
func (a *actor) write() {
	if a.chance(0.2) {
		a.transact(a.share)
	} else {
		a.transact(a.change)
	}
}

func (a *actor) transact(change func(table.Table, *transaction) error) {
	a.mortal = true
	var rows table.Table
	start, view := a.timestamp("begin")
	readAt, blind := start, false
	if rows.Txn = txn.Driven(start, view, a); a.chance(0.25) {
		if n := len(a.spares); n > 0 {
			i := max(n-1-a.rand.IntN(4), 0)
			start, view = a.spares[i].at, a.spares[i].view
			a.spares = slices.Delete(a.spares, i, i+1)
		}
		rows.Txn, change, blind = txn.DrivenBlind(start, view), a.add, true
	}
	rows.Txn.Moving = !blind && a.chance(0.2) // READ COMMITTED
	rows.Codec = codec.New(tableIn(view))
	t := &transaction{table: rows.Codec.Schema, before: map[int64]*row{}, after: map[int64]*row{}}
	a.transactions[start] = t
	var err error
	for n := 1 + a.rand.IntN(3); n > 0 && err == nil; n-- {
		if !blind && a.chance(0.15) {
			a.lockRange(rows, t, readAt)
		}
		if err = change(rows, t); err != nil || !rows.Txn.Moving || n == 1 {
			continue
		}
		if at, view := a.timestamp("next statement"); tableIn(view).ID == t.table.ID {
			readAt, t.table, rows.Codec, err = at, tableIn(view), codec.New(tableIn(view)), rows.Txn.MoveTo(at, view)
		}
	}
	if err == nil {
		err = a.commit(rows.Txn, t)
	}
	if errors.Is(err, txn.ErrUnknown) {
		a.count("commit unknown")
		return
	}
	a.expect(err, fault.Conflict, fault.TooOld)
	t.refused = err != nil
}

// add inserts a row without looking.
func (a *actor) add(rows table.Table, t *transaction) error {
	added := &row{a.someID(), a.someValue(), a.someValue()}
	err := table.NewWriter(rows).Change(a.ctx, nil, added.values())
	if _, duplicate := errors.AsType[*table.Duplicate](err); duplicate { // of its own rows
		return nil
	}
	t.record(added[idColumn], nil, added)
	t.blind = true
	return err
}

// lockRange is SELECT … WHERE id >= from AND id < to FOR SHARE. The model knows what it finds.
func (a *actor) lockRange(rows table.Table, t *transaction, at mvcc.Timestamp) {
	from := a.someID()
	locked := &lockedRange{at: at, from: from, to: from + 1 + a.rand.Int64N(60)}
	bound := func(id int64) []byte { return rows.Codec.AppendRowKey(nil, (&row{id}).values())[codec.PrefixLen:] }
	rows.Txn.Locking().CoverRange(txn.Range{Table: t.table.ID, Index: schema.PrimaryID, Spans: []txn.Span{{Lo: bound(locked.from), Hi: bound(locked.to)}}})
	t.ranges = append(t.ranges, locked)
}

func (a *actor) validate(tx *txn.Txn, at mvcc.Timestamp, tables txn.Tables) error {
	v, err := tx.Validation(at, tables)
	if err != nil || len(v.Reads) == 0 {
		return err
	}
	everything := func([]byte) (shard.Keep, error) { return func(_, _ []byte) (bool, error) { return true, nil }, nil }
	return a.parallel(shards, func(a *actor, id int) error {
		_, err := onNode(a, "validate", func(s server) (none struct{}, err error) {
			if err := s.ReadBarrier(s.ctx, id); err != nil {
				return none, err
			}
			return none, s.replica(id).Validate(s.ctx, v, everything)
		})
		return err
	})
}

// stamp is a timestamp, and the tables as of then.
type stamp struct {
	at   mvcc.Timestamp
	view *tables.View
}

func (a *actor) change(rows table.Table, t *transaction) error {
	id := a.someID()
	before, err := a.get(rows, id)
	if err != nil {
		return err
	}
	return a.replace(rows, t, id, before, a.changed(id, before))
}

// share gives a row's values to a new row, and then writes the first again. So it touches each value twice.
func (a *actor) share(rows table.Table, t *transaction) error {
	id, second := a.someID(), a.fresh()
	first, err := a.get(rows, id)
	if first == nil {
		return err
	}
	if err := a.replace(rows, t, second, nil, &row{second, first[aColumn], first[bColumn]}); err != nil {
		return err
	}
	if err := a.replace(rows, t, id, first, nil); err != nil {
		return err
	}
	return a.replace(rows, t, id, nil, first)
}

func (a *actor) get(rows table.Table, id int64) (*row, error) {
	key := rows.Codec.AppendRowKey(nil, (&row{id}).values())
	value, found, err := rows.Txn.Get(a.ctx, key)
	if !found {
		return nil, err
	}
	r := new(a.decode(rows.Codec, entry{0, key, value}))
	a.values = append(a.values, r[aColumn], r[bColumn])
	return r, nil
}

func (a *actor) replace(rows table.Table, t *transaction, id int64, before, after *row) (err error) {
	if after == before { // SELECT … FOR UPDATE
		rows.Txn.Locking().Cover(rows.Codec.AppendRowKey(nil, (&row{id}).values()))
	} else {
		err = table.NewWriter(rows).Change(a.ctx, before.values(), after.values())
	}
	if d, duplicate := errors.AsType[*table.Duplicate](err); duplicate {
		if index := rows.Codec.Schema.Indexes[d.Index]; index.WriteOnly {
			return fmt.Errorf("wrong answer: the unfinished index %s called a row a duplicate", index.Name)
		}
		return nil
	}
	t.record(id, before, nil)
	if after != nil && after[idColumn] != id {
		t.record(after[idColumn], nil, after)
	} else {
		t.record(id, before, after)
	}
	return err
}

// changed returns what to make of a row: nil deletes it, and the row itself only locks it.
func (a *actor) changed(id int64, before *row) *row {
	switch kind := a.rand.IntN(10); {
	case kind == 0:
		return before
	case before == nil:
		return &row{id, a.someValue(), a.someValue()}
	case kind < 4:
		return nil
	case kind == 4:
		return &row{a.someID(), before[aColumn], before[bColumn], before[ticketColumn]}
	}
	after := *before
	after[pick(a.rand, aColumn, bColumn)] = a.someValue()
	return &after
}

// commit drives txn.Protocol as Txn.Commit does.
func (a *actor) commit(tx *txn.Txn, t *transaction) error {
	p, err := tx.Finish()
	if p == nil {
		return err
	}
	if err = a.proposeAll(p.Prewrites()); err == nil {
		at, view := a.timestamp("commit timestamp")
		a.spares = append(a.spares, stamp{at, view})
		var decision remote.Proposal
		if err = a.validate(tx, at, txn.TablesOf(view)); err == nil {
			decision, err = p.Decision(at, txn.TablesOf(view))
		}
		if err == nil {
			err = p.Decided(a.propose(decision))
		}
	}
	if t.confirmed = err == nil; t.confirmed && t.blind {
		a.count("blind insert confirmed")
	}
	a.spawn(func(a *actor) { a.must(a.proposeAll(p.Cleanup())) }).mortal = true
	return err
}

func (a *actor) proposeAll(proposals []remote.Proposal) error {
	return a.parallel(len(proposals), func(a *actor, i int) error {
		_, err := a.propose(proposals[i])
		return err
	})
}

// read scans the rows and every readable index at one snapshot. Only a reader without a pin may be too old.
func (a *actor) read(pinned bool) {
	at, view := a.timestamp("begin to read")
	if pinned {
		pin := past.Pin{ID: a.token(), At: at, Tables: []schema.TableID{tableIn(view).ID}}
		if _, err := a.update("pin", func(tx *kv.Tx) error { return past.AddPin(tx, pin) }); err != nil {
			a.expect(err, fault.TooOld)
		} else {
			a.must(a.readAt(at, tableIn(view)))
		}
		a.apply("unpin", func(tx *kv.Tx) { past.RemovePin(tx, pin.ID) })
		return
	}
	a.expect(a.readAt(at, tableIn(view)), fault.TooOld)
}

func (a *actor) readAt(at mvcc.Timestamp, t *schema.Table) error {
	c, seen := codec.New(t), reading{at: at, table: t, indexes: make([][]row, len(t.Indexes))}
	var readable []int
	for position, index := range t.Indexes {
		if !index.WriteOnly {
			readable = append(readable, position)
		}
	}
	for _, id := range a.rand.Perm(shards) {
		entries, err := onNode(a, "scan", func(s server) ([]entry, error) { return s.scan(id, t, at, readable...) })
		if err != nil {
			a.count("reader too old")
			return err
		}
		for _, e := range entries {
			seen.indexes[e.index] = append(seen.indexes[e.index], a.decode(c, e))
		}
	}
	a.readings = append(a.readings, seen)
	return nil
}

// decode returns the columns that a row or an entry holds.
func (a *actor) decode(c *codec.Table, e entry) (r row) {
	values := make([]codec.Value, len(r))
	if e.index == 0 {
		a.must(c.DecodeRow(values, e.key, e.value, nil))
	} else {
		a.must(c.DecodeEntry(values, e.index, e.key, e.value, nil))
	}
	for i, v := range values {
		if r[i] = v.Int; v.Null {
			r[i] = null
		}
	}
	return r
}

// someMigration changes the schema in a way that needs no build.
func (a *actor) someMigration() {
	a.mortal = true
	t := tableIn(a.fence.view)
	clause := schema.Clause{Op: schema.SetComment, Text: a.token()}
	if len(t.Indexes) > 1 && a.chance(0.5) {
		clause = schema.Clause{Op: schema.DropIndex, Name: pick(a.rand, t.Indexes[1:]...).Name}
	}
	migration := alter(clause)
	if a.chance(0.15) {
		migration = fence.Truncate(theName)
	} else if a.chance(0.15) {
		migration = swap
	}
	if err := a.migrate(migration, a.now+a.pause()); !errors.Is(err, errDropped) {
		a.expect(err, fault.LockWait, fault.NotFound, fault.BadInput)
	}
}

func alter(clause schema.Clause) fence.Migration {
	return fence.Alter(theName, func(*schema.Table) (schema.Change, error) {
		return schema.Change{Clauses: []schema.Clause{clause}}, nil
	})
}

var errDropped = errors.New("the migration's ticket was dropped")

// migrate queues at the fence as Catalog.migrate does. What it reports must be what happened, once.
func (a *actor) migrate(m fence.Migration, deadline int) (err error) {
	id := a.token()
	request := fence.Request{Turn: fence.Turn(id)}
	a.waiters[id] = true
	defer delete(a.waiters, id)
	a.author = &author{request: id}
	for {
		var blocker *order.Blocker
		_, err = a.update("migrate", func(tx *kv.Tx) (err error) { blocker, err = fence.Migrate(tx, request, m, nil); return err })
		if err != nil || blocker == nil {
			break
		}
		request.Queued = true
		if a.sleep(pollEvery); a.now > deadline {
			err = fault.New(fault.LockWait, "waited too long for %s", blocker)
			break
		}
	}
	if err != nil {
		var applied bool
		if a.apply("leave", func(tx *kv.Tx) { applied = fence.Leave(tx, id) }); applied {
			err = nil
		}
	}
	if fault.Is(err, fault.Unavailable) && a.dropped[id] {
		a.count("migration lost its place")
		err = errDropped
	}
	a.migrations = append(a.migrations, migration{a.author, err})
	return err
}

func (w *world) token() string { return fmt.Sprint("token-", w.fresh()) }
