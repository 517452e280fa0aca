package columns

import (
	"encoding/binary"
	"math/bits"

	"bulkhead/internal/data/lanes"
)

// Alphabet is a way to spell digits: as zero + digit<<step, with a gap before the letters.
type Alphabet struct {
	radix, zero, step, gap uint64

	// For the assembly: each digit's byte, with 0's for those past the radix,
	// and the factors that divide by the radix, its square and its fourth power.
	spelling [16]byte
	inverses [3]uint64
}

func newAlphabet(radix, zero, step, gap uint64) Alphabet {
	a, r2 := Alphabet{radix: radix, zero: zero, step: step, gap: gap}, radix*radix
	a.inverses = [...]uint64{(1<<16-1)/radix + 1, (1<<19-1)/r2 + 1, (1<<40-1)/(r2*r2) + 1}
	for digit := range uint64(len(a.spelling)) {
		if a.spelling[digit] = byte(zero); digit < radix {
			a.spelling[digit] = byte(a.spell(digit))
		}
	}
	return a
}

// Alphabets are stored in pages by position. Those with a step are the codes
// that collated keys have for the same characters.
var Alphabets = [...]Alphabet{
	newAlphabet(10, '0', 0, 0),
	newAlphabet(10, 0x46, 1, 0), // the Unicode algorithm's collations
	newAlphabet(10, 0x24, 1, 0), // utf8mb4_general_ci and utf8mb4_bin
	newAlphabet(16, '0', 0, 'a'-'9'-1),
	newAlphabet(16, '0', 0, 'A'-'9'-1),
	newAlphabet(16, 0x46, 1, 0),
	newAlphabet(16, 0x24, 1, 2*('A'-'9'-1)),
	newAlphabet(16, 0x24, 1, 2*('a'-'9'-1)),
}

// AlphabetsOf has a bit for each alphabet that a byte belongs to.
var AlphabetsOf = func() (of [256]uint8) {
	for i, a := range Alphabets {
		for digit := range a.radix {
			of[byte(a.spell(digit))] |= 1 << i
		}
	}
	return of
}()

// WordLen is how many digits are handled at a time, one in each byte.
const WordLen = 8

const (
	ones  = 0x0101010101010101
	pairs = 0x00FF00FF00FF00FF
	quads = 0x0000FFFF0000FFFF
)

// letters has a 1 in each byte that holds a digit past 9.
func letters(digits uint64) uint64 { return (digits + 6*ones) >> 4 & ones }

func (a *Alphabet) spell(digits uint64) uint64 {
	return a.zero*ones + digits<<(a.step&1) + letters(digits)*a.gap
}

// Read sets values from the n digits that lie back bytes before the end of each cell,
// and marks the cells that have something else there.
func (a *Alphabet) Read(raw []byte, cells []Cell, back, n uint32, values, marks []int64) {
	values, marks = values[:len(cells)], marks[:len(cells)]
	if done := lanes.Eights(len(cells)); done > 0 {
		read512(a, raw[:max(len(raw), WordLen)], cells[:done], uint64(back), uint64(n), values, marks)
		cells, values, marks = cells[done:], values[done:], marks[done:]
	} else if done := lanes.Wide(len(cells)); done > 0 {
		readWide(a, raw[:max(len(raw), WordLen)], cells[:done], uint64(back), uint64(n), values, marks)
		cells, values, marks = cells[done:], values[done:], marks[done:]
	}
	zeros, wanted, step := a.zero*ones, uint64(1)<<(8*n)-1, a.step&1
	for i, c := range cells {
		if c.Len < back+n {
			marks[i] = 1
			continue
		}
		values[i] = int64(binary.BigEndian.Uint64(Window(raw, c.End()-back-WordLen)[:])&wanted - zeros&wanted)
	}
	if a.radix == 16 {
		for i, v := range values {
			d := (uint64(v) - (uint64(v)+(0x80-uint64(10)<<step)*ones)>>7&ones*a.gap) >> step & (0x0F * ones)
			if a.spell(d) != uint64(v)+zeros {
				marks[i] = 1
			}
			values[i] = fromDigits(d, 16)
		}
		return
	}
	for i, v := range values {
		d := bits.RotateLeft64(uint64(v), -int(step))
		if (d|(d+6*ones))&(0xF0*ones) != 0 {
			marks[i] = 1
		}
		values[i] = fromDigits(d, 10)
	}
}

// Write spells n digits of each value, stride bytes apart. It overwrites a whole word of text.
func (a *Alphabet) Write(text []byte, stride, n uint32, values []int64) {
	if done := lanes.Wide(len(values)); done > 0 {
		writeWide(a, text[:(done-1)*int(stride)+WordLen:len(text)], uint64(stride), uint64(n), values[:done])
		text, values = text[min(done*int(stride), len(text)):], values[done:]
	}
	for i, v := range values {
		digits := toDigits(uint64(v), 10)
		if a.radix == 16 {
			digits = toDigits(uint64(v), 16)
		}
		binary.BigEndian.PutUint64(text[i*int(stride):], a.spell(digits)<<((64-8*n)&63))
	}
}

// Repeat sets every stride'th byte of text.
//
//go:noinline
func Repeat(text []byte, b byte, stride uint) {
	for i := uint(0); i < uint(len(text)); i += stride {
		text[i] = b
	}
}

// PutHeads copies each head so that it ends at its place in text, and makes its cell take in the rest bytes after that.
// The places lie stride apart, from at on. It may overwrite the Slack bytes before each.
func PutHeads(text []byte, heads []Cell, at, stride, rest uint32) {
	done := putHeadsWide(text, heads, at, stride, rest)
	at += uint32(done) * stride
	for i, head := range heads[done:] {
		copy(text[at-head.Len:], head.In(text))
		heads[done+i], at = Cell{At: at - head.Len, Len: head.Len + rest}, at+stride
	}
}

// fromDigits and toDigits are inlined with a constant radix.
func fromDigits(d, radix uint64) int64 {
	d = d>>8&pairs*radix + d&pairs
	d = d>>16&quads*(radix*radix) + d&quads
	return int64(d>>32*(radix*radix*radix*radix) + uint64(uint32(d)))
}

// toDigits divides by multiplying, in all parts of the word at once.
func toDigits(d, radix uint64) uint64 {
	r2 := radix * radix
	d += d / (r2 * r2) * (1<<32 - r2*r2)
	d += d * ((1<<20-1)/r2 + 1) >> 20 & 0x000000FF000000FF * (1<<16 - r2)
	return d + d*((1<<10-1)/radix+1)>>10&0x000F000F000F000F*(1<<8-radix)
}

// FirstWord is how many of a numeral's digits are left over for the first of its words.
func FirstWord(digits uint32) uint32 { return (digits-1)%WordLen + 1 }
