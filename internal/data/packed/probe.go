package packed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
)

// Keys are ascending bare keys of one index, with their mvcc.Filter hashes.
type Keys struct {
	Bare   [][]byte
	Hashes []uint64
	text   []byte
	cells  []columns.Cell
	joiner columns.Joiner
}

var allCells pool.Slices[columns.Cell]

// ReadKeys replaces k by the keys from this one on, about size bytes of them, and moves past those.
func (it *Iter) ReadKeys(k *Keys, size int) {
	k.text, k.cells = k.text[:0], k.cells[:0]
	for valid := it.Valid(); valid && len(k.text) < size; valid = it.NextKey() {
		if p := it.atWholePage(); p != nil {
			k.addPage(it.prefix, &p.page)
			it.toPageEnd()
			continue
		}
		k.add(it.prefix, it.sources[0].key)
	}
	k.set(k.text, k.cells)
}

func (k *Keys) add(prefix, key []byte) {
	start := len(k.text)
	k.text = mvcc.AppendBare(append(k.text, prefix...), key)
	k.cells = append(k.cells, columns.Cell{At: uint32(start), Len: uint32(len(k.text) - start)})
}

func (k *Keys) addPage(prefix []byte, page *pages.Page) {
	bare := k.joiner.Join(prefix, page.Keys(), bareSuffix, page.Len())
	from, start := bare.Cells[0].At, len(k.text)
	joined := bare.Text[from:bare.Cells[len(bare.Cells)-1].End()]
	k.text = append(pool.Slices[byte]{}.Grow(k.text, len(joined)), joined...)
	k.cells = allCells.Grow(k.cells, len(bare.Cells))
	added := columns.Extend(&k.cells, len(bare.Cells))
	for i, cell := range bare.Cells {
		added[i] = columns.Cell{At: cell.At - from + uint32(start), Len: cell.Len}
	}
}

func (k *Keys) set(text []byte, bare []columns.Cell) {
	k.Hashes = appendHashes(k.Hashes[:0], text, bare)
	columns.Resize(&k.Bare, len(bare))
	for i, cell := range bare {
		k.Bare[i] = cell.In(text)
	}
}

// Set replaces k by the keys of a batch of the index that has the prefix.
func (k *Keys) Set(prefix []byte, entries *columns.Batch) {
	bare := k.joiner.Join(prefix, entries.Key(), bareSuffix, entries.Len)
	k.set(bare.Text, bare.Cells)
}

// Remove takes out those whose user keys are unwanted. It asks in order.
func (k *Keys) Remove(unwanted func(key []byte) bool) {
	n := 0
	for i, bare := range k.Bare {
		if !unwanted(bare[:len(bare)-1]) {
			k.Bare[n], k.Hashes[n] = bare, k.Hashes[i]
			n++
		}
	}
	k.Bare, k.Hashes = k.Bare[:n], k.Hashes[:n]
}

// key is without the prefix, as in a run.
func (k *Keys) key(i int) []byte { return k.Bare[i][codec.PrefixLen : len(k.Bare[i])-1] }

// Prober finds which keys an index has, given in ascending order. It reads each filter that it needs
// once, and a page only where a filter says that it may have a key.
type Prober struct {
	// Plain has the index's other entries.
	Plain  *pebble.Iterator
	prefix []byte
	foresight
	// open are the keys that a group could have a newer entry of, and positions has where each is among all.
	open      Keys
	positions []int
	// newest has, for each key, the newest packed entry that has been found.
	newest []packedEntry
	hits   []Hit
	// guesses is as Guess says.
	guesses bool
}

// Guess has Hits go by the filters alone, and so name some keys that the index lacks. That is for a caller who expects
// to find most of its keys, and will read their pages anyway. It must find the plain ones through Plain itself.
func (p *Prober) Guess() { p.guesses = true }

// laneProber has an iterator for pages and one for filters, so that each can read ahead.
// They are made when first needed, and most lanes of small runs need neither.
type laneProber struct {
	pages, filters *place
	store          *pebble.Iterator
	guesses        bool
}

func newLaneProber(lane Lane, store *pebble.Iterator) laneProber {
	return laneProber{pages: newPlace(lane, nil, nil), filters: newPlace(lane, nil, nil), store: store}
}

// has leaves pages at a key that has passed the run's filter, if it is there. One that guesses reads no page.
func (l laneProber) has(run *Run, keys *Keys, i int) bool {
	if l.guesses {
		return true
	}
	p, key := l.pages, keys.key(i)
	if p.run >= 0 && p.at+1 < p.page.Len() && bytes.Equal(p.page.Key(p.at+1), key) { // as when a night comes again
		p.at++
		return true
	}
	return l.equip(p) && p.seekGE(key, keys.Bare[i][codec.PrefixLen:])
}

// equip reports whether one of its places has an iterator.
func (l laneProber) equip(p *place) bool {
	if p.records == nil && p.err == nil {
		p.records, p.err = l.store.Clone(pebble.CloneOptions{IterOptions: recordBounds()})
	}
	return p.err == nil
}

// sparseKeys is the entries of a lane for each key asked, from which it is faster to read only the filters that
// are needed. Below it about a quarter are, and one long read costs less than so many short ones.
const sparseKeys = 4 * filterKeys

// denseHits in one filter reach most of the blocks that it covers, which are then best read as in a scan.
const denseHits = 4

// NewProber probes what it would read of the index from lo up to hi, and leaves it as it is.
func (it *Iter) NewProber(lo, hi []byte, unions []*Union, unreadable func(*Union, error)) (_ *Prober, err error) {
	p := &Prober{prefix: lo[:codec.PrefixLen:codec.PrefixLen], foresight: foresight{unreadable: unreadable}}
	p.Plain, err = it.plain.Clone(pebble.CloneOptions{
		IterOptions: &pebble.IterOptions{LowerBound: mvcc.Bare(lo), UpperBound: mvcc.Bare(hi)},
	})
	if err != nil {
		return nil, err
	}
	marker := &Iter{retiring: retiring{seen: it.retirementsOf(lo), shown: true}}
	newLane := func(lane Lane) laneProber {
		l := newLaneProber(lane, p.Plain)
		l.pages.reader = marker
		return l
	}
	rest := slices.Concat(it.unretired(it.runs.Read(lo))...)
	// Deletions come first, since older runs need not be asked for the keys that those have.
	p.add(slices.DeleteFunc(slices.Clone(rest), func(run *Run) bool { return !run.Deletes() }), nil, newLane)
	p.add(slices.DeleteFunc(rest, (*Run).Deletes), unions, newLane)
	return p, nil
}

// passKeys is the entries of a lane for each key asked, up to which its false hits reach most of its blocks.
const passKeys = 32

// Expect says that it will be asked for the keys of a file, which it may then read ahead.
// A lane that they will pass over whole is read from its files.
func (p *Prober) Expect(file *Iter, files Files) {
	p.ahead = file
	keys := slices.Concat(file.runs.Of(p.prefix)...).entries()
	for _, g := range p.groups {
		for _, l := range slices.Concat(g.lanes...) {
			if g.union == nil && l.pages.lane.entries() <= passKeys*keys {
				l.pages.files, l.filters.files = files, files
			}
		}
	}
}

// Reach returns the first user key from key on that the index may have, or nil. It reads no run.
func (p *Prober) Reach(key []byte) (first []byte, err error) {
	if p.Plain.SeekGE(mvcc.Bare(key)) {
		stored, _ := mvcc.Decode(p.Plain.Key())
		first = bytes.Clone(stored)
	}
	for _, l := range p.lanes {
		lane := l.pages.lane
		if run := lane.reaching(key[codec.PrefixLen:]); run < len(lane) {
			if begins := append(p.prefix, lane[run].First...); first == nil || bytes.Compare(begins, first) < 0 {
				first = begins
			}
		}
	}
	if first != nil && bytes.Compare(first, key) < 0 {
		first = bytes.Clone(key)
	}
	return first, p.Plain.Error()
}

// Hit is a key that an index has.
type Hit struct {
	Bare []byte
	// Run, unless nil, has the only packed entry of the key that matters.
	Run *Run
	// OnlyPacked says that it has no plain entry. That is known only if the prober guesses.
	OnlyPacked bool
}

type packedEntry struct {
	run     *Run
	version mvcc.Timestamp
	retired bool
	// rivalled marks a guess that another run may have the key too.
	rivalled bool
}

func (e packedEntry) age() age { return age{e.version, e.run.Deletes()} }

// Hits returns, in order, those of the keys that a run has or that are among the plain ones. They are valid until the
// next call.
//
// A version that decides hides all older ones from the caller. If that is a key's newest, and a deletion or retired, the key is
// left out. So loading a deleted night again looks up none of its keys.
func (p *Prober) Hits(
	ctx context.Context, keys *Keys, plain [][]byte, decides func(mvcc.Timestamp) bool,
) ([]Hit, error) {
	p.newest, p.hits = p.newest[:0], p.hits[:0]
	for i := range p.groups {
		if err := p.findNewest(ctx, &p.groups[i], keys); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(plain, bytes.Compare)
	plain = slices.CompactFunc(plain, bytes.Equal)
	for i := 0; i < len(keys.Bare) && len(plain)+len(p.newest) > 0; i++ {
		hit, isPlain := Hit{Bare: keys.Bare[i]}, len(plain) > 0 && bytes.Equal(plain[0], keys.Bare[i])
		if isPlain {
			plain = plain[1:]
		}
		hit.OnlyPacked = p.guesses && !isPlain
		isPacked := len(p.newest) > 0 && p.newest[i].run != nil
		if isPacked && !p.newest[i].rivalled && (p.guesses || decides(p.newest[i].version)) {
			hit.Run = p.newest[i].run
		}
		if isPlain || isPacked && (hit.Run == nil || !hit.Run.Deletes() && !p.newest[i].retired) {
			p.hits = append(p.hits, hit)
		}
	}
	return p.hits, nil
}

// undecided returns those of the keys whose newest entry so far is not later than a version, and sets positions unless
// those are all.
func (p *Prober) undecided(keys *Keys, version mvcc.Timestamp) *Keys {
	p.positions = p.positions[:0]
	if len(p.newest) == 0 {
		return keys
	}
	open := &p.open
	open.Bare, open.Hashes = open.Bare[:0], open.Hashes[:0]
	for i, found := range p.newest {
		if found.version <= version {
			open.Bare, open.Hashes = append(open.Bare, keys.Bare[i]), append(open.Hashes, keys.Hashes[i])
			p.positions = append(p.positions, i)
		}
	}
	return open
}

func (p *Prober) findNewest(ctx context.Context, g *laneGroup, all *Keys) error {
	keys := p.undecided(all, g.newest)
	note := func(i int, found packedEntry) {
		if keys != all {
			i = p.positions[i]
		}
		if len(p.newest) == 0 { // most imports never get here
			clear(columns.Resize(&p.newest, len(all.Bare)))
		}
		if p.newest[i].run != nil && p.guesses {
			p.newest[i].rivalled = true
		} else if p.newest[i].run == nil || found.age().compare(p.newest[i].age()) < 0 {
			p.newest[i] = found
		}
	}
	return p.askGroup(ctx, g, all, keys, func(l laneProber, asked *Keys, matches []match) error {
		l.guesses = p.guesses
		return l.eachShared(asked, func(i int, run *Run) (more bool) {
			if matches != nil {
				i = matches[i].key
			}
			found := packedEntry{run: run} // with no version, it leaves the key undecided
			if !p.guesses {
				found.version, found.retired = l.pages.version(), l.pages.retiredSince() != 0
			}
			note(i, found)
			return true
		})
	})
}

// eachShared visits the position of each key that the lane has, while pages is at it. If visit wants no more, it goes
// on with the next run.
func (l laneProber) eachShared(keys *Keys, visit func(i int, in *Run) (more bool)) error {
	lane, entries := l.pages.lane, l.pages.lane.entries()
	for from := 0; from < len(keys.Bare) && l.pages.err == nil && l.filters.err == nil; {
		// upTo returns the first key from here on that compares to bound as order, or higher.
		upTo := func(bound []byte, order int) int {
			return from + sort.Search(len(keys.Bare)-from, func(i int) bool { return bytes.Compare(keys.key(from+i), bound) >= order })
		}
		run := lane.reaching(keys.key(from))
		if run == len(lane) {
			break
		} else if bytes.Compare(keys.key(from), lane[run].First) < 0 {
			from = upTo(lane[run].First, 0)
			continue
		}
		if lane[run].heldFilters() == nil && !l.equip(l.filters) {
			break
		}
		filter, bound := l.filters.filter(lane[run], keys.key(from))
		falseHits := 0
		for to := upTo(bound, 1); from < to && l.filters.err == nil; from++ {
			if len(filter) > 0 {
				if from += untilAnswer(true, filter, keys.Hashes[from:to]); from == to {
					break
				}
			}
			if l.has(lane[run], keys, from) {
				if !visit(from, lane[run]) {
					from = upTo(lane[run].Last, 1)
					break
				}
			} else if len(filter) > 0 {
				falseHits++
			}
		}
		if falseHits > 0 && falseHits < denseHits {
			l.pages.stopReadingAhead()
		}
		if entries > sparseKeys*int64(len(keys.Bare)) {
			l.filters.stopReadingAhead()
		}
	}
	if l.pages.run >= 0 && l.pages.long { // or each lane's iterator would keep its block
		l.pages.stopReadingAhead()
	}
	return errors.Join(l.pages.err, l.filters.err)
}

// stopReadingAhead replaces an iterator of its own. Pebble takes seeks within 256 KiB for a scan, and reads all between them.
func (p *place) stopReadingAhead() {
	if p.records == nil {
		return
	}
	fresh, err := p.records.Clone(pebble.CloneOptions{})
	if err == nil {
		err, p.records = p.records.Close(), fresh
	}
	p.err = cmp.Or(p.err, err)
}

// Close releases it.
func (p *Prober) Close() error { return errors.Join(p.Plain.Close(), p.close()) }

func (l laneProber) close() (err error) {
	for _, place := range []*place{l.pages, l.filters} {
		if place.records != nil {
			err = errors.Join(err, place.records.Close())
		}
		place.release()
	}
	return err
}

// filter returns the run's filter for key, or nil if it has none, and the last key that this covers. Both are valid until a seek.
// An empty filter denies nothing.
func (p *place) filter(r *Run, key []byte) (filter, bound []byte) {
	if held := p.heldFiltersOf(r); held != nil {
		return filterAmong(*held, r, key)
	}
	if p.err != nil {
		return nil, r.Last
	}
	records := p.pagesOf(r)
	p.target = r.id.appendKey(p.target[:0], kindFilter, key)
	if records.SeekGE(p.target) {
		if bound, ok := r.id.keyOf(records.Key(), kindFilter); ok {
			if filter, p.err = records.ValueAndErr(); filter == nil {
				filter = []byte{}
			}
			p.loaded += len(filter)
			return filter, bound
		}
	}
	p.err = records.Error()
	return nil, r.Last
}
