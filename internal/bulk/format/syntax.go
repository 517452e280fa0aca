package format

import (
	"strings"
	"unicode"
)

// syntax is a dialect with nothing left open. A quote or escape of 0 is none.
type syntax struct {
	delimiter, newline, quote, escape byte
	// keepReturns makes text of a carriage return before the line feed.
	keepReturns bool
	// padded says that a space after a delimiter belongs to it.
	padded bool
	// trims takes the spaces off an unquoted field, where a report pads it.
	trims bool
	// widths are those of the columns of a report's ruler.
	widths    []int
	sequences sequences
	nulls     nulls
}

// sequences says what an escape does.
type sequences uint8

const (
	mysqlSequences sequences = iota
	postgresSequences
	// sparkSequences are only inside quotes, and only before a quote or an escape.
	sparkSequences
)

// nulls says which fields are NULL. The zero value takes the unquoted ones of isNull.
type nulls struct {
	// marker is another unquoted spelling, and only puts it in the place of the usual two.
	marker string
	only   bool
	// quotedEmpty takes "" as well.
	quotedEmpty bool
	// nulIsEmpty makes the empty string of a field that is one NUL.
	nulIsEmpty bool
	// inQuotes makes Snowflake's marker one in quotes too.
	inQuotes bool
	// doubted are the markers that the splitter notes.
	doubted markers
}

func isNull(text []byte) bool {
	return len(text) <= 2 && (len(text) == 0 || string(text) == `\N`)
}

// spell reports whether an unquoted field, as the file has it, is NULL.
func (n *nulls) spell(raw []byte) bool { return string(raw) == n.marker || !n.only && isNull(raw) }

// cutsQuickly reports whether a field is just the text between its delimiters or quotes.
func (s *syntax) cutsQuickly() bool { return !s.padded && !s.trims && !s.nulls.inQuotes }

// syntaxes lists the ways in which a file with this top may be written, likeliest first.
func (d Dialect) syntaxes(kind Kind, top []byte) []syntax {
	base := syntax{
		delimiter: d.Delimiter, newline: '\n', quote: d.quote(), escape: d.Escape,
		nulls: nulls{marker: d.Null, only: d.Exporter != "", quotedEmpty: d.EmptyIsNull, nulIsEmpty: d.NulField == nulIsEmpty},
	}
	switch d.Exporter {
	case PostgreSQL, PostgreSQLText:
		base.sequences = postgresSequences
	case Spark:
		base.sequences = sparkSequences
	case Snowflake:
		base.nulls.only = d.NoQuote // otherwise all text is in quotes
	case SQLCmd:
		base.trims = true
	default:
	}
	delimiters := ",;\t|"
	if d.Delimiter != 0 {
		delimiters = string(rune(d.Delimiter))
	} else if kind == TSV {
		delimiters = "\t,;|"
	}
	switch base.delimiter = delimiters[0]; {
	case d.LineEnd != "":
		base.keepReturns = d.LineEnd == lineFeed
	case d.endsLinesInReturn(base, top):
		base.newline = '\r'
	case d.leavesReturnsBare():
		base.keepReturns = !endsLinesInCRLF(base, top, d.NoHeader)
	}
	all := make([]syntax, 0, len(delimiters))
	for _, base.delimiter = range []byte(delimiters) {
		all = append(all, base)
	}
	return all
}

// leavesReturnsBare reports whether a value may end in a carriage return with nothing to show it, as MySQL's and Hive's do.
func (d Dialect) leavesReturnsBare() bool {
	return d.NoQuote && (d.Exporter == MySQL || d.Exporter == Hive || d.Exporter == PostgreSQL || d.Exporter == Spark || d.Exporter == "" && d.Escape != 0)
}

// endsLinesInCRLF reports whether top, which has no quotes, has lines and all of them end so. A header speaks for the rest.
func endsLinesInCRLF(s syntax, top []byte, noHeader bool) (all bool) {
	for i := 0; i < len(top); i++ {
		if top[i] == s.escape && s.escape != 0 {
			i++
		} else if top[i] == '\n' {
			if all = i > 0 && top[i-1] == '\r'; !all || !noHeader {
				break
			}
		}
	}
	return all
}

// decode reads what follows an escape, and returns the byte that it stands for and its length.
func (s sequences) decode(after []byte) (c byte, length int) {
	names, values := "0bnrtZ", "\x00\b\n\r\t\x1a"
	if s == postgresSequences {
		names, values = "bfnrtv", "\b\f\n\r\t\v"
		if c, n := leadingCode(after, 8, 3); n > 0 {
			return c, n
		} else if c, n := leadingCode(after[1:], 16, 2); n > 0 && after[0] == 'x' {
			return c, 1 + n
		}
	}
	if i := strings.IndexByte(names, after[0]); i >= 0 {
		return values[i], 1
	}
	return after[0], 1
}

// leadingCode reads a byte's code of at most so many digits.
func leadingCode(b []byte, base, most int) (code byte, digits int) {
	for ; digits < min(most, len(b)); digits++ {
		value := strings.IndexRune("0123456789abcdef"[:base], unicode.ToLower(rune(b[digits])))
		if value < 0 {
			break
		}
		code = code*byte(base) + byte(value)
	}
	return code, digits
}
