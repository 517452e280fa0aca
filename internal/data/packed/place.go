package packed

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
)

// place is a reader's position in one lane. Its keys lack their prefix.
type place struct {
	lane Lane
	// records is shared with other places, unless it ownsRecords. So every use begins with a seek.
	records     *pebble.Iterator
	ownsRecords bool
	err         error
	// files, unless nil, gives it the file of each run. That of fileOf is open, if there is one.
	files  Files
	file   *RunFile
	fileOf *Run

	// The page is that of lane[run] stored under bound, unless run is negative.
	run     int
	bound   []byte
	encoded []byte
	page    pages.Page
	at      int
	// layout, unless nil, has each page that is not long unpacked into batch. Then page stays closed.
	layout *columns.Layout
	batch  *columns.Batch
	// number is its position among its reader's places, and loaded adds up the bytes of the pages that it has read.
	number, loaded int
	// storedSize is the length of the page as it is encoded, and entrySize about that of each whole entry.
	storedSize, entrySize int
	// long says that the page has only its keys, and that encoded is stale: see longPage.
	long bool
	// spare is shared with the reader's other places. It is nil for one that reads no payloads.
	spare *sparePage

	// kept has the positions, in the stored page, of the entries that page shows.
	kept []uint32
	// versions has that of each position, unless all have runVersion.
	versions   []int64
	runVersion mvcc.Timestamp
	// retiredAt has, for each position, what Iter.RetiredAt returns. It is empty if no entry is retired.
	retiredAt  []mvcc.Timestamp
	candidates []uint32
	// inBulk is set for a place of a Merger, a Sifter or a Counter. One that onlyChooses decodes no keys.
	inBulk, onlyChooses bool
	// mask is the page's. masks is opened for the first run that has some, and is confined to those of masksOf.
	mask    mask
	masks   *pebble.Iterator
	masksOf *Run
	// reader, unless nil, has the constraints that unpacker checks.
	reader   *Iter
	unpacker pages.Unpacker

	only   pages.Fields
	target []byte

	// denied is set while it asks each page's filters. check has those of the run asked.
	denied func(error)
	asked  *Run
	check  filterCheck
}

// places keeps the memory that pages were decoded into.
var places = sync.Pool{New: func() any { return new(place) }}

func newPlace(lane Lane, records *pebble.Iterator, only pages.Fields) *place {
	p := places.Get().(*place)
	p.lane, p.records, p.only, p.run, p.err = lane, records, only, -1, lane.Err()
	return p
}

// cloneRecords gives it an iterator of its own.
func (p *place) cloneRecords() {
	own, err := p.records.Clone(pebble.CloneOptions{})
	if err == nil && p.ownsRecords {
		err = p.records.Close()
	}
	if own != nil {
		p.records, p.ownsRecords = own, true
	}
	p.err = cmp.Or(p.err, err)
}

func (p *place) release() {
	p.closeFile()
	p.files, p.fileOf = nil, nil
	if p.ownsRecords {
		_ = p.records.Close() // each use has reported its failure
	}
	p.ownsRecords, p.layout, p.batch, p.loaded = false, nil, nil, 0
	p.lane, p.records, p.spare, p.denied, p.asked, p.check.next = nil, nil, nil, nil, nil, nil
	if p.masks != nil {
		_ = p.masks.Close() // applyMask has reported any failure
	}
	p.reader, p.masks, p.masksOf, p.inBulk, p.onlyChooses = nil, nil, nil, false, false
	places.Put(p)
}

func (p *place) key() []byte { return p.page.Key(p.at) }

// open loads the first page of a run, from the one that may hold key on, that has an entry for the reader.
func (p *place) open(run int, key []byte) bool {
	return p.walkPages(run, key, (*pebble.Iterator).SeekGE, func(records *pebble.Iterator) bool {
		return (!p.inBulk || below(p.bound, p.reader.hi)) && records.Next()
	})
}

// openBackFrom is open going backwards, and through the earlier runs too. It begins with the last page that is stored
// below key or, if inclusive, with the one that may hold key. It stops at those that end below lo.
func (p *place) openBackFrom(run int, key []byte, inclusive bool, lo []byte) bool {
	// Records of other kinds count as in reach, since walkPages ends at them.
	inReach := func(records *pebble.Iterator) bool {
		bound, isPage := p.lane[run].id.keyOf(records.Key(), kindPage)
		return !isPage || bytes.Compare(bound, lo) >= 0
	}
	step := func(records *pebble.Iterator) bool { return records.Prev() && inReach(records) }
	seek := func(records *pebble.Iterator, target []byte) bool {
		if !inclusive && records.Valid() && bytes.Equal(records.Key(), target) {
			return step(records)
		}
		if inclusive && records.SeekGE(target) {
			if _, isPage := p.lane[run].id.keyOf(records.Key(), kindPage); isPage {
				return true
			}
		}
		return records.Error() == nil && records.SeekLT(target) && inReach(records)
	}
	for ; run >= 0 && bytes.Compare(p.lane[run].Last, lo) >= 0 && p.err == nil; run-- {
		if p.walkPages(run, key, seek, step) {
			return true
		}
		key, inclusive = p.lane[run].First, false
	}
	return false
}

func (p *place) walkPages(
	run int, key []byte, seek func(*pebble.Iterator, []byte) bool, step func(*pebble.Iterator) bool,
) bool {
	id := &p.lane[run].id
	p.run, p.target = -1, id.appendKey(p.target[:0], kindPage, key)
	if p.err != nil {
		return false
	}
	records := p.pagesOf(p.lane[run])
	for valid := seek(records, p.target); valid; valid = step(records) {
		bound, isPage := id.keyOf(records.Key(), kindPage)
		if !isPage {
			return false
		}
		p.bound = append(p.bound[:0], bound...)
		if p.load(run, records) || p.err != nil {
			return p.err == nil
		}
	}
	p.err = records.Error()
	return false
}

// load decodes the page that records is at, unless it has no entry for the reader.
func (p *place) load(run int, records *pebble.Iterator) bool {
	p.spare.forget(p)
	value, err := records.ValueAndErr()
	if err != nil {
		p.err = err
		return false
	}
	pool.SweepAfter(len(value))
	size := pages.SizeOf(value)
	p.long, p.entrySize, p.batch = size > longPage, size/max(pages.LenOf(value), 1), nil
	p.storedSize, p.loaded = len(value), p.loaded+len(value)
	p.choose(p.lane[run], value)
	switch {
	case p.err != nil || len(p.kept) == 0:
		return false
	case p.onlyChooses:
		p.run = run
		return true
	case p.long, p.layout != nil && !p.reader.sees(p.versionOf(0)): // an unseen entry may not fit the layout
		p.err = p.page.OpenKeys(value)
	// Only a merge of lists needs their payloads.
	case p.layout != nil && p.lane[run].Deletes() && !p.lane[run].Unpacked:
		p.batch, p.err = p.unpacker.UnpackSome(value, *p.layout, pages.Fields{}, p.kept)
	case p.layout != nil:
		p.batch, p.err = p.unpacker.UnpackSome(value, *p.layout, p.only, p.kept)
	default:
		p.encoded = append(p.encoded[:0], value...)
		p.err = p.page.Open(p.encoded)
	}
	if p.err != nil {
		return false
	}
	p.run = run
	if p.batch == nil {
		p.page.Keep(p.kept)
		p.page.Only(p.only)
	}
	if p.denied != nil {
		p.askFilters()
	}
	return true
}

// keyColumns returns columns whose cells, joined, are the page's keys.
func (p *place) keyColumns() []columns.Column {
	if p.batch != nil {
		return p.batch.Key()
	}
	return p.page.Keys()
}

// covers reports whether key, if the lane has it, is on the page.
func (p *place) covers(key []byte) bool {
	return p.run >= 0 && bytes.Compare(key, p.bound) <= 0 && bytes.Compare(key, p.page.Key(0)) >= 0
}

// below reports whether key is below hi, for which nil is no bound.
func below(key, hi []byte) bool { return hi == nil || bytes.Compare(key, hi) < 0 }

// seekGE moves to the first entry from lo on, and below hi.
func (p *place) seekGE(lo, hi []byte) bool {
	if !p.covers(lo) && !p.openFrom(p.lane.reaching(lo), lo, hi) {
		return false
	}
	p.at = p.page.Search(lo) - 1
	return p.next(hi)
}

func (p *place) openFrom(run int, key, hi []byte) bool {
	for ; run < len(p.lane) && below(p.lane[run].First, hi) && p.err == nil; run++ {
		if p.open(run, key) {
			return true
		}
	}
	return false
}

// step is next, if that stays on the page and the page ends below hi. If not, it doesn't move.
func (p *place) step(hi []byte) bool {
	if p.at+1 == p.page.Len() || !below(p.bound, hi) {
		return false
	}
	p.at++
	return true
}

func (p *place) next(hi []byte) bool {
	if p.at++; p.at == p.page.Len() {
		after := append(p.bound, 0)
		if p.at = 0; !below(after, hi) || !p.openFrom(p.run, after, hi) {
			return false
		}
	}
	return below(p.key(), hi)
}

// seekLT moves to the last entry below hi, and from lo on.
func (p *place) seekLT(lo, hi []byte) bool {
	run := len(p.lane) - 1
	if hi == nil {
		hi = append(bytes.Clone(p.lane[run].Last), 0)
	}
	run = min(run, p.lane.reaching(hi))
	if p.open(run, hi) {
		p.at = p.page.Search(hi)
		return p.prev(lo)
	}
	return p.openBefore(run, hi, lo) && bytes.Compare(p.key(), lo) >= 0
}

// openBefore moves to the end of the last page that is stored below key.
func (p *place) openBefore(run int, key, lo []byte) bool {
	found := p.openBackFrom(run, key, false, lo)
	p.at = p.page.Len() - 1
	return found
}

func (p *place) prev(lo []byte) bool {
	p.at--
	return (p.at >= 0 || p.openBefore(p.run, p.bound, lo)) && bytes.Compare(p.key(), lo) >= 0
}
