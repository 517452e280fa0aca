package format

import (
	"fmt"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/lake"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

// Limits on input. Past them a file is refused at once.
const (
	// MaxRecordSize bounds the text of one row, and so what an unclosed quote can swallow.
	MaxRecordSize = 16 << 20
	// MaxFields bounds a file's columns.
	MaxFields = 4096
	// MaxNesting bounds the depth of a JSON or Parquet value.
	MaxNesting = 100
)

// Field is one value of a row. Every format yields text.
type Field struct {
	// Text is valid only during the call that receives it.
	Text []byte
	Null bool
	// Absent means that the file has no such column, so its default applies.
	Absent bool
	// Typed means that the file gave a number or a time, not text, so Text is in
	// SQL's own spelling whatever date_format and decimal_separator say. A
	// Parquet instant ends in +00:00.
	Typed bool
	// Delimiter separates the file's fields, or is 0. It hints at the decimal separator.
	Delimiter byte
	// UTF8 means that Text is from a text file, and valid unless its column is binary.
	UTF8 bool
}

// TargetColumn is a column that an import fills.
type TargetColumn struct {
	Name string
	// Required columns must be in every file.
	Required bool
	// Nullable columns take NULL, and HasDefault says that their default is something else.
	Nullable, HasDefault bool
	// FolderOnly columns come after the others, and are never taken from the file itself.
	FolderOnly bool
	// Input columns are read by SET or WHERE, so a file or its folders must have them.
	Input bool
	// Expressions is the text of those that an Input's value reaches, which may deal with a marker of NULL.
	Expressions string
	// FeedsInteger is set for an Input from which SET computes an integer.
	FeedsInteger bool
	// Computed columns get their values from SET, so a file with no header may leave them out.
	Computed bool
	// JSON columns get a JSON Lines value as it is written, quotes included.
	JSON bool
	// Binary columns get the bytes of a delimited field, whatever its encoding.
	Binary bool
	// Kind decides how Parquet's floats and durations are spelt.
	Kind schema.Kind
	// Length is that of a string type. It decides how Parquet's UUIDs are spelt.
	Length int64
}

// spelling is as much of the column's type as decides how a typed value is spelt.
func (c *TargetColumn) spelling() schema.Type { return schema.Type{Kind: c.Kind, Length: c.Length} }

// Target is what the files' columns are matched to.
type Target struct {
	// Columns are the statement's column list, or the table's.
	Columns []TargetColumn
	Views   []View
	// Listed says that Columns are a list, and so a file with no header has even those that SET fills.
	Listed bool
	// Known holds all of the table's names. A file's column that is known but
	// not among Columns is dropped.
	Known []string
	// IsRow reports whether the table would take these fields. It keeps a row
	// above the header from passing for a title. If nil, any fields are a row.
	IsRow func(fields []Field) bool
	// SkipsBadRows says that the sink will ask CheckSkip.
	SkipsBadRows bool
	// SamplesAllRows lets any row into a file's content.Sample, and not only those at its ends. That costs a hash of each field.
	SamplesAllRows bool
	// KeyFields are those of Columns from which the primary key is made. They pick the rows for a content.File otherwise.
	KeyFields []int
	// Sampled, unless nil, is also given the hashes of those rows.
	Sampled func([]uint32)
	// DefaultBytes is what the sink may add to each row, which so counts towards a batch's size.
	DefaultBytes int
	// Lake has the columns of the table that the files belong to, if they do. Their folders' names then say nothing.
	Lake []lake.Column
}

// Piece is a unit of reading: the rows of Object that begin in [Start, End).
type Piece struct {
	Object     source.Object
	Start, End int64
	// Exact says that Start is a confirmed record boundary. Otherwise the reader
	// guesses the first one, and the previous piece's Extent must confirm it.
	Exact bool
	// Moved is how far that has put Start past where the file was cut.
	Moved int64 `cbor:",omitempty"`
}

// Extent is what reading a piece consumed. The pieces of a file were read
// correctly if each one's End is the next one's Start; where it is not, read
// the next one again from that End, with Exact.
type Extent struct {
	Start, End int64
	// Lines counts lines of text, or rows of Parquet.
	Lines int64
	// SkippedLines counts titles and empty rows.
	SkippedLines int64
	// Share is the piece's part in checking a file that was cut against its store's checksum.
	Share source.Share `cbor:",omitzero"`
}

// Sink receives rows in file order. An error from it ends the read, and is returned as it is.
type Sink interface {
	// Rows gets a batch that is valid only during the call, and must not change it.
	Rows(batch *Batch) error
	// BadRow gets a row that can't be read, though the rows after it can. Piece and line are as in a Batch.
	BadRow(piece int, line int64, column, cause string) error
}

// Error is a fault in a file that no row can be skipped to get past. Its text
// leaves out the file and the line, which only the caller can place.
type Error struct {
	Piece int
	// Line is relative to the piece, or 0 if the fault belongs to the whole file.
	Line   int64
	Column string
	Cause  string
	// Code is the number of MySQL's error for such a row in a statement, or 0.
	Code int `cbor:",omitempty"`
	// Text is the start of a bad row: see Reader.RowText.
	Text string `cbor:",omitempty"`
}

func (e *Error) Error() string {
	if e.Column == "" {
		return e.Cause
	}
	return fmt.Sprintf("column %s: %s", e.Column, e.Cause)
}

// Unwrap gives the error its kind.
func (e *Error) Unwrap() error { return fault.New(fault.BadInput, "%s", e.Cause) }

func fatal(line int64, format string, args ...any) *Error {
	return &Error{Line: line, Cause: fmt.Sprintf(format, args...)}
}
