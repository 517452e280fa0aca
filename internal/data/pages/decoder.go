package pages

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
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
	var outside int64
	for _, v := range values {
		outside |= v | (int64(limit) - 1 - v)
	}
	if outside < 0 {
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
	cells  scratch[cell]
	ints   scratch[int64]
}

// section is the two parts of a page that hold its keys, or its payloads.
type section struct{ fields, literals []byte }

func (d *decoder) decode(s section, entries int, only Fields) (ok bool) {
	d.reader, d.entries, d.literals, d.text, d.strips = reader{}, entries, cell{}, d.text[:0], d.strips[:0]
	fields := reader{rest: s.fields}
	for len(only) > 0 && !only[len(only)-1] {
		only = only[:len(only)-1]
	}
	var used, skipped int // literals and fields
	for i := 0; len(fields.rest) > 0 && (only == nil || i < len(only)) && !d.failed; i++ {
		header, columns := fields.count(2*maxSectionBytes), fields.counted()
		literals, inAll := header>>1, header&1 == 1
		if used += literals; only != nil && !only[i] && inAll {
			skipped++
			continue
		}
		if literals > 0 && (!d.inflate(s.literals) || used > int(d.literals.len)) {
			return false
		}
		d.nulls(skipped)
		d.field(columns, cell{d.literals.at + uint32(used-literals), uint32(literals)})
		skipped = 0
	}
	size := 0
	for _, c := range d.strips {
		size += int(c.len)
	}
	if fields.failed || d.failed || size > maxSectionBytes {
		return false
	}
	extend(&d.text, shortLen)
	d.joined, d.end, d.places = d.joined[:0], 0, d.places[:0]
	extend(&d.joined, size+shortLen)
	clear(extend(&d.places, entries))
	return true
}

// inflate makes the literals ready, when the first field needs them.
func (d *decoder) inflate(compressed []byte) (ok bool) {
	if d.literals.len > 0 {
		return true
	}
	n, err := s2.DecodedLen(compressed)
	if err != nil || n > maxSectionBytes {
		return false
	}
	d.literals, d.text = cell{uint32(len(d.text)), uint32(n)}, slices.Grow(d.text, n+n/64) // or the next column would copy a long row
	_, err = s2.Decode(extend(&d.text, n), compressed)
	return err == nil
}

// nulls stands in for n fields.
func (d *decoder) nulls(n int) {
	d.constant(cell{uint32(len(d.text)), uint32(n)}, d.entries)
	clear(extend(&d.text, n))
}

func (d *decoder) field(columns []byte, literals cell) {
	for d.rest, d.unread = columns, literals; len(d.rest) > 0; {
		d.cells.reset()
		d.ints.reset()
		d.column(d.entries, 0)
	}
	if d.unread.len > 0 {
		d.fail()
	}
}

// entry returns the key or the payload of entry i.
func (d *decoder) entry(i int) []byte {
	if len(d.strips) == d.entries {
		return d.strips[i].in(d.text)
	}
	if d.places[i].len == 0 {
		start := d.end
		d.end = join(d.joined, start, d.text, d.strips[min(i, len(d.strips)):], uint(d.entries))
		d.places[i] = cell{start, d.end - start}
	}
	return d.places[i].in(d.joined)
}

// join copies every stride'th cell of text to joined, from end on. Inlined, its loop would not keep to registers.
//
//go:noinline
func join(joined []byte, end uint32, text []byte, cells []cell, stride uint) uint32 {
	for i := uint(0); i < uint(len(cells)); i += stride {
		c := cells[i]
		copy(short(joined, end)[:], short(text, c.at)[:])
		for done := uint32(shortLen); done < c.len; done += shortLen {
			copy(short(joined, end+done)[:], short(text, c.at+done)[:])
		}
		end += c.len
	}
	return end
}

// strip adds a strip, and returns its first n cells. The column that holds this one fills the others.
func (d *decoder) strip(n int) []cell { return extend(&d.strips, d.entries)[:n] }

func (d *decoder) literal(n int64) cell {
	if uint64(n) > uint64(d.unread.len) {
		d.fail()
	}
	return d.unread.take(uint32(n))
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
		extend(&d.text, n*maxNumberLen+shortLen)
		writeNumbers(d.text, at, d.strip(n), d.integers(n))
	case asDictionary:
		words := d.count(n)
		d.gather(d.below(d.integers(n), words), words, depth)
	case asEither:
		d.either(d.below(d.integers(n), 2), depth)
	case asNumeral:
		d.column(n, depth+1)
		d.numeral(n)
		d.column(n, depth+1)
	default:
		d.fail()
	}
}

func (d *decoder) constant(c cell, n int) {
	if c.len > 0 {
		strip := d.strip(n)
		for i := range strip {
			strip[i] = c
		}
	}
}

// gather reads a column of n cells, and makes of it one with the cell at each of positions. Position n is empty.
func (d *decoder) gather(positions []int64, n, depth int) {
	start := len(d.strips)
	d.column(n, depth+1)
	from := d.cells.take(n + 1)
	from[n] = cell{}
	for ; start < len(d.strips) && !d.failed; start += d.entries {
		strip := d.strips[start:][:len(positions)]
		copy(from[:n], strip)
		for i, position := range positions {
			strip[i] = from[position]
		}
	}
}

func (d *decoder) either(marks []int64, depth int) {
	marked := int64(sum(marks))
	unmarked := int64(len(marks)) - marked
	first, second := d.ints.take(len(marks)), d.ints.take(len(marks))
	var seen int64
	for i, mark := range marks {
		own := int64(i) - seen
		first[i], second[i] = own+mark*(unmarked-own), marked+mark*(seen-marked)
		seen += mark
	}
	d.gather(first, int(unmarked), depth)
	d.gather(second, int(marked), depth)
}

func (d *decoder) numeral(n int) {
	which, digits := int(d.byte()), uint32(d.byte())
	if which >= len(alphabets) || digits > maxDigits {
		d.fail()
		return
	}
	at := uint32(len(d.text))
	text := extend(&d.text, n*int(digits)+shortLen)
	for left := digits; left > 0; left -= firstWord(left) {
		alphabets[which].write(text[digits-left:], digits, firstWord(left), d.integers(n))
	}
	strip := d.strip(n)
	for i := range strip {
		strip[i] = cell{at + uint32(i)*digits, digits}
	}
}
