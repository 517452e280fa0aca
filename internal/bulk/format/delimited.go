package format

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"bulkhead/internal/data/columns"
)

// readDelimited sends the sink the records that start before end.
func (r *Reader) readDelimited(ctx context.Context, l *layout, end int64) error {
	w, s, cutter := &r.window, &r.split, newCutter(l.syntax)
	r.grid.factors = r.ownFactors(l)
	var last byte // of the records so far
	for {
		data := w.data
		if w.final {
			data = l.trimEnd(data)
		}
		if err := r.checkEscapes(l, data); err != nil {
			return err
		}
		s.reset(l.syntaxOf(data), data, w.final)
		r.grid.start(w, l.slots, l.delimiter)
		cutter.origin = 0 // the window may have moved
		r.screen.survey(r, l, data)
		r.plain.start(s, &cutter, &r.grid, r.screen.valid)
		result, err := r.sendRecords(l, &cutter, end-w.offset)
		err = cmp.Or(r.flush(), err)
		if result == noMoreRecords {
			s.end = len(w.data)
		}
		if s.end > 0 {
			last = w.data[s.end-1]
		}
		w.consume(s.end)
		line := r.extent.Lines + 1
		switch {
		case err != nil:
			return err
		case result == gotRecord, result == noMoreRecords:
			if r.top.whole || w.offset == r.top.object.Size {
				r.sightEnd(l, last)
			}
			return nil
		case result == unclosedQuote:
			return r.quoteError(l, "the quote that opens here is never closed")
		case result == textAfterQuote:
			return r.quoteError(l, fmt.Sprintf("the quote that opens here is followed by more text where it closes, %s: "+
				"double each quote inside a field, or give the escape or quote option", linesDown(s.breaks-s.quoteBreaks)))
		}
		if err := w.fill(ctx); errors.Is(err, errRecordTooLong) && s.open {
			return r.quoteError(l, "the quote that opens here is still not closed, and "+err.Error())
		} else if err != nil {
			return atLine(err, line)
		}
	}
}

func linesDown(n int) string {
	if n == 0 {
		return "on the same line"
	}
	return fmt.Sprintf("%d lines down", n)
}

func (r *Reader) quoteError(l *layout, cause string) *Error {
	return &Error{Line: r.extent.Lines + 1 + int64(r.split.quoteBreaks), Column: l.name(len(r.split.fields)), Cause: cause}
}

// sendRecords returns gotRecord once the next record starts at or after end.
func (r *Reader) sendRecords(l *layout, cutter *cutter, end int64) (outcome, error) {
	s, g := &r.split, &r.grid
	hasUnnamed := slices.Contains(l.slots, unnamed)
	r.texts.againLine, r.texts.isCut = r.extent.Lines+1, false
	for {
		if err := r.sendPlain(l, end, hasUnnamed); err != nil || int64(s.end) >= end {
			return gotRecord, err
		}
		line, before := r.extent.Lines+1, s.end
		if s.beginsWithCtrlZ(s.end) {
			s.end += l.endsLen(s.data[s.end:])
		}
		if l.innerMarks != marksAreText {
			if err := r.passMarks(l, line); err != nil {
				return gotRecord, err
			}
		}
		start, copied := s.position(), len(g.text)
		var err error
		if s.nextCells(g, cutter) && (r.screen.passes(s) || r.isUsual(l)) && (!hasUnnamed || r.unnamedAreEmpty(l)) {
			r.noteHeldRows(l, line)
			err = r.addRecord(line)
		} else {
			s.rewind(start)
			g.text = g.text[:copied]
			result := s.next()
			if result == gotRecord && l.bareFeeds && s.endsInBareFeed() {
				result, err = r.checkBareFeed(l, line)
			}
			passed := false
			if result == gotRecord && err == nil {
				passed, result = r.passReport(l)
			}
			if result != gotRecord || err != nil {
				s.end = before
				return result, err
			} else if passed {
				r.extent.SkippedLines += int64(1 + s.breaks)
			} else {
				err = r.sendUnusual(l, line)
			}
		}
		if r.extent.Lines += int64(1 + s.breaks); err != nil {
			return gotRecord, err
		}
	}
}

// isUsual reports whether the record in the grid's next row is one that sendUnusual would leave as it is.
func (r *Reader) isUsual(l *layout) bool {
	s, g := &r.split, &r.grid
	text := func(cell columns.Cell) []byte { return cell.In(g.text) }
	row := len(g.lines)
	if first := g.cells[0][row]; first.Len == 0 && s.onlyDelimiters() || s.beginsWithCtrlZ(s.start) {
		return false
	} else if l.copies != nil && (!HasText(first) || l.copies.mayStart(text(first))) {
		if len(g.cells) == 1 && HasText(first) && bytes.HasPrefix(text(first), []byte(byteOrderMark)) {
			return false
		}
		if second := g.cells[min(1, len(g.cells)-1)][row]; !HasText(second) && second.Len > 0 || r.top.charset.byField != nil || l.copies.index(text(second)) >= 0 {
			return false
		}
	}
	if l.copies.mayHaveNewNames(g) || l.endsInNULs(s) || r.mayBeOfReport(l) {
		return false
	}
	if s.breaks > 0 && r.swallowsRows(l) || s.mayHideBytes() || r.mayEndLines(l) || l.bareFeeds && s.endsInBareFeed() {
		return false
	}
	return s.end <= r.screen.valid || s.isASCII() || r.top.charset == charset{} && !r.undecodable(s.data[s.start:s.end])
}

// mayHideBytes reports whether the record's fields may be less valid than its text: a PostgreSQL escape can stand for any byte.
func (s *splitter) mayHideBytes() bool {
	return s.sequences == postgresSequences && slices.ContainsFunc(s.unescaped, func(c byte) bool { return c >= utf8.RuneSelf })
}

func (r *Reader) unnamedAreEmpty(l *layout) bool {
	for i, slot := range l.slots {
		if slot == unnamed && r.grid.cells[i][len(r.grid.lines)].Len > 0 {
			return false
		}
	}
	return !l.trailing || r.split.endsInDelimiter()
}

// isRow reports false for a record that is to be skipped, and refuses one that leaves the rest of the file in doubt.
func (r *Reader) isRow(l *layout, line int64) (bool, *Error) {
	s := &r.split
	if len(l.slots) > 1 && s.isEmptyRow() && r.skipsEmptyRow(l, line) || r.dialect.EmptyRows == skipLines && r.endsReportBlank(l) {
		return false, nil
	}
	if likeness := l.copies.match(s.fields, s.quote, r.top.charset); likeness == sameHeader && r.mayBeValue(l) {
		return false, fatal(line, "%v", mayBeLoneValue)
	} else if likeness == sameHeader {
		return false, nil
	} else if likeness == otherHeader || likeness == headerUnlessRow && !r.columns.readsAsRow(&l.mapping, s) || r.mayBeNewHeader(l) {
		return false, fatal(line, "this line repeats the header with its columns in another order, or with others: "+
			"import the joined files one by one, or give repeated_header = 'load' if it is a row")
	}
	if l.innerEnds == marksAreInDoubt && s.beginsWithCtrlZ(s.start) && l.fits(s) {
		return false, fatal(line, "this line begins with Ctrl-Z, which may end a joined file or belong to the value: "+
			"import the files one by one, or quote such values, or give the dialect that wrote them")
	}
	if refusal := r.checkMarkers(l, line); refusal != nil {
		return false, refusal
	}
	if refusal := r.checkReportLine(l, line); refusal != nil {
		return false, refusal
	}
	if s.breaks > 0 && r.swallowsRows(l) {
		return false, fatal(line, "a quote on this line closes %s, but the lines between read as rows: "+
			`give quote = '' if the file's quotes are text, or quote = '"' if they enclose fields`, linesDown(s.breaks))
	}
	return true, nil
}

// mayBeValue reports whether a copy of the header is a lone name that the table would take.
func (r *Reader) mayBeValue(l *layout) bool {
	fields := r.split.fields
	return len(fields) == 1 && r.dialect.RepeatedHeader == "" && !bytes.HasPrefix(fields[0].Text, []byte(byteOrderMark)) && r.columns.readsAsRow(&l.mapping, &r.split)
}

// sendUnusual takes any record.
func (r *Reader) sendUnusual(l *layout, line int64) error {
	s := &r.split
	if isRow, refusal := r.isRow(l, line); refusal != nil {
		return refusal
	} else if !isRow {
		r.extent.SkippedLines++
		return nil
	}
	if r.noteHeldRows(l, line); !l.fits(s) {
		return r.badRow(line, s.data[s.start:s.end], l.name(len(s.fields)), r.wrongWidth(len(s.fields), l))
	}
	if r.mayEndLines(l) {
		return mixedLineEnds(line)
	}
	if l.endsInNULs(s) {
		return r.badRow(line, s.data[s.start:s.end], l.name(len(s.fields)-1), "the file ends in NUL bytes, so this row may be cut short: remove them if they are padding, or end the line if they are the value's")
	}
	if i, cause := r.decodeFields(l); cause != "" {
		return r.badRow(line, s.data[s.start:s.end], l.name(i), cause)
	}
	if i := l.arrange(r.row, s.fields); i >= 0 {
		return r.badRow(line, s.data[s.start:s.end], "", fmt.Sprintf("field %d holds %s, but has no name in the header: name it, or give ignore_unknown_columns",
			i+1, excerpt(s.fields[i].Text)))
	}
	if len(s.unescaped) > batchBytes && r.top.charset.byField == nil {
		s.moveFieldsBack()
		r.texts.forget() // the window is no longer as the file has it
	}
	for i := range s.fields {
		r.grid.set(i, &s.fields[i])
	}
	return r.addRecord(line)
}

func (r *Reader) wrongWidth(got int, l *layout) string {
	want := len(l.slots)
	if s := &r.split; r.dialect.ReportLines == "" && isLastWords(s.data[s.start:s.end]) {
		return mayBeRowCount.Error()
	} else if l.trailing {
		return fmt.Sprintf("the file's first rows have %d fields and then a delimiter, but this one doesn't", want-1)
	}
	count := fmt.Sprintf("%d fields", got)
	switch {
	case got == 1:
		count = "1 field"
	case got > MaxFields:
		count = fmt.Sprintf("more than %d fields", MaxFields)
	}
	if r.dialect.Exporter == Hive {
		return fmt.Sprintf("the row has %s, but there are %d columns to fill: check the column list, and if values hold line breaks or delimiters, "+
			"have Hive escape them and give the escape option", count, want)
	} else if r.dialect.NoHeader {
		return fmt.Sprintf("the row has %s, but there are %d columns to fill: check the column list and the separator of fields, or give the dialect that wrote it", count, want)
	}
	return fmt.Sprintf("the row has %s, but the header has %d", count, want)
}
