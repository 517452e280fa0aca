package kernel

import (
	"bytes"
	"strconv"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
)

// longestText is the most that a kernel builds. The engine has the limits on longer results.
const longestText = 64 << 10

// textFunction returns the body of a function that gives text, or nil.
func (k *Kernel) textFunction(name string, args []*Kernel) body {
	a := args[0]
	switch {
	case name == "text" && types.IsInteger(a.typ):
		return func() bool { return k.built(strconv.AppendInt(k.buffer[:0], a.Digits, 10)) }
	case name == "concat" && allHave(args, Text):
		return func() bool { return k.concat(args) }
	case have(args, Text):
		return map[string]body{
			"upper": func() bool { return k.swapCase(a.Text, 'a') },
			"lower": func() bool { return k.swapCase(a.Text, 'A') },
			"ltrim": func() bool { k.Text = bytes.TrimLeft(a.Text, " "); return true },
			"rtrim": func() bool { k.Text = bytes.TrimRight(a.Text, " "); return true },
		}[name]
	case name == "trim(both %[2]s from %[1]s)" && have(args, Text, Text):
		return func() bool { k.Text = bytes.Trim(a.Text, " "); return string(args[1].Text) == " " }
	case name == "replace" && have(args, Text, Text, Text):
		return func() bool { return k.replace(a.Text, args[1].Text, args[2].Text) }
	case name == "substring" && have(args, Text, Exact, Exact):
		return func() bool { return k.cut(a.Text, args[1].Digits-1, args[2].Digits) }
	case name == "lpad" && have(args, Text, Exact, Text):
		return func() bool { return k.padLeft(a.Text, args[1].Digits, args[2].Text) }
	case have(args, Text, Exact):
		n := args[1]
		return map[string]body{
			"left":      func() bool { return k.cut(a.Text, 0, n.Digits) },
			"right":     func() bool { return k.cut(a.Text, max(int64(len(a.Text))-n.Digits, 0), n.Digits) },
			"substring": func() bool { return k.cut(a.Text, n.Digits-1, int64(len(a.Text))) },
		}[name]
	}
	return nil
}

// collate makes k the key of a text, unless that is nil.
func (k *Kernel) collate(text *Kernel, collation string) {
	if text == nil || text.Kind != Text {
		return
	}
	// A constant, or a run of one value, is collated once.
	var last []byte
	k.Kind = Key
	k.apply(func() bool {
		if k.Text == nil || !bytes.Equal(text.Text, last) {
			k.Text, last = codec.OrderKey(collation, text.Text), append(last[:0], text.Text...)
		}
		return true
	}, []*Kernel{text})
}

// built takes text that was appended to the buffer.
func (k *Kernel) built(text []byte) bool {
	k.Text, k.buffer = text, text
	return true
}

func (k *Kernel) concat(args []*Kernel) bool {
	text := k.buffer[:0]
	for _, arg := range args {
		if len(text)+len(arg.Text) > longestText {
			return false
		}
		text = append(text, arg.Text...)
	}
	return k.built(text)
}

func isShortASCII(text []byte) bool {
	var all byte
	for _, c := range text {
		all |= c
	}
	return all < utf8.RuneSelf && len(text) <= longestText
}

// swapCase changes the 26 letters from first on.
func (k *Kernel) swapCase(text []byte, first byte) bool {
	if !isShortASCII(text) {
		return false
	}
	swapped := append(k.buffer[:0], text...)
	for i, c := range swapped {
		if c-first < 26 {
			swapped[i] = c ^ ('a' - 'A')
		}
	}
	return k.built(swapped)
}

func (k *Kernel) cut(text []byte, skipped, length int64) bool {
	if skipped < 0 || length < 0 || !isShortASCII(text) {
		return false
	}
	text = text[min(skipped, int64(len(text))):]
	k.Text = text[:min(length, int64(len(text)))]
	return true
}

func (k *Kernel) padLeft(text []byte, length int64, filler []byte) bool {
	if length < int64(len(text)) || length > longestText || len(filler) != 1 || !isShortASCII(text) {
		return false
	}
	padded := k.buffer[:0]
	for range int(length) - len(text) {
		padded = append(padded, filler[0])
	}
	return k.built(append(padded, text...))
}

func (k *Kernel) replace(text, old, with []byte) bool {
	if len(old) == 0 || len(text)*max(len(with), 1) > longestText {
		return false
	}
	for replaced := k.buffer[:0]; ; {
		before, after, found := bytes.Cut(text, old)
		if replaced = append(replaced, before...); !found {
			return k.built(replaced)
		}
		replaced, text = append(replaced, with...), after
	}
}
