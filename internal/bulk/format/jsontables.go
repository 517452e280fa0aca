package format

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"regexp"
	"strings"

	"bulkhead/internal/data/schema"
)

// A line of JSON may be a whole table, which must not pass for one row.

var (
	nested = regexp.MustCompile(`"\s*:\s*[[{]`)
	// laterObject finds one that is no member's value.
	laterObject = regexp.MustCompile(`(?:^|[^:\s])\s*{\s*"`)
	// moreObjects finds an array of rows, or objects with nothing between them.
	moreObjects = regexp.MustCompile(`^\[\s*[[{]|}\s*{\s*"`)
	// bareOpening finds a line that only opens an array or names a member, as no torn row does.
	bareOpening = regexp.MustCompile(`^(?:"[^"]*"\s*:\s*)?\[?$`)
)

// noteHeldObjects is noteHeldRows for a line of JSON that is bad.
func (r *Reader) noteHeldObjects(text []byte, line int64) {
	if r.columns.SkipsBadRows && r.columns.holdsObjects(text) {
		r.holding = append(r.holding, line)
	}
}

func (m *matcher) holdsObjects(text []byte) bool {
	if moreObjects.Match(text) {
		return true
	} else if text[0] != '{' { // a log line, or the end of a torn row, may have objects too
		object := text[max(bytes.IndexByte(text, '{'), 0):]
		return laterObject.Match(text) && len(m.namesIn(text).repeated) > 0 || m.outline(object).wrapsRows()
	}
	var first jsonScanner
	first.reset(text)
	_, _, _, err := first.value(true)
	return err == nil && laterObject.Match(text[first.at:]) || err != nil && m.endsInRow(text) || m.outline(text).wrapsRows()
}

// endsInRow reports whether a broken line ends in a whole object that has a column, as when a writer goes on after a torn row.
// It reads backwards, since the tear may have left a quote open.
func (m *matcher) endsInRow(text []byte) bool {
	depth, inString := 0, false
	for i := len(text) - 1; i > 0; i-- {
		switch c := text[i]; {
		case c == '"' && (i-len(bytes.TrimRight(text[:i], `\`)))%2 == 0:
			inString = !inString
		case inString:
		case c == '}':
			depth++
		case c == '{' && depth == 1:
			return json.Valid(text[i:]) && m.outline(text[i:]).filled
		case c == '{':
			depth--
		}
	}
	return false
}

// checkOpenDocument fails after a bad line if the next one is a part of the same document, and would load as a row.
// It may move the window, so the grid must be empty.
func (r *Reader) checkOpenDocument(ctx context.Context, text []byte) error {
	if !r.columns.SkipsBadRows || !bytes.ContainsAny(text[len(text)-1:], "[,:") {
		return nil
	}
	isOpening, ending := bareOpening.Match(text), text[len(text)-1]
	takesObject := takesObjectNext(text)
	next, below, err := r.window.peekLine(ctx)
	r.grid.start(&r.window, r.grid.slots, 0)
	if errors.Is(err, errRecordTooLong) {
		return nil // that line is judged in its turn
	} else if err != nil {
		return err
	}
	object, isListed := bytes.CutSuffix(next, []byte(","))
	isEnclosed := len(below) > 0 && bytes.ContainsAny(below[:1], "]},")
	isObject := bytes.HasPrefix(object, []byte("{")) && bytes.HasSuffix(object, []byte("}")) && (!isListed || json.Valid(object))
	if isObject && (isOpening || isListed || isEnclosed) {
		return fatal(r.extent.Lines, "a JSON document goes on past this line, as if pretty-printed: write each row as an object on a line of its own")
	}
	// Pretty-printers break lines in lists, but hardly after a member's name.
	if isObject && takesObject && (ending != ':' || len(below) == 0) {
		return fatal(r.extent.Lines, "this line is unfinished, and the object on the next may be a part of it, as if pretty-printed: "+
			"remove this line if it is a torn row, or write each row as an object on a line of its own")
	}
	return nil
}

// takesObjectNext reports whether text is the start of a JSON document that may go on with an object.
func takesObjectNext(text []byte) bool {
	err := json.NewDecoder(io.MultiReader(bytes.NewReader(text), strings.NewReader("\n{}"))).Decode(new(json.RawMessage))
	return errors.Is(err, io.ErrUnexpectedEOF)
}

// peekLine returns the next line that is not blank, and the start of the text below it, both trimmed.
func (w *window) peekLine(ctx context.Context) (line, below []byte, err error) {
	for {
		line, below, _ = bytes.Cut(bytes.TrimLeft(w.data, blanks), []byte{'\n'})
		if below = bytes.TrimLeft(below, blanks); len(below) > 0 || w.final {
			return bytes.TrimRight(line, blanks), below, nil
		} else if err := w.fill(ctx); err != nil {
			return nil, nil, err
		}
	}
}

// noteWholeDocument is for a file of one line, which may be a table in one object: {"rows": [...]}, or a member for each column.
func (r *Reader) noteWholeDocument(ctx context.Context) error {
	if !r.columns.SkipsBadRows || r.window.offset != r.top.size || r.top.runsOn {
		return nil
	}
	for w := &r.window; ; {
		begun := bytes.TrimLeft(w.data, blanks)
		above := w.data[:len(w.data)-len(begun)]
		text, rest, _ := bytes.Cut(begun, []byte{'\n'})
		if len(bytes.Trim(rest, blanks)) > 0 {
			return nil
		} else if w.final {
			if o := r.columns.outline(text); nested.Match(text) && (!o.plain || o.rows || o.lists) {
				r.holding = append(r.holding, r.extent.Lines+1+int64(bytes.Count(above, []byte{'\n'})))
			}
			return nil
		} else if len(above)+len(rest) >= windowSize {
			return nil
		} else if err := w.fill(ctx); err != nil {
			return atLine(err, r.extent.Lines+1)
		}
	}
}

// outline is what an object's members say of whether it is one row.
type outline struct {
	// plain is set if a column has a value that does not nest, and filled if one has any.
	plain, filled bool
	// rows is set if a member holds objects that name a column, at least twice, and named if one does so at all.
	rows, named bool
	// lists is set if a member nests where its column takes no document, or has no column and holds arrays of arrays.
	lists bool
	// grid is set if a member holds arrays of arrays, and fits if the first of those has a value for each column.
	grid, fits bool
	// heading is set if a member that is no column names one that the object lacks, and it has at most one, for its rows.
	heading bool
	// objects counts the members that are objects with a column, and numbered those of them whose name has a digit.
	objects, numbered int
	// outnamed is set if a member with no column holds rows that name more of the columns to import than the object does.
	outnamed bool
}

// keyed knows rows under their keys, {"7": {...}, "8": {...}}, from the two parts of one event, such as "before" and "after".
func (o outline) keyed() bool { return o.numbered > 1 || o.objects > 2 }

// wrapsRows knows a page such as {"next": 2, "rows": [...]} or {"columns": [...], "data": [[...]]}, wherever it stands.
func (o outline) wrapsRows() bool {
	return o.outnamed || !o.filled && (o.rows || o.fits || o.keyed()) || !o.plain && o.grid && o.heading
}

// isPage also knows those that may be skipped: they have one row or an event's two, or none that the table could take.
func (o outline) isPage() bool { return o.wrapsRows() || !o.filled && (o.named || o.grid) }

// outline reads the members as far as they are valid, and takes the rest of the line for the last one's value.
func (m *matcher) outline(text []byte) (o outline) {
	var s jsonScanner
	s.reset(text)
	columns, mentioned := map[string]bool{}, map[string]bool{}
	inRows := 0 // the most columns that the rows of one member name
	for more := s.take('{'); more; {
		name, err := s.text()
		if err != nil || !s.take(':') {
			break
		}
		folded := foldName(string(name))
		slot, known := m.slots[folded]
		if known {
			columns[folded] = true
		}
		first := s.peek()
		value := text[s.at:]
		if _, _, _, err = s.value(true); err == nil {
			value = value[:len(value)-len(text[s.at:])]
		}
		if o.filled = o.filled || known; first != '{' && first != '[' {
			o.plain = o.plain || known
		} else {
			named := m.namesIn(value)
			if len(named.members) > 0 && first == '{' {
				if o.objects++; bytes.ContainsAny(name, "0123456789") {
					o.numbered++
				}
			}
			width, grid := firstInnerArray(value)
			o.rows, o.named = o.rows || len(named.repeated) > 0, o.named || len(named.members) > 0
			if o.grid, o.fits = o.grid || grid, o.fits || width == len(m.Columns); !known {
				maps.Copy(mentioned, named.texts)
				inRows = max(inRows, m.countImported(named.ofRows(first == '[')))
			}
			o.lists = o.lists || !known && grid || known && slot >= 0 && !m.Columns[slot].JSON && m.Columns[slot].Kind != schema.Text
		}
		more = err == nil && s.take(',')
	}
	for name := range mentioned {
		o.heading = o.heading || !columns[name] && len(columns) <= 1
	}
	if o.grid { // its heading names the columns
		inRows = max(inRows, m.countImported(mentioned))
	}
	o.outnamed = o.filled && inRows > m.countImported(columns)
	return o
}

// countImported counts the names that are of columns to import.
func (m *matcher) countImported(names map[string]bool) (count int) {
	for name := range names {
		if m.slots[name] >= 0 {
			count++
		}
	}
	return count
}

// firstInnerArray counts the values of the first array that begins another.
func firstInnerArray(value []byte) (width int, found bool) {
	var s jsonScanner
	for s.reset(value); s.at < len(value); s.unescaped = s.unescaped[:0] {
		switch {
		case s.peek() == '"':
			_, _ = s.text() // a torn one ends the search soon enough
		case !s.take('['):
			s.at++
		case s.take('['):
			for more := true; more; more = s.take(',') {
				if _, _, _, err := s.value(true); err != nil {
					break
				}
				width++
			}
			return width, true
		}
	}
	return 0, false
}

// naming has the columns that a value names: as text, as a member's name, and more than once as that.
type naming struct{ texts, members, repeated map[string]bool }

// ofRows returns the columns of the rows that the value holds. An object holds rows only if their names repeat.
func (n naming) ofRows(isList bool) map[string]bool {
	if isList {
		return n.members
	}
	return n.repeated
}

func (m *matcher) namesIn(value []byte) naming {
	var s jsonScanner
	n := naming{map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for s.reset(value); ; s.unescaped = s.unescaped[:0] {
		quote := bytes.IndexByte(value[s.at:], '"')
		if quote < 0 {
			return n
		}
		s.at += quote
		name, err := s.text()
		if err != nil {
			continue
		}
		folded := foldName(string(name))
		_, known := m.slots[folded]
		if end := s.at; !s.take(':') {
			if known {
				n.texts[folded] = true
			}
			s.at = end - 1 // in a torn line, the quote that seems to close may open
		} else if n.members[folded] {
			n.repeated[folded] = true
		} else if known {
			n.members[folded] = true
		}
	}
}
