package convert

import (
	"encoding/binary"
	"math"
	"time"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
	"bulkhead/internal/data/schema"
)

// Lengths of YYYY-MM-DD, and of that with hh:mm:ss.
const dateLen, dateTimeLen = 10, 19

// scanPairs reads a word that should be like pattern, where a 0 stands for any digit.
// Each byte of the result is the number that its digit makes with the next.
func scanPairs(word, pattern, separators uint64) (pairs, faults uint64) {
	word ^= pattern
	return word*10 + word>>8, notDigits(word) | word&separators
}

// scan reads YYYY-MM-DD[ hh:mm:ss[.f][Z]].
func (t *instant) scan(v *codec.Vector, column *format.Column, left *rowList) {
	text, ints, n := column.Text, v.Ints[:len(column.Cells)], 0
	t.scanUsual(ints, column, left)
	// A column's dates are often of one month.
	month, start, length := uint64(0), int64(0), uint64(0)
	for _, row := range left.rows[:left.n] {
		i, cell := int(row), column.Cells[row]
		if cell.Len != dateLen && cell.Len < dateTimeLen {
			n = left.addUnless(false, n, i)
			continue
		}
		b := (*[dateLen + columns.Slack]byte)(text[int(cell.At) : int(cell.At)+dateLen+columns.Slack])
		if word := binary.LittleEndian.Uint64(b[:]); word != month {
			month = word
			start, length = scanMonth(word)
		}
		date, faults := scanPairs(uint64(binary.LittleEndian.Uint16(b[8:])), 0x3030, 0)
		days := date&0xFF - 1
		micros, ok := (start+int64(days))*day, faults == 0 && days < length
		if cell.Len > dateLen {
			clock, faults := scanPairs(binary.LittleEndian.Uint64(b[11:]), 0x3030_3A_3030_3A_3030, 0x0000_FF_0000_FF_0000)
			h, m, s := clock&0xFF, clock>>24&0xFF, clock>>48&0xFF
			micros += int64(3600*h+60*m+s) * second
			ok = ok && faults == 0 && h < 24 && m < 60 && s < 60 && (b[dateLen] == ' ' || b[dateLen] == 'T') && t.Kind != schema.Date
		}
		if cell.Len > dateTimeLen {
			fraction, plain := t.scanFraction(text, columns.Cell{At: cell.At + dateTimeLen, Len: cell.Len - dateTimeLen})
			micros, ok = micros+fraction, ok && plain
		}
		if ints[i] = micros; t.Kind == schema.Date {
			ints[i] = start + int64(days)
		}
		n = left.addUnless(ok && (t.Kind != schema.Timestamp || micros >= second && micros <= maxTimestamp), n, i)
	}
	left.n = n
}

// scanUsual reads whole seconds if the processor has AVX2, and lists the other rows.
func (t *instant) scanUsual(ints []int64, column *format.Column, left *rowList) {
	cells := column.Cells
	done := lanes.Wide(len(cells))
	if done == 0 || t.Kind == schema.Date || len(column.Text) < columns.Slack || cells[0].Len > 1 && cells[0].Len != dateTimeLen {
		left.addAll(len(cells))
		return
	}
	least, most := int64(math.MinInt64/2), int64(math.MaxInt64) // the assembly subtracts the least
	if t.Kind == schema.Timestamp {
		least, most = second, maxTimestamp
	}
	scanDateTimesWide(ints[:done], column.Text, cells[:done], least, most, left)
	left.n += copy(left.rows[left.n:], allRows[done:len(cells)])
}

// scanMonth reads YYYY-MM- as its first day and its length, which is 0 if it is no month.
func scanMonth(word uint64) (start int64, length uint64) {
	pairs, faults := scanPairs(word, 0x2D_3030_2D_30303030, 0xFF_0000_FF_00000000)
	year, month := int(pairs&0xFF*100+pairs>>16&0xFF), int(pairs>>40&0xFF)
	start, ok := daysOf(year, month, 1)
	if faults != 0 || !ok {
		return 0, 0
	}
	return start, uint64(monthLength(year, month))
}

// scanFraction reads what follows the seconds, if it needs no rounding and no other zone.
func (t *instant) scanFraction(text []byte, cell columns.Cell) (micros int64, ok bool) {
	if rest := cell.In(text); t.zone == time.UTC {
		if n := len(rest); rest[n-1] == 'Z' {
			cell.Len--
		} else if n >= len("+00:00") && string(rest[n-6:]) == "+00:00" {
			cell.Len -= 6
		} else if n >= len("+00") && string(rest[n-3:]) == "+00" {
			cell.Len -= 3
		}
	}
	digits := cell.Len - 1
	if digits-1 >= 6 {
		return 0, cell.Len == 0
	}
	_, word := lastWords(text, cell.End())
	word &= lastBytes[digits].late
	micros = int64(eightDigits(word) * powersOfTen[6-digits])
	return micros, text[cell.At] == '.' && notDigits(word) == 0 && (int(digits) <= t.Scale || micros%t.unit == 0)
}
