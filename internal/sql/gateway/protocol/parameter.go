package protocol

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// ErrWrongArguments is MySQL's answer to parameters that it cannot read.
var ErrWrongArguments = mysql.NewSQLError(mysql.ERWrongArguments, "", "Incorrect arguments to EXECUTE")

// Parameters is what a prepared statement remembers of its parameters between commands.
type Parameters struct {
	Count int
	// types has two bytes for each. A client sends them only when they change.
	types []byte
	// ahead has the values that came by COM_STMT_SEND_LONG_DATA, and AheadBytes what they take.
	ahead      map[int][]byte
	AheadBytes int
	// faulty is kept for the next execution, since that command has no reply.
	faulty bool
}

// SendAhead takes what follows the statement's id in COM_STMT_SEND_LONG_DATA.
func (p *Parameters) SendAhead(body []byte) {
	if len(body) < 2 || int(little.Uint16(body)) >= p.Count {
		p.faulty = true
		return
	}
	if p.ahead == nil {
		p.ahead = map[int][]byte{}
	}
	n := int(little.Uint16(body))
	p.ahead[n], p.AheadBytes = append(p.ahead[n], body[2:]...), p.AheadBytes+len(body)
}

// Reset drops what was sent ahead.
func (p *Parameters) Reset() { p.ahead, p.AheadBytes, p.faulty = nil, 0, false }

// Read takes what follows the statement's id in COM_STMT_EXECUTE. Each value has its type, and the text that MySQL prints for it.
func (p *Parameters) Read(body []byte) (values []sqltypes.Value, wantsCursor bool, err error) {
	defer p.Reset()
	const cursorFlags, unsignedFlag = 0x07, 0x80
	r := &reader{rest: body, failed: p.faulty}
	wantsCursor = r.number(1)&cursorFlags != 0
	r.take(4) // the number of iterations, which is always 1
	var nulls []byte
	if p.Count > 0 {
		if nulls = r.take((p.Count + 7) / 8); r.number(1) != 0 {
			p.types = bytes.Clone(r.take(2 * p.Count))
		}
	}
	for i := 0; i < p.Count && !r.failed; i++ {
		if text, ok := p.ahead[i]; ok {
			values = append(values, sqltypes.MakeTrusted(p.stringType(i), text))
		} else if nulls[i/8]&(1<<(i%8)) != 0 {
			values = append(values, sqltypes.NULL)
		} else if r.failed = p.types == nil; !r.failed {
			typ, err := sqltypes.MySQLToType(int64(p.types[2*i]), 0)
			r.failed = err != nil
			values = append(values, r.value(typ, p.stringType(i), p.types[2*i+1]&unsignedFlag != 0))
		}
	}
	if r.failed {
		return nil, false, ErrWrongArguments
	}
	return values, wantsCursor, nil
}

// stringType tells the BLOBs, whose bytes are in no character set, from text.
func (p *Parameters) stringType(i int) query.Type {
	if p.types != nil && p.types[2*i] >= mysql.TypeTinyBlob && p.types[2*i] <= mysql.TypeBlob {
		return sqltypes.Blob
	}
	return sqltypes.VarChar
}

// reader gives zeros once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) take(n int) (taken []byte) {
	if r.failed = r.failed || n < 0 || n > len(r.rest); !r.failed {
		taken, r.rest = r.rest[:n:n], r.rest[n:]
	}
	return taken
}

func (r *reader) number(size int) uint64 {
	var padded [8]byte
	copy(padded[:], r.take(size))
	return little.Uint64(padded[:])
}

func (r *reader) text() []byte {
	length := r.number(1)
	switch length {
	case 0xFC:
		length = r.number(2)
	case 0xFD:
		length = r.number(3)
	case 0xFE:
		length = r.number(8)
	}
	return r.take(int(length))
}

// timeFields reads a date or time, which may leave out the zeros at its end.
func (r *reader) timeFields(lengths ...int) *reader {
	given := r.text()
	r.failed = r.failed || !slices.Contains(lengths, len(given))
	return &reader{rest: given}
}

func (r *reader) value(typ, asString query.Type, unsigned bool) sqltypes.Value {
	switch size := integerBytes[typ]; {
	case typ == sqltypes.Null:
		return sqltypes.NULL
	case size > 0 && unsigned:
		return sqltypes.NewUint64(r.number(size))
	case size > 0:
		spare := 64 - 8*size
		return sqltypes.NewInt64(int64(r.number(size)<<spare) >> spare)
	case typ == sqltypes.Float32:
		return r.double(float64(math.Float32frombits(uint32(r.number(4)))))
	case typ == sqltypes.Float64:
		return r.double(math.Float64frombits(r.number(8)))
	case typ == sqltypes.Decimal:
		return sqltypes.MakeTrusted(typ, r.text())
	case typ == sqltypes.Time:
		f := r.timeFields(0, 8, 12)
		var sign []byte
		if f.number(1) != 0 {
			sign = []byte("-")
		}
		return sqltypes.MakeTrusted(typ, f.appendClock(sign, 24*f.number(4)))
	case typ == sqltypes.Date || typ == sqltypes.Datetime || typ == sqltypes.Timestamp:
		f := r.timeFields(0, 4, 7, 11)
		day := fmt.Appendf(nil, "%04d-%02d-%02d", f.number(2), f.number(1), f.number(1))
		if typ == sqltypes.Date {
			return sqltypes.MakeTrusted(typ, day)
		}
		return sqltypes.MakeTrusted(sqltypes.Datetime, f.appendClock(append(day, ' '), 0))
	default:
		return sqltypes.MakeTrusted(asString, r.text())
	}
}

func (r *reader) double(n float64) sqltypes.Value {
	r.failed = r.failed || math.IsNaN(n) || math.IsInf(n, 0)
	return sqltypes.MakeTrusted(sqltypes.Float64, strconv.AppendFloat(nil, n, 'e', -1, 64))
}

func (r *reader) appendClock(to []byte, moreHours uint64) []byte {
	to = fmt.Appendf(to, "%02d:%02d:%02d", moreHours+r.number(1), r.number(1), r.number(1))
	if micros := r.number(4); micros > 0 {
		to = fmt.Appendf(to, ".%06d", micros)
	}
	return to
}
