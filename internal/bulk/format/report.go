package format

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"bulkhead/internal/data/schema"
)

// The clients of databases print reports: a ruler of dashes under the header, and a count of rows at the end.

// lastWords matches the counts of psql, sqlcmd, SQL*Plus and Db2, the timings after them, and the command that ends a spool.
var lastWords = regexp.MustCompile(`^ *(\(\d+ rows?( affected)?\)|\(\d+ row\(s\) affected\)|(\d[\d,]*|no) (rows?|record\(s\)) selected\.?|SQL> .*|` +
	`Completion time: \d{4}-\S+|Elapsed: \d\d:\d\d:\d\d\.\d+|Time: \d+\.\d{3} ms.*)\s*$`)

// countsEnd is in SQLcl's count, whose commas may make it as wide as a row: 1,000 rows selected.
const countsEnd, mostCountFields = "rows selected", 4

// doubtsLastWords reports whether a report's last words would pass for a row. SQLcl quotes its header.
func (r *Reader) doubtsLastWords(l *layout) bool {
	mayBeSQLcls := l.delimiter == ',' && (r.dialect.ReportLines == skipLines || l.headerIsQuoted)
	return r.dialect.heedsReports() && (len(l.slots) == 1 || len(l.slots) <= mostCountFields && mayBeSQLcls)
}

// mayHaveLastWords is the quick test for a window's lines.
func (l *layout) mayHaveLastWords(lines []byte) bool {
	return l.doubtsLastWords && (len(l.slots) == 1 || bytes.Contains(lines, []byte(countsEnd)))
}

func isLastWords(line []byte) bool {
	line = bytes.TrimRight(line, blanks)
	if len(line) == 0 || !strings.ContainsRune(").d", rune(line[len(line)-1])) && !strings.ContainsRune("SCET", rune(line[0])) {
		return false
	}
	return lastWords.Match(line)
}

// prompt matches those of the last words that end in any text, or that only other clients than sqlcmd write.
var prompt = regexp.MustCompile(`^ *(SQL> |Elapsed: |Time: )`)

// count matches those that count rows.
var count = regexp.MustCompile(`^ *[(\dn]`)

// isLastWords leaves out those that the file's writer is known not to have.
func (l *layout) isLastWords(line []byte) bool {
	return isLastWords(line) && (!l.fromSQLCmd || !prompt.Match(line))
}

func (l *layout) isDashes(line []byte) bool {
	return len(line) > 0 && line[0] == '-' && len(bytes.Trim(line, "-"+blanks+string(rune(l.delimiter)))) == 0
}

// isRuler reports whether a line has only dashes between its delimiters, and at least one for each character of the names.
func (l *layout) isRuler(line []byte) bool {
	if !l.isDashes(line) {
		return false
	}
	parts := bytes.Split(bytes.TrimRight(line, blanks), []byte{l.delimiter})
	if len(parts) != len(l.names) {
		return false
	}
	for i, part := range parts {
		if bytes.Count(part, []byte("-")) < max(utf8.RuneCountInString(strings.TrimSpace(l.names[i])), 1) {
			return false
		}
	}
	return true
}

// findRuler looks under the header, and counts the ruler among the lines above the rows. A report whose names are padded with spaces has its values padded too.
func (r *Reader) findRuler(l *layout, rows []byte) *Error {
	first, _, _ := bytes.Cut(rows, []byte{l.newline})
	switch d := &r.dialect; {
	case !d.heedsReports():
		return nil
	case d.NoHeader && d.SkipRows > 0 && l.isDashes(first) && bytes.Contains(first, []byte("---")):
		return fatal(l.lines+1, "%v", mayBeRulerOfSkipped)
	case d.NoHeader:
		return nil
	case r.isAligned(l, first):
		return fatal(l.lines+1, "the file is a table as psql draws it, which pads its values: export it with --csv")
	case !l.isRuler(first):
		return nil
	case d.ReportLines == "":
		return fatal(l.lines+1, "%v", mayBeRuler)
	}
	l.hasRulers = true
	l.size, l.lines, l.skipped = l.size+int64(min(len(first)+1, len(rows))), l.lines+1, l.skipped+1
	for part := range bytes.SplitSeq(bytes.TrimRight(first, blanks), []byte{l.delimiter}) {
		l.widths = append(l.widths, len(part))
	}
	l.trims = l.trims || slices.ContainsFunc(l.names, func(name string) bool { return strings.HasSuffix(name, " ") })
	return nil
}

// checkPadding knows a report with no header by its first rows: their columns are in line, a number stands to the right
// of its own, and a text column would keep spaces. An export of CHAR columns pads no number.
func (r *Reader) checkPadding(l *layout, rows []byte, final bool) *Error {
	if d := &r.dialect; !d.NoHeader || d.ReportLines != "" || d.Exporter != "" {
		return nil
	}
	var widths []int
	padsNumber, kept := false, -1
	r.split.reset(l.syntax, rows, final)
	for row := 0; row < sampledRows && r.split.next() == gotRecord && len(r.split.fields) == len(l.slots); row++ {
		for i, field := range r.split.fields {
			width := utf8.RuneCount(field.Text)
			if row == 0 {
				widths = append(widths, width)
			} else if width != widths[i] {
				return nil
			}
			isNumber := paddedNumber.Match(field.Text)
			padsNumber = padsNumber || isNumber
			if l.slots[i] >= 0 && r.columns.Columns[l.slots[i]].Kind == schema.Text &&
				(bytes.HasSuffix(field.Text, []byte(" ")) || isNumber && bytes.HasSuffix(field.Text, []byte(wordNull))) {
				kept = i
			}
		}
	}
	if !padsNumber || kept < 0 {
		return nil
	}
	return &Error{Line: l.lines + 1, Column: l.name(kept), Cause: mayBePadded.Error()}
}

// rightAligned is a number, a date or a time, which sqlcmd pads on the left.
var rightAligned = regexp.MustCompile(`^ +-?[\d.]([-+\d.:eE ]*[\d.])?$`)

// padsLeft reports whether the spaces before a field's text are a report's. Those of a text value are its own.
func (s *syntax) padsLeft(field int, raw []byte) bool {
	return len(raw) > 0 && raw[0] == ' ' && (field >= len(s.widths) || len(raw) == s.widths[field]) && rightAligned.Match(raw)
}

var paddedNumber = regexp.MustCompile(`^ +(-?[\d.]+|NULL)$`)

// crossedRuler is psql's, between the names and the values of several columns.
var crossedRuler = regexp.MustCompile(`^-{3,}(\+-{3,})+\r?$`)

// isAligned knows psql's default output, in which a space stands before each name and each text.
func (r *Reader) isAligned(l *layout, second []byte) bool {
	if len(l.slots) == 0 || !strings.HasPrefix(l.names[0], " ") {
		return false
	}
	isOneText := len(l.slots) == 1 && l.slots[0] >= 0 && r.columns.Columns[l.slots[0]].Kind == schema.Text
	return crossedRuler.Match(second) || isOneText && l.isRuler(second)
}

// heedsReports is false if the options say that every line is a row.
func (d *Dialect) heedsReports() bool {
	return d.ReportLines == skipLines || d.ReportLines == "" && d.Exporter == ""
}

// mayBeOfReport is the quick test for a record that fits the file's columns, and yet is no row.
func (r *Reader) mayBeOfReport(l *layout) bool {
	record := r.split.data[r.split.start:r.split.end]
	return l.doubtsLastWords && (l.isLastWords(record) || r.dialect.ReportLines == skipLines && len(bytes.Trim(record, blanks)) == 0)
}

// passReport moves the splitter past its record if that is a later header with its ruler, or last words with the blank
// lines around them. In a file of one column those would be rows.
func (r *Reader) passReport(l *layout) (passed bool, _ outcome) {
	s := &r.split
	if r.dialect.ReportLines != skipLines {
		return false, gotRecord
	}
	if l.hasRulers && l.copies.match(s.fields, s.quote, r.top.charset) == sameHeader {
		below, _, whole := bytes.Cut(s.data[s.end:], []byte{l.newline})
		if !whole && !s.final {
			return false, needMore
		} else if passed = l.isRuler(below); passed {
			s.skipTo(min(s.end+len(below)+1, len(s.data)))
			s.breaks = 1
		}
		return passed, gotRecord
	}
	at, lines, found := s.start, 0, false
	// isSure is set if the first of the last words can be no row, or is a count under a blank line.
	isSure, mayEndFile := false, true
	for at < len(s.data) || !s.final {
		line, _, whole := bytes.Cut(s.data[at:], []byte{l.newline})
		isBlank := len(bytes.Trim(line, blanks)) == 0
		if !whole && !s.final && (lines > 0 || isBlank) {
			return false, needMore
		} else if !l.isLastWords(line) && (!isBlank || lines > 0 && !found) {
			break
		}
		if !isBlank && !found {
			isSure = !l.mayBeRow(line) || lines > 0 && count.Match(line)
			mayEndFile = len(l.slots) == 1 || count.Match(line)
		} else if !isBlank && !isSure && count.Match(line) { // the rows end only here
			return false, gotRecord
		}
		at, lines, found = min(at+len(line)+1, len(s.data)), lines+1, found || !isBlank
	}
	if !found || !isSure && (at < len(s.data) || !mayEndFile) {
		return false, gotRecord
	}
	s.skipTo(at)
	s.breaks = lines - 1
	return true, gotRecord
}

// mayBeRow reports whether last words have as many fields as a row, and their writer would not have quoted them as one.
func (l *layout) mayBeRow(line []byte) bool {
	return !l.headerIsQuoted && bytes.Count(line, []byte{l.delimiter})+1 == len(l.slots)
}

// checkReportLine refuses the splitter's record if it may be a report's, and passReport has left it.
func (r *Reader) checkReportLine(l *layout, line int64) *Error {
	s, d := &r.split, &r.dialect
	switch record := s.data[s.start:s.end]; {
	case d.ReportLines == skipLines && l.isLastWords(record):
		return fatal(line, "%v", mayBeLastWords)
	case l.doubtsLastWords && l.isLastWords(record):
		return fatal(line, "%v", mayBeRowCount)
	case r.endsReportBlank(l) && d.EmptyRows == "":
		return fatal(line, "%v", mayBeBlankEnd)
	}
	return nil
}

// endsReportBlank reports whether the splitter's record is a blank line that ends a file of one column, as SQL*Plus leaves one with no count.
func (r *Reader) endsReportBlank(l *layout) bool {
	s := &r.split
	return r.dialect.Exporter == Oracle && r.dialect.ReportLines == skipLines && len(l.slots) == 1 && s.final && s.end == len(s.data) && s.isEmptyRow()
}
