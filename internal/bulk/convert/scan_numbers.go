package convert

import (
	"encoding/binary"
	"math"
	"math/bits"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// Digits are read eight at a time, backwards from a cell's end: a loop over single
// bytes would end at a place that the processor cannot guess.
const (
	ones  = 0x0101010101010101
	highs = 0x80 * ones
	// zeros turns eight digits into their values, by exclusive or.
	zeros = '0' * ones
	// points is what that makes of eight points.
	points = ('.' ^ '0') * ones
)

const signBit = 1 << 63

// lastBytes has, for each n up to 16, masks of the last n bytes of two words. Unread is the sign bit for no bytes or too many.
var lastBytes = func() (masks [32]struct{ early, late, unread, _ uint64 }) {
	for n := range masks {
		masks[n].late, masks[n].early = ^(math.MaxUint64 >> (8 * min(n, 8))), ^(math.MaxUint64 >> (8 * max(n-8, 0)))
		masks[n].unread = signBit * oneIf(n == 0 || n > 16)
	}
	return masks
}()

// notDigits has a bit of highs for each byte that is above 9, and may have more.
func notDigits(values uint64) uint64 { return (values + 0x76*ones | values) & highs }

// eightDigits reads a digit's value from each byte, the lowest first.
func eightDigits(word uint64) uint64 {
	word = word * (10<<8 + 1) >> 8 & 0x00FF00FF00FF00FF
	word = word * (100<<16 + 1) >> 16 & 0x0000FFFF0000FFFF
	return word * (10000<<32 + 1) >> 32
}

// lastWords returns the sixteen bytes before end as digits' values. Those of a cell with no text are not digits.
func lastWords(text []byte, end uint32) (early, late uint64) {
	at := int(end) - columns.Slack
	at &^= at >> 63
	b := (*[columns.Slack]byte)(text[at : at+columns.Slack : at+columns.Slack])
	return binary.LittleEndian.Uint64(b[:]) ^ zeros, binary.LittleEndian.Uint64(b[8:]) ^ zeros
}

// numeralPattern describes unsigned numerals of up to 16 bytes, whose point is at one distance from their end.
type numeralPattern struct {
	// Each of the last 16 bytes is at least that of zeros, and at most that of above more.
	zeros, above [columns.Slack]byte
	// digits has the position of each digit among those, or the highest bit for none.
	digits            [columns.Slack]byte
	shortest, longest int
	// These bound the value.
	least, most uint64
}

// newNumeralPattern takes numerals that have all of their scale.
func newNumeralPattern(scale, mostWhole int) numeralPattern {
	p := numeralPattern{shortest: 1, longest: min(mostWhole, columns.Slack), most: math.MaxInt64}
	for i := range p.zeros {
		p.zeros[i], p.above[i], p.digits[i] = '0', 9, byte(i)
	}
	if point := columns.Slack - 1 - scale; point <= 0 || mostWhole <= 0 {
		p.longest = 0
	} else if scale > 0 {
		p.zeros[point], p.above[point] = '.', 0
		copy(p.digits[1:], p.digits[:point])
		p.digits[0], p.shortest, p.longest = 0x80, scale+2, scale+1+min(mostWhole, point)
	}
	return p
}

// scan reads all but the last few cells if the processor has AVX2, and returns how many. It lists those that differ from the pattern.
func (p *numeralPattern) scan(ints []int64, column *format.Column, left *rowList) (done int) {
	if left.n, done = 0, lanes.Wide(len(column.Cells)); done > 0 {
		scanNumeralsWide(ints[:done], column.Text[:max(len(column.Text), columns.Slack)], column.Cells[:done], p, left)
	}
	return done
}

// withSign returns a magnitude, negated if minus is 1.
func withSign(magnitude, minus uint64) int64 { return int64(magnitude ^ -minus + minus) }

func (t *integer) scan(v *codec.Vector, column *format.Column, left *rowList) {
	ints := v.Ints[:len(column.Cells)]
	done := t.pattern.scan(ints, column, left)
	if rest := column.Cells[done:]; columns.LensOf(rest).Most <= 8 {
		scanWords(ints[done:], column.Text, rest)
	} else {
		scanTwoWords(ints[done:], column.Text, rest)
	}
	n, least, spread := left.n, t.least, t.pattern.most-t.least
	for i := done; i < len(ints); i++ {
		n = left.addUnless(uint64(ints[i])-least <= spread, n, i)
	}
	left.n = 0
	for _, i := range left.rows[:n] {
		cell := column.Cells[i]
		ok := format.HasText(cell) && t.scanSigned(&ints[i], column.Text, cell)
		left.n = left.addUnless(ok, left.n, int(i))
	}
}

// scanWords reads cells of 1 to 8 digits, and gives any other a negative value.
func scanWords(ints []int64, text []byte, cells []columns.Cell) {
	ints = ints[:len(cells)]
	for i, cell := range cells {
		_, word := lastWords(text, cell.End())
		masks := &lastBytes[cell.Len%32]
		word &= masks.late
		ints[i] = int64(eightDigits(word) | -(notDigits(word)>>1)&signBit | masks.unread)
	}
}

// scanTwoWords is scanWords for up to 16 digits.
func scanTwoWords(ints []int64, text []byte, cells []columns.Cell) {
	ints = ints[:len(cells)]
	for i, cell := range cells {
		early, late := lastWords(text, cell.End())
		masks := &lastBytes[cell.Len%32]
		early, late = early&masks.early, late&masks.late
		faults := (notDigits(early)|notDigits(late))>>1 | uint64(cell.Len/32)
		ints[i] = int64(eightDigits(early)*1e8 + eightDigits(late) | -faults&signBit | masks.unread)
	}
}

// scanSigned reads up to 19 digits, and perhaps a minus.
func (t *integer) scanSigned(value *int64, text []byte, cell columns.Cell) bool {
	minus := oneIf(text[cell.At] == '-')
	digits := cell.Len - uint32(minus)
	early, late := lastWords(text, cell.End())
	masks := &lastBytes[min(digits, 16)]
	early, late = early&masks.early, late&masks.late
	magnitude, faults := eightDigits(early)*1e8+eightDigits(late), notDigits(early)|notDigits(late)
	if digits > 16 {
		_, first := lastWords(text, cell.End()-16)
		first &= lastBytes[min(digits-16, 8)].late
		magnitude, faults = magnitude+eightDigits(first)*1e16, faults|notDigits(first)
	}
	*value = withSign(magnitude, minus)
	return faults == 0 && digits-1 <= int64Digits && magnitude <= t.limits[minus&1] && magnitude >= t.least
}

// scanDecimal reads a numeral of at most 15 digits, some of them before its point, if it has one.
func scanDecimal(text []byte, cell columns.Cell) (magnitude, minus uint64, whole, decimals uint32, ok bool) {
	minus = oneIf(text[cell.At] == '-')
	length := cell.Len - uint32(minus)
	early, late := lastWords(text, cell.End())
	masks := &lastBytes[min(length, 16)]
	early, late = early&masks.early, late&masks.late
	// The point is the one byte that is no digit. What lies before it moves up, into its place.
	others, word := notDigits(late), late
	if others == 0 {
		others, word, decimals = notDigits(early), early, 8
	}
	whole = length
	if others != 0 {
		at := uint32(bits.TrailingZeros64(others)) / 8
		decimals += 7 - at
		after := &lastBytes[decimals&15]
		early, late = early&after.early|early<<8&^after.early, late&after.late|(late<<8|early>>56)&^after.late
		whole = (length - 1 - decimals) * uint32(oneIf(byte((word^points)>>(8*at&63)) == 0))
	} else {
		decimals = 0
	}
	ok = notDigits(early)|notDigits(late)|oneIf(whole == 0)|oneIf(whole+decimals > 15) == 0
	return eightDigits(early)*1e8 + eightDigits(late), minus, whole, decimals, ok
}

func (t *decimal) scan(v *codec.Vector, column *format.Column, left *rowList) {
	text, ints := column.Text, v.Ints[:len(column.Cells)]
	scale, mostWhole := uint32(t.Scale), min(t.Precision, int64Digits)-t.Scale
	done := t.pattern.scan(ints, column, left)
	scanShortDecimals(ints[done:], text, column.Cells[done:], scale, uint32(max(min(mostWhole, 7-t.Scale), 0)))
	n := left.n
	for i := done; i < len(ints); i++ {
		n = left.addUnless(ints[i] >= 0, n, i)
	}
	left.n, t.decimals = 0, uint32(oneIf(n < len(ints)))<<scale
	for _, i := range left.rows[:n] {
		ok := format.HasText(column.Cells[i])
		if ok {
			magnitude, minus, whole, decimals, plain := scanDecimal(text, column.Cells[i])
			if ok = plain && decimals <= scale && int(whole) <= mostWhole; ok {
				ints[i] = withSign(magnitude*powersOfTen[scale-decimals], minus)
				t.decimals |= 1 << (decimals & 15)
			}
		}
		left.n = left.addUnless(ok, left.n, int(i))
	}
}

// scanShortDecimals reads the commonest, which fit a word and have all of their scale: without the point they are the value.
// It gives any other a negative value.
func scanShortDecimals(ints []int64, text []byte, cells []columns.Cell, scale, mostWhole uint32) {
	after, point := lastBytes[min(scale, 8)].late, uint64(0xFF)<<(8*(7-scale)&63)
	ints, shortest := ints[:len(cells)], scale+2
	for i, cell := range cells {
		_, word := lastWords(text, cell.End())
		word = word&lastBytes[cell.Len%32].late ^ points&point
		faults := oneIf(notDigits(word)|word&point != 0) | oneIf(cell.Len-shortest >= mostWhole)
		ints[i] = int64(eightDigits(word&after|word&^after<<8) | -faults&signBit)
	}
}

// scan divides two numbers that a double holds exactly, so the quotient is rounded as the numeral would be.
func (t *float) scan(v *codec.Vector, column *format.Column, left *rowList) {
	text, ints, n := column.Text, v.Ints[:len(column.Cells)], 0
	t.decimals = 0
	for i, cell := range column.Cells {
		magnitude, minus, _, decimals, ok := scanDecimal(text, cell)
		f := float64(int64(magnitude)) / float64(int64(powersOfTen[decimals&15]))
		if t.Bits == 32 {
			f = float64(float32(f))
		}
		ints[i] = int64(math.Float64bits(f) | minus<<63)
		t.decimals |= uint32(oneIf(ok)) << (decimals & 15)
		n = left.addUnless(ok, n, i)
	}
	left.n = n
}
