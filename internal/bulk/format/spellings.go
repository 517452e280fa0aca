package format

// Any one value of a binary column may look encoded by chance, so a file's first values are judged together.
// They may lie in several tasks, which each report their own. So the verdict is the same however the file is cut.

// judgedValues is how many are judged, not counting NULLs and empty ones.
const judgedValues = 100

// Spelling is a way to write bytes as text. The values are sent between nodes.
type Spelling uint8

// The spellings are bits of a set.
const (
	PrefixedHex Spelling = 1 << iota
	CapitalHex
	InBase64
	PrintedByPython
	InBase64ForURLs
)

// Likeness has the spellings that could have made a value, and those of them without which it would be an odd one.
type Likeness struct{ Fits, Tells Spelling }

// Likenesses are those of a column's first values, in order.
type Likenesses []Likeness

// Settled reports whether no later value can change the verdict.
func (l Likenesses) Settled() bool { return len(l) >= judgedValues || l.together().Fits == 0 }

func (l Likenesses) together() Likeness {
	all := Likeness{Fits: ^Spelling(0)}
	for _, one := range l[:min(len(l), judgedValues)] {
		all.Fits, all.Tells = all.Fits&one.Fits, all.Tells|one.Tells
	}
	return all
}

// Doubt is that of a spelling which all the values fit and one tells of, or nil.
func (l Likenesses) Doubt() *Doubt {
	all := l.together()
	switch likely := all.Fits & all.Tells; {
	case likely&(PrefixedHex|CapitalHex) != 0:
		return MayBeHex
	case likely&InBase64 != 0:
		return MayBeBase64
	case likely&PrintedByPython != 0:
		return MayBePrinted
	case likely&InBase64ForURLs != 0:
		return MayBeForURLs
	}
	return nil
}
