package segments

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// Emit takes a batch, which is valid only during the call and which it may change.
// Repeats are the positions of the entries whose key is that of the entry before them, perhaps in the last batch.
type Emit func(batch *columns.Batch, repeats []int) error

// SortMemory is about what Sort needs for a part, beside the part itself.
func SortMemory(p Part) int64 {
	entries, expanded := p.counts()
	return int64(len(p.Data))*5/4 + int64(expanded) + int64(entries)*32
}

// Sort emits the entries of parts in the order of their keys. None may be empty, and
// together they have under 2 GiB. It calls taken once it no longer needs them.
func Sort(ctx context.Context, layout columns.Layout, parts []Part, taken func(), emit Emit) error {
	if len(parts) == 0 {
		return nil
	}
	parts, release, err := inOneShape(ctx, layout, parts)
	defer release()
	if err != nil {
		return err
	}
	return visit(ctx, layout, parts, true, func() { release(); taken() }, emit)
}

// Read emits the entries of parts as they were added, and notes no repeats.
func Read(ctx context.Context, layout columns.Layout, parts []Part, emit Emit) error {
	return visit(ctx, layout, parts, false, func() {}, emit)
}

func visit(ctx context.Context, layout columns.Layout, parts []Part, ordered bool, taken func(), emit Emit) error {
	if len(parts) == 0 {
		return nil
	}
	pause := func() error { return yield.Pause(ctx) }
	p, err := newPile(layout, parts, ordered, pause)
	if p != nil {
		defer p.release()
	}
	if taken(); err != nil {
		return err
	}
	p.rankLiterals(pause)
	chunks, most := p.chunks()
	order := newOrder(most, p.end(), pause)
	defer order.release()
	order.window = func(items []uint64, round uint) uint { return p.keyWindow(items, order.low, round) }
	out := output{pile: p, ordered: ordered, cells: make([][columns.BatchLen]columns.Cell, len(p.columns))}
	for _, c := range p.columns {
		out.parts = append(out.parts, c.parts(p.values[c.first:]))
	}
	items, left := allItems.Get(most + columns.BatchLen)[:0], p.entries
	defer allItems.Put(items)
	for bucket := range chunks {
		held := len(items)
		if items = p.appendPositions(items, bucket); p.keyBits > p.bits {
			order.sort(items[held:])
		}
		rest := items
		for n := min(left, columns.BatchLen); n > 0 && n <= len(rest); n = min(left, columns.BatchLen) {
			p.gather(p.words, rest[:n], order.mask())
			if rest, left = rest[n:], left-n; len(items)*p.stride > cachedWords {
				lanes.Prefetch(p.records, p.stride, rest[:min(len(rest), n)], order.mask())
			}
			if err := pause(); err != nil {
				return err
			} else if err := emit(out.batchOf(n), out.repeatsOf(n)); err != nil {
				return err
			}
		}
		items = items[:copy(items, rest)]
	}
	return nil
}

// rankWords renumbers, in their order, the words of the keys' lanes that have all of theirs before any entry is read.
func (p *pile) rankWords(pause func() error) {
	columns.Extend(&p.text, columns.Slack)
	for k, l := range p.lanes[:p.keyLanes] {
		if l.dictionary == nil || l.literals > 0 || p.frame.fields[k].width == 0 {
			continue
		}
		ranks := p.rank(l, pause)
		for _, codes := range l.codes {
			lanes.Gather(codes, ranks, codes)
		}
		integers.Put(ranks)
	}
}

// rankLiterals does so for the others, in the records.
func (p *pile) rankLiterals(pause func() error) {
	for k, l := range p.lanes[:p.keyLanes] {
		if l.literals > 0 {
			p.renumber(&p.frame.fields[k], p.rank(l, pause), pause)
		}
	}
}

// rank returns the place of each code among the lane's distinct words, which it sorts.
func (p *pile) rank(l *pileLane, pause func() error) (ranks []int64) {
	// An entry that is not odd lies above NULL and the longest negative numbers, and below the longest positive ones, as this does.
	const usual = 0x20
	words := l.dictionary.words
	p.text[0], words[none] = usual, columns.Cell{Len: 1}
	order, items := newOrder(len(words), len(words), pause), allItems.Get(len(words))
	defer order.release()
	defer allItems.Put(items)
	step, mask := (64-order.low)/8, order.mask()
	order.window = func(items []uint64, round uint) (next uint) {
		round += sharedLen(p.text, words, items, mask, round*step, step) / step
		more := false
		for i, item := range items {
			word := words[item&mask]
			word.Take(uint32(round * step))
			window := binary.BigEndian.Uint64(p.text[word.At:]) &^ (^uint64(0) >> (8 * min(uint(word.Len), step)))
			items[i], more = window|item&mask, more || uint(word.Len) > step
		}
		return roundAfter(round, more)
	}
	positions(items, 0)
	order.sort(items)
	ranks = integers.Get(len(words))
	sorted := allCells.Get(len(words))[:0]
	for i, item := range items {
		// Equal words end the sort with equal windows, so the text of most others need not be fetched.
		word := words[item&mask]
		if i == 0 || item^items[i-1] > mask || !bytes.Equal(sorted[len(sorted)-1].In(p.text), word.In(p.text)) {
			sorted = append(sorted, word)
		}
		ranks[item&mask] = int64(len(sorted) - 1)
	}
	l.dictionary.words, l.none = words[:copy(words, sorted)], ranks[none]
	allCells.Put(sorted)
	return ranks
}

// sharedLen measures what the items' words have in common after their first bytes, or is 0 if that is under least.
// Each round of a sort fetches every word from memory, so a long prefix is best passed in one.
func sharedLen(text []byte, words []columns.Cell, items []uint64, mask uint64, after, least uint) uint {
	rest := func(item uint64) []byte {
		word := words[item&mask]
		word.Take(uint32(after))
		return word.In(text)
	}
	shared := rest(items[0])
	for _, item := range items[1:] {
		shared = shared[:crbytes.CommonPrefix(shared, rest(item))]
		if uint(len(shared)) < least {
			return 0
		}
	}
	return uint(len(shared))
}

// renumber changes one lane of every record. They must be in one bucket.
func (p *pile) renumber(x *field, codes []int64, pause func() error) {
	defer integers.Put(codes)
	stride, values := len(p.words), p.values[0][:]
	first, last := int(x.at/64), int((x.at+x.width-1)/64)
	for rest := p.records[:p.entries*stride]; len(rest) > 0; {
		n := min(len(rest)/stride, columns.BatchLen)
		for k := first; k <= last; k++ {
			for i := range n {
				p.words[k][i] = rest[i*stride+k]
			}
		}
		x.unpack(values[:n], p.words)
		for i, code := range values[:n] {
			values[i] = code ^ codes[code]
		}
		p.words[first : last+1].clear()
		x.pack(p.words, values[:n])
		for k := first; k <= last; k++ {
			for i := range n {
				rest[i*stride+k] ^= p.words[k][i]
			}
		}
		rest = rest[n*stride:]
		_ = pause() // the caller finds the end of its context afterwards
	}
}

// keyWindow gives each item the next bits of its record's key.
func (p *pile) keyWindow(items []uint64, low, round uint) (next uint) {
	at := p.bits + round*(64-low)
	stride, mask := uint64(p.stride), uint64(1)<<low-1
	width := min(64-low, p.keyBits-at)
	records, up, wanted := p.records[at/64:], at%64, ^uint64(0)<<(64-width)
	if up+width <= 64 {
		for i, item := range items {
			items[i] = uint64(records[item&mask*stride])<<up&wanted | item&mask
		}
	} else {
		for i, item := range items {
			record := item & mask * stride
			items[i] = (uint64(records[record])<<up|uint64(records[record+1])>>(64-up))&wanted | item&mask
		}
	}
	return roundAfter(round, at+width < p.keyBits)
}

func roundAfter(round uint, more bool) uint {
	if more {
		return round + 1
	}
	return 0
}

// output makes batches of the records that were gathered.
type output struct {
	*pile
	ordered bool
	batch   columns.Batch
	cells   [][columns.BatchLen]columns.Cell // by column
	parts   []columns.Parts
	lastKey []int64
	repeats []int
}

func (o *output) batchOf(n int) *columns.Batch {
	o.batch.Reset(o.layout, n)
	spelled := uint32(columns.Slack)
	for i := range o.columns {
		c, to, cells := &o.columns[i], &o.batch.Columns[i], o.cells[i][:n]
		values, odd := o.values[c.first:], c.lanes[oddLane]
		neverOdd := odd.span == only(none)
		if odd.span.width() == 0 && !neverOdd && c.words(oddLane)[odd.span.least].Len == 0 {
			continue
		}
		for k := range c.lanes {
			if k != oddLane || !neverOdd {
				o.frame.fields[c.first+k].unpack(values[k][:n], o.words)
			}
		}
		if !columns.Numeric(c.field) {
			to.Cells, to.Text = cells, o.text
			spell(cells, c, values, o.text, spelled)
			to.Parts = o.parts[i]
			spelled += uint32(min(len(c.shape), 1) * spelledSize)
			continue
		}
		if to.Numbers = values[firstLane][:n]; neverOdd {
			continue
		}
		words := c.words(oddLane)
		for i, code := range values[oddLane][:n] {
			if cells[i] = (columns.Cell{}); code != odd.none {
				cells[i], to.Cells, to.Text = words[code], cells, o.text
			}
		}
	}
	return &o.batch
}

func (o *output) repeatsOf(n int) []int {
	if o.repeats = o.repeats[:0]; !o.ordered {
		return nil
	}
	begun := o.lastKey != nil
	columns.Resize(&o.lastKey, len(o.words))
	repeats := columns.Extend(&o.repeats, n)
	for k := 0; k == 0 || uint(64*k) < o.keyBits; k++ {
		words, mask := o.words[k][:n], int64(-1)<<(64-min(64, o.keyBits-uint(64*k)))
		if k == 0 {
			repeats = equalNeighbours(repeats, words, o.lastKey[0], mask)
		}
		repeats = slices.DeleteFunc(repeats, func(i int) bool {
			if i == 0 {
				return !begun || (words[0]^o.lastKey[k])&mask != 0
			}
			return (words[i]^words[i-1])&mask != 0
		})
		o.lastKey[k] = words[n-1]
	}
	return repeats
}

// equalNeighbours returns, in room, the positions of the words that have the bits of mask in common with the one before.
//
//go:noinline
func equalNeighbours(room []int, words []int64, last, mask int64) []int {
	n := 0
	for i, w := range words {
		if (w^last)&mask == 0 {
			room[n] = i
			n++
		}
		last = w
	}
	return room[:n]
}
