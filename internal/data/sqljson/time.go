package sqljson

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/go-json-experiment/json/jsontext"

	"bulkhead/internal/base/compat"
)

// A date or time in a document prints as a string, but has its own type and order. It is stored as a string whose first
// character is escaped, and for a TIMESTAMP its second too. That is still JSON, and the normal form never escapes those.

// Time is such a scalar. To the engine it is a document that holds its text.
type Time struct {
	// Text has six digits after the point, unless it is a date.
	Text        string
	IsTimestamp bool
}

// timesFrom is the first cluster version that stores a Time as such.
const timesFrom compat.Version = 8

// Type is as JSON_TYPE gives it.
func (t Time) Type() string {
	switch {
	case t.IsTimestamp:
		return "TIMESTAMP"
	case strings.Contains(t.Text, " "):
		return "DATETIME"
	case strings.Contains(t.Text, ":"):
		return "TIME"
	}
	return "DATE"
}

// MarshalJSON gives the form that clients see.
func (t Time) MarshalJSON() ([]byte, error) { return []byte(`"` + t.Text + `"`), nil }

// Clone is as in sql.JSONWrapper.
func (t Time) Clone(context.Context) sql.JSONWrapper { return t }

// ToInterface is as in sql.JSONWrapper.
func (t Time) ToInterface(context.Context) (any, error) { return t.Text, nil }

// JsonType is as in types.ComparableJSON.
func (t Time) JsonType(context.Context) (string, error) { return t.Type(), nil } //nolint:revive // the engine's name

// Compare is as in types.ComparableJSON.
func (t Time) Compare(_ context.Context, other any) (int, error) {
	if _, isTime := other.(Time); !isTime {
		if document, is := other.(sql.JSONWrapper); is {
			other = ValueOf(document)
		}
	}
	return strings.Compare(OrderKey(t), OrderKey(other)), nil
}

// Untimed gives a Time's text, and any other scalar as it is.
func Untimed(value any) any {
	if t, ok := value.(Time); ok {
		return t.Text
	}
	return value
}

// appendOrder takes the least rank that follows those of all other values. Texts of one rank have one length.
func (t Time) appendOrder(key []byte, rank byte) []byte {
	const date, negative, time, instant = 0, 1, 2, 3
	switch kind := t.Type(); {
	case kind == "DATE":
		return append(append(key, rank+date), t.Text...)
	case kind != "TIME":
		return append(append(key, rank+instant), t.Text...)
	case t.Text[0] != '-':
		return append(append(key, rank+time), t.Text...)
	}
	key = append(key, rank+negative)
	for _, b := range []byte(t.Text) {
		key = append(key, ^b)
	}
	return key
}

func (t Time) stored() any {
	switch {
	case compat.Active() < timesFrom:
		return t.Text
	case t.IsTimestamp:
		return json.RawMessage(fmt.Sprintf(`"\u%04x\u%04x%s"`, t.Text[0], t.Text[1], t.Text[2:]))
	}
	return json.RawMessage(fmt.Sprintf(`"\u%04x%s"`, t.Text[0], t.Text[1:]))
}

var timeMark = regexp.MustCompile(`"\\u00(3\d|2d)(\\u003\d)?`)

func hasTimes(text []byte) bool { return bytes.Contains(text, []byte(`"\u00`)) && timeMark.Match(text) }

// Shown turns a stored document into the text that clients see. It returns the same bytes if that has no Time.
func Shown(text []byte) []byte {
	if !hasTimes(text) {
		return text
	}
	return timeMark.ReplaceAllFunc(text, func(mark []byte) []byte {
		plain, _ := jsontext.AppendUnquote([]byte(`"`), string(mark)+`"`) // which is a whole string
		return plain
	})
}

// decodeWithTimes is json.Decoder.Decode, which would lose the escapes, for valid stored text.
func decodeWithTimes(d *jsontext.Decoder) (any, error) {
	kind := d.PeekKind()
	if kind == '[' || kind == '{' {
		return decodeChildren(d, kind)
	}
	raw, err := d.ReadValue()
	if err != nil || kind == '0' {
		return json.Number(raw), err
	}
	var value any
	err = json.Unmarshal(raw, &value)
	if mark := timeMark.FindSubmatchIndex(raw); mark != nil && mark[0] == 0 && err == nil {
		value = Time{Text: value.(string), IsTimestamp: mark[4] >= 0}
	}
	return value, err
}

func decodeChildren(d *jsontext.Decoder, kind jsontext.Kind) (any, error) {
	children := []any{}
	_, err := d.ReadToken()
	for err == nil && d.PeekKind() != ']' && d.PeekKind() != '}' {
		var child any
		child, err = decodeWithTimes(d)
		children = append(children, child)
	}
	if err != nil {
		return nil, err
	} else if _, err = d.ReadToken(); kind == '[' {
		return children, err
	}
	members := make(map[string]any, len(children)/2)
	for i := 0; i+1 < len(children); i += 2 {
		members[Untimed(children[i]).(string)] = children[i+1]
	}
	return members, err
}
