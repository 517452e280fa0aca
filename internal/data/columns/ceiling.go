package columns

import (
	"bytes"
	"slices"
)

// Ceiling returns a key above all those within the bounds that lie from lo up to hi. It knows one only if that span
// fixes the keys' first fields and the next is numeric, as with one customer's rows by time. Otherwise it returns nil.
func (b *Bounds) Ceiling(lo, hi []byte) []byte {
	text, fixed := append(slices.Clip(lo), make([]byte, 2*Slack)...), 0
	for i, field := range b.KeyLayout {
		if !Numeric(field) && field != Collated { // 0.3 took collated fields for terminated ones, and cut them short
			return nil
		}
		rest := []Cell{{uint32(fixed), uint32(len(lo) - fixed + Slack)}}
		end := fixed + int(cut(field, text, make([]Cell, 1), rest))
		if end <= len(lo) && hi != nil && bytes.Compare(hi, pastPrefix(lo[:end])) <= 0 {
			fixed = end
			continue
		}
		known := intervalAt(b.Key, i)
		if fixed == 0 || !Numeric(field) || known.Most == Everything.Most || known == Nothing {
			return nil
		}
		most := Column{Field: field, Numbers: []int64{known.Most}}
		return pastPrefix(most.AppendField(bytes.Clone(lo[:fixed]), 0))
	}
	return nil
}

// pastPrefix returns the first key after all that begin with a prefix, or nil if there is none.
func pastPrefix(prefix []byte) []byte {
	for i, c := range slices.Backward(prefix) {
		if c < 0xFF {
			return append(bytes.Clone(prefix[:i]), c+1)
		}
	}
	return nil
}
