// Package sqljson parses, orders and stores JSON documents as MySQL does, and follows paths in them.
package sqljson

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/go-json-experiment/json/jsontext"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
)

// Parse reads a document as MySQL does. The engine's own parser reads every
// number as a float, which changes integers above 2^53.
func Parse(text []byte) (types.JSONDocument, error) {
	if err := CheckDocument(text); err != nil {
		return types.JSONDocument{}, err
	}
	return parseJSON(text, readNumber)
}

// ParseStored reads what was printed from a document. A number that no DOUBLE prints as was a DECIMAL, and keeps its digits.
func ParseStored(text []byte) (types.JSONDocument, error) {
	return parseJSON(text, func(number json.Number) (any, error) {
		value, err := readNumber(number)
		_, isWhole := value.(*apd.Decimal)
		if f, ok := value.(float64); (isWhole || ok && strconv.FormatFloat(f, 'f', -1, 64) != number.String()) && !strings.ContainsAny(number.String(), "eE") {
			value, _, err = apd.NewFromString(number.String())
		}
		return value, err
	})
}

func parseJSON(text []byte, read func(json.Number) (any, error)) (document types.JSONDocument, err error) {
	// Package json would replace half of a surrogate pair, and bytes that are not UTF-8.
	if !jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true)) {
		return document, InvalidJSON(cmp.Or(json.Unmarshal(text, new(any)), errors.New("a string is not valid Unicode")))
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err = decoder.Decode(&document.Val); err == nil {
		document.Val, err = readNumbers(document.Val, read)
	}
	if err != nil {
		return document, InvalidJSON(err)
	}
	return document, nil
}

func InvalidJSON(cause error) error {
	return fault.New(fault.BadInput, "Invalid JSON text: %w", cause).WithCode(mysql.ERInvalidJSONText)
}

// readNumber makes a float64, which the engine's functions expect, unless that would change an integer or print 1.0 as 1.
func readNumber(v json.Number) (any, error) {
	if i, err := v.Int64(); err == nil && (i >= LongNumber || i <= -LongNumber) {
		return i, nil
	}
	if u, err := strconv.ParseUint(v.String(), 10, 64); err == nil && u >= LongNumber {
		return u, nil
	}
	f, err := v.Float64()
	if err == nil && strings.ContainsAny(v.String(), ".eE") {
		return Double(f), nil
	}
	return f, err
}

func readNumbers(v any, read func(json.Number) (any, error)) (_ any, err error) {
	switch v := v.(type) {
	case json.Number:
		return read(v)
	case []any:
		for i := range v {
			if v[i], err = readNumbers(v[i], read); err != nil {
				return nil, err
			}
		}
	case map[string]any:
		for key := range v {
			if v[key], err = readNumbers(v[key], read); err != nil {
				return nil, err
			}
		}
	}
	return v, nil
}

const (
	// ExactFloats is the integer up to which a float64 holds them all.
	ExactFloats = 1 << 53
	// LongNumber is where a whole DOUBLE begins to print with an exponent. In a document, a whole float64 below it is an integer.
	LongNumber = 1e15
	// MaxDepth is how deep MySQL lets arrays and objects nest.
	MaxDepth = 100
)

// Double makes a DECIMAL with one place of a short whole DOUBLE, so that it prints as 1.0.
func Double(f float64) any {
	if f != math.Trunc(f) || math.Abs(f) >= LongNumber {
		return f
	}
	whole := apd.New(int64(f)*10, -1)
	whole.Negative = math.Signbit(f)
	return whole
}

// ValueOf returns the value of a document. NULL and a damaged document count as null.
func ValueOf(document any) (value any) {
	if wrapper, ok := document.(sql.JSONWrapper); ok {
		value, _ = wrapper.ToInterface(context.Background())
	}
	return value
}

func IsScalar(value any) bool {
	switch value.(type) {
	case []any, map[string]any:
		return false
	default:
		return true
	}
}

func DepthOf(value any) (depth int) {
	for _, child := range ChildrenOf(value) {
		depth = max(depth, DepthOf(child))
	}
	return depth + 1
}

// SizeOf is about how long a value's text is.
func SizeOf(value any) int {
	text, _ := value.(string)
	object, _ := value.(map[string]any)
	size := len(text) + len(", ")
	for key := range object {
		size += len(key)
	}
	for _, child := range ChildrenOf(value) {
		size += SizeOf(child)
	}
	return size
}

// EqualDocuments reports whether two values are both JSON, and equal to =.
func EqualDocuments(a, b any) bool {
	_, first := a.(sql.JSONWrapper)
	_, second := b.(sql.JSONWrapper)
	return first && second && OrderKey(ValueOf(a)) == OrderKey(ValueOf(b))
}

func OrderKey(value any) string { return string(AppendJSONOrder(nil, value)) }

func AppendJSONOrder(key []byte, value any) []byte {
	const end, null, negative, zero, positive, text, object, array, boolean = 0, 1, 2, 3, 4, 5, 6, 7, 8
	switch v := value.(type) {
	case nil:
		return append(key, null)
	case bool:
		return append(key, boolean, byte(sqlvalue.Truth(v)))
	case string:
		return append(append(append(key, text), strings.ReplaceAll(v, "\x00", "\x00\xff")...), end, end)
	case []any:
		key = append(key, array)
		for _, cell := range v {
			key = AppendJSONOrder(key, cell)
		}
		return append(key, end)
	case map[string]any:
		key = binary.BigEndian.AppendUint32(append(key, object), uint32(len(v)))
		for _, name := range KeysOf(v) {
			key = AppendJSONOrder(AppendJSONOrder(key, name), v[name])
		}
		return key
	}
	number, _ := new(apd.Decimal).Reduce(sqlvalue.DecimalOf(nil, value))
	if number.IsZero() {
		return append(key, zero)
	}
	size := binary.BigEndian.AppendUint16(nil, uint16(math.MaxInt16+number.NumDigits()+int64(number.Exponent)))
	if size = append(number.Coeff.Append(size, 10), end); !number.Negative {
		return append(append(key, positive), size...)
	}
	key = append(key, negative)
	for _, b := range size {
		key = append(key, ^b)
	}
	return key
}
