package packed

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
)

// Whoever reads much of an index takes a page from each lane at a time, and never steps from entry to entry.

// PlainDecoder returns the payload in a plain entry's stored value, and whether the entry is live.
type PlainDecoder func(value []byte) (payload []byte, live bool)

// longLane is the entries from which an iterator of its own saves a lane more seeks than it costs to open.
const longLane = 8 * columns.BatchLen

// seenLanes returns its lanes without the runs that its snapshot sees nothing of.
func (it *Iter) seenLanes() (lanes []Lane) {
	it.openLanes(everyLane)
	for _, p := range it.places {
		lanes = append(lanes, slices.DeleteFunc(slices.Clone(p.lane), func(run *Run) bool {
			return !it.sees(run.Oldest())
		}))
	}
	return lanes
}

// newBulkPlaces returns a place in each lane that reaches into its span. They last until the next Within.
func (it *Iter) newBulkPlaces(lanes []Lane) (made []*place) {
	for _, lane := range lanes {
		lane = slices.DeleteFunc(lane, func(run *Run) bool {
			return bytes.Compare(run.Last, it.lo) < 0 || !below(run.First, it.hi)
		})
		if len(lane) == 0 {
			continue
		}
		p := newPlace(lane, it.records, it.only)
		p.reader, p.files, p.inBulk = it, it.files, true
		isLong := func(run *Run) bool { return run.Longest > longPage }
		// An iterator keeps its block, however long that is.
		if lane.entries() >= longLane && !it.external && !slices.ContainsFunc(lane, isLong) {
			p.cloneRecords()
		}
		made = append(made, p)
	}
	it.bulkPlaces = append(it.bulkPlaces, made...)
	return made
}

func (it *Iter) sees(version mvcc.Timestamp) bool {
	return it.snapshot == nil || it.snapshot.Sees(version)
}

// columnPage is the entries of a page, or as many plain ones. Those from at up to end are yet to be read.
type columnPage struct {
	at, end int
	// batch is nil for a long page, which is unpacked only when its turn has come.
	batch *columns.Batch
	long  bool
	// entrySize is about the bytes of each whole entry.
	entrySize int

	// versions has that of each entry, unless all have version.
	versions []int64
	version  mvcc.Timestamp
	deletes  bool
	// rows is only for plain entries. It has the position of each in batch, or noRow for a tombstone.
	rows []uint16

	// The keys are joined only once more than the first and the last are needed.
	keyColumns  []columns.Column
	first, last []byte
	keys        *columns.Column
	joiner      columns.Joiner
}

const noRow = 1<<16 - 1

func (c *columnPage) setKeys(keys []columns.Column, n int) {
	c.at, c.end, c.keyColumns, c.keys = 0, n, keys, nil
	c.first, c.last = columns.AppendEntry(c.first[:0], keys, 0), columns.AppendEntry(c.last[:0], keys, n-1)
}

func (c *columnPage) joinedKeys() *columns.Column {
	if c.keys == nil {
		c.keys = c.joiner.Join(nil, c.keyColumns, nil, c.end)
	}
	return c.keys
}

func (c *columnPage) key(i int) []byte {
	if i == 0 {
		return c.first
	}
	keys := c.joinedKeys()
	return keys.Cells[i].In(keys.Text)
}

// search returns the first unread entry whose key compares to another as order, or higher.
func (c *columnPage) search(key []byte, order int) int {
	switch {
	case bytes.Compare(c.last, key) < order:
		return c.end
	case c.at == c.end || bytes.Compare(c.key(c.at), key) >= order:
		return c.at
	}
	return c.at + sort.Search(c.end-c.at, func(i int) bool { return bytes.Compare(c.key(c.at+i), key) >= order })
}

func (c *columnPage) versionOf(i int) mvcc.Timestamp {
	if len(c.versions) == 0 {
		return c.version
	}
	return mvcc.Timestamp(c.versions[i])
}

// columnLane reads the pages of a lane that lie in its reader's span, forwards.
type columnLane struct {
	columnPage
	// Either place is set, or plain.
	place *place
	plain *plainPages
	begun bool
}

func (it *Iter) newColumnLanes(layout columns.Layout) (lanes []*columnLane) {
	for _, p := range it.newBulkPlaces(it.seenLanes()) {
		p.layout = &layout
		lanes = append(lanes, &columnLane{place: p})
	}
	return lanes
}

// newScanLanes adds one for the plain entries, and has the others ask their filters if it is to.
func (it *Iter) newScanLanes(layout columns.Layout, decode PlainDecoder) []*columnLane {
	it.sources = it.sources[:0]
	lanes := it.newColumnLanes(layout)
	for _, l := range lanes {
		l.place.denied = it.denied
	}
	if it.plain == nil {
		return lanes
	}
	from := mvcc.Bare(slices.Concat(it.prefix, it.lo))
	return append(lanes, &columnLane{plain: &plainPages{reader: it, layout: layout, decode: decode, from: from}})
}

// Scanned returns how many bytes of pages its Merger or Sifter has read.
func (it *Iter) Scanned() (size int) {
	for _, p := range it.bulkPlaces {
		if p.layout != nil {
			size += p.loaded
		}
	}
	return size
}

// nextPage reports false at the end. The page may have no entry to read.
func (l *columnLane) nextPage() (more bool, _ error) {
	if l.plain != nil {
		return l.plain.next(&l.columnPage)
	}
	p, it := l.place, l.place.reader
	run, from := p.run, append(p.bound, 0)
	if !l.begun {
		run, from, l.begun = 0, it.lo, true
	}
	if !below(from, it.hi) || !p.openFrom(run, from, it.hi) {
		return false, p.err
	}
	l.batch, l.long, l.entrySize = p.batch, p.long, p.entrySize
	l.version, l.deletes, l.versions = p.runVersion, p.lane[p.run].Deletes(), l.versions[:0]
	if len(p.versions) > 0 {
		l.versions = columns.KeepValues(append(l.versions, p.versions...), p.kept)
	}
	l.setKeys(p.keyColumns(), len(p.kept))
	l.at = l.search(it.lo, 0)
	if it.hi != nil {
		l.end = l.search(it.hi, 0)
	}
	if !it.sees(l.versionOf(0)) { // it sees all or none
		l.at = l.end
	}
	return true, p.err
}

// entries returns those of the page. A long page's are decoded anew, so that no lane keeps them.
func (l *columnLane) entries() (*columns.Batch, error) {
	if l.batch != nil {
		return l.batch, nil
	}
	p := l.place
	batch, err := new(pages.Unpacker).UnpackSome(p.stored(), *p.layout, p.only, p.kept)
	return batch, cmp.Or(p.err, err)
}

// plainPages reads the plain entries of a span: of each key, the newest that the snapshot sees.
type plainPages struct {
	reader *Iter
	layout columns.Layout
	decode PlainDecoder
	// from is the stored key to go on at, or nil after the last.
	from   []byte
	keys   columns.Scratch
	cutter columns.Cutter
}

func (r *plainPages) next(page *columnPage) (more bool, _ error) {
	iter := r.reader.plain
	r.keys.Reset()
	r.cutter.Forget()
	page.versions, page.rows = page.versions[:0], page.rows[:0]
	valid := r.from != nil && iter.SeekGE(r.from) // a Counter may have moved it
	for valid && len(page.rows) < columns.BatchLen && r.cutter.Size() < batchBytes {
		key, version := mvcc.Decode(iter.Key())
		if !r.reader.sees(version) {
			valid = iter.Next()
			continue
		}
		value, err := iter.ValueAndErr()
		if err != nil {
			return false, err
		}
		row := uint16(noRow)
		if payload, live := r.reader.decodePlain(r.decode, key[codec.PrefixLen:], value, version); live {
			row = uint16(r.cutter.Len())
			r.cutter.Add(key[codec.PrefixLen:], payload)
		}
		r.keys.Add(append(r.keys.Text, key[codec.PrefixLen:]...))
		page.versions, page.rows = append(page.versions, int64(version)), append(page.rows, row)
		valid = iter.NextPrefix()
	}
	r.from = nil
	if valid {
		r.from = bytes.Clone(iter.Key())
	}
	if err := iter.Error(); err != nil || len(page.rows) == 0 {
		return false, err
	}
	page.setKeys([]columns.Column{r.keys.Column(columns.Rest)}, len(page.rows))
	page.entrySize, page.long = r.cutter.Size()/max(r.cutter.Len(), 1), r.cutter.Size() > batchBytes+longPage
	page.batch = r.cutter.Cut(r.layout)
	if len(page.batch.Columns) != len(r.layout.Key)+len(r.layout.Payload) {
		return false, damaged("stored entries near key %.64x have fields that their index lacks", page.first)
	}
	return true, nil
}
