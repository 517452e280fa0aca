package pages

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// reader takes a page apart. Once it has failed it gives zeros.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) fail() { r.rest, r.failed = nil, true }

func (r *reader) bytes(n int) (b []byte) {
	if n < 0 || n > len(r.rest) {
		r.fail()
		return nil
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

func (r *reader) byte() byte {
	if b := r.bytes(1); b != nil {
		return b[0]
	}
	return 0
}

func (r *reader) varint() int64 {
	v, n := binary.Varint(r.rest)
	r.skipVarint(n)
	return v
}

func (r *reader) skipVarint(n int) {
	if n <= 0 {
		n = -1
	}
	r.bytes(n)
}

func (r *reader) count(most int) int {
	v, n := binary.Uvarint(r.rest)
	if r.skipVarint(n); v > uint64(most) {
		r.fail()
		return 0
	}
	return int(v)
}

func (r *reader) counted() []byte { return r.bytes(r.count(len(r.rest))) }

// below returns values, or none unless all are from 0 up to limit.
func (r *reader) below(values []int64, limit int) []int64 {
	if len(values) == 0 {
		return nil
	} else if least, most, _ := lanes.Bounds(values); least < 0 || most >= int64(limit) {
		r.fail()
		return nil
	}
	return values
}

// decoder reads a section. It decodes each column into strips, which have one cell
// for each entry. An entry is its cells in all strips, and is joined when it is asked for.
type decoder struct {
	reader
	entries int
	// text holds the cells: the literals, and what was spelled out. unread is what is left of a field's literals.
	text             []byte
	literals, unread cell
	strips           []cell

	joined []byte
	end    uint32 // of what is in use of joined
	places []cell // in joined; those of length 0 are yet to be joined

	padded []byte
	cells  pool.Scratch[cell]
	ints   pool.Scratch[int64]
}

// section is the two parts of a page that hold its keys, or its payloads.
type section struct{ fields, literals []byte }

// begin forgets the last section.
func (d *decoder) begin(entries int) {
	d.reader, d.entries, d.literals, d.strips = reader{}, entries, cell{}, d.strips[:0]
	columns.Resize(&d.text, columns.Slack)
}

// eachField calls visit with each field that only marks or that some entry lacks, when d is about to read its columns.
func (d *decoder) eachField(s section, only Fields, visit func(field int)) (ok bool) {
	fields := reader{rest: s.fields}
	for len(only) > 0 && !only[len(only)-1] {
		only = only[:len(only)-1]
	}
	used := 0 // of the literals
	for i := 0; len(fields.rest) > 0 && (only == nil || i < len(only)) && !d.failed; i++ {
		header, encoded := fields.count(2*maxSectionBytes), fields.counted()
		literals, inAll := header>>1, header&1 == 1
		if used += literals; only != nil && !only[i] && inAll {
			continue
		}
		if literals > 0 && (!d.inflate(s, only) || used > int(d.literals.Len)) {
			return false
		}
		d.rest, d.unread = encoded, cell{At: d.literals.At + uint32(used-literals), Len: uint32(literals)}
		if visit(i); d.unread.Len > 0 {
			d.fail()
		}
	}
	return !fields.failed && !d.failed
}

func (d *decoder) decode(s section, entries int, only Fields) (ok bool) {
	d.begin(entries)
	next := 0
	ok = d.eachField(s, only, func(field int) {
		d.nulls(field - next)
		d.field()
		next = field + 1
	})
	size := columns.LensOf(d.strips).Total
	if !ok || size > maxSectionBytes {
		return false
	}
	columns.Extend(&d.text, columns.Slack)
	d.end = 0
	columns.Resize(&d.joined, size+columns.Slack)
	clear(columns.Resize(&d.places, entries))
	return true
}

// inflate makes the literals ready, when the first field needs them. It may leave out those after the last field that only has.
func (d *decoder) inflate(s section, only Fields) (ok bool) {
	if d.literals.Len > 0 {
		return true
	}
	n, err := s2.DecodedLen(s.literals)
	if err != nil || n > maxSectionBytes {
		return false
	}
	at := len(d.text)
	if needed := s.literalsOf(len(only)); only != nil && needed <= n/mostOfPrefix && inflatePrefix(columns.Extend(&d.text, needed), s.literals) {
		d.literals = cell{At: uint32(at), Len: uint32(needed)}
		return true
	}
	d.literals, d.text = cell{At: uint32(at), Len: uint32(n)}, slices.Grow(d.text[:at], n+n/64) // or the next column would copy a long row
	_, err = s2.Decode(columns.Extend(&d.text, n), s.literals)
	return err == nil
}

// literalsOf is how many bytes the first fields take.
func (s section) literalsOf(fields int) (size int) {
	for r := (reader{rest: s.fields}); fields > 0 && len(r.rest) > 0; fields-- {
		size += r.count(2*maxSectionBytes) >> 1
		r.counted()
	}
	return size
}

// nulls stands in for n fields.
func (d *decoder) nulls(n int) {
	d.constant(cell{At: uint32(len(d.text)), Len: uint32(n)}, d.entries)
	clear(columns.Extend(&d.text, n))
}

// field adds the strips of a field's columns.
func (d *decoder) field() {
	for len(d.rest) > 0 {
		d.cells.Reset()
		d.ints.Reset()
		d.column(d.entries, 0)
	}
}

// entry returns the key or the payload of entry i.
func (d *decoder) entry(i int) []byte {
	if len(d.strips) == d.entries {
		return d.strips[i].In(d.text)
	}
	if d.places[i].Len == 0 {
		start := d.end
		d.end = join(d.joined, start, d.text, d.strips[min(i, len(d.strips)):], uint(d.entries))
		d.places[i] = cell{At: start, Len: d.end - start}
	}
	return d.places[i].In(d.joined)
}

// join copies every stride'th cell of text to joined, from end on. Inlined, its loop would not keep to registers.
//
//go:noinline
func join(joined []byte, end uint32, text []byte, cells []cell, stride uint) uint32 {
	for i := uint(0); i < uint(len(cells)); i += stride {
		c := cells[i]
		copy(columns.Window(joined, end)[:], columns.Window(text, c.At)[:])
		for done := uint32(columns.Slack); done < c.Len; done += columns.Slack {
			copy(columns.Window(joined, end+done)[:], columns.Window(text, c.At+done)[:])
		}
		end += c.Len
	}
	return end
}

// strip adds a strip, and returns its first n cells. The column that holds this one fills the others.
func (d *decoder) strip(n int) []cell { return columns.Extend(&d.strips, d.entries)[:n] }

func (d *decoder) literal(n int64) cell {
	if uint64(n) > uint64(d.unread.Len) {
		d.fail()
	}
	return d.unread.Take(uint32(n))
}

func (d *decoder) column(n, depth int) {
	// The encoder may go two deeper than maxDepth: see numeral.
	if n == 0 || depth > maxDepth+2 || len(d.text)+len(d.strips) > maxSectionBytes {
		d.fail()
		return
	}
	switch d.byte() {
	case asConstant:
		d.constant(d.literal(int64(d.count(maxSectionBytes))), n)
	case asLiterals:
		strip := d.strip(n)
		for i, length := range d.integers(n) {
			strip[i] = d.literal(length)
		}
	case asNumbers:
		at := uint32(len(d.text))
		columns.Extend(&d.text, n*columns.MaxNumberLen+columns.Slack)
		columns.WriteNumbers(d.text, at, d.strip(n), d.integers(n))
	case asDictionary:
		words := d.count(n)
		d.gather(d.below(d.integers(n), words), words, depth)
	case asEither:
		d.either(d.below(d.integers(n), 2), depth)
	case asNumeral:
		heads := len(d.strips)
		d.column(n, depth+1)
		d.numeral(n, max(heads, len(d.strips)-d.entries), depth)
	default:
		d.fail()
	}
}

func (d *decoder) constant(c cell, n int) {
	if c.Len > 0 {
		lanes.Fill(d.strip(n), c)
	}
}

// gather reads a column of n cells, and makes of it one with the cell at each of positions.
func (d *decoder) gather(positions []int64, n, depth int) {
	start := len(d.strips)
	d.column(n, depth+1)
	from := d.cells.Take(n)
	for ; start < len(d.strips) && !d.failed; start += d.entries {
		strip := d.strips[start:][:len(positions)]
		copy(from, d.strips[start:])
		lanes.Gather(strip, from, positions)
	}
}

func (d *decoder) either(marks []int64, depth int) {
	n, marked := len(marks), sum(marks)
	unmarked := n - marked
	first := len(d.strips)
	d.column(unmarked, depth+1)
	second := len(d.strips)
	if d.column(marked, depth+1); d.failed {
		return
	}
	// An entry has cells in the strips of one column only, so the two can share them.
	positions, both := interleave(d.ints.Take(n), marks, int64(unmarked)), d.cells.Take(n)
	size := max(second-first, len(d.strips)-second)
	for at := 0; at < size; at += d.entries {
		if clear(both); first+at < second {
			copy(both[:unmarked], d.strips[first+at:])
		}
		if second+at < len(d.strips) {
			copy(both[unmarked:], d.strips[second+at:])
		}
		lanes.Gather(d.strips[first+at:], both, positions)
	}
	d.strips = d.strips[:first+size]
}

// interleave gives each entry its position, if the marked ones come after all the others.
//
//go:noinline
func interleave(positions, marks []int64, unmarked int64) []int64 {
	var seen int64
	for i, mark := range marks[:len(positions)] {
		own := int64(i) - seen
		positions[i] = own + mark*(unmarked+seen-own)
		seen += mark
	}
	return positions
}

// numeral spells digits, and reads their tails. The last strip of heads, if there is one, begins at the given place.
// Short heads and a short constant tail share the digits' strip, which saves joining them.
func (d *decoder) numeral(n, headsAt, depth int) {
	which, digits := int(d.byte()), uint32(d.byte())
	if which >= len(columns.Alphabets) || digits > maxDigits || d.failed {
		d.fail()
		return
	}
	words := make([][]int64, 0, maxDigits/columns.WordLen)
	for left := digits; left > 0; left -= columns.FirstWord(left) {
		words = append(words, d.integers(n))
	}
	tail, hasTail := d.shortConstant()
	var room uint32 // for a head
	heads := d.strips[headsAt:]
	if len(heads) > 0 && columns.LensOf(heads[:n]).Most <= columns.Slack {
		room = columns.Slack
	}
	at, size := uint32(len(d.text)), digits+tail.Len
	stride := room + size
	text := columns.Extend(&d.text, n*int(stride)+2*columns.Slack)[room:]
	left := digits
	for _, values := range words {
		columns.Alphabets[which].Write(text[digits-left:], stride, columns.FirstWord(left), values)
		left -= columns.FirstWord(left)
	}
	for k, b := range tail.In(d.text) {
		columns.Repeat(text[int(digits)+k:n*int(stride)], b, uint(stride))
	}
	if room > 0 {
		columns.PutHeads(d.text, heads[:n], at+room, stride, size)
	} else {
		strip := d.strip(n)
		for i := range strip {
			strip[i] = cell{At: at + uint32(i)*size, Len: size}
		}
	}
	if !hasTail {
		d.column(n, depth+1)
	}
}

// shortConstant reads the next column only if all its cells are the same few bytes, such as a terminator.
func (d *decoder) shortConstant() (_ cell, ok bool) {
	const longest = 2
	if len(d.rest) < 2 || d.rest[0] != asConstant || d.rest[1] > longest {
		return cell{}, false
	}
	return d.literal(int64(d.bytes(2)[1])), true
}
