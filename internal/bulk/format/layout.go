package format

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/data/schema"
)

// layout is what the top of a delimited file says about the rest.
type layout struct {
	syntax
	mapping
	copies     *headerCopies
	innerMarks innerMarks
	innerEnds  innerMarks
	padding    padding
	// bareFeeds is set if lines end in CRLF, and an LF alone may be text.
	bareFeeds bool
	// hasRows is set if the top has one, and mayHaveRowOfNulls if a line of only delimiters may be one.
	hasRows, mayHaveRowOfNulls bool
	// hasRulers is set if they are to be skipped, and doubtsLastWords if a report's count would pass for a row.
	hasRulers, doubtsLastWords bool
	// headerIsQuoted shows a writer that quotes its text. fromSQLCmd is set under that dialect.
	headerIsQuoted, fromSQLCmd bool
	// mayHaveEscapes is set if the file's name shows a writer whose backslashes are no text.
	mayHaveEscapes bool
	// mayQuoteNulls is set if Snowflake's marker counts in quotes too.
	mayQuoteNulls bool
	// size, lines and skipped describe what comes before the first row.
	size           int64
	lines, skipped int64
}

// name is empty past the file's last column.
func (l *layout) name(field int) string {
	if field >= len(l.slots) {
		return ""
	}
	return strings.TrimSpace(l.names[field])
}

// quotesHeader reports whether the file, which begins with top, has a header that begins with a quote.
func (l *layout) quotesHeader(top []byte) bool {
	above := bytes.TrimRight(top[:l.size], blanks)
	header := bytes.TrimLeft(above[bytes.LastIndexByte(above, l.newline)+1:], blanks)
	return len(header) > 0 && l.quote != 0 && (header[0] == l.quote || bytes.Count(header, []byte{l.quote})%2 == 1) // or a name has a line break
}

// readLayout consumes what comes before the first row.
func (r *Reader) readLayout(ctx context.Context, kind Kind) (layout, error) {
	w := &r.window
	top, final, err := w.peek()
	if err == nil && !final && r.columns.mayOutgrow(top) {
		w.widen()
		top, final, err = w.peek()
	}
	if err != nil {
		return layout{}, err
	}
	syntaxes := r.dialect.syntaxes(kind, top)
	skipped, doubts, err := r.skipRows(ctx, syntaxes...)
	if err != nil {
		return layout{}, err
	}
	if skipped > 0 {
		if top, final, err = w.peek(); err != nil {
			return layout{}, err
		}
	}
	result := layout{syntax: syntaxes[0]}
	var header *mapping
	if !r.dialect.NoHeader {
		search := headerSearch{matcher: r.columns, charset: r.top.charset, split: &r.split, top: top, final: final}
		var refusal *Error
		if result, refusal = search.find(syntaxes); refusal != nil {
			refusal.Line += skipped
			return layout{}, refusal
		}
		for c := range search.lines(result.syntax, int(result.size)) {
			if err := result.checkDropped(top[c.start:c.end], skipped+c.line+1); err != nil && !r.dialect.vouchesForDropped(top[result.size:]) {
				return layout{}, err
			}
		}
		result.padded = r.dialect.Delimiter == 0 && isPadded(result, &r.split, top, final)
		if header = &result.mapping; r.dialect.RepeatedHeader != loadLines {
			result.copies = r.copiesOf(header)
		}
	}
	if doubt := doubts[result.delimiter]; doubt != nil {
		return layout{}, doubt
	}
	result.headerIsQuoted, result.fromSQLCmd = result.quotesHeader(top), r.dialect.Exporter == SQLCmd
	if refusal := r.findRuler(&result, top[result.size:]); refusal != nil {
		refusal.Line += skipped
		return layout{}, refusal
	}
	var doubt string
	if result.mapping, doubt = r.shapeOf(header, result.syntax, top[result.size:], final); doubt != "" {
		return layout{}, fatal(skipped+1, "%s", doubt)
	}
	if refusal := r.checkSpareDelimiter(&result, top, final); refusal != nil {
		refusal.Line += skipped
		return layout{}, refusal
	}
	if refusal := r.checkPadding(&result, top[result.size:], final); refusal != nil {
		refusal.Line += skipped
		return layout{}, refusal
	}
	if refusal := r.checkShellEncoding(&result, top[result.size:], final); refusal != nil {
		return layout{}, refusal
	}
	if r.returnsMayBeText(&result, top, final) {
		return layout{}, &Error{Line: skipped + 1, Column: result.name(len(result.slots) - 1), Cause: "every line ends in CR LF, and the CR may be this column's: " +
			"give line_end = 'lf' to keep it, or line_end = 'crlf' if it ends the line"}
	}
	if r.mayHaveBareFeeds(&result) {
		if result.bareFeeds = !result.keepReturns; result.keepReturns && r.dialect.NoHeader && r.dialect.LineEnd == "" {
			if line := r.firstBareFeed(&result, top, final); line > 0 {
				return layout{}, bareFeed(skipped + line)
			}
		}
	}
	result.nulls.doubted = r.doubtedMarkers(&result, top)
	result.doubtsLastWords = r.doubtsLastWords(&result)
	result.mayHaveEscapes = r.mayHaveEscapes(&result, top)
	result.mayQuoteNulls = r.mayQuoteNulls(&result, top)
	result.hasRows = r.findFirstRow(&result, top[result.size:], final)
	if result.hasRows && r.mayBeSnowflakesHeader() {
		return layout{}, fatal(skipped+1, "%v", mayBeHeader)
	}
	result.mayHaveRowOfNulls = r.mayHaveRowOfNulls(&result)
	result.padding = r.paddingOf(&result, top)
	result.innerMarks, result.innerEnds = r.innerMarks(&result, top), r.innerEnds(&result, top, final)
	w.consume(int(result.size))
	result.size, result.lines, result.skipped = w.offset, result.lines+skipped, result.skipped+skipped
	return result, nil
}

// mayOutgrow reports whether a header may be longer than top: that has no line end, or the table's names would fill half of it.
func (m *matcher) mayOutgrow(top []byte) bool {
	return 2*m.namesLen > len(top) || !bytes.ContainsAny(top, "\r\n")
}

// findFirstRow leaves the first of rows that is not empty in the splitter, and reports whether there is one.
func (r *Reader) findFirstRow(l *layout, rows []byte, final bool) bool {
	for r.split.reset(l.syntax, rows, final); r.split.next() == gotRecord; {
		if !r.split.isEmptyRow() {
			return true
		}
	}
	r.split.fields = r.split.fields[:0]
	return false
}

// mayBeSnowflakesHeader judges the first row, which is in the splitter. Snowflake writes a header if it is asked to.
func (r *Reader) mayBeSnowflakesHeader() bool {
	if d := &r.dialect; d.Exporter != Snowflake || !d.NoHeader || d.RepeatedHeader == loadLines {
		return false
	}
	return !slices.ContainsFunc(r.split.fields, func(field Field) bool {
		_, known := r.columns.slots[foldName(strings.Trim(string(field.Text), `"`))]
		return !known
	})
}

// returnsMayBeText reports whether the lines of top seem to end in CRLF only because each row's last value ends in CR.
func (r *Reader) returnsMayBeText(l *layout, top []byte, final bool) bool {
	if d := r.dialect; !d.NoHeader || !d.leavesReturnsBare() || d.LineEnd != "" || l.keepReturns || l.newline != '\n' || l.trailing {
		return false
	}
	if kind := r.columns.Columns[l.slots[len(l.slots)-1]].Kind; kind != schema.Text && kind != schema.Binary {
		return false
	}
	for r.split.reset(l.syntax, top, final); r.split.next() == gotRecord; {
		if last := r.split.fields[len(r.split.fields)-1]; last.Null && len(last.Text) > 0 {
			return false // no value is spelt as a NULL and a CR
		}
	}
	return true
}

// skipRows applies skip_rows, and returns the number of lines that it took. The delimiter says where quotes open, and so
// whether a line may hold rows: doubts has the refusal for each delimiter under which one does, unless that is all of them.
func (r *Reader) skipRows(ctx context.Context, syntaxes ...syntax) (lines int64, doubts map[byte]error, err error) {
	for doubts = map[byte]error{}; lines < r.dialect.SkipRows; lines++ {
		text, err := r.window.line(ctx, syntaxes[0].newline)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, nil, atLine(err, lines+1)
		}
		found := map[byte]error{}
		for _, s := range syntaxes {
			if doubt := s.checkDropped(text, lines+1); doubt != nil && doubts[s.delimiter] == nil {
				found[s.delimiter] = doubt
			}
		}
		if len(found) == 0 {
			continue
		} else if rest, _, err := r.window.peek(); err != nil {
			return 0, nil, err
		} else if !r.dialect.vouchesForDropped(rest) {
			maps.Copy(doubts, found)
		}
		if len(doubts) == len(syntaxes) {
			return 0, nil, doubts[syntaxes[0].delimiter]
		}
	}
	return lines, doubts, nil
}
