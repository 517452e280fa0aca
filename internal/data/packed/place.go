package packed

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
)

// place is a reader's position in one lane. Its keys lack their prefix.
type place struct {
	lane Lane
	// records is shared with other places, so every use begins with a seek.
	records *pebble.Iterator
	err     error

	// The page is that of lane[run] stored under bound, unless run is negative.
	run     int
	bound   []byte
	encoded []byte
	page    pages.Page
	at      int
	// number is its position among its reader's places, and loads counts the pages that it has loaded.
	number, loads int
	// storedSize is the length of the page as it is encoded.
	storedSize int
	// long says that the page has only its keys, and that encoded is stale: see longPage.
	long bool
	// spare is shared with the reader's other places. It is nil for one that reads no payloads.
	spare *sparePage

	// kept has the positions, in the stored page, of the entries that page shows.
	kept []uint32
	// versions has that of each position, unless all have runVersion.
	versions   []int64
	runVersion mvcc.Timestamp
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

func (p *place) release() {
	p.lane, p.records, p.spare, p.denied, p.asked, p.check.next = nil, nil, nil, nil, nil, nil
	if p.masks != nil {
		_ = p.masks.Close() // applyMask has reported any failure
	}
	p.reader, p.masks, p.masksOf = nil, nil, nil
	places.Put(p)
}

func (p *place) key() []byte { return p.page.Key(p.at) }

// open loads the first page of a run, from the one that may hold key on, that has an entry for the reader.
func (p *place) open(run int, key []byte) bool {
	return p.walkPages(run, key, p.records.SeekGE, p.records.Next)
}

// openBelow is open for the pages that are stored below key, going backwards.
func (p *place) openBelow(run int, key []byte) bool {
	return p.walkPages(run, key, p.records.SeekLT, p.records.Prev)
}

func (p *place) walkPages(run int, key []byte, seek func([]byte) bool, step func() bool) bool {
	id := &p.lane[run].id
	p.run, p.target = -1, id.appendKey(p.target[:0], kindPage, key)
	if p.err != nil {
		return false
	}
	for valid := seek(p.target); valid; valid = step() {
		bound, isPage := id.keyOf(p.records.Key(), kindPage)
		if !isPage {
			return false
		}
		p.bound = append(p.bound[:0], bound...)
		if p.load(run) || p.err != nil {
			return p.err == nil
		}
	}
	p.err = p.records.Error()
	return false
}

// load decodes the page that records is at, unless it has no entry for the reader.
func (p *place) load(run int) bool {
	p.spare.forget(p)
	value, err := p.records.ValueAndErr()
	if err != nil {
		p.err = err
		return false
	}
	pool.SweepAfter(len(value))
	p.long, p.storedSize = pages.SizeOf(value) > longPage, len(value)
	p.choose(p.lane[run], value)
	switch {
	case p.err != nil || len(p.kept) == 0:
		return false
	case p.long:
		p.err = p.page.OpenKeys(value)
	default:
		p.encoded = append(p.encoded[:0], value...)
		p.err = p.page.Open(p.encoded)
	}
	if p.err != nil {
		return false
	}
	p.run = run
	p.loads++
	p.page.Keep(p.kept)
	p.page.Only(p.only)
	if p.denied != nil {
		p.askFilters()
	}
	return true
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
	for ; run >= 0 && bytes.Compare(p.lane[run].Last, lo) >= 0 && p.err == nil; run-- {
		if p.openBelow(run, key) {
			p.at = p.page.Len() - 1
			return true
		}
	}
	return false
}

func (p *place) prev(lo []byte) bool {
	p.at--
	return (p.at >= 0 || p.openBefore(p.run, p.bound, lo)) && bytes.Compare(p.key(), lo) >= 0
}
