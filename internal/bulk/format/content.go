package format

import (
	"context"
	"io"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/source"
)

// Contents describes each of the pieces that the last Read has finished.
func (r *Reader) Contents() []content.File { return r.contents }

// addStored sums the piece as it was cut. It fetches what the reading has left out, such as a row that began in its neighbour.
func (r *Reader) addStored(ctx context.Context, piece Piece) error {
	passed, summed := source.Span{Start: piece.End, End: piece.End}, content.Sum{}
	if r.tap != nil {
		passed, summed = r.tap.Passed()
		r.content.Head = r.tap.Head(piece.Object.Size)
	}
	pause := func(int) error { return yield.Pause(ctx) }
	stored, err := r.opener.Sum(ctx, piece.Object, source.Span{Start: piece.Start - piece.Moved, End: passed.Start}, pause)
	if err != nil {
		return err
	}
	rest, err := r.opener.Sum(ctx, piece.Object, source.Span{Start: passed.End, End: piece.End}, pause)
	stored.Append(summed)
	stored.Append(rest)
	r.content.Stored = stored
	return err
}

// expanded sums a compressed file's text as it is read.
func (r *Reader) expanded(text io.Reader) io.Reader { return io.TeeReader(text, &r.content.Expanded) }

// sample takes the rows of the batch. Only the batch's own end can tell whether it is the file's.
func (r *Reader) sample() {
	rows := len(r.batch.Lines)
	for i := 0; i < rows; i++ {
		if !r.columns.SamplesAllRows && r.content.Rows+int64(i) >= content.EndRows {
			i = max(i, rows-content.EndRows)
		}
		r.content.Sample.Add(r.hashRow(i))
	}
	r.content.Rows += int64(rows)
	for slot := range r.seeds {
		if same := r.batch.Columns[slot].Same; same != nil && !same.Absent {
			r.columns.fromFolders |= content.FolderBit(slot)
		}
	}
	r.content.FromFolders = r.columns.fromFolders
}

// hashRow leaves out the columns' places and those without a value, so that adding a column to the table changes nothing.
// It also leaves out what folders give.
func (r *Reader) hashRow(row int) uint32 {
	var hash uint64
	var field Field
	for slot, seed := range r.seeds {
		if column := &r.batch.Columns[slot]; column.Same == nil && HasText(column.Cells[row]) {
			column.Field(&field, row)
			hash += xxh3.HashSeed(field.Text, seed)
		}
	}
	return uint32(hash)
}

// seedsOf tells a target's columns apart by their names.
func seedsOf(target Target) []uint64 {
	seeds := make([]uint64, len(target.Columns))
	for slot, column := range target.Columns {
		seeds[slot] = xxh3.HashString(foldName(column.Name))
	}
	return seeds
}
