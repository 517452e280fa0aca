package format

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// headerCopies finds the headers that are left inside a file that was joined from several.
// A nil one finds none.
type headerCopies struct {
	// names are the header's, folded, and known those and the table's.
	names, known []string
	// lengths has, for each first byte of a name, a bit for that name's length. Endings has the same for each last byte.
	lengths, endings [256]uint16
	// telling is how many names make a header of a line that has unknown ones too.
	telling int
	// namesAreValues is set once the file is seen to have names among its values.
	namesAreValues bool
	// header is what it was made for.
	header mapping
}

// copiesOf uses the last file's again if the header is the same, as it mostly is.
func (r *Reader) copiesOf(header *mapping) *headerCopies {
	last := r.top.copies
	if last == nil || !slices.Equal(last.header.names, header.names) || !slices.Equal(last.header.slots, header.slots) {
		return newHeaderCopies(header, r.columns.Known)
	}
	last.namesAreValues = false
	return last
}

func newHeaderCopies(header *mapping, table []string) *headerCopies {
	imported := slices.DeleteFunc(slices.Clone(header.slots), func(slot int) bool { return slot < 0 })
	h := &headerCopies{telling: min(len(imported), 3), header: *header}
	for _, name := range slices.Concat(header.names, table) {
		folded := foldName(name)
		h.known = append(h.known, folded)
		for _, spelling := range []string{name, folded, strings.ToUpper(folded)} {
			if spelling != "" {
				h.lengths[spelling[0]] |= 1 << (len(spelling) % 16)
				h.endings[spelling[len(spelling)-1]] |= 1 << (len(spelling) % 16)
			}
		}
	}
	h.names = h.known[:len(header.names)]
	return h
}

// mayStart is the quick test, of a record's first field.
func (h *headerCopies) mayStart(first []byte) bool {
	return h != nil && (len(first) == 0 || first[0] >= utf8.RuneSelf || h.hasLengthOf(first))
}

// mayHaveNewNames is the quick test for a header with unknown names, of the grid's next row.
func (h *headerCopies) mayHaveNewNames(g *grid) bool {
	if h == nil {
		return false
	}
	named, row := false, len(g.lines)
	for i := range g.cells {
		cell := g.cells[i][row]
		if !HasText(cell) {
			continue
		}
		text := cell.In(g.text)
		if len(text) > 0 && (int8(text[0]) <= ' ' || int8(text[len(text)-1]) <= ' ') {
			text = bytes.TrimSpace(text)
		}
		if len(text) > 0 && h.hasLengthOf(text) || i == 0 && marksLen(text) > 0 {
			named = true
		} else if beginsWithDigit(text) && !isYear(text) {
			return false
		}
	}
	return named && len(g.cells) > 1
}

func (h *headerCopies) hasLengthOf(text []byte) bool {
	return (h.lengths[text[0]]&h.endings[text[len(text)-1]])>>(len(text)%16)&1 != 0
}

// isYear knows the only numbers that are common as the names of columns.
func isYear(text []byte) bool {
	return len(text) == 4 && string(text) >= "1900" && string(text) <= "2099" && beginsWithDigit(text[2:]) && beginsWithDigit(text[3:])
}

func beginsWithDigit(text []byte) bool { return len(text) > 0 && isDigit(text[0]) }

// index returns the position of the name that a field spells, or -1.
func (h *headerCopies) index(text []byte) int {
	text = bytes.TrimSpace(text)
	return slices.IndexFunc(h.known, func(name string) bool { return bytes.EqualFold(text, []byte(name)) })
}

// likeness is how much a later line is like a header.
type likeness uint8

const (
	noHeader likeness = iota
	headerUnlessRow
	otherHeader
	sameHeader
)

// match takes fields for a header if at least two and at least half are different known names, and no other begins like a number.
func (h *headerCopies) match(fields []Field, quote byte, charset charset) likeness {
	if h == nil {
		return noHeader
	}
	var names []string
	for i, field := range fields {
		text := charset.decode(field.Text)
		// Where files were joined, the end of one and the start of the next stand before its header.
		if rest := bytes.TrimPrefix(bytes.TrimLeft(text, ctrlZ), []byte(byteOrderMark)); len(rest) < len(text) && i == 0 {
			text = bytes.Trim(rest, string(rune(quote)))
		}
		if at := h.index(text); at >= 0 {
			names = append(names, h.known[at])
		} else if beginsWithDigit(bytes.TrimSpace(text)) || 2*(i+1-len(names)) > len(fields) {
			return noHeader
		}
	}
	allKnown, sorted := len(names) == len(fields), slices.Sorted(slices.Values(names))
	if allKnown && slices.Equal(names, h.names) {
		return sameHeader
	} else if allKnown && slices.Equal(sorted, slices.Sorted(slices.Values(h.names))) {
		return otherHeader
	}
	switch named := slices.DeleteFunc(sorted, func(name string) bool { return name == "" }); {
	case len(named) < 2 || len(slices.Compact(named)) < len(named):
		return noHeader
	case allKnown || len(named) >= h.telling:
		return otherHeader
	}
	return headerUnlessRow
}

// plainName matches what headers usually call a column.
var plainName = regexp.MustCompile(`^[\pL_][\pL\d_ ]*$`)

// mayBeNewHeader reports whether the splitter's record may be a header with mostly new names. Its fields must be
// distinct plain names or years. It must also begin as a file does, or have a known name in another column's place.
func (r *Reader) mayBeNewHeader(l *layout) bool {
	h, fields := l.copies, r.split.fields
	if h == nil || h.namesAreValues || len(fields) < 2 {
		return false
	}
	var names []string
	hasSign := false
	for i, field := range fields {
		text := r.top.charset.decode(field.Text)
		if i == 0 && marksLen(text) > 0 {
			text, hasSign = bytes.Trim(text[marksLen(text):], string(rune(l.quote))), r.dialect.Exporter == "" && r.split.data[r.split.start] != l.quote
		}
		name, at := foldName(string(text)), h.index(text)
		if name == "" && i == len(fields)-1 && l.slots[len(l.slots)-1] == unnamed {
			break
		} else if name == "" || slices.Contains(names, name) || at < 0 && !isYear([]byte(name)) && !plainName.MatchString(name) {
			return false
		}
		names, hasSign = append(names, name), hasSign || at == 0 || at > 0 && at != i
	}
	h.namesAreValues = hasSign && r.otherRowsHaveNames(l)
	return hasSign && !h.namesAreValues
}

// otherRowsHaveNames reports whether a row near the splitter's record, and unlike it, has a column's name for a value.
func (r *Reader) otherRowsHaveNames(l *layout) bool {
	var other splitter
	s, h := &r.split, l.copies
	isName := func(field Field) bool { return len(field.Text) > 0 && h.index(field.Text) >= 0 }
	for other.reset(l.syntax, s.data, r.window.final); other.next() == gotRecord; {
		if slices.ContainsFunc(other.fields, isName) && !bytes.Equal(s.data[s.start:s.end], s.data[other.start:other.end]) &&
			h.match(other.fields, l.quote, r.top.charset) < otherHeader && r.columns.readsAsRow(&l.mapping, &other) {
			return true
		}
	}
	return false
}
