package pages

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// The encodings of a column, as stored. The last three hold further columns.
const (
	asConstant   = iota // one literal
	asLiterals          // a literal for each cell
	asNumbers           // integers, as package codec writes them
	asDictionary        // positions in a column of the distinct cells
	asEither            // for each cell, which of two columns it is in
	asNumeral           // a column of heads, digits as integers, and a column of tails
)

type cell = columns.Cell

// maxDepth bounds how columns nest.
const maxDepth = 10

// encoder writes a section: a page's keys, or its payloads.
type encoder struct {
	// raw holds the cells that are being written, and spelled those that were numbers.
	raw, spelled []byte
	// literals are the bytes that no encoding did away with. All columns' are compressed together.
	literals []byte
	// out holds the columns of one field, and fields those that are done, with their share of the literals.
	out, fields []byte
	shared      int

	dictionary dictionary
	cells      pool.Scratch[cell]
	ints       pool.Scratch[int64]
}

// pack makes a section of some columns of a batch, and leaves them as they are.
func (e *encoder) pack(fields []columns.Column) {
	e.literals, e.fields, e.shared = e.literals[:0], e.fields[:0], 0
	for len(fields) > 0 && fields[len(fields)-1].Absent() {
		fields = fields[:len(fields)-1]
	}
	for i := range fields {
		c := &fields[i]
		e.raw = c.Text
		inAll := false
		if c.Numbers != nil {
			e.numeric(c)
			inAll = c.InAll()
		} else if c.Cells != nil {
			lens := columns.LensOf(c.Cells)
			e.nullable(c.Cells, lens, c.Parts)
			inAll = lens.Least > 0
		}
		e.endField(c.Field != columns.Rest && inAll)
	}
	e.raw = nil
}

// appendSection writes what was packed.
func (e *encoder) appendSection(dst []byte) []byte {
	if dst = appendCounted(dst, e.fields); len(e.literals) == 0 {
		return appendCounted(dst, nil)
	}
	// S2 reads Snappy's blocks, which are made faster at this size. The block then moves up to its length.
	end := len(dst)
	room := columns.Extend(&dst, binary.MaxVarintLen32+s2.MaxEncodedLen(len(e.literals)))[binary.MaxVarintLen32:]
	return appendCounted(dst[:end], s2.EncodeSnappy(room, e.literals))
}

// endField puts before a field's columns what a reader needs to skip them.
func (e *encoder) endField(inAll bool) {
	header := uint64(len(e.literals)-e.shared) << 1
	if inAll {
		header |= 1
	}
	e.fields = appendCounted(binary.AppendUvarint(e.fields, header), e.out)
	e.out, e.shared = e.out[:0], len(e.literals)
	e.cells.Reset()
	e.ints.Reset()
}

func appendCounted(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// numeric writes a field's integers, with the cells that are none, and then an Instant's fractions.
func (e *encoder) numeric(c *columns.Column) {
	if c.Field != columns.Instant && c.Cells == nil {
		e.numbers(c.Numbers)
		return
	}
	values, whole := e.ints.Take(len(c.Numbers)), true
	if c.Field == columns.Instant {
		whole = columns.SplitInstants(values, c.Numbers)
	} else {
		copy(values, c.Numbers)
	}
	if c.Cells == nil {
		e.numbers(values)
	} else {
		marks, n := e.ints.Take(len(values)), 0
		for i, cell := range c.Cells {
			values[n], marks[i] = values[i], int64(min(cell.At, 1))
			n += 1 - int(marks[i])
		}
		switch n {
		case 0:
			e.column(c.Cells, 0)
		case len(values):
			e.numbers(values)
		default:
			_, others := e.either(c.Cells, marks)
			e.numbers(values[:n])
			e.column(others, 1)
		}
	}
	if !whole {
		e.fractions(c)
	}
}

func (e *encoder) fractions(c *columns.Column) {
	cells := e.cells.Take(len(c.Numbers))
	e.raw = columns.Resize(&e.spelled, 4*len(cells)+2*columns.Slack)
	for i, v := range c.Numbers {
		_, fraction := columns.SplitInstant(v)
		cells[i] = cell{At: uint32(columns.Slack + 4*i)}
		if fraction != 0 && (c.Cells == nil || c.Cells[i].IsNumber()) {
			binary.BigEndian.PutUint32(e.raw[cells[i].At:], uint32(fraction)<<8)
			cells[i].Len = columns.FractionLen
		}
	}
	e.column(cells, 0)
}

// numbers writes a column of integers.
func (e *encoder) numbers(values []int64) {
	if lanes.Alike(values) { // as a load's origin and ticket are
		e.out = append(e.out, asNumbers)
		e.frame(values[:1], 0, 0)
		return
	}
	start, work := len(e.out), append(e.ints.Take(len(values))[:0], values...)
	e.out = append(e.out, asNumbers)
	if e.integers(work); len(e.out)-start <= 3*len(values) || !e.dictionary.mayRepeat(values) {
		return
	}
	// Values that lie far apart may yet be few.
	raw, cells := e.raw, e.cells.Take(len(values))
	e.raw = columns.Resize(&e.spelled, columns.MaxNumberLen*len(cells)+2*columns.Slack)
	columns.WriteNumbers(e.raw, columns.Slack, cells, values)
	if words, ok := e.dictionary.build(e.raw, cells, nil, e.cells.Take(len(cells))[:0], work); ok {
		e.out = e.out[:start]
		e.codes(work, len(words))
		e.column(words, 1)
	}
	e.raw = raw
}

// nullable writes a column of text. It sets NULLs apart, which would hide what the others have in common.
func (e *encoder) nullable(cells []cell, lens columns.Lens, parts columns.Parts) {
	if lens.Least > 1 || lens.Most <= 1 {
		e.described(cells, parts, 0)
		return
	}
	marks := e.ints.Take(len(cells))
	for i, c := range cells {
		marks[i] = (int64(c.Len) - 2) >> 63 & 1
	}
	texts, nulls := e.either(cells, marks)
	e.column(texts, 1)
	e.column(nulls, 1)
}

// either begins asEither. The caller writes the two columns that it returns.
func (e *encoder) either(cells []cell, marks []int64) (unmarked, marked []cell) {
	unmarked, marked = e.cells.Take(len(cells)), e.cells.Take(len(cells))
	n := 0
	for i, c := range cells {
		unmarked[i-n], marked[n] = c, c
		n += int(marks[i])
	}
	e.out = append(e.out, asEither)
	e.integers(marks)
	return unmarked[:len(cells)-n], marked[:n]
}

// codes begins asDictionary. The caller writes the column of words.
func (e *encoder) codes(codes []int64, words int) {
	e.out = binary.AppendUvarint(append(e.out, asDictionary), uint64(words))
	e.integers(codes)
}

// column writes any cells, at least one, in the first encoding that suits them.
func (e *encoder) column(cells []cell, depth int) { e.described(cells, columns.Parts{}, depth) }

// described is column. It writes the same bytes with parts as without.
func (e *encoder) described(cells []cell, parts columns.Parts, depth int) {
	var heads []int64
	if len(parts.Lanes) == 1 {
		heads = parts.Lanes[0][parts.First:][:len(cells)]
	}
	if allEqual(e.raw, cells, heads) {
		e.out = binary.AppendUvarint(append(e.out, asConstant), uint64(cells[0].Len))
		e.literals = append(e.literals, cells[0].In(e.raw)...)
		return
	}
	values := e.ints.Take(len(cells))
	if depth < maxDepth {
		if words, ok := e.dictionary.build(e.raw, cells, heads, e.cells.Take(len(cells))[:0], values); ok {
			e.codes(values, len(words))
			e.column(words, depth+1)
			return
		}
		if len(cells) >= sampleCells {
			if n, ok := findNumeral(e.raw, cells); ok && e.numeral(cells, parts, n, depth) {
				return
			}
		}
	}
	for i, c := range cells {
		values[i], e.literals = int64(c.Len), append(e.literals, c.In(e.raw)...)
	}
	e.out = append(e.out, asLiterals)
	e.integers(values)
}

// numeral writes the cells round the digits that they have at n, unless most have none.
func (e *encoder) numeral(cells []cell, known columns.Parts, n numeral, depth int) bool {
	words := make([][]int64, 0, maxDigits/columns.WordLen)
	var heads columns.Parts
	if n == (numeral{known.Alphabet, known.Digits, known.Tail}) {
		for _, values := range known.Lanes[1:] {
			words = append(words, append(e.ints.Take(len(cells))[:0], values[known.First:][:len(cells)]...))
		}
		heads = columns.Parts{Lanes: known.Lanes[:1], First: known.First}
	} else {
		marks := e.ints.Take(len(cells))
		clear(marks)
		for left := n.digits; left > 0; left -= columns.FirstWord(left) {
			values := e.ints.Take(len(cells))
			columns.Alphabets[n.alphabet].Read(e.raw, cells, n.back+left-columns.FirstWord(left), columns.FirstWord(left), values, marks)
			words = append(words, values)
		}
		if misfits := sum(marks); misfits > len(cells)/2 {
			return false
		} else if misfits > 0 {
			fitting, others := e.either(cells, marks)
			e.numeral(fitting, columns.Parts{}, n, depth+1)
			e.column(others, depth+1)
			return true
		}
	}

	e.out = append(e.out, asNumeral)
	parts := e.cells.Take(len(cells))
	e.described(columns.Trim(parts, cells, 0, n.back+n.digits), heads, depth+1)
	e.out = append(e.out, byte(n.alphabet), byte(n.digits))
	for _, values := range words {
		e.integers(values)
	}
	if n.back == 0 {
		e.out = append(e.out, asConstant, 0)
		return true
	}
	e.column(columns.Pieces(parts, cells, n.back, n.back), depth+1)
	return true
}

// sum counts marks, of which there are often none.
func sum(values []int64) (total int) {
	if len(values) == 0 {
		return 0
	} else if _, most, _ := lanes.Bounds(values); most == 0 {
		return 0
	}
	for _, v := range values {
		total += int(v)
	}
	return total
}
