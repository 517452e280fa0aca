package export

import (
	"bytes"
	"encoding/hex"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// textEncoder writes CSV or JSON Lines.
type textEncoder struct {
	table *schema.Table
	out   io.Writer
	// compressor is out, unless it is nil.
	compressor io.WriteCloser
	// members has, for JSON Lines, what comes before each visible column's value.
	members        [][]byte
	lines, scratch []byte
}

func newTextEncoder(out io.Writer, table *schema.Table, spec Spec) (e *textEncoder, err error) {
	e = &textEncoder{table: table, out: out}
	switch spec.Compression {
	case "gzip":
		e.compressor = gzip.NewWriter(out)
	case "zstd":
		e.compressor, err = zstd.NewWriter(out, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	}
	if e.compressor != nil {
		e.out = e.compressor
	}
	for _, position := range table.Visible {
		name := table.Columns[position].Name
		if spec.Format == format.JSONLines {
			e.members = append(e.members, append(appendJSONString(nil, []byte(name)), ':'))
		} else {
			e.lines = append(appendCSVString(e.lines, []byte(name)), ',')
		}
	}
	if len(e.lines) > 0 {
		e.lines[len(e.lines)-1] = '\n'
	}
	return e, err
}

func (e *textEncoder) add(vectors []codec.Vector, n int, sparse bool) error {
	for row := range n {
		start := len(e.lines)
		if e.members == nil {
			e.addCSV(vectors, row)
		} else if err := e.addJSON(vectors, row, sparse); err != nil {
			return err
		}
		if len(e.lines)-start > format.MaxRecordSize {
			return longLineError{row}
		}
	}
	if len(e.lines) < 64<<10 {
		return nil
	}
	return e.flush()
}

func (e *textEncoder) flush() error {
	_, err := e.out.Write(e.lines)
	e.lines = e.lines[:0]
	return err
}

func (e *textEncoder) Close() error {
	if err := e.flush(); err != nil || e.compressor == nil {
		return err
	}
	return e.compressor.Close()
}

// addCSV writes a NULL as nothing, and so an empty string in quotes.
func (e *textEncoder) addCSV(vectors []codec.Vector, row int) {
	line := e.lines
	for i, position := range e.table.Visible {
		value := vectors[i].Value(row)
		switch t, v := &e.table.Columns[position].Type, &value; {
		case v.Null:
		case t.Kind == schema.Text || t.Kind == schema.JSON:
			line = appendCSVString(line, v.Bytes)
		case t.Kind == schema.Enum:
			e.scratch = appendValue(e.scratch[:0], t, v)
			line = appendCSVString(line, e.scratch)
		default:
			line = appendValue(line, t, v)
		}
		line = append(line, ',')
	}
	line[len(line)-1] = '\n'
	e.lines = line
}

func (e *textEncoder) addJSON(vectors []codec.Vector, row int, sparse bool) error {
	e.lines = append(e.lines, '{')
	line := e.lines
	for i, position := range e.table.Visible {
		if sparse && vectors[i].IsNull(row) {
			continue
		}
		line = append(line, e.members[i]...)
		value := vectors[i].Value(row)
		switch t, v := &e.table.Columns[position].Type, &value; {
		case v.Null:
			line = append(line, "null"...)
		case t.Kind == schema.JSON && string(v.Bytes) == "null":
			return fault.AboutStored(fault.New(fault.BadInput, "column %s holds JSON's null, which JSON Lines cannot tell from NULL: "+
				"export csv or parquet", e.table.Columns[position].Name))
		case t.Kind == schema.Int, t.Kind == schema.Decimal, t.Kind == schema.Float, t.Kind == schema.JSON, t.Kind == schema.Year && v.Int != 0:
			line = appendValue(line, t, v)
		case t.Kind == schema.Text:
			line = appendJSONString(line, v.Bytes)
		default:
			e.scratch = appendValue(e.scratch[:0], t, v)
			line = appendJSONString(line, e.scratch)
		}
		line = append(line, ',')
	}
	line[len(line)-1] = '}'
	line = append(line, '\n')
	e.lines = line
	return nil
}

// plain marks the bytes that no reader of CSV takes for anything but text.
var plain = func() (table [256]bool) {
	for _, b := range []byte("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_./") {
		table[b] = true
	}
	return table
}()

func appendCSVString(dst, text []byte) []byte {
	bare := len(text) > 0 && !format.MayMarkNull(text)
	for _, b := range text {
		bare = bare && plain[b]
	}
	if bare {
		return append(dst, text...)
	}
	dst = append(dst, '"')
	for more := true; more; {
		var before []byte
		before, text, more = bytes.Cut(text, []byte{'"'})
		dst = append(dst, before...)
		if more {
			dst = append(dst, `""`...)
		}
	}
	return append(dst, '"')
}

func appendJSONString(dst, text []byte) []byte {
	dst, _ = jsontext.AppendQuote(dst, text) // stored text is valid UTF-8
	return dst
}

// appendValue spells a value that is not NULL so that it reads back as the same in any session.
func appendValue(dst []byte, t *schema.Type, v *codec.Value) []byte {
	switch t.Kind {
	case schema.Int:
		if t.Unsigned {
			return strconv.AppendUint(dst, uint64(v.Int), 10)
		}
		return strconv.AppendInt(dst, v.Int, 10)
	case schema.Decimal:
		return appendDecimal(dst, v, t.Scale)
	case schema.Float:
		return appendFloat(dst, v.Float(), t.Bits)
	case schema.Text, schema.JSON:
		return append(dst, v.Bytes...)
	case schema.Binary:
		return hex.AppendEncode(append(dst, `\x`...), v.Bytes)
	case schema.Date:
		return appendInstant(dst, v.Int*codec.SecondsPerDay*1e6)[:len(dst)+len(time.DateOnly)]
	case schema.DateTime:
		return appendInstant(dst, v.Int)
	case schema.Timestamp:
		return append(appendInstant(dst, v.Int), "+00:00"...)
	case schema.Year:
		if v.Int == 0 {
			return append(dst, "0000"...) // 0 would be 2000
		}
	case schema.Enum:
		if v.Int == 0 { // what IGNORE stores for a wrong label
			return dst
		}
	default:
	}
	return append(dst, codec.Format(*t, *v)...)
}

// appendInstant goes by way of RFC 3339, for which the library has a fast path.
func appendInstant(dst []byte, micros int64) []byte {
	text := time.UnixMicro(micros).UTC().AppendFormat(dst, time.RFC3339Nano)
	text[len(dst)+len(time.DateOnly)] = ' '
	return text[:len(text)-len("Z")]
}

func appendDecimal(dst []byte, v *codec.Value, scale int) []byte {
	var room [24]byte
	digits := strconv.AppendInt(room[:0], v.Int, 10)
	if len(v.Bytes) > 0 {
		digits = v.Scaled().Append(nil, 10)
	}
	if digits[0] == '-' {
		dst, digits = append(dst, '-'), digits[1:]
	}
	whole := max(len(digits)-scale, 0)
	dst = append(dst, digits[:whole]...)
	if whole == 0 {
		dst = append(dst, '0')
	}
	if scale > 0 {
		dst = append(dst, '.')
	}
	for range scale - len(digits) {
		dst = append(dst, '0')
	}
	return append(dst, digits[whole:]...)
}

// appendFloat gives a FLOAT more digits if the fewest would not survive being read as a double first, as SQL does.
func appendFloat(dst []byte, f float64, bits int) []byte {
	text := strconv.AppendFloat(dst, f, 'g', -1, bits)
	if bits == 32 {
		read, _ := strconv.ParseFloat(string(text[len(dst):]), 64) // it is a number
		if float32(read) != float32(f) || math.Abs(read) > math.MaxFloat32 {
			return strconv.AppendFloat(dst, f, 'g', -1, 64)
		}
	}
	return text
}

// Spell appends a value that is not NULL, as the text formats have it before any quoting.
func Spell(dst []byte, t *schema.Type, v *codec.Value) []byte { return appendValue(dst, t, v) }
