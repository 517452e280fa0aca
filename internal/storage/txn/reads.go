package txn

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store/remote"
)

const (
	// mostRemembered bounds the bytes that describe the locking reads of one table. Past it they cover the whole table.
	mostRemembered = 2 << 20
	readOverhead   = 128
)

// Locking returns the same transaction, except that what is read through it must be unchanged at
// Commit: the keys that it gets, found or not, and the ranges that it scans, as far as it scans them.
// As in InnoDB, RollbackTo does not undo that.
func (t *Txn) Locking() *Txn {
	locking := *t
	locking.recording = t.locked
	return &locking
}

// Records reports whether the transaction is Locking or Watching.
func (t *Txn) Records() bool { return t.recording != nil }

// Cover counts a key as read, if the transaction Records its reads.
func (t *Txn) Cover(key []byte) {
	if !t.Records() {
		return
	}
	if table := TablesOf(t.view)(codec.TableOf(key)); table != nil {
		t.recording.addKey(table, t.snapshot(table), key)
	}
}

// CoverRange counts all of a range as read, if the transaction Records its reads.
func (t *Txn) CoverRange(r Range) {
	if read := t.startReading(r); read != nil {
		read.ended, read.elsewhere = true, true
	}
}

// startReading returns nil unless the transaction Records its reads.
func (t *Txn) startReading(r Range) *rangeRead {
	table := TablesOf(t.view)(r.Table)
	if !t.Records() || table == nil {
		return nil
	}
	read := &rangeRead{Range: r, snapshot: t.Snapshot(table)}
	t.recording.addRange(table, read)
	return read
}

// reads are what a transaction has read in one way.
type reads struct {
	mu     sync.Mutex
	tables map[schema.TableID]*tableReads
}

type tableReads struct {
	// table and first are as of the earliest read.
	table  *schema.Table
	first  mvcc.Snapshot
	keys   map[string]mvcc.Snapshot
	ranges []*rangeRead
	size   int
	// partial is set once CoverAlone has left keys out.
	partial bool
	// These tell the running statement's reads from the earlier ones.
	runningKeys                []string
	earlierRanges, earlierSize int
}

// rangeRead is written by its iterator alone, which ends before the commit.
type rangeRead struct {
	Range
	snapshot mvcc.Snapshot
	// reached is the last key that the scan gave.
	reached []byte
	ended   bool
	// elsewhere is set by CoverRange. The keys of its rows are then not among the reads.
	elsewhere bool
}

// room returns nil if the table's reads already cover all of it.
func (r *reads) room(table *schema.Table, snapshot mvcc.Snapshot, size int) *tableReads {
	if r.tables == nil {
		r.tables = map[schema.TableID]*tableReads{}
	}
	of := r.tables[table.ID]
	if of == nil {
		of = &tableReads{table: table, first: snapshot, keys: map[string]mvcc.Snapshot{}}
		r.tables[table.ID] = of
	}
	if of.size += size; of.size > mostRemembered {
		of.keys, of.ranges = nil, nil
		return nil
	}
	return of
}

func (r *reads) addKey(table *schema.Table, snapshot mvcc.Snapshot, key []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if of := r.tables[table.ID]; of != nil && of.keys[string(key)].At != 0 {
		return
	}
	if of := r.room(table, snapshot, len(key)+readOverhead); of != nil {
		name := string(key)
		of.keys[name], of.runningKeys = snapshot, append(of.runningKeys, name)
	}
}

func (r *reads) addRange(table *schema.Table, read *rangeRead) {
	size := len(read.Filter) + readOverhead
	for _, span := range read.Spans {
		size += len(span.Lo) + len(span.Hi) + readOverhead
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if of := r.room(table, read.snapshot, size); of != nil {
		of.ranges = append(of.ranges, read)
	}
}

func (r *reads) none() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.tables) == 0
}

// Validation returns what must hold for the transaction to commit at the given timestamp, as of which
// the tables are given. It comes after the prewrites, so that of two transactions that each write
// what the other has read, the later meets the earlier's locks or versions.
func (t *Txn) Validation(at mvcc.Timestamp, tables Tables) (remote.Validation, error) {
	return t.locked.validation(t.start, at, tables)
}

func (r *reads) validation(owner, at mvcc.Timestamp, tables Tables) (remote.Validation, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := remote.Validation{Owner: owner}
	for _, id := range slices.Sorted(maps.Keys(r.tables)) {
		of, is := r.tables[id], tables(id)
		if is == nil || is.Generation != of.table.Generation {
			return v, schemaChanged(of.table)
		}
		v.Reads = append(v.Reads, of.rereads(is.Snapshot(at))...)
	}
	return v, nil
}

func (of *tableReads) rereads(now mvcc.Snapshot) (all []remote.Reread) {
	add := func(r Range, was mvcc.Snapshot) { all = append(all, remote.Reread{Range: r, Was: was, Now: now}) }
	if of.size > mostRemembered {
		add(Range{Table: of.table.ID, Index: schema.PrimaryID}, of.first)
	}
	for _, key := range slices.Sorted(maps.Keys(of.keys)) {
		add(keyRange([]byte(key)), of.keys[key])
	}
	for _, read := range of.ranges {
		if read.ended || read.reached != nil {
			add(read.covered(), read.snapshot)
		}
	}
	return all
}

func schemaChanged(table *schema.Table) error {
	return fault.New(fault.Conflict, "the schema of table %q changed during the transaction", table.Name)
}

func keyRange(key []byte) Range {
	return Range{Table: codec.TableOf(key), Index: codec.IndexOf(key), Shards: []int{codec.ShardOf(key)}, Spans: []Span{spanOf(key)}}
}

func spanOf(key []byte) Span {
	return Span{Lo: key[codec.PrefixLen:], Hi: append(slices.Clip(key[codec.PrefixLen:]), 0)}
}

// covered is the part of the range that the scan has passed. What lies beyond a LIMIT may change.
func (r *rangeRead) covered() Range {
	part := r.Range
	if r.ended {
		return part
	}
	spans, last := r.Spans, spanOf(r.reached)
	if len(spans) == 0 {
		spans = []Span{{}}
	}
	part.Spans = nil
	for _, s := range spans {
		switch {
		case r.Reverse && bytes.Compare(s.Lo, last.Lo) < 0:
			s.Lo = last.Lo
		case !r.Reverse && (s.Hi == nil || bytes.Compare(last.Hi, s.Hi) < 0):
			s.Hi = last.Hi
		}
		part.Spans = append(part.Spans, s) // Range.On drops the empty ones
	}
	return part
}
