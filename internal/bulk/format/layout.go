package format

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
)

// layout is what the top of a delimited file says about the rest.
type layout struct {
	syntax
	mapping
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

// syntaxes lists the ways in which a file with this top may be written, likeliest first.
func (r *Reader) syntaxes(kind Kind, top []byte) []syntax {
	d := r.dialect
	base := syntax{delimiter: d.Delimiter, newline: '\n', quote: d.quote(), escape: d.Escape, null: d.Null}
	// Old Macintosh programs end lines with a lone carriage return, and use line feeds inside quotes.
	if at := bytes.IndexAny(top, "\r\n"); at >= 0 && top[at] == '\r' && !bytes.HasPrefix(bytes.TrimLeft(top[at:], "\r"), []byte("\n")) &&
		bytes.Count(top[:at], []byte{base.quote})%2 == 0 {
		base.newline = '\r'
	}
	if d.Delimiter != 0 {
		return []syntax{base}
	}
	delimiters := ",;\t|"
	if kind == TSV {
		delimiters = "\t,;|"
	}
	all := make([]syntax, 0, len(delimiters))
	for _, base.delimiter = range []byte(delimiters) {
		all = append(all, base)
	}
	return all
}

// readLayout consumes what comes before the first row.
func (r *Reader) readLayout(ctx context.Context, kind Kind) (layout, error) {
	w := &r.window
	top, final, err := w.peek()
	if err != nil {
		return layout{}, err
	}
	syntaxes := r.syntaxes(kind, top)
	skipped, err := r.skipRows(ctx, syntaxes[0])
	if err != nil {
		return layout{}, err
	}
	result := layout{syntax: syntaxes[0]}
	if r.dialect.NoHeader {
		result.mapping = r.columns.inOrder()
	} else {
		if skipped > 0 {
			if top, final, err = w.peek(); err != nil {
				return layout{}, err
			}
		}
		var refusal *Error
		if result, refusal = (headerSearch{matcher: r.columns, split: &r.split, top: top, final: final}).find(syntaxes); refusal != nil {
			refusal.Line += skipped
			return layout{}, refusal
		}
		w.consume(int(result.size))
	}
	result.size, result.lines, result.skipped = w.offset, result.lines+skipped, result.skipped+skipped
	return result, nil
}

// skipRows applies skip_rows, and returns the number of lines that it took.
func (r *Reader) skipRows(ctx context.Context, syntax syntax) (lines int64, err error) {
	for range r.dialect.SkipRows {
		if _, err := r.window.line(ctx, syntax.newline); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, atLine(err, lines+1)
		}
		lines++
	}
	return lines, nil
}
