package pages

import (
	"encoding/binary"

	"github.com/parquet-go/bitpack"

	"bulkhead/internal/data/columns"
)

// A read by key wants one entry of a page. Most columns are integers of one width, so its cells are found without the others'.

// skipped is the position of the wanted cell in a column that does not have it.
const skipped = -1

// leastToPick is the number of entries below which decoding all of them is as quick.
const leastToPick = 32

// pick appends what decode and entry would give for one entry. The picks since begin must be alike but for i, and
// share the literals that the first has inflated.
func (d *decoder) pick(dst []byte, s section, entries, i int, only Fields) (_ []byte, ok bool) {
	next := 0
	ok = d.eachField(s, only, func(field int) {
		dst, next = append(dst, make([]byte, field-next)...), field+1
		for len(d.rest) > 0 {
			d.ints.Reset()
			dst = d.pickCell(dst, entries, i, 0)
		}
	})
	return dst, ok
}

// pickCell reads a column of n cells, and appends cell i.
func (d *decoder) pickCell(dst []byte, n, i, depth int) []byte {
	if n == 0 || depth > maxDepth+2 {
		d.fail()
		return dst
	}
	var found cell
	switch d.byte() {
	case asConstant:
		found = d.literal(int64(d.count(maxSectionBytes)))
	case asLiterals:
		for k, length := range d.integers(n) {
			if c := d.literal(length); k == i {
				found = c
			}
		}
	case asNumbers:
		return d.pickNumber(dst, n, i)
	case asDictionary:
		words := d.count(n)
		if code := d.integerAt(n, i); i != skipped {
			if i = int(code); code < 0 || code >= int64(words) {
				d.fail()
			}
		}
		return d.pickCell(dst, words, i, depth+1)
	case asEither:
		return d.pickEither(dst, d.below(d.integers(n), 2), i, depth)
	case asNumeral:
		return d.pickCell(d.pickDigits(d.pickCell(dst, n, i, depth+1), n, i), n, i, depth+1)
	default:
		d.fail()
	}
	if i == skipped {
		return dst
	}
	return append(dst, found.In(d.text)...)
}

func (d *decoder) pickNumber(dst []byte, n, i int) []byte {
	value := d.integerAt(n, i)
	if i == skipped {
		return dst
	}
	var text [columns.MaxNumberLen + 2*columns.Slack]byte
	var written [1]cell
	columns.WriteNumbers(text[:], columns.Slack, written[:], []int64{value})
	return append(dst, written[0].In(text[:])...)
}

func (d *decoder) pickEither(dst []byte, marks []int64, i, depth int) []byte {
	at := [2]int{skipped, skipped}
	if i != skipped && i < len(marks) {
		if before := sum(marks[:i]); marks[i] == 0 {
			at[0] = i - before
		} else {
			at[1] = before
		}
	}
	marked := sum(marks)
	return d.pickCell(d.pickCell(dst, len(marks)-marked, at[0], depth+1), marked, at[1], depth+1)
}

func (d *decoder) pickDigits(dst []byte, n, i int) []byte {
	which, digits := int(d.byte()), uint32(d.byte())
	if which >= len(columns.Alphabets) || digits > maxDigits {
		d.fail()
		return dst
	}
	for left := digits; left > 0; left -= columns.FirstWord(left) {
		if value := d.integerAt(n, i); i != skipped {
			columns.Alphabets[which].Write(columns.Extend(&dst, columns.WordLen), 0, columns.FirstWord(left), []int64{value})
			dst = dst[:len(dst)-columns.WordLen+int(columns.FirstWord(left))]
		}
	}
	return dst
}

// integerAt reads a sequence of n, and returns the one at i. That is any if i is skipped.
func (d *decoder) integerAt(n, i int) int64 {
	i = min(max(i, 0), n-1)
	if len(d.rest) > 0 && d.rest[0]&byDifference != 0 {
		return d.integers(n)[i]
	}
	flags, width, base := d.byte(), uint(d.byte()), d.varint()
	packed := d.bytes(bitpack.ByteCount(width * uint(n)))
	if width > 64 || d.failed {
		d.fail()
		return 0
	}
	var window [16]byte
	bit := width * uint(i)
	copy(window[:], packed[bit/8:])
	value := (binary.LittleEndian.Uint64(window[:])>>(bit%8) | binary.LittleEndian.Uint64(window[8:])<<(64-bit%8)) & (1<<width - 1)
	if flags&patched != 0 {
		places, highs := d.patches(n)
		for k, place := range places {
			if place == int64(i) {
				value |= uint64(highs[k]) << width
			}
		}
	}
	return int64(value<<(flags&shiftMask)) + base
}
