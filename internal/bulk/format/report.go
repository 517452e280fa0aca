package format

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// The clients of databases print reports: a ruler of dashes under the header, and a count of rows at the end.

// lastWords matches the counts of psql, sqlcmd, SQL*Plus and Db2, and the command that ends a spool of SQL*Plus.
var lastWords = regexp.MustCompile(`^ *(\(\d+ rows?( affected)?\)|\(\d+ row\(s\) affected\)|(\d[\d,]*|no) (rows?|record\(s\)) selected\.?|SQL> .*)\s*$`)

func isLastWords(line []byte) bool {
	line = bytes.TrimRight(line, blanks)
	if len(line) == 0 || !strings.ContainsRune(").d", rune(line[len(line)-1])) && line[0] != 'S' {
		return false
	}
	return lastWords.Match(line)
}

// isRuler reports whether a line has only dashes between its delimiters, and at least one for each character of the names.
func (l *layout) isRuler(line []byte) bool {
	line = bytes.TrimRight(line, blanks)
	if len(line) == 0 || line[0] != '-' || len(bytes.Trim(line, "- "+string(rune(l.delimiter)))) > 0 {
		return false
	}
	parts := bytes.Split(line, []byte{l.delimiter})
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

// findRuler looks under the header. A report whose names are padded with spaces has its values padded too.
func (r *Reader) findRuler(l *layout, rows []byte) *Error {
	first, _, _ := bytes.Cut(rows, []byte{l.newline})
	if r.dialect.NoHeader || !r.dialect.heedsReports() || !l.isRuler(first) {
		return nil
	} else if r.dialect.ReportLines == "" {
		return fatal(l.lines+1, "%v", mayBeRuler)
	}
	l.hasRulers = true
	l.trims = l.trims || slices.ContainsFunc(l.names, func(name string) bool { return strings.HasSuffix(name, " ") })
	return nil
}

// heedsReports is false if the options say that every line is a row.
func (d *Dialect) heedsReports() bool {
	return d.ReportLines == skipLines || d.ReportLines == "" && d.Exporter == ""
}

// mayBeOfReport is the quick test for a record that fits the file's columns, and yet is no row.
func (r *Reader) mayBeOfReport(l *layout) bool {
	record := r.split.data[r.split.start:r.split.end]
	if l.hasRulers && record[0] == '-' {
		return l.isRuler(record)
	}
	return l.doubtsLastWords && (isLastWords(record) || r.dialect.ReportLines == skipLines && len(bytes.Trim(record, blanks)) == 0)
}

// passReport moves the splitter past its record if that is a ruler, or a count with the blank lines around it.
// In a file of one column those would be rows.
func (r *Reader) passReport(l *layout) (passed bool, _ outcome) {
	s := &r.split
	if r.dialect.ReportLines != skipLines {
		return false, gotRecord
	} else if l.hasRulers && l.isRuler(s.data[s.start:s.end]) {
		return true, gotRecord
	}
	at, lines, isCount := s.start, 0, false
	for {
		line, _, whole := bytes.Cut(s.data[at:], []byte{l.newline})
		isBlank := len(bytes.Trim(line, blanks)) == 0
		if !whole && !s.final && (lines > 0 || isBlank) {
			return false, needMore
		} else if at == len(s.data) || !isLastWords(line) && (!isBlank || lines > 0 && !isCount) {
			break
		}
		at, lines, isCount = min(at+len(line)+1, len(s.data)), lines+1, isCount || !isBlank
	}
	if isCount {
		s.skipTo(at)
		s.breaks = lines - 1
	}
	return isCount, gotRecord
}
