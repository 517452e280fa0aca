package loaded

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

var errTableIsGone = fault.New(fault.NotFound, "the table was dropped or truncated meanwhile").WithCode(1146)

// reader is a table's history as one transaction sees it.
type reader struct {
	keyspace
	tx     *txn.Txn
	table  *schema.Table
	equals map[uint64]uint64
	// blind is set if the transaction takes every key that it gets for vacant.
	blind bool
	// records has those that have been read, by job. A job that has none has the zero record.
	records map[uint64]record
	// spans has those that loadedKeys has read.
	spans map[uint64]*txn.Span
	// undos is nil until readUndos has found the jobs that others set out to undo.
	undos []mark
}

func (h History) reader(tx *txn.Txn) (*reader, error) {
	r, err := newReader(tx, h.Table)
	if err == nil {
		r.equals = h.Equals
	}
	return r, err
}

func newReader(tx *txn.Txn, id schema.TableID) (*reader, error) {
	table, found := tx.View().TableByID(id)
	if !found {
		return nil, errTableIsGone
	}
	return &reader{keyspace: keyspace{id, table.Shards}, tx: tx, table: table, records: map[uint64]record{}, spans: map[uint64]*txn.Span{}}, nil
}

// get decodes the values of some keys. A key that has none gives the zero value.
func get[T any](ctx context.Context, r *reader, keys [][]byte) ([]T, error) {
	items, err := r.tx.BatchGet(ctx, keys)
	if err != nil {
		return nil, err
	}
	values := make([]T, len(keys))
	for i, item := range items {
		if !item.Found {
			continue
		}
		if err := wire.Unmarshal(item.Value, &values[i]); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// marks returns those of each digest, whether or not they count, and reads their jobs' records.
func (r *reader) marks(ctx context.Context, digests []Digest) ([][]mark, error) {
	read := r.getMarks
	if len(digests) >= leastScanned && !r.blind {
		read = r.scanMarks
	}
	marks, err := read(ctx, digests)
	if err != nil {
		return nil, err
	}
	if err := r.readRecords(ctx, slices.Concat(marks...)); err != nil {
		return nil, err
	}
	for i := 0; i < len(marks) && err == nil; i++ {
		r.translate(marks[i])
		err = r.doubtAfterUndo(ctx, marks[i])
	}
	return marks, err
}

// translate applies Equals. A Reading that came from another table may be from before a migration of that.
func (r *reader) translate(marks []mark) {
	for i, m := range marks {
		marks[i].Filter = cmp.Or(r.equals[m.Filter], m.Filter)
		if m.standsFor(m.Job) {
			marks[i].Reading = cmp.Or(r.equals[m.Reading], m.Reading)
		}
	}
}

// doubtAfterUndo takes the marks of one digest. A job that is not known to have stored all of its input may have
// relied on the rows of any earlier load, so its mark is Lost once one of those has been undone.
// So is that of a copy once an earlier copy of the same load has been, since their source may have deleted it in between.
func (r *reader) doubtAfterUndo(ctx context.Context, marks []mark) error {
	for i, m := range marks {
		if !r.isPublished(m.Job) {
			continue
		}
		own := r.records[m.Job]
		tookRows := func(other mark) bool {
			load := r.records[other.Job]
			return r.isUndone(other.Job) && load.Version < own.Version && own.Version < r.records[load.UndoneBy].Version
		}
		if own.Keys != nil || own.NoRows {
			tookSame := func(other mark) bool { return other.Origin == m.Origin && tookRows(other) }
			marks[i].Lost = m.Lost || m.Origin != 0 && slices.ContainsFunc(marks, tookSame)
			continue
		}
		if err := r.readUndos(ctx); err != nil {
			return err
		}
		marks[i].Lost = m.Lost || slices.ContainsFunc(r.undos, tookRows) || slices.ContainsFunc(marks, tookRows) // 0.6 listed no undos
	}
	return nil
}

func (r *reader) readUndos(ctx context.Context) (err error) {
	if r.undos == nil {
		r.undos, err = r.jobsListed(ctx, kindUndo)
	}
	return err
}

// listJob adds a job to the list of a kind, once all members know of such lists.
func (r *reader) listJob(kind byte, job uint64) error {
	if compat.Active() < 6 {
		return nil
	}
	return r.put(r.listKey(kind, job), job)
}

// jobsListed also reads their records. Its result is not nil.
func (r *reader) jobsListed(ctx context.Context, kind byte) ([]mark, error) {
	jobs := []mark{}
	err := scan(ctx, r, r.rangeOf(0, kind, nil), func(_ []byte, job uint64) error {
		jobs = append(jobs, mark{Job: job})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return jobs, r.readRecords(ctx, jobs)
}

func (r *reader) getMarks(ctx context.Context, digests []Digest) ([][]mark, error) {
	keys := make([][]byte, len(digests))
	for i, d := range digests {
		keys[i] = r.digestKey(d)
	}
	return get[[]mark](ctx, r, keys)
}

// scanMarks is getMarks for many digests. A shard opens its files once for a scan, but anew for each key of a get.
func (r *reader) scanMarks(ctx context.Context, digests []Digest) ([][]mark, error) {
	spans := map[int][]txn.Span{} // by shard
	for _, d := range slices.Compact(slices.SortedFunc(slices.Values(digests), compareDigests)) {
		key := r.digestKey(d)
		shard, lo := codec.ShardOf(key), key[codec.PrefixLen:]
		spans[shard] = append(spans[shard], txn.Span{Lo: lo, Hi: codec.After(lo)})
	}
	stored := map[Digest][]mark{}
	for shard, spans := range spans {
		in := txn.Range{Table: r.table.ID, Index: schema.LoadedFilesID, Shards: []int{shard}, Spans: spans}
		err := scan(ctx, r, in, func(digest []byte, marks []mark) error {
			stored[Digest(digest)] = marks
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	marks := make([][]mark, len(digests))
	for i, d := range digests {
		marks[i] = slices.Clone(stored[d])
	}
	return marks, nil
}

func (r *reader) readRecords(ctx context.Context, marks []mark) error {
	var jobs []uint64
	var keys [][]byte
	for _, m := range marks {
		if _, known := r.records[m.Job]; !known {
			r.records[m.Job] = record{}
			jobs, keys = append(jobs, m.Job), append(keys, r.jobKey(m.Job))
		}
	}
	if len(keys) == 0 {
		return nil
	}
	records, err := get[record](ctx, r, keys)
	if err != nil {
		return err
	}
	var later []mark
	for i, record := range records {
		if recent, found := r.recent(jobs[i]); found {
			record.complete(recent.Keys)
		}
		r.records[jobs[i]] = record
		if record.UndoneBy != 0 {
			for _, job := range append([]uint64{record.UndoneBy}, record.Repeaters...) {
				later = append(later, mark{Job: job})
			}
		}
	}
	return r.readRecords(ctx, later)
}

// recent finds a job among the table's recent imports.
func (r *reader) recent(job uint64) (schema.Import, bool) {
	imports := r.table.RecentImports()
	if i := slices.IndexFunc(imports, func(i schema.Import) bool { return i.Job == job }); i >= 0 {
		return imports[i], true
	}
	return schema.Import{}, false
}

// counts reports whether the mark's job has been published, or may have been, and no undo has taken all its rows.
// Its record must have been read.
func (r *reader) counts(m mark) bool {
	if r.isUndone(m.Job) {
		return m.Folded || m.Origin != 0 && r.mayBeRepeated(m.Job)
	}
	return r.isPublished(m.Job) || r.tx.View().Losses.LostJob(r.id, m.Job)
}

// mayBeRepeated reports whether a later copy that still stands may rely on the job's marks.
func (r *reader) mayBeRepeated(job uint64) bool {
	repeaters := r.records[job].Repeaters
	stands := func(job uint64) bool { return r.counts(mark{Job: job}) }
	return len(repeaters) == maxMarks || slices.ContainsFunc(repeaters, stands)
}

func (r *reader) isUndone(job uint64) bool {
	undo := r.records[job].UndoneBy
	return undo != 0 && r.isPublished(undo)
}

func (r *reader) isPublished(job uint64) bool {
	_, isRecent := r.recent(job)
	return isRecent || r.records[job].Published
}

// isLost reports whether only some of the mark's rows may be left: after a loss that the operator has accepted,
// or if it counts although its job has been undone. Rows that a source had deleted count as deleted here only
// once the table has taken that source's place.
func (r *reader) isLost(m mark) bool {
	from := r.records[m.Job].From
	replaced := func(s schema.Source) bool { return s.Replaced && s.ID == from }
	if m.Absent && from != 0 && !slices.ContainsFunc(r.table.Lineage.Sources, replaced) {
		return true
	}
	return m.Lost || r.tx.View().Losses.LostJob(r.id, m.Job) || r.isUndone(m.Job)
}

// lossAt is when the table last lost data, which may include a part of its history, or 0.
func (r *reader) lossAt() int64 {
	if at := r.tx.View().Losses.RecordsLostAt(r.id); !at.IsZero() {
		return at.UnixNano()
	}
	return 0
}

func (r *reader) counting(marks []mark) []mark {
	return slices.DeleteFunc(slices.Clone(marks), func(m mark) bool { return !r.counts(m) })
}

// readingOf returns the Reading that gives the keys which a mark's rows were stored under, or 0.
func (r *reader) readingOf(m mark) uint64 {
	if load := r.records[m.Job]; load.Generated || m.Origin != 0 && load.ChangedKeys {
		return 0
	}
	return m.Reading
}

// hasRows reports whether the table has a row in the spans of primary keys, or anywhere if there are none.
func (r *reader) hasRows(ctx context.Context, spans ...txn.Span) (bool, error) {
	return r.hasKey(ctx, txn.Range{Table: r.id, Index: schema.PrimaryID, Spans: spans})
}

// hasRowsQuickly is hasRows where the answer is mostly yes. It first asks one shard, from the end at which no rows expire.
func (r *reader) hasRowsQuickly(ctx context.Context, spans ...txn.Span) (bool, error) {
	one := txn.Range{Table: r.id, Index: schema.PrimaryID, Spans: spans, Shards: []int{r.shard(0)}, Reverse: true}
	if found, err := r.hasKey(ctx, one); found || err != nil {
		return found, err
	}
	return r.hasRows(ctx, spans...)
}

func (r *reader) hasKey(ctx context.Context, in txn.Range) (bool, error) {
	_, _, err := r.tx.Scan(in).Next(ctx)
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return err == nil, err
}

// rangeOf returns a shard's keys of one kind, from those that go on with from.
func (k keyspace) rangeOf(offset int, kind byte, from []byte) txn.Range {
	span := txn.Span{Lo: append([]byte{kind}, from...), Hi: []byte{kind + 1}}
	return txn.Range{Table: k.id, Index: schema.LoadedFilesID, Shards: []int{k.shard(offset)}, Spans: []txn.Span{span}}
}

// scan visits the decoded values of a range, each with what follows the kind in its key.
func scan[T any](ctx context.Context, r *reader, in txn.Range, visit func(suffix []byte, value T) error) error {
	for entries := r.tx.Scan(in); ; {
		key, encoded, err := entries.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var value T
		if err := wire.Unmarshal(encoded, &value); err != nil {
			return err
		}
		if err := visit(key[codec.PrefixLen+1:], value); err != nil {
			return err
		}
	}
}
