package avro

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/twmb/avro"

	"bulkhead/internal/bulk/format/spell"
	"bulkhead/internal/data/schema"
)

// Class is what a value's text is.
type Class uint8

// The classes. Numbers and booleans are Bare, since JSON has them without quotes. Times and documents are Typed too.
const (
	Null Class = iota
	Bytes
	Typed
	Bare
)

// reading appends the next value's text.
type reading func(dst []byte) ([]byte, Class)

// Records reads those of files with one Header, a field at a time.
type Records struct {
	// MaxNesting and MaxSize bound the JSON of a nested value.
	MaxNesting, MaxSize int

	in       input
	isJulian bool
	schema   *Schema
	// nested has a reading of each type as JSON, so that a recursive one has an end.
	nested map[nestedType]*reading
	fields []reading
	depth  int
}

type nestedType struct {
	node *avro.SchemaNode
	// isDropped values are not judged.
	isDropped bool
}

// Open returns the names of the fields.
func (r *Records) Open(h *Header, schema *Schema) (names []string, _ error) {
	r.schema = schema
	if r.schema.Top.Type != "record" || len(r.schema.Top.Fields) == 0 {
		return nil, fmt.Errorf("it holds values of the type %s, and only records with fields are rows", r.schema.Top.Type)
	}
	r.isJulian, r.nested = h.isJulian, map[nestedType]*reading{}
	for _, field := range r.schema.Top.Fields {
		names = append(names, field.Name)
	}
	return names, nil
}

// target is where a value goes.
type target struct {
	schema.Type
	inJSON, isDropped bool
}

// Selected is one reading of a field, for a column of a type, or with nil for none.
type Selected struct {
	Field int
	To    *schema.Type
}

// Select takes one or more readings of every field, in their order.
func (r *Records) Select(readings []Selected) {
	r.fields = r.fields[:0]
	for i, selected := range readings {
		own := target{isDropped: selected.To == nil}
		if selected.To != nil {
			own.Type = *selected.To
		}
		read := r.compile(&r.schema.Top.Fields[selected.Field].Type, own)
		if i+1 < len(readings) && readings[i+1].Field == selected.Field {
			read = r.peeking(read)
		}
		r.fields = append(r.fields, read)
	}
}

func (r *Records) peeking(read reading) reading {
	return func(dst []byte) ([]byte, Class) {
		defer func(data []byte) { r.in.data = data }(r.in.data)
		return read(dst)
	}
}

// Start begins a block's records.
func (r *Records) Start(data []byte) { r.in = input{data: data} }

// Field appends the text of the next value, by reading i.
func (r *Records) Field(dst []byte, i int) ([]byte, Class, error) {
	dst, class := r.fields[i](dst)
	return dst, class, r.in.err
}

// Finish follows a block's last record.
func (r *Records) Finish() error {
	if len(r.in.data) > 0 {
		return errors.New("a block has bytes after its last record")
	}
	return nil
}

func (r *Records) compile(n *avro.SchemaNode, to target) reading {
	in, exact := &r.in, spell.Exactly(to.Type)
	switch n = r.schema.Definition(n); n.Type {
	case "null":
		return func(dst []byte) ([]byte, Class) { return dst, Null }
	case "boolean":
		return r.boolean(to)
	case "int", "long":
		return r.integer(n, to)
	case "float":
		return func(dst []byte) ([]byte, Class) {
			var bits [4]byte
			copy(bits[:], in.take(4))
			return spell.Float(dst, float64(math.Float32frombits(binary.LittleEndian.Uint32(bits[:]))), 32, exact), Bare
		}
	case "double":
		return func(dst []byte) ([]byte, Class) {
			var bits [8]byte
			copy(bits[:], in.take(8))
			return spell.Float(dst, math.Float64frombits(binary.LittleEndian.Uint64(bits[:])), 64, exact), Bare
		}
	case "string", "bytes", "fixed":
		return r.bytes(n, to)
	case "enum":
		return func(dst []byte) ([]byte, Class) {
			if at := in.choice(len(n.Symbols)); in.err == nil {
				dst = append(dst, n.Symbols[at]...)
			}
			return dst, Bytes
		}
	case "union":
		var branches []reading
		for i := range n.Branches {
			branches = append(branches, r.compile(&n.Branches[i], to))
		}
		return func(dst []byte) ([]byte, Class) {
			if at := in.choice(len(branches)); in.err == nil {
				return branches[at](dst)
			}
			return dst, Null
		}
	case "record", "error", "array", "map":
		return r.document(n, to)
	}
	return r.refusal("its schema lacks the type " + n.Type)
}

func (in *input) choice(among int) int64 {
	at := in.long()
	if at < 0 || at >= int64(among) {
		in.fail(errors.New("an enum or a union has a choice that its schema lacks"))
	}
	return at
}

func (r *Records) refusal(cause string) reading {
	return func(dst []byte) ([]byte, Class) {
		r.in.fail(errors.New(cause))
		return dst, Null
	}
}

func (r *Records) boolean(to target) reading {
	words := []string{"0", "1"}
	if to.inJSON || to.Kind == schema.Enum { // there 1 would be a position
		words = []string{"false", "true"}
	}
	return func(dst []byte) ([]byte, Class) {
		if b := r.in.take(1); len(b) == 1 && b[0] <= 1 {
			return append(dst, words[b[0]]...), Bare
		}
		r.in.fail(errors.New("a boolean is neither 0 nor 1"))
		return dst, Null
	}
}

var ticksPerSecond = map[string]int64{"millis": 1e3, "micros": 1e6, "nanos": 1e9}

// julianUntil is the time from which the old writers' calendar and zones are the usual ones.
var julianUntil = time.Date(1900, 1, 1, 0, 0, 0, 0, time.UTC).Unix()

func (r *Records) integer(n *avro.SchemaNode, to target) reading {
	in, kind, isLocal := &r.in, n.LogicalType, strings.HasPrefix(n.LogicalType, "local-")
	kind, unit, _ := strings.Cut(strings.TrimPrefix(kind, "local-"), "-")
	perSecond := ticksPerSecond[unit]
	checkCalendar := func(seconds int64) {
		if r.isJulian && seconds < julianUntil && !to.isDropped {
			in.fail(errors.New("its writer keeps dates before 1900 in the Julian calendar, which can't be read from Avro"))
		}
	}
	switch {
	case kind == "date":
		return func(dst []byte) ([]byte, Class) {
			day := int64(int32(in.long()))
			checkCalendar(day * spell.SecondsPerDay)
			return spell.Day(dst, day), Typed
		}
	case kind == "time" && perSecond > 0 && !to.isDropped:
		fail := in.fail
		return func(dst []byte) ([]byte, Class) { return spell.TimeOfDay(dst, in.long(), perSecond, fail), Typed }
	case kind == "timestamp" && perSecond > 0:
		isInstant := !isLocal && n.Props["adjust-to-utc"] != false // which is how Iceberg's writers mark a clock time
		return func(dst []byte) ([]byte, Class) {
			ticks := in.long()
			checkCalendar(ticks / perSecond)
			return spell.Timestamp(dst, spell.Ticks(ticks, perSecond), isInstant), Typed
		}
	}
	return func(dst []byte) ([]byte, Class) { return strconv.AppendInt(dst, in.long(), 10), Bare }
}

func (r *Records) bytes(n *avro.SchemaNode, to target) reading {
	next := r.in.bytes
	if n.Type == "fixed" {
		next = func() []byte { return r.in.take(int64(n.Size)) }
	}
	switch {
	case to.isDropped:
		return func(dst []byte) ([]byte, Class) { next(); return dst, Null }
	case n.LogicalType == "decimal" && n.Type != "string" && n.Precision > 0 && n.Scale >= 0 && n.Scale <= spell.MaxDecimalDigits:
		decimal := spell.Decimal(n.Scale, r.in.fail)
		return func(dst []byte) ([]byte, Class) { return decimal(dst, next()), Bare }
	case n.LogicalType == "decimal" || n.LogicalType == "big-decimal" || n.LogicalType == "duration":
		return r.refusal("this Avro " + n.LogicalType + " can't be read: write it as a number or as text")
	case n.LogicalType == "uuid" && n.Size == 16 && spell.UUIDAsText(to.Type):
		return func(dst []byte) ([]byte, Class) {
			var id [16]byte
			copy(id[:], next())
			return spell.UUID(dst, id[:]), Bytes
		}
	}
	class := Bytes
	if to.Kind == schema.JSON { // its numbers are judged as those of JSON Lines are
		class = Typed
	}
	return func(dst []byte) ([]byte, Class) { return append(dst, next()...), class }
}

// document reads a record, an array or a map as JSON.
func (r *Records) document(n *avro.SchemaNode, to target) reading {
	key := nestedType{n, to.isDropped}
	body := r.nested[key]
	if body == nil {
		body = new(reading)
		r.nested[key] = body
		*body = r.members(n, target{inJSON: true, isDropped: to.isDropped})
	}
	return func(dst []byte) ([]byte, Class) {
		if r.depth == r.MaxNesting {
			r.in.fail(fmt.Errorf("a value is nested more than %d deep", r.MaxNesting))
		}
		if r.in.err == nil {
			r.depth++
			dst, _ = (*body)(dst)
			r.depth--
		}
		if to.inJSON {
			return dst, Bare
		}
		return dst, Typed
	}
}

func (r *Records) members(n *avro.SchemaNode, to target) reading {
	in := &r.in
	switch n.Type {
	case "array":
		item := r.compile(n.Items, to)
		return func(dst []byte) ([]byte, Class) {
			dst = append(dst, '[')
			in.items(func() { dst = append(r.member(dst, item), ',') })
			return closed(dst, ']'), Typed
		}
	case "map":
		key, value := r.bytes(&avro.SchemaNode{Type: "string"}, to), r.compile(n.Values, to)
		return func(dst []byte) ([]byte, Class) {
			dst = append(dst, '{')
			in.items(func() { dst = append(r.member(append(r.member(dst, key), ':'), value), ',') })
			return closed(dst, '}'), Typed
		}
	}
	names, fields := make([][]byte, len(n.Fields)), make([]reading, len(n.Fields))
	for i := range n.Fields {
		names[i], _ = jsontext.AppendQuote(nil, n.Fields[i].Name) // it was read from JSON
		fields[i] = r.compile(&n.Fields[i].Type, to)
	}
	return func(dst []byte) ([]byte, Class) {
		dst = append(dst, '{')
		for i := 0; i < len(fields) && in.err == nil; i++ {
			dst = append(r.member(append(append(dst, names[i]...), ':'), fields[i]), ',')
		}
		return closed(dst, '}'), Typed
	}
}

func closed(dst []byte, bracket byte) []byte {
	return append(bytes.TrimSuffix(dst, []byte{','}), bracket)
}

func (r *Records) member(dst []byte, read reading) []byte {
	start := len(dst)
	dst, class := read(dst)
	switch {
	case len(dst) > r.MaxSize:
		r.in.fail(errors.New("the row is too long as JSON"))
	case class == Null:
		return append(dst, "null"...)
	case class == Bare:
	case !utf8.Valid(dst[start:]):
		r.in.fail(errors.New("a nested value holds bytes that are not UTF-8, which JSON can't hold"))
	default:
		dst, _ = jsontext.AppendQuote(dst[:start], string(dst[start:])) // it is valid
	}
	return dst
}
