package format

import "slices"

// Convention is one way in which writers differ. A field or a file that has two readings gets the likelier one, but
// another part of the import may show that its writer meant the other. So tasks report the conventions that they
// meet, and package plan compares them. The values are sent between nodes.
type Convention uint8

const (
	// DecimalComma and DecimalPoint are shown by numbers with no other reading, such as 12,5 and 12.5.
	DecimalComma Convention = iota + 1
	DecimalPoint
	// PointOrThousands is a number such as 1.250, which was read with a decimal point.
	PointOrThousands

	// DayFirst, MonthFirst and YearFirst are shown by dates that are valid in only that order.
	DayFirst
	MonthFirst
	YearFirst

	// SpareDelimiter is a file with no header whose empty last field was dropped, and NoSpareDelimiter any other.
	SpareDelimiter
	NoSpareDelimiter

	// LastLineEnded is a file that ends in a line break, and LastLineOpen one that ends in an unquoted field.
	LastLineEnded
	LastLineOpen

	// MemberPresent is an Input that some JSON object of a task has, and MemberMissing one that none has.
	MemberPresent
	MemberMissing

	// FirstBytes is the first values that a piece has for a binary column.
	FirstBytes

	// FileTop is the sum of the first bytes of a cut object, which each of its pieces parses. All must have had the same.
	FileTop
	// NotChecked is an object whose store has not allowed the check of its checksum.
	NotChecked

	// PaddingDropped is a field whose spaces releases up to 0.8 kept, and OnceMisread one to which their expressions gave another value.
	PaddingDropped
	OnceMisread
)

// IsDateOrder reports whether c is DayFirst, MonthFirst or YearFirst.
func (c Convention) IsDateOrder() bool { return c == DayFirst || c == MonthFirst || c == YearFirst }

// Usage is a convention of one column, or of whole files, among the files that have one delimiter.
type Usage struct {
	Convention Convention
	Delimiter  byte
	Column     string
}

// Sighting is the first place at which a task met a usage.
type Sighting struct {
	Usage
	// Piece and Line are as in a Batch.
	Piece int
	Line  int64
	// Text is the field, quoted.
	Text string
	// Files counts the files that show it, for a convention of whole files.
	Files int
	// Likenesses is for FirstBytes.
	Likenesses Likenesses `cbor:",omitempty" since:"7"`
}

// Sightings returns the conventions of whole files that the last Read met.
func (r *Reader) Sightings() []Sighting { return r.sightings }

// sight notes a convention of the file being read.
func (r *Reader) sight(convention Convention, l *layout, line int64) {
	r.sightUsage(Usage{Convention: convention, Delimiter: l.delimiter}, line)
}

func (r *Reader) sightUsage(usage Usage, line int64) {
	if at := slices.IndexFunc(r.sightings, func(s Sighting) bool { return s.Usage == usage }); at >= 0 {
		r.sightings[at].Files++
		return
	}
	r.sightings = append(r.sightings, Sighting{Usage: usage, Piece: r.piece, Line: line, Files: 1})
}

// sightUnchecked is for any piece, since one that has no share voids its object's check. Only one counts the file.
func (r *Reader) sightUnchecked() {
	usage := Usage{Convention: NotChecked}
	if r.ownsStart {
		r.sightUsage(usage, 0)
	} else if !slices.ContainsFunc(r.sightings, func(s Sighting) bool { return s.Usage == usage }) {
		r.sightings = append(r.sightings, Sighting{Usage: usage, Piece: r.piece})
	}
}

// sightShape notes whether a file's rows were taken to end in a spare delimiter, if only their width says so.
func (r *Reader) sightShape(l *layout) {
	switch {
	case !r.dialect.NoHeader || r.dialect.TrailingDelimiter != "" || !l.hasRows:
	case l.trailing:
		r.sight(SpareDelimiter, l, l.lines+1)
	default:
		r.sight(NoSpareDelimiter, l, l.lines+1)
	}
}

// sightEnd notes how a file with rows ends. A closing quote or Ctrl-Z shows that the last value is whole.
func (r *Reader) sightEnd(l *layout, last byte) {
	switch last {
	case '\n', '\r':
		r.sight(LastLineEnded, l, r.extent.Lines)
	case 0, l.quote, ctrlZ[0]:
	default:
		r.sight(LastLineOpen, l, r.extent.Lines)
	}
}

// sightMembers notes which inputs the JSON objects so far have had. A misspelt one would be NULL in every row.
func (r *Reader) sightMembers() {
	if r.json.object == 0 || r.dialect.MissingMember != "" {
		return
	}
	for _, slot := range r.columns.inputs {
		usage := Usage{Convention: MemberPresent, Column: r.columns.Columns[slot].Name}
		if r.json.filledIn[slot] == 0 && r.columns.lacking[slot].Absent {
			usage.Convention = MemberMissing
		}
		r.sightUsage(usage, 0)
	}
}
