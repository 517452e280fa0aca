package format

import (
	"bytes"
	"slices"
	"strings"

	"bulkhead/internal/data/schema"
)

// Exporters mark NULL and the empty string with fields that would also pass for text.

// markers is a set of kinds of such unquoted fields.
type markers uint8

const (
	// sqlWords are those of sqlcmd, of SQL Server's Management Studio, of mysql --batch and of Sqoop.
	sqlWords markers = 1 << iota
	// otherWords are R's and Python's. They are in doubt only from a writer that quotes its text, as R does.
	otherWords
	snowflakeMarker
	// nulMarker is bcp's empty string.
	nulMarker
	// paddedWord is sqlcmd's NULL in a wide column.
	paddedWord
)

const (
	wordNull, snowflakeNull = "NULL", `\\N`
	longestMarker           = len(wordNull)
)

func markerOf(raw []byte) markers {
	switch string(raw) {
	case wordNull, "null":
		return sqlWords
	case "NA", "NaN", "None":
		return otherWords
	case snowflakeNull:
		return snowflakeMarker
	case "\x00":
		return nulMarker
	}
	if isPaddedNull(raw) {
		return paddedWord
	}
	return 0
}

func isPaddedNull(raw []byte) bool {
	return len(raw) > len(wordNull) && raw[len(raw)-1] == ' ' && string(bytes.TrimRight(raw, " ")) == wordNull
}

// MayMarkNull reports whether some exporter writes the text, without quotes, for NULL.
func MayMarkNull(text []byte) bool {
	return len(text) <= longestMarker && markerOf(text)&^nulMarker != 0
}

// doubtedMarkers returns those that no option settles, and that the file's first rows do not show to be text.
func (r *Reader) doubtedMarkers(l *layout, top []byte) (doubted markers) {
	d := &r.dialect
	if d.NullInDoubt {
		return sqlWords
	} else if d.Exporter == MySQL && !d.NoHeader && d.Null == `\N` && !l.hasField(top, `\N`) {
		return sqlWords
	} else if d.Exporter != "" {
		return 0
	}
	if d.NulField == "" {
		doubted |= nulMarker
	}
	if d.Null != "" || d.EmptyIsNull {
		return doubted
	}
	if l.hasField(top, `\N`) { // its writer has that for NULL
		return doubted
	}
	if l.headerIsQuoted {
		doubted |= otherWords
	}
	return doubted | sqlWords | paddedWord | snowflakeMarker
}

// hasField reports whether text has the field between delimiters or line ends.
func (s *syntax) hasField(text []byte, field string) bool {
	isEdge := func(at int) bool {
		return at < 0 || at == len(text) || text[at] == s.delimiter || text[at] == '\n' || text[at] == '\r'
	}
	for from := 0; ; from += len(field) {
		at := bytes.Index(text[from:], []byte(field))
		if from += at; at < 0 {
			return false
		} else if isEdge(from-1) && isEdge(from+len(field)) {
			return true
		}
	}
}

// checkMarkers refuses the splitter's record if a column would take one of its markers as text. Any other column makes it a bad row.
func (r *Reader) checkMarkers(l *layout, line int64) *Error {
	s := &r.split
	if len(s.marked) == 0 || !l.fits(s) || l.endsInNULs(s) {
		return nil
	}
	for _, marked := range s.marked {
		i, text := marked.field, marked.raw
		if l.slots[i] < 0 || r.columns.handles(l.slots[i], text) {
			continue
		} else if r.dialect.NullInDoubt {
			if string(text) == wordNull {
				return fatal(line, "%v", mayBeMySQLsNull)
			}
			continue
		}
		if doubt := r.columns.doubtOfMarker(l.slots[i], markerOf(text)); doubt != nil {
			if r.dialect.Exporter == MySQL {
				if doubt = mayBeClientsNull; string(text) != wordNull {
					continue
				}
			}
			return &Error{Line: line, Column: l.name(i), Cause: excerpt(text) + " " + doubt.Error()}
		}
	}
	return nil
}

// markedField is a field that is a doubted marker, as the file has it.
type markedField struct {
	field int
	raw   []byte
}

// handles reports whether SET or WHERE reads a field and spells a marker, as in NULLIF(@hub, 'NULL').
func (m *matcher) handles(slot int, marker []byte) bool {
	return strings.Contains(m.Columns[slot].Expressions, "'"+asInSQL.Replace(string(marker))+"'")
}

var asInSQL = strings.NewReplacer(`\`, `\\`, "\x00", `\0`)

func (m *matcher) doubtOfMarker(slot int, marker markers) *Doubt {
	for _, slot := range append(m.viewsOf(slot), slot) {
		switch column := m.column(slot); {
		case marker == nulMarker:
			if column.Kind == schema.Text {
				return mayBeEmpty
			}
		case !slices.Contains([]schema.Kind{schema.Text, schema.Binary, schema.Enum}, column.Kind):
		case marker == snowflakeMarker:
			return mayBeSnowflakesNull
		case column.Nullable:
			return mayBeNull
		}
	}
	return nil
}

// HintAtMarker is what to add to the refusal of a field that is no value of its column, or nothing.
func HintAtMarker(field *Field) string {
	switch marker := markerOf(field.Text); {
	case field.Delimiter == 0 || marker == 0 && len(field.Text) > 0:
		return ""
	case marker == snowflakeMarker:
		return "; it " + mayBeSnowflakesNull.sign + ": give " + asSnowflake
	case marker == paddedWord:
		return "; if it stands for NULL, give dialect = 'sqlcmd'"
	case marker == nulMarker:
		return "; it " + mayBeEmpty.sign + ": give dialect = 'bcp'"
	}
	return "; if it stands for NULL, give null = '" + string(field.Text) + "'"
}

// mayQuoteNulls reports whether the writer may be Snowflake with enclosed fields.
func (r *Reader) mayQuoteNulls(l *layout, top []byte) bool {
	if l.quote == 0 || l.escape != 0 {
		return false
	} else if l.nulls.doubted&snowflakeMarker == 0 {
		return l.nulls.marker == snowflakeNull && r.dialect.Exporter == Snowflake
	}
	quote := string(rune(l.quote))
	return l.headerIsQuoted || l.hasField(top, quote+snowflakeNull+quote)
}

// syntaxOf returns the syntax for a window. Only one that has Snowflake's marker is searched for it in quotes, which is slow.
func (l *layout) syntaxOf(data []byte) syntax {
	s := l.syntax
	s.nulls.inQuotes = l.mayQuoteNulls && bytes.Contains(data, append([]byte(snowflakeNull), l.quote))
	return s
}

// mayHaveEscapes reports whether a file has Snowflake's kind of name, and nothing says that its writer is another.
func (r *Reader) mayHaveEscapes(l *layout, top []byte) bool {
	d := &r.dialect
	return d.Exporter == "" && d.Escape == 0 && d.Null != `\N` && isNamedAsSnowflakes(r.columns.url) && !l.hasField(top, `\N`)
}

// checkEscapes refuses a window of a file with Snowflake's kind of name, if it has a backslash where Snowflake would put one.
func (r *Reader) checkEscapes(l *layout, data []byte) error {
	if !l.mayHaveEscapes {
		return nil
	}
	for _, escaped := range []string{`\`, "\n", "\r", string(rune(l.delimiter))} {
		if before, _, found := bytes.Cut(data, []byte(`\`+escaped)); found {
			return fatal(r.extent.Lines+1+int64(bytes.Count(before, []byte{l.newline})), "%v", mayBeEscapes)
		}
	}
	return nil
}
