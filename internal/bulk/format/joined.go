package format

import (
	"bytes"
	"slices"

	"bulkhead/internal/data/schema"
)

// Files that are joined leave their byte order marks, and those of DOS their Ctrl-Zs, at the starts of lines.
// With no header there, such a mark stands before a value.

// innerMarks says what one kind of mark means at the start of a record.
type innerMarks uint8

const (
	marksAreText innerMarks = iota
	marksStartFiles
	marksAreInDoubt
)

func (r *Reader) innerMarks(l *layout, top []byte) innerMarks {
	switch d, first := r.dialect, l.slots[0]; {
	case !d.NoHeader || d.Exporter != "" || r.top.charset.byField != nil || r.isRaw(first):
		return marksAreText
	case r.columns.Columns[first].Kind != schema.Text:
		return marksStartFiles
	case hasMarkInsideALine(top, byteOrderMark, l.newline):
		return marksAreText
	}
	return marksAreInDoubt
}

// innerEnds is innerMarks for Ctrl-Z, which stays behind when a joined file's header is cut off.
func (r *Reader) innerEnds(l *layout, top []byte, final bool) innerMarks {
	endsInCtrlZ := bytes.HasSuffix(top, []byte(ctrlZ))
	mayBeOfDOS := func() bool { return endsInCtrlZ || bytes.IndexByte(top, '\r') >= 0 }
	mayBePadded := l.padding.ctrlZ && (endsInCtrlZ || !final) // raw bytes are doubted only then
	switch first := l.slots[0]; {
	case r.dialect.Exporter != "" || r.isRaw(first) && !mayBePadded || slices.Contains([]byte{l.delimiter, l.quote, l.escape}, ctrlZ[0]):
		return marksAreText
	case first < 0 || r.columns.Columns[first].Kind != schema.Text && !r.isRaw(first):
		return marksStartFiles
	case !mayBeOfDOS() || hasCtrlZInValues(top, l.newline):
		return marksAreText
	}
	return marksAreInDoubt
}

func hasCtrlZInValues(top []byte, newline byte) bool {
	return hasMarkInsideALine(bytes.TrimRight(top, ctrlZ+"\x00"), ctrlZ, newline)
}

// hasMarkInsideALine knows a file whose values do hold the mark.
func hasMarkInsideALine(top []byte, mark string, newline byte) bool {
	for {
		before, after, found := bytes.Cut(top, []byte(mark))
		if before = bytes.TrimRight(before, ctrlZ); !found || len(before) > 0 && before[len(before)-1] != newline {
			return found
		}
		top = after
	}
}

// endsLen measures the Ctrl-Zs that a record begins with, unless they may be its first value's.
func (l *layout) endsLen(record []byte) int {
	rest := bytes.TrimLeft(record, ctrlZ)
	belongsToNoValue := l.innerEnds == marksStartFiles || marksLen(rest) > 0
	if len(rest) > 0 && (rest[0] == '\r' || rest[0] == '\n') {
		belongsToNoValue = len(l.slots) > 1 // or the line would be a NULL
	} else if len(rest) > 0 && rest[0] == l.quote && l.quote != 0 {
		belongsToNoValue = true
	}
	if l.innerEnds == marksAreText || !belongsToNoValue {
		return 0
	}
	return len(record) - len(rest)
}

// beginsWithCtrlZ is of the text from at.
func (s *splitter) beginsWithCtrlZ(at int) bool { return at < len(s.data) && s.data[at] == ctrlZ[0] }

// passMarks moves the splitter past those before its next record.
func (r *Reader) passMarks(l *layout, line int64) error {
	s := &r.split
	n := marksLen(s.data[s.end:])
	if n > 0 && l.innerMarks == marksAreInDoubt {
		return fatal(line, "this line begins with a byte order mark, which may start a joined file or belong to the value: "+
			"import the files one by one, or quote such values, or give the dialect that wrote them")
	}
	s.end += n
	return nil
}

// marksLen measures the marks that text begins with. An empty file leaves only its mark.
func marksLen(text []byte) (n int) {
	for bytes.HasPrefix(text[n:], []byte(byteOrderMark)) {
		n += len(byteOrderMark)
	}
	return n
}
