package format

import (
	"bytes"
	"slices"
	"unicode/utf8"
)

// maxTitleLines is how far down a header is looked for, not counting empty lines.
const maxTitleLines = 100

// headerSearch looks at the top of a file for the line that names the most
// columns, under each delimiter that the file may have. It does no I/O.
type headerSearch struct {
	matcher
	charset charset
	split   *splitter
	top     []byte
	// final says that top is the whole file.
	final bool
}

// candidate is one line of top, read with one syntax.
type candidate struct {
	syntax
	start, end int
	// line counts the lines above, and lines its own.
	line, lines int64
	names       []string
	// known counts the distinct names that the table has, and unknown the others.
	known, unknown int
}

func (c candidate) beats(other candidate) bool {
	return c.known > other.known || c.known == other.known && c.known > 0 && c.unknown == 0 && other.unknown > 0
}

// find returns the layout that starts at top, unless another header would give other rows.
func (h headerSearch) find(syntaxes []syntax) (layout, *Error) {
	var refusal *Error
	for limit := len(h.top); ; {
		header := h.best(syntaxes, limit)
		if header.known == 0 && refusal != nil {
			return layout{}, refusal
		} else if header.known == 0 {
			return h.noHeader(syntaxes[0])
		}
		columns, err := h.match(header.names)
		if err != nil {
			err.Line = header.line + 1
			return layout{}, err
		}
		row, found := h.rowAbove(header, columns)
		if !found {
			return layout{syntax: header.syntax, mapping: columns, size: int64(header.end), lines: header.line + header.lines, skipped: header.line}, h.checkRivals(header, syntaxes)
		}
		// What looked like the header is among the rows, so the real one is further up, if anywhere.
		refusal = fatal(row.line+1, "this line reads as a row, but the header is below it, on line %d: if it is a title, give skip_rows", header.line+1)
		limit = row.end
	}
}

// best returns the likeliest header that starts before limit.
func (h headerSearch) best(syntaxes []syntax, limit int) candidate {
	var best candidate
	for _, syntax := range syntaxes {
		tried := 0
		for c := range h.lines(syntax, limit) {
			if h.score(&c); c.beats(best) || !best.beats(c) && c.start < best.start {
				best = c
			}
			if c.unknown == 0 && c.known >= min(2, len(h.slots)) {
				if c.start == 0 {
					return c
				}
				limit = c.end
				break
			}
			if c.known+c.unknown > 0 {
				if tried++; tried > maxTitleLines {
					break
				}
			}
		}
	}
	return best
}

// lines yields the records that start before limit, with their fields in
// h.split. A line whose quotes don't pair up is yielded alone, without fields.
func (h headerSearch) lines(syntax syntax, limit int) func(yield func(candidate) bool) {
	return func(yield func(candidate) bool) {
		base := 0
		h.split.reset(syntax, h.top, h.final)
		for c := (candidate{syntax: syntax}); c.start < limit; c.start, c.line = c.end, c.line+c.lines {
			if h.split.next() == gotRecord {
				c.end, c.lines = base+h.split.end, int64(1+h.split.breaks)
			} else {
				length := bytes.IndexByte(h.top[c.start:], syntax.newline)
				if length < 0 {
					return
				}
				base = c.start + length + 1
				c.end, c.lines = base, 1
				h.split.reset(syntax, h.top[base:], h.final)
				h.split.fields = h.split.fields[:0]
			}
			if !yield(c) {
				return
			}
		}
	}
}

func (h headerSearch) score(c *candidate) {
	seen := make([]string, 0, 32) // on the stack
	c.names = slices.Grow(c.names, len(h.split.fields))
	for _, field := range h.split.fields {
		name := string(h.charset.decode(field.Text))
		c.names = append(c.names, name)
		folded := foldName(name)
		if _, known := h.slots[folded]; known && !slices.Contains(seen, folded) {
			seen = append(seen, folded)
		} else if folded != "" {
			c.unknown++
		}
	}
	c.known = len(seen)
}

// rowAbove returns the first line above header that the table would take as a row.
func (h headerSearch) rowAbove(header candidate, columns mapping) (candidate, bool) {
	for c := range h.lines(header.syntax, header.start) {
		if h.readsAsRow(&columns, h.split) {
			return c, true
		}
	}
	return candidate{}, false
}

// checkRivals refuses a header if its line is as good a one under another delimiter, or if an earlier one has a row that it would drop.
func (h headerSearch) checkRivals(header candidate, syntaxes []syntax) *Error {
	if header.start == 0 && header.unknown == 0 {
		return nil
	}
	for _, syntax := range syntaxes {
		type rival struct {
			line    int64
			columns mapping
		}
		var above []rival
		for c := range h.lines(syntax, header.end) {
			for _, r := range above {
				if h.readsAsRow(&r.columns, h.split) {
					return fatal(c.line+1, "this line reads as a row under a header on line %d, but line %d is a header too: "+
						"import joined files one by one, or give skip_rows if the lines above it are titles", r.line+1, header.line+1)
				}
			}
			if h.score(&c); c.known == 0 {
				continue
			}
			columns, err := h.match(c.names)
			if err != nil {
				continue
			} else if c.start == header.start && !header.beats(c) && !slices.Equal(c.names, header.names) {
				return fatal(c.line+1, "the header names as many columns between %q as between %q: give the delimiter option", header.delimiter, c.delimiter)
			}
			above = append(above, rival{c.line, columns})
		}
	}
	return nil
}

// noHeader accepts a file with nothing in it, and says what is wrong with any other.
func (h headerSearch) noHeader(syntax syntax) (layout, *Error) {
	text := bytes.TrimLeft(h.top, " \t\r\n")
	above := int64(bytes.Count(h.top[:len(h.top)-len(text)], []byte{syntax.newline}))
	if len(text) == 0 && h.final {
		return layout{syntax: syntax, mapping: h.inOrder(false), size: int64(len(h.top)), lines: above, skipped: above}, nil
	}
	first, _, _ := bytes.Cut(text, []byte{syntax.newline})
	if !utf8.Valid(first) || bytes.IndexByte(first, 0) >= 0 {
		return layout{}, fatal(above+1, "%s is not UTF-8 text: give the encoding option, or end the name in .gz, .zst or .parquet if the file is one", excerpt(first))
	}
	return layout{}, fatal(above+1, "no header: %s names none of the table's columns, such as %s: give header = false, or the delimiter option, or the dialect that wrote it",
		excerpt(withoutReturn(first)), h.Columns[0].Name)
}
