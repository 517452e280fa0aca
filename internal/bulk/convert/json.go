package convert

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqljson"
)

// doubleDigits is how many digits a double always keeps.
const doubleDigits = 15

// longestDouble is more than any double takes, written out in full.
const longestDouble = 2048

// document is JSON, which is stored in MySQL's normal form.
type document struct {
	sqljson.Normalizer
	exact, stored bool
	// long holds the numbers of the last document that may have more than doubleDigits.
	long [][]byte
}

func (d *document) parse(v *codec.Value, field *format.Field) (err error) {
	if !utf8.Valid(field.Text) {
		return errNotUTF8
	}
	if d.survey(field.Text) > format.MaxNesting {
		return fmt.Errorf("is nested more than %d levels deep", format.MaxNesting)
	}
	if v.Bytes, err = d.Normalize(field.Text); err != nil {
		return fmt.Errorf("is not valid JSON: %.200s", err.Error())
	}
	if d.stored {
		return keepDecimals(v, field.Text)
	}
	for _, number := range d.long {
		if d.exact && field.Typed && losesDigits(string(number), field.UTF8) {
			return fmt.Errorf("holds the number %.80s, whose digits a JSON column would round: write it as a string, or import into a TEXT column", number)
		}
	}
	return nil
}

// keepDecimals reads a document that was stored once again, if its normal form has made doubles of some decimals.
func keepDecimals(v *codec.Value, text []byte) error {
	if bytes.Equal(v.Bytes, text) {
		return nil
	}
	if err := sqljson.CheckDocument(text); err != nil {
		return err
	}
	parsed, err := sqljson.ParseStored(text)
	if err == nil {
		v.Bytes, err = sqljson.Stored(context.Background(), parsed)
	}
	return err
}

// survey returns a document's depth, and notes its long numbers.
func (d *document) survey(json []byte) (deepest int) {
	d.long = d.long[:0]
	depth, inString := 0, false
	for i := 0; i < len(json); i++ {
		switch c := json[i]; {
		case c == '\\':
			i++
		case c == '"':
			inString = !inString
		case inString:
		case c == '[' || c == '{':
			depth++
			deepest = max(deepest, depth)
		case c == ']' || c == '}':
			depth--
		case c == '-' || isDigit(c):
			length := len(json[i:]) - len(bytes.TrimLeft(json[i:], "0123456789.eE+-"))
			if length > doubleDigits {
				d.long = append(d.long, json[i:i+length])
			}
			i += length - 1
		}
	}
	return deepest
}

// losesDigits reports whether a number is neither a 64-bit integer nor a double. Programs
// that write text may spell a double with digits to spare, as in 0.10000000000000001.
func losesDigits(number string, fromText bool) bool {
	if len(number) > longestDouble { // parsing it would take time by the square of its length
		return true
	}
	if _, err := strconv.ParseInt(number, 10, 64); err == nil {
		return false
	} else if _, err := strconv.ParseUint(number, 10, 64); err == nil {
		return false
	}
	exact, _, err := apd.NewFromString(number)
	if err != nil {
		return true
	}
	double, _ := strconv.ParseFloat(number, 64) // Normalize has refused what overflows
	spells := func(decimals int) bool {
		printed, _, err := apd.NewFromString(strconv.FormatFloat(double, 'e', decimals, 64))
		return err == nil && printed.Cmp(exact) == 0
	}
	return !spells(-1) && (!fromText || !spells(int(exact.NumDigits())-1))
}
