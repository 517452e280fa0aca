// Package parquet reads the row groups of a Parquet file as text.
//
// The page headers and value encodings are parquet-go's. Pages are walked here
// because that library's reader allocates whatever a file's headers ask for,
// so that one damaged file could take a node down.
package parquet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/format/weight"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/columns"
)

const (
	maxFooterSize = 64 << 20
	// blockSize is the most that is fetched in one go. A larger row group is streamed by column.
	blockSize = 1 << 20
	// largestTail is for a file that is downloaded from end to end anyway. Up to this size its footer gets no request of its own.
	largestTail = 4 << 20
	magic       = "PAR1"
)

// Error is a fault in the file, as opposed to a failure to fetch it.
type Error struct{ Column, Cause string }

func (e *Error) Error() string { return e.Cause }

func refuse(format string, args ...any) *Error { return &Error{Cause: fmt.Sprintf(format, args...)} }

func damaged(format string, args ...any) *Error {
	return refuse("the Parquet file is damaged: "+format, args...)
}

// Config is what a File reads from, and its limits.
type Config struct {
	Sources *source.Sources
	Object  source.Object
	// Lease pays for the footer and the pages. The caller releases it after using the File.
	Lease *source.Lease
	// MaxColumns counts nested columns too. MaxValueSize bounds the JSON of a row's nested values.
	MaxColumns, MaxNesting, MaxValueSize int
	MaxRows                              int64
}

// File is an open Parquet file. It serves one goroutine.
type File struct {
	Config
	// ranges gets every range that is fetched.
	ranges *source.Ranges
	writer writer
	groups []rowGroup
	fields []*node
	leaves []*column
	// block holds the file's bytes from blockStart.
	block      []byte
	blockStart int64
	// passed is the memory of the blocks that come in order.
	passed []byte
	// leased is what the lease was asked for pages, and held what they take.
	leased, held int64
}

// Tail is the part of o that Open needs first: all of a small file.
func Tail(o source.Object) source.Span {
	if o.Size <= blockSize || o.IsCheckedWhole() && o.Size <= largestTail {
		return source.Span{End: o.Size}
	}
	return source.Span{Start: o.Size - blockSize/4, End: o.Size}
}

// Open reads the footer. Tail must read the span that Tail gives.
func Open(ctx context.Context, config Config, tail io.ReadCloser) (*File, error) {
	span := Tail(config.Object)
	if size := span.End - span.Start; size > blockSize {
		if err := config.Lease.Grow(ctx, size); err != nil {
			return nil, err
		}
	}
	f := &File{Config: config, block: make([]byte, span.End-span.Start), blockStart: span.Start}
	f.ranges = f.Sources.NewRanges(f.Object)
	if _, err := io.ReadFull(f.ranges.Note(tail, span), f.block); err != nil {
		return nil, err
	}
	ending := f.block[max(len(f.block)-8, 0):]
	switch {
	case len(ending) == 8 && string(ending[4:]) == "PARE":
		return nil, refuse("encrypted Parquet files can't be read")
	case len(ending) == 8 && string(ending[3:7]) == "\x03ORC":
		return nil, refuse("the file is ORC, which cannot be read: export Parquet instead")
	case len(ending) < 8 || string(ending[4:]) != magic:
		return nil, refuse("the file doesn't end as Parquet does: it is cut short, compressed as a whole, or of another format")
	}
	size := int64(binary.LittleEndian.Uint32(ending))
	if size > f.Object.Size-8 {
		return nil, damaged("its footer is larger than the file")
	} else if most := min(maxFooterSize, f.Lease.Limit()/footerExpansion); size > most {
		return nil, refuse("its footer takes %s, and this node allows %s: write it with fewer row groups, or as several files", bytesText(size), bytesText(most))
	}
	const copies = 4 // its bytes, its strings, and Arrow's schema once decoded
	meter := weight.NewMeter(ctx, f.Lease, "its footer")
	if err := meter.Add(copies * size); err != nil {
		return nil, err
	}
	encoded, err := f.fetch(ctx, source.Span{Start: f.Object.Size - 8 - size, End: f.Object.Size - 8})
	if err != nil {
		return nil, err
	}
	return f, f.readFooter(ctx, encoded, meter)
}

// footerExpansion is about how much larger a usual footer is once decoded.
const footerExpansion = 8

func bytesText(n int64) string { return humanize.IBytes(uint64(n)) }

func (f *File) readFooter(ctx context.Context, encoded []byte, meter *weight.Meter) error {
	var metadata footer
	if _, err := decodeThrift(encoded, &metadata, meter); ctx.Err() != nil {
		return ctx.Err()
	} else if fault.Is(err, fault.BadInput) {
		return refuse("%v", err)
	} else if err != nil {
		return damaged("its footer can't be decoded: %v", err)
	}
	if err := f.readSchema(metadata.Schema); err != nil {
		return err
	}
	f.groups, f.writer = metadata.RowGroups, newWriter(&metadata)
	rows := int64(0)
	for i, group := range f.groups {
		if group.NumRows < 0 || len(group.Columns) != len(f.leaves) {
			return damaged("row group %d doesn't fit the schema", i+1)
		} else if group.NumRows > f.MaxRows-rows {
			return refuse("its %s expand to more than %d rows: if that is real data, write it as several files", bytesText(f.Object.Size), f.MaxRows)
		}
		rows += group.NumRows
	}
	if rows < metadata.NumRows {
		return damaged("it should have %d rows, but its row groups hold %d", metadata.NumRows, rows)
	}
	return nil
}

// Names lists the top-level columns.
func (f *File) Names() []string {
	names := make([]string, len(f.fields))
	for i, field := range f.fields {
		names[i] = field.Name
	}
	return names
}

// KeepMembers has the struct at a position read as if it had only the named members, if it has any of them.
func (f *File) KeepMembers(position int, names []string) {
	field := f.fields[position]
	kept := slices.DeleteFunc(slices.Clone(field.members), func(m member) bool { return !slices.Contains(names, m.name) })
	if len(kept) > 0 {
		field.members, field.leaves = kept, nil
	}
	for _, m := range kept {
		field.leaves = append(field.leaves, m.node.leaves...)
	}
}

// Groups returns the row groups that belong to a span of the file. Spans that
// tile the file get each row group once, in order, and about equal work.
func (f *File) Groups(span source.Span) (first, end int) {
	total, before := f.RowCount(0, len(f.groups)), 0.0
	for _, group := range f.groups {
		middle := (before + float64(group.NumRows)/2) / max(total, 1)
		at := min(int64(middle*float64(f.Object.Size)), f.Object.Size-1)
		if at < span.Start {
			first++
		}
		if at < span.End {
			end++
		}
		before += float64(group.NumRows)
	}
	return first, end
}

// Check follows the reading of a span's Groups. It returns their sum and their share in the store's checksum, or checks a whole file itself.
func (f *File) Check(ctx context.Context, span source.Span) (content.Sum, source.Share, error) {
	return f.ranges.Settle(ctx, f.aligned(span))
}

// OwnsStart reports whether a span's share has the file's first byte. The first span's lacks it if that has no Groups.
func (f *File) OwnsStart(span source.Span) bool {
	own := f.aligned(span)
	return own.Start == 0 && own.End > 0
}

// aligned moves a span's ends to where its Groups lie. Spans that tile the file still do.
func (f *File) aligned(span source.Span) source.Span {
	bound := func(at int64, groupsBefore int) (aligned int64) {
		if at == 0 || at == f.Object.Size {
			return at
		}
		for _, group := range f.groups[:groupsBefore] {
			for i := range group.Columns {
				aligned = max(aligned, (&column{chunk: &group.Columns[i].MetaData}).span().End)
			}
		}
		return min(aligned, f.Object.Size)
	}
	first, end := f.Groups(span)
	return source.Span{Start: bound(span.Start, first), End: bound(span.End, end)}
}

// Rows counts those of all row groups.
func (f *File) Rows() int64 { return int64(f.RowCount(0, len(f.groups))) }

// RowCount adds up the row groups from first to before end.
func (f *File) RowCount(first, end int) (total float64) {
	for _, group := range f.groups[first:end] {
		total += float64(group.NumRows)
	}
	return total
}

func (f *File) inBlock(span source.Span) bool {
	return span.Start >= f.blockStart && span.End <= f.blockStart+int64(len(f.block))
}

// fetch returns a span of the file. It reads on to fill a block, for the sake of small row groups.
func (f *File) fetch(ctx context.Context, span source.Span) ([]byte, error) {
	if !f.inBlock(span) {
		wider, kept := source.Span{Start: span.Start, End: min(max(span.End, span.Start+blockSize), f.Object.Size)}, []byte(nil)
		if f.inBlock(source.Span{Start: span.Start, End: span.Start}) { // bytes that come twice are fetched a third time to be checked
			kept = f.block[span.Start-f.blockStart:]
			wider.Start += int64(len(kept))
		}
		in, err := f.Sources.Open(ctx, f.Object, wider)
		if err != nil {
			return nil, err
		}
		in = f.ranges.Note(in, wider)
		f.block, f.blockStart = make([]byte, wider.End-span.Start), span.Start
		_, err = io.ReadFull(in, f.block[copy(f.block, kept):])
		if err = errors.Join(err, in.Close()); err != nil {
			return nil, err
		}
	}
	return f.block[span.Start-f.blockStart : span.End-f.blockStart], nil
}

// passes reports whether a row group can come with the download that checks the file. It must then be held whole.
func (f *File) passes(group source.Span) bool {
	return group.Start < group.End && !f.inBlock(group) && f.ranges.CanPass(group.Start) && group.End-group.Start <= f.Lease.Limit()/2
}

func (f *File) pass(ctx context.Context, group source.Span) error {
	f.block, f.blockStart = columns.Resize(&f.passed, int(group.End-group.Start)), group.Start
	return f.ranges.Pass(ctx, f.block, group.Start)
}

// Close ends the download that checks the file, if Check has not.
func (f *File) Close() { f.ranges.Close() }

// reserve makes the lease hold total bytes for pages.
func (f *File) reserve(ctx context.Context, total int64) error {
	if total <= f.leased {
		return nil
	}
	more := total - f.leased
	f.leased = total
	return f.Lease.Grow(ctx, more)
}
