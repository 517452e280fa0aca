package protocol

import (
	"bytes"
	"fmt"
	"math"
	"strconv"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// AppendTextRow encodes a row that answers COM_QUERY.
func AppendTextRow(to []byte, row []sqltypes.Value) []byte {
	for _, value := range row {
		if value.IsNull() {
			to = append(to, mysql.NullValue)
		} else {
			to = appendText(to, value.Raw())
		}
	}
	return to
}

// AppendBinaryRow encodes a row of a prepared statement from its values' text.
func AppendBinaryRow(to []byte, fields []*query.Field, row []sqltypes.Value) (_ []byte, err error) {
	const unusedBits = 2
	nulls := len(to) + 1
	to = append(to, make([]byte, 1+(len(row)+unusedBits+7)/8)...)
	for i, value := range row {
		if bit := i + unusedBits; value.IsNull() {
			to[nulls+bit/8] |= 1 << (bit % 8)
		} else if to, err = appendBinary(to, fields[i].Type, value.Raw()); err != nil {
			return nil, fmt.Errorf("cannot send column %s: %w", fields[i].Name, err)
		}
	}
	return to, nil
}

// integerBytes has the length of each integer type's values.
var integerBytes = map[query.Type]int{
	sqltypes.Int8: 1, sqltypes.Uint8: 1, sqltypes.Int16: 2, sqltypes.Uint16: 2, sqltypes.Year: 2,
	sqltypes.Int24: 4, sqltypes.Uint24: 4, sqltypes.Int32: 4, sqltypes.Uint32: 4, sqltypes.Int64: 8, sqltypes.Uint64: 8,
}

func appendBinary(to []byte, typ query.Type, text []byte) ([]byte, error) {
	switch size := integerBytes[typ]; {
	case sqltypes.IsSigned(typ):
		n, err := strconv.ParseInt(string(text), 10, 8*size)
		return little.AppendUint64(to, uint64(n))[:len(to)+size], err
	case size > 0:
		n, err := strconv.ParseUint(string(text), 10, 8*size)
		return little.AppendUint64(to, n)[:len(to)+size], err
	case typ == sqltypes.Float32:
		n, err := strconv.ParseFloat(string(text), 32)
		return little.AppendUint32(to, math.Float32bits(float32(n))), err
	case typ == sqltypes.Float64:
		n, err := strconv.ParseFloat(string(text), 64)
		return little.AppendUint64(to, math.Float64bits(n)), err
	case typ == sqltypes.Time:
		var sign byte
		if text[0] == '-' {
			sign, text = 1, text[1:]
		}
		p, micros := timeParts(text)
		value := append(little.AppendUint32([]byte{sign}, p[0]/24), byte(p[0]%24), byte(p[1]), byte(p[2]))
		return appendShortest(to, little.AppendUint32(value, micros), 8), nil
	case typ == sqltypes.Date || typ == sqltypes.Datetime || typ == sqltypes.Timestamp:
		p, micros := timeParts(text)
		value := append(little.AppendUint16(nil, uint16(p[0])), byte(p[1]), byte(p[2]), byte(p[3]), byte(p[4]), byte(p[5]))
		return appendShortest(to, little.AppendUint32(value, micros), 0, 4, 7), nil
	default:
		return appendText(to, text), nil
	}
}

// timeParts reads the numbers of a printed date or time.
func timeParts(text []byte) (parts [6]uint32, micros uint32) {
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	at := 0
	for _, b := range whole {
		if b < '0' || b > '9' {
			at++
		} else {
			parts[at] = 10*parts[at] + uint32(b-'0')
		}
	}
	for i := range 6 {
		if micros *= 10; i < len(fraction) {
			micros += uint32(fraction[i] - '0')
		}
	}
	return parts, micros
}

// appendShortest cuts a date or time at the first of the lengths past which it has only zeros.
func appendShortest(to, value []byte, lengths ...int) []byte {
	used := len(bytes.TrimRight(value, "\x00"))
	for _, length := range lengths {
		if used <= length {
			return appendText(to, value[:length])
		}
	}
	return appendText(to, value)
}
