package pages

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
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

// maxDepth bounds how columns nest.
const maxDepth = 10

// encoder writes a section: a page's keys, or its payloads.
type encoder struct {
	// raw holds the cells, with shortLen bytes to spare at both ends.
	raw []byte
	// literals are the bytes that no encoding did away with. All columns' are compressed together.
	literals []byte
	// out holds the columns of one field, and fields those that are done, with their share of the literals.
	out, fields []byte
	shared      int

	dictionary dictionary
	cells      scratch[cell]
	ints       scratch[int64]
}

// pack makes the columns of a section from rest, which it overwrites.
func (e *encoder) pack(fields []Field, rest []cell) {
	e.literals, e.fields, e.shared = e.literals[:0], e.fields[:0], 0
	var left uint32
	for _, c := range rest {
		left += c.len
	}
	for _, field := range fields {
		if left == 0 {
			break
		}
		cells := e.cells.take(len(rest))
		left -= cut(field, e.raw, cells, rest)
		inAll := !slices.ContainsFunc(cells, func(c cell) bool { return c.len == 0 })
		if field == Number || field == Instant {
			e.numbers(cells)
		} else {
			e.nullable(cells)
		}
		if field == Instant {
			if moved := cutFractions(e.raw, cells, rest); moved > 0 {
				left -= moved
				e.column(cells, 0)
			}
		}
		e.endField(inAll)
	}
	if left > 0 {
		e.nullable(rest)
		e.endField(false)
	}
}

// appendSection writes what was packed, and no longer needs raw.
func (e *encoder) appendSection(dst []byte) []byte {
	if dst = appendCounted(dst, e.fields); len(e.literals) == 0 {
		return appendCounted(dst, nil)
	}
	// S2 reads Snappy's blocks, which are made faster at this size. The block then moves up to its length.
	end := len(dst)
	room := extend(&dst, binary.MaxVarintLen32+s2.MaxEncodedLen(len(e.literals)))[binary.MaxVarintLen32:]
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
	e.cells.reset()
	e.ints.reset()
}

func appendCounted(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// numbers writes a column that should hold integers.
func (e *encoder) numbers(cells []cell) {
	values, marks := e.ints.take(len(cells)), e.ints.take(len(cells))
	switch misfits := readNumbers(e.raw, cells, values, marks); misfits {
	case len(cells):
		e.column(cells, 0)
	case 0:
		start := len(e.out)
		e.out = append(e.out, asNumbers)
		e.integers(values)
		// Values that lie far apart may yet be few.
		if len(e.out)-start > 3*len(cells) {
			if words, ok := e.dictionary.build(e.raw, cells, e.cells.take(len(cells))[:0], values); ok {
				e.out = e.out[:start]
				e.codes(values, len(words))
				e.column(words, 1)
			}
		}
	default:
		fitting, others := e.either(cells, marks)
		e.numbers(fitting)
		e.column(others, 1)
	}
}

// nullable writes a column of text. It sets NULLs apart, which would hide what the others have in common.
func (e *encoder) nullable(cells []cell) {
	marks, n := e.ints.take(len(cells)), 0
	for i, c := range cells {
		marks[i] = (int64(c.len) - 2) >> 63 & 1
		n += int(marks[i])
	}
	if n == 0 || n == len(cells) {
		e.column(cells, 0)
		return
	}
	texts, nulls := e.either(cells, marks)
	e.column(texts, 1)
	e.column(nulls, 1)
}

// either begins asEither. The caller writes the two columns that it returns.
func (e *encoder) either(cells []cell, marks []int64) (unmarked, marked []cell) {
	unmarked, marked = e.cells.take(len(cells)), e.cells.take(len(cells))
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
func (e *encoder) column(cells []cell, depth int) {
	if allEqual(e.raw, cells) {
		e.out = binary.AppendUvarint(append(e.out, asConstant), uint64(cells[0].len))
		e.literals = append(e.literals, cells[0].in(e.raw)...)
		return
	}
	values := e.ints.take(len(cells))
	if depth < maxDepth {
		if words, ok := e.dictionary.build(e.raw, cells, e.cells.take(len(cells))[:0], values); ok {
			e.codes(values, len(words))
			e.column(words, depth+1)
			return
		}
		if len(cells) >= sampleCells {
			if n, ok := findNumeral(e.raw, cells); ok && e.numeral(cells, n, depth) {
				return
			}
		}
	}
	for i, c := range cells {
		values[i], e.literals = int64(c.len), append(e.literals, c.in(e.raw)...)
	}
	e.out = append(e.out, asLiterals)
	e.integers(values)
}

// numeral writes the cells round the digits that they have at n, unless most have none.
func (e *encoder) numeral(cells []cell, n numeral, depth int) bool {
	marks, words := e.ints.take(len(cells)), make([][]int64, 0, maxDigits/wordLen)
	clear(marks)
	for left := n.digits; left > 0; left -= firstWord(left) {
		values := e.ints.take(len(cells))
		alphabets[n.alphabet].read(e.raw, cells, n.back+left-firstWord(left), firstWord(left), values, marks)
		words = append(words, values)
	}
	if misfits := sum(marks); misfits > len(cells)/2 {
		return false
	} else if misfits > 0 {
		fitting, others := e.either(cells, marks)
		e.numeral(fitting, n, depth+1)
		e.column(others, depth+1)
		return true
	}

	e.out = append(e.out, asNumeral)
	parts := e.cells.take(len(cells))
	for i, c := range cells {
		parts[i] = cell{c.at, c.len - n.back - n.digits}
	}
	e.column(parts, depth+1)
	e.out = append(e.out, byte(n.alphabet), byte(n.digits))
	for _, values := range words {
		e.integers(values)
	}
	if n.back == 0 {
		e.out = append(e.out, asConstant, 0)
		return true
	}
	for i, c := range cells {
		parts[i] = cell{c.end() - n.back, n.back}
	}
	e.column(parts, depth+1)
	return true
}

func sum(values []int64) (total int) {
	for _, v := range values {
		total += int(v)
	}
	return total
}
