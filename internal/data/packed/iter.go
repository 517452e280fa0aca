package packed

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
)

// Iter visits the versions in a span of one index, plain and packed alike: by
// key and then newest first, or the other way round.
type Iter struct {
	// plain is nil if there are only runs. records is opened when a run is first read.
	plain, records *pebble.Iterator
	runs           Runs
	only           pages.Fields
	where          []columns.Constraint
	known          func(*columns.Bounds) bool
	snapshot       *mvcc.Snapshot
	everyCopy      bool
	// external is set if records reads a file outside any store, and so cannot be cloned.
	external bool
	denied   func(error)
	unions   unionChecks
	files    Files
	lookups  Unions
	retiring retiring
	// lookup is that of a span of one key, once it is needed.
	lookup *lookup

	// prefix is that of the index, and lo and hi are without it.
	prefix, lo, hi []byte
	reverse        bool
	places         []*place
	// closed are the lanes that have no place yet. Spans of one key leave most so.
	closed []Lane
	spare  sparePage
	// holder is the last run that FirstIn was given, and the number of its place.
	holder struct {
		run  *Run
		lane int
	}
	// bulkPlaces are those of the Mergers and Counters of its span.
	bulkPlaces []*place
	// sources are those with an entry left, in the order of their entries.
	sources []source
	key     []byte
	cutter  columns.Cutter
	err     error
}

// source is the next entry of a lane or, if place is nil, of the plain keys.
type source struct {
	key     []byte
	version mvcc.Timestamp
	place   *place
	deletes bool
	// postponed is set for a lane that has not been read yet. Its key is then no entry's, but above them all.
	postponed bool
	// hi and lo are the key's first 16 bytes. They are kept up only while it waits behind another source.
	hi, lo uint64
}

func newSource(key []byte, version mvcc.Timestamp, p *place, deletes bool) source {
	hi, lo := columns.Head(key)
	return source{key: key, version: version, place: p, deletes: deletes, hi: hi, lo: lo}
}

// follow catches up with a place that has moved within its page.
func (s *source) follow() { s.key, s.version = s.place.key(), s.place.version() }

// NewIter reads a store, which must hold the runs given.
func NewIter(db *pebble.DB, runs Runs) (*Iter, error) {
	plain, err := db.NewIter(nil)
	return &Iter{plain: plain, runs: runs}, err
}

// OpenFile reads an SST outside any store, and closes it. The SST is one run or all plain.
func OpenFile(options *pebble.Options, f sstable.ReadableFile) (*Iter, error) {
	iter, err := pebble.NewExternalIter(options, nil, [][]sstable.ReadableFile{{f}})
	if err != nil {
		return nil, err
	}
	// A run ends with its head. Its first page may be long, and every shard of a load opens its files at once.
	if !iter.Last() && iter.Error() != nil {
		return nil, errors.Join(iter.Error(), iter.Close())
	} else if !iter.Valid() || !bytes.HasPrefix(iter.Key(), Area(nil)) {
		return &Iter{plain: iter}, nil
	}
	run, err := seekHead(iter)
	if err != nil {
		return nil, errors.Join(err, iter.Close())
	}
	return &Iter{records: iter, runs: Runs{}.With(run), external: true}, nil
}

// AddPlain takes over the entries of a file that is all plain, and reads them together with its own file's run.
func (it *Iter) AddPlain(file *Iter) { it.plain, file.plain = file.plain, nil }

// NewRunIter reads just some of a store's runs. It may visit entries that have been masked since their heads were
// taken.
func NewRunIter(db *pebble.DB, runs Runs) (*Iter, error) {
	records, err := db.NewIter(recordBounds())
	return &Iter{records: records, runs: runs}, err
}

var firstRecord = mvcc.Bare(Area(nil))

func recordBounds() *pebble.IterOptions { return &pebble.IterOptions{LowerBound: firstRecord} }

// Runs returns the runs that it reads.
func (it *Iter) Runs() Runs { return it.runs }

// Only lets Value leave the other fields out of a packed row. It must come before Within.
func (it *Iter) Only(fields pages.Fields) { it.only = fields }

// Within confines it to the user keys from lo up to hi, which must not span indexes.
func (it *Iter) Within(lo, hi []byte) {
	if it.plain != nil {
		it.plain.SetBounds(mvcc.Bare(lo), mvcc.Bare(hi))
	}
	it.confineRuns(lo, hi)
}

func (it *Iter) confineRuns(lo, hi []byte) {
	it.releaseBulkPlaces()
	it.sources = it.sources[:0]
	prefix := lo[:codec.PrefixLen]
	it.lo, it.hi, it.lookup = bytes.Clone(lo[codec.PrefixLen:]), nil, nil
	if rest, ok := bytes.CutPrefix(hi, prefix); ok {
		it.hi = append([]byte{}, rest...)
	} else if !bytes.Equal(hi, indexEnd(lo)) {
		it.err = fault.New(fault.Internal, "a read from %.32x to %.32x leaves its index", lo, hi)
	}
	if !bytes.Equal(prefix, it.prefix) {
		it.enter(prefix)
	}
}

// indexEnd returns the first user key after the index that a key belongs to.
func indexEnd(key []byte) []byte {
	return codec.AppendPrefix(nil, codec.ShardOf(key), codec.TableOf(key), codec.IndexOf(key)+1)
}

func (it *Iter) enter(prefix []byte) {
	it.leave()
	it.prefix = bytes.Clone(prefix)
	it.key = append(it.key[:0], prefix...)
	lanes := it.runs.Read(prefix)
	if it.plain == nil {
		lanes = it.runs.Of(prefix)
	}
	lanes, it.retiring.seen = it.unretired(it.allowing(lanes)), it.retirementsOf(prefix)
	if len(lanes) > 0 && !it.openRecords() {
		return
	}
	for _, lane := range lanes {
		it.err = cmp.Or(it.err, lane.Err())
	}
	if it.closed = append(it.closed, lanes...); it.lookups == nil || len(lanes) < manyLanes {
		it.openLanes(everyLane)
	}
}

func everyLane(Lane) bool { return true }

// openLanes gives a place to each closed lane that is wanted.
func (it *Iter) openLanes(wanted func(Lane) bool) {
	it.closed = slices.DeleteFunc(it.closed, func(lane Lane) bool {
		if !wanted(lane) {
			return false
		}
		p := newPlace(lane, it.records, it.only)
		p.reader, p.number, p.denied, p.spare = it, len(it.places), it.denied, &it.spare
		p.files = it.files
		it.places = append(it.places, p)
		return true
	})
}

// openRecords reports whether the runs' records can be read.
func (it *Iter) openRecords() bool {
	if it.records == nil {
		var err error
		it.records, err = it.plain.Clone(pebble.CloneOptions{IterOptions: recordBounds()})
		it.err = cmp.Or(it.err, err)
	}
	return it.records != nil
}

func (it *Iter) releaseBulkPlaces() {
	for _, p := range it.bulkPlaces {
		it.err = cmp.Or(it.err, p.err)
		p.release()
	}
	it.bulkPlaces = nil
}

func (it *Iter) leave() {
	it.releaseBulkPlaces()
	it.err = it.Error()
	for _, p := range it.places {
		p.release()
	}
	it.places, it.closed, it.spare.of, it.holder.run = it.places[:0], it.closed[:0], nil, nil
}

// First moves to the span's first entry, and sets the direction forwards.
func (it *Iter) First() bool {
	seek := func(p *place) bool { return p.seekGE(it.lo, it.hi) }
	if len(it.places)+len(it.closed) > 1 && it.isOneKey() {
		l := it.lookupOfKey()
		it.openLanes(l.mayBeIn)
		seek = l.seek
	} else {
		it.openLanes(everyLane)
	}
	return it.start(false, it.plain != nil && it.plain.First(), seek)
}

// isOneKey reports whether its span is.
func (it *Iter) isOneKey() bool {
	rest, extends := bytes.CutPrefix(it.hi, it.lo)
	return extends && string(rest) == "\x00"
}

// SeekGE is like First, from a user key of the span on.
func (it *Iter) SeekGE(key []byte) bool {
	it.openLanes(everyLane)
	from := bytes.Clone(key[codec.PrefixLen:]) // key may be its own
	return it.start(false, it.plain != nil && it.plain.SeekGE(mvcc.Bare(key)), func(p *place) bool { return p.seekGE(from, it.hi) })
}

// Last moves to the span's last entry, and sets the direction backwards.
func (it *Iter) Last() bool {
	it.openLanes(everyLane)
	return it.start(true, it.plain != nil && it.plain.Last(), func(p *place) bool { return p.seekLT(it.lo, it.hi) })
}

func (it *Iter) start(reverse, plainValid bool, seek func(*place) bool) bool {
	it.reverse, it.sources = reverse, it.sources[:0]
	if plainValid {
		it.sources = append(it.sources, it.sourceOf(nil))
	}
	for _, p := range it.places {
		if !it.postpone(p) && seek(p) {
			it.sources = append(it.sources, it.sourceOf(p))
		}
	}
	if it.Error() != nil {
		it.sources = it.sources[:0]
	}
	slices.SortFunc(it.sources, it.compare)
	return it.settle()
}

func (it *Iter) sourceOf(p *place) source {
	if p != nil {
		return newSource(p.key(), p.version(), p, p.lane[p.run].Deletes())
	}
	key, version := mvcc.Decode(it.plain.Key())
	return newSource(key[codec.PrefixLen:], version, nil, false)
}

// compare puts a plain copy of an entry before the packed one, in both directions.
func (it *Iter) compare(a, b source) int {
	order := bytes.Compare(a.key, b.key)
	if order == 0 {
		order = compareAge(a, b)
	}
	switch {
	case order == 0 && a.place == nil:
		return -1
	case order == 0:
		return 1
	case it.reverse:
		return -order
	}
	return order
}

func compareAge(a, b source) int { return age{a.version, a.deletes}.compare(age{b.version, b.deletes}) }

// age tells the entries of one key apart. A load's deletion is older than its entry.
type age struct {
	version mvcc.Timestamp
	deletes bool
}

// compare puts the newer first.
func (a age) compare(b age) int {
	switch {
	case a.version != b.version || a.deletes == b.deletes:
		return cmp.Compare(b.version, a.version)
	case a.deletes:
		return 1
	}
	return -1
}

// settle reads the postponed lanes that come first, and passes over all but the last copy of an entry that is being
// rewritten.
func (it *Iter) settle() bool {
	for it.reverse && it.Valid() && it.sources[0].postponed {
		it.advance(0, false)
	}
	for s := it.sources; len(s) > 1 && compareAge(s[0], s[1]) == 0 && it.HasOlder() && !it.everyCopy; s = it.sources {
		it.advance(0, false)
	}
	return it.Valid()
}

// advance moves a source on, and to its place among those behind it. A source
// that fails ends them all, or an older version would show in the place of its own.
func (it *Iter) advance(i int, wholeKey bool) {
	p := it.sources[i].place
	var valid bool
	switch {
	case it.sources[i].postponed:
		valid = p.seekLT(it.lo, it.hi)
	case p != nil && it.reverse:
		valid = p.prev(it.lo)
	case p != nil:
		valid = p.next(it.hi)
	case it.reverse:
		valid = it.plain.Prev()
	case wholeKey:
		valid = it.plain.NextPrefix()
	default:
		valid = it.plain.Next()
	}
	if !valid {
		if it.sources = slices.Delete(it.sources, i, i+1); it.Error() != nil {
			it.sources = it.sources[:0]
		}
		return
	}
	moved, rest, n := it.sourceOf(p), it.sources[i+1:], 0
	if !it.reverse {
		n = countBelow(rest, moved.hi, moved.lo)
	}
	if n < len(rest) && (it.reverse || rest[n].hi == moved.hi && rest[n].lo == moved.lo) && it.compare(moved, rest[n]) > 0 {
		more, _ := slices.BinarySearchFunc(rest[n:], moved, it.compare)
		n += more
	}
	copy(it.sources[i:], rest[:n])
	it.sources[i+n] = moved
}

// Next moves to the next version in the direction set.
func (it *Iter) Next() bool {
	it.advance(0, false)
	return it.settle()
}

// NextKey moves forwards to the newest version of the next key.
func (it *Iter) NextKey() bool {
	if s := it.sources; len(s) == 1 && s[0].place != nil && s[0].place.step(it.hi) { // most of a scan
		s[0].follow()
		return true
	} else if len(s) > 1 && it.stepAmongOthers() {
		return true
	}
	last := 0
	for last+1 < len(it.sources) && bytes.Equal(it.sources[last+1].key, it.sources[0].key) {
		last++
	}
	for ; last >= 0 && it.Valid(); last-- {
		it.advance(last, true)
	}
	return it.settle()
}

// Valid reports whether it is at an entry. If not, Error tells a failure from the end.
func (it *Iter) Valid() bool { return len(it.sources) > 0 }

// Key returns the user key, which is valid until it moves.
func (it *Iter) Key() []byte {
	it.key = append(it.key[:codec.PrefixLen], it.sources[0].key...)
	return it.key[:len(it.key):len(it.key)]
}

// Version returns the entry's.
func (it *Iter) Version() mvcc.Timestamp { return it.sources[0].version }

// Packed reports whether the entry lies in a run. All such are live, unless Deleted.
func (it *Iter) Packed() bool { return it.sources[0].place != nil }

// Deleted reports whether the entry is one of a load's Deletions, or retired.
func (it *Iter) Deleted() bool {
	return it.sources[0].deletes || len(it.retiring.seen) > 0 && it.RetiredAt() != 0
}

// Value returns the stored value's tag, and what follows it.
func (it *Iter) Value() (tag byte, rest []byte, err error) {
	if it.Deleted() {
		return mvcc.Tombstone, nil, nil
	} else if p := it.sources[0].place; p != nil {
		rest, err = p.payload(p.at)
		return mvcc.Live, rest, err
	}
	value, err := it.plain.ValueAndErr()
	if err != nil {
		return 0, nil, err
	}
	return value[0], value[1:], nil
}

// Size is about how long the entry's key and whole value are, whatever Value leaves out.
func (it *Iter) Size() int {
	if p := it.sources[0].place; p != nil {
		return codec.PrefixLen + p.page.Size()/p.page.Len()
	}
	value := it.plain.LazyValue()
	return codec.PrefixLen + len(it.sources[0].key) + value.Len()
}

// Error returns the failure that ended it, if any.
func (it *Iter) Error() error {
	for _, p := range it.places {
		it.err = cmp.Or(it.err, p.err)
	}
	for _, p := range it.bulkPlaces {
		it.err = cmp.Or(it.err, p.err)
	}
	if it.err == nil && it.plain != nil {
		it.err = it.plain.Error()
	}
	return it.err
}

// Close releases it, and returns Error.
func (it *Iter) Close() error {
	it.leave()
	it.err = cmp.Or(it.err, it.unions.close())
	for _, iter := range []*pebble.Iterator{it.plain, it.records} {
		if iter != nil {
			it.err = cmp.Or(it.err, iter.Close())
		}
	}
	return it.err
}
