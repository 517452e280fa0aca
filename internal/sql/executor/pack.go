package executor

import (
	"encoding/binary"
	"math"
	"time"
	"unsafe"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// A packed value is a kind and a word. Some kinds go on with a second word, or with as many bytes or values as the word says.
const (
	packedNull byte = iota
	packedOther
	packedInt8
	packedInt16
	packedInt32
	packedInt64
	packedUint8
	packedUint16
	packedUint32
	packedUint64
	packedBool
	packedFloat32
	packedFloat64
	packedTimespan
	packedTime
	packedDecimal
	packedLongDecimal
	packedString
	packedBytes
	packedJSON
	packedArray
	packedObject

	wordBytes = 8
)

// packer writes values as bytes, which lie side by side and can go to a file. Each comes back as it was, in the same Go type.
type packer struct {
	// spills also packs what is slow to unpack.
	spills bool
	// others are the values that have no packed form, and memory is what they take.
	others sql.Row
	memory held
}

func appendWord(dst []byte, word int) []byte {
	return binary.LittleEndian.AppendUint64(dst, uint64(word))
}

func wordAt(data []byte) int { return int(binary.LittleEndian.Uint64(data)) }

func pack[T ~int | int8 | int16 | int32 | ~int64 | uint8 | uint16 | uint32 | uint64](dst []byte, kind byte, word T) []byte {
	return appendWord(append(dst, kind), int(word))
}

func packText[T string | []byte](dst []byte, kind byte, text T) []byte {
	return append(pack(dst, kind, len(text)), text...)
}

func (p *packer) append(ctx *sql.Context, dst []byte, value any) ([]byte, error) {
	switch v := value.(type) {
	case nil:
		return pack(dst, packedNull, 0), nil
	case int8:
		return pack(dst, packedInt8, v), nil
	case int16:
		return pack(dst, packedInt16, v), nil
	case int32:
		return pack(dst, packedInt32, v), nil
	case int64:
		return pack(dst, packedInt64, v), nil
	case uint8:
		return pack(dst, packedUint8, v), nil
	case uint16:
		return pack(dst, packedUint16, v), nil
	case uint32:
		return pack(dst, packedUint32, v), nil
	case uint64:
		return pack(dst, packedUint64, v), nil
	case bool:
		if v {
			return pack(dst, packedBool, 1), nil
		}
		return pack(dst, packedBool, 0), nil
	case float32:
		return pack(dst, packedFloat32, math.Float32bits(v)), nil
	case float64:
		return pack(dst, packedFloat64, math.Float64bits(v)), nil
	case types.Timespan:
		return pack(dst, packedTimespan, v), nil
	case string:
		return packText(dst, packedString, v), nil
	case []byte:
		return packText(dst, packedBytes, v), nil
	case time.Time:
		if v.Location() == time.UTC {
			return appendWord(pack(dst, packedTime, v.Unix()), v.Nanosecond()), nil
		}
	case *apd.Decimal:
		if v.Form == apd.Finite && v.Coeff.IsInt64() && (v.Sign() != 0 || !v.Negative) {
			return appendWord(pack(dst, packedDecimal, int64(v.Sign())*v.Coeff.Int64()), int(v.Exponent)), nil
		} else if p.spills {
			return packText(dst, packedLongDecimal, v.Text('E')), nil
		}
	case types.JSONDocument:
		if p.spills {
			return p.appendJSON(ctx, pack(dst, packedJSON, 0), v.Val)
		}
	}
	p.others = append(p.others, value)
	last := len(p.others) - 1
	return pack(dst, packedOther, last), p.memory.grow(ctx, sizeOf(p.others[last:]))
}

func (p *packer) appendRow(ctx *sql.Context, dst []byte, row sql.Row) (_ []byte, err error) {
	for i := 0; err == nil && i < len(row); i++ {
		dst, err = p.append(ctx, dst, row[i])
	}
	return dst, err
}

// appendJSON packs each scalar as itself, since the text of a document does not tell a date from a string.
func (p *packer) appendJSON(ctx *sql.Context, dst []byte, value any) (_ []byte, err error) {
	switch v := value.(type) {
	case []any:
		dst = pack(dst, packedArray, len(v))
		for i := 0; err == nil && i < len(v); i++ {
			dst, err = p.appendJSON(ctx, dst, v[i])
		}
		return dst, err
	case map[string]any:
		dst = pack(dst, packedObject, len(v))
		for name, member := range v {
			if dst, err = p.appendJSON(ctx, packText(dst, packedString, name), member); err != nil {
				break
			}
		}
		return dst, err
	}
	return p.append(ctx, dst, value)
}

// next unpacks the first value of data. That may point into data, which must never change.
func (p *packer) next(data []byte) (value any, rest []byte) {
	kind, word, rest := data[0], wordAt(data[1:]), data[1+wordBytes:]
	switch kind {
	case packedNull:
		return nil, rest
	case packedOther:
		return p.others[word], rest
	case packedInt8:
		return int8(word), rest
	case packedInt16:
		return int16(word), rest
	case packedInt32:
		return int32(word), rest
	case packedInt64:
		return int64(word), rest
	case packedUint8:
		return uint8(word), rest
	case packedUint16:
		return uint16(word), rest
	case packedUint32:
		return uint32(word), rest
	case packedUint64:
		return uint64(word), rest
	case packedBool:
		return word != 0, rest
	case packedFloat32:
		return math.Float32frombits(uint32(word)), rest
	case packedFloat64:
		return math.Float64frombits(uint64(word)), rest
	case packedTimespan:
		return types.Timespan(word), rest
	case packedTime:
		return time.Unix(int64(word), int64(wordAt(rest))).UTC(), rest[wordBytes:]
	case packedDecimal:
		return apd.New(int64(word), int32(wordAt(rest))), rest[wordBytes:]
	case packedLongDecimal:
		value, _, _ = apd.NewFromString(string(rest[:word])) // which Text wrote
	case packedString:
		value = unsafe.String(unsafe.SliceData(rest), word)
	case packedBytes:
		value = rest[:word:word]
	case packedJSON:
		value, rest = p.next(rest)
		return types.JSONDocument{Val: value}, rest
	case packedArray:
		elements := make([]any, word)
		for i := range elements {
			elements[i], rest = p.next(rest)
		}
		return elements, rest
	case packedObject:
		members := make(map[string]any, word)
		for range word {
			value, rest = p.next(rest)
			members[value.(string)], rest = p.next(rest)
		}
		return members, rest
	}
	return value, rest[word:]
}
