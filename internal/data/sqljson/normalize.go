package sqljson

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/go-json-experiment/json/jsontext"
)

// Normalizer gives JSON the text that StoredJSON prints for ParseJSON's document. It builds
// no tree, which takes many times the time and memory. It belongs to one goroutine.
type Normalizer struct {
	in      bytes.Buffer
	decoder jsontext.Decoder
	out     []byte
	// members are those of the objects that are open, and names holds their names.
	members []member
	names   []byte
	scratch []byte
}

// member is where its name lies in names, and all of it in out.
type member struct{ name, nameEnd, start, end uint32 }

// Normalize takes valid UTF-8. Its result is valid until the next call.
func (n *Normalizer) Normalize(text []byte) ([]byte, error) {
	n.in, n.out, n.members, n.names = *bytes.NewBuffer(text), n.out[:0], n.members[:0], n.names[:0]
	n.decoder.Reset(&n.in, jsontext.AllowDuplicateNames(true))
	if err := n.value(); err != nil {
		return nil, InvalidJSON(err)
	}
	if _, err := n.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, InvalidJSON(errors.New("more text follows the document"))
	}
	return n.out, nil
}

func (n *Normalizer) value() error {
	switch n.decoder.PeekKind() {
	case '{':
		return n.object()
	case '[':
		return n.list('[', ']', n.value)
	}
	raw, err := n.decoder.ReadValue()
	switch {
	case err != nil:
	case raw.Kind() == '"':
		n.text(raw)
	case raw.Kind() == '0' && !printsAsWritten(raw):
		err = n.number(raw)
	default:
		n.out = append(n.out, raw...)
	}
	return err
}

func (n *Normalizer) list(open, end jsontext.Kind, item func() error) error {
	_, err := n.decoder.ReadToken()
	n.out = append(n.out, byte(open))
	for first := true; err == nil && n.decoder.PeekKind() != end; first = false {
		if !first {
			n.out = append(n.out, ", "...)
		}
		err = item()
	}
	if n.out = append(n.out, byte(end)); err == nil {
		_, err = n.decoder.ReadToken()
	}
	return err
}

// text writes a string with the fewest escapes, and returns what it stands for.
func (n *Normalizer) text(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		n.out = append(n.out, quoted...)
		return quoted[1 : len(quoted)-1]
	}
	n.scratch, _ = jsontext.AppendUnquote(n.scratch[:0], quoted) // the decoder has checked it
	n.out, _ = jsontext.AppendQuote(n.out, n.scratch)
	return n.scratch
}

// printsAsWritten is true of a number with no digit to spare, and no more than a float64 keeps.
func printsAsWritten(number []byte) bool {
	const keptDigits = 15
	spareZero := number[len(number)-1] == '0' && bytes.IndexByte(number, '.') >= 0 || string(number) == "-0"
	return len(number) <= keptDigits && !spareZero && !bytes.ContainsAny(number, "eE")
}

func (n *Normalizer) number(raw []byte) error {
	value, err := readNumber(json.Number(raw))
	if err != nil {
		return err
	}
	printed, err := Stored(context.Background(), types.JSONDocument{Val: value})
	n.out = append(n.out, printed...)
	return err
}

// object writes the members as they come, and then again in MySQL's order. Of those with one name the last stays.
func (n *Normalizer) object() error {
	outer, outerNames, start := len(n.members), len(n.names), len(n.out)
	if err := n.list('{', '}', n.member); err != nil {
		return err
	}
	members := n.members[outer:]
	slices.SortFunc(members, func(a, b member) int { return cmp.Or(n.compareNames(a, b), cmp.Compare(b.start, a.start)) })
	n.scratch = n.scratch[:0]
	for i, m := range members {
		if i > 0 && n.compareNames(m, members[i-1]) == 0 {
			continue
		} else if i > 0 {
			n.scratch = append(n.scratch, ", "...)
		}
		n.scratch = append(n.scratch, n.out[m.start:m.end]...)
	}
	n.out, n.members, n.names = append(append(n.out[:start+1], n.scratch...), '}'), n.members[:outer], n.names[:outerNames]
	return nil
}

func (n *Normalizer) member() error {
	quoted, err := n.decoder.ReadValue()
	if err != nil {
		return err
	}
	m := member{name: uint32(len(n.names)), start: uint32(len(n.out))}
	n.names = append(n.names, n.text(quoted)...)
	m.nameEnd, n.out = uint32(len(n.names)), append(n.out, ": "...)
	err = n.value()
	m.end = uint32(len(n.out))
	n.members = append(n.members, m)
	return err
}

func (n *Normalizer) compareNames(a, b member) int {
	if order := cmp.Compare(a.nameEnd-a.name, b.nameEnd-b.name); order != 0 {
		return order
	}
	return bytes.Compare(n.names[a.name:a.nameEnd], n.names[b.name:b.nameEnd])
}
