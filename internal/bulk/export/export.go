// Package export writes a table's rows as CSV, JSON Lines or Parquet.
//
// The name and rows of an export's file depend only on the snapshot, the shard and the file's number. So a second
// attempt at a shard replaces each file by its like, and the folder never holds a row twice. The steps of a changefeed
// are stricter: see steps.go.
package export

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// fileBytes of values end a file. Several make up a large shard, so that an import can read compressed ones side by side.
const fileBytes = 128 << 20

// Spec is an EXPORT statement.
type Spec struct {
	Format      format.Kind
	Compression string
	Where       *schema.Condition `cbor:",omitempty"`
	// Profile is as in plan.Options.
	Profile string `cbor:",omitempty" since:"8"`
	// Past, unless nil, is the table and the snapshot of an AS OF.
	Past *Past `cbor:",omitempty" since:"8"`
	// Token is a random number in the name of each file.
	Token uint32
}

// Past is a table as it was at a timestamp.
type Past struct {
	Table schema.TableID
	At    mvcc.Timestamp
}

var textEndings = map[string]string{"none": "", "gzip": ".gz", "zstd": ".zst"}

// ParseOptions reads what follows WITH.
func ParseOptions(options map[string]string) (Spec, error) {
	spec := Spec{Format: format.CSV, Compression: "none"}
	for _, name := range slices.Sorted(maps.Keys(options)) {
		if name != "format" && name != "compression" {
			return spec, fault.New(fault.BadInput, "EXPORT has no option %s: it takes format, compression, profile and detached", name)
		}
	}
	if given, ok := options["format"]; ok {
		spec.Format = format.Kind(strings.ToLower(given))
	}
	choices := slices.Sorted(maps.Keys(textEndings))
	switch spec.Format {
	case format.CSV, format.JSONLines:
	case format.Parquet:
		spec.Compression, choices = "snappy", slices.Sorted(maps.Keys(parquetCodecs))
	default:
		return spec, fault.New(fault.BadInput, "option format must be csv, jsonl or parquet, not %q", options["format"])
	}
	if given, ok := options["compression"]; ok {
		spec.Compression = strings.ToLower(given)
	}
	if !slices.Contains(choices, spec.Compression) {
		return spec, fault.New(fault.BadInput, "for %s, option compression must be one of %s, not %q", spec.Format, strings.Join(choices, ", "), spec.Compression)
	}
	return spec, nil
}

// Written counts what an export has stored.
type Written struct{ Files, Rows, Bytes int64 }

// Add counts another shard's too.
func (w *Written) Add(other Written) {
	w.Files, w.Rows, w.Bytes = w.Files+other.Files, w.Rows+other.Rows, w.Bytes+other.Bytes
}

// encoder writes one file. It gets a vector of n rows for each visible column, which is valid only during the call.
type encoder interface {
	// With sparse, the NULLs stand for no value at all.
	add(vectors []codec.Vector, n int, sparse bool) error
	io.Closer
}

// Writer stores one shard's rows. It serves one goroutine.
type Writer struct {
	spec Spec
	// table has the columns of the files, and stem begins their names.
	table *schema.Table
	stem  string
	place source.Place
	spool *source.Spool
	// codec is that of the rows that are being added.
	codec   *codec.Table
	vectors []codec.Vector
	part    columns.Batch
	// op is their OpColumn, in a step.
	op string

	// file is nil between two files. It has had so many bytes of values.
	file    encoder
	values  int
	written Written
	sizes   []int64
}

// NewWriter returns one that gathers each file in the spool.
func NewWriter(spec Spec, table *codec.Table, shard int, place source.Place, spool *source.Spool) *Writer {
	return &Writer{spec: spec, table: table.Schema, stem: fmt.Sprintf("part-%05d", shard), place: place, spool: spool, codec: table}
}

// Add takes the next rows, in key order and with all of their columns.
func (w *Writer) Add(ctx context.Context, rows *columns.Batch) error {
	for from := 0; from < rows.Len; from += w.part.Len {
		if err := w.open(); err != nil {
			return err
		}
		w.read(rows, from, rows.Len)
		if w.values+sizeOf(w.vectors) >= fileBytes {
			w.read(rows, from, from+w.rowsToFill())
		}
		if err := cmp.Or(w.refuseInvalid(), w.refuseLongRows()); err != nil {
			return err
		}
		if err := w.file.add(w.vectors, w.part.Len, w.op == Delete); err != nil {
			return w.explain(err)
		}
		w.written.Rows += int64(w.part.Len)
		w.values += sizeOf(w.vectors)
		if w.values >= fileBytes {
			if err := w.put(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Writer) read(rows *columns.Batch, from, to int) {
	rows.Slice(&w.part, from, to)
	columns.Resize(&w.vectors, len(w.table.Visible))
	if w.op != "" {
		w.readChanges()
		return
	}
	for i, position := range w.table.Visible {
		w.codec.ReadVector(&w.vectors[i], &w.part, position)
	}
}

// rowsToFill returns how many of the vectors' rows end the file. It goes row by row, since replicas cut the same rows
// into different batches.
func (w *Writer) rowsToFill() (n int) {
	for size := w.values; size < fileBytes; n++ {
		for i := range w.vectors {
			size += valueBytes
			if cells := w.vectors[i].Cells; len(cells) > 0 {
				size += int(cells[n].Len)
			}
		}
	}
	return n
}

// valueBytes is what any value counts as, beside its text.
const valueBytes = 8

func sizeOf(vectors []codec.Vector) (size int) {
	for i := range vectors {
		size += valueBytes * len(vectors[i].Ints)
		for _, cell := range vectors[i].Cells {
			size += int(cell.Len)
		}
	}
	return size
}

// Finish stores the last file. With evenEmpty there is one even if it has no rows, so that it shows the columns.
func (w *Writer) Finish(ctx context.Context, evenEmpty bool) (_ Written, err error) {
	if evenEmpty && w.written.Rows == 0 {
		err = w.open()
	}
	if err == nil && w.file != nil {
		err = w.put(ctx)
	}
	return w.written, err
}

func (w *Writer) open() (err error) {
	switch {
	case w.file != nil:
	case w.spec.Format == format.Parquet:
		w.file = newParquetEncoder(w.spool, w.table, w.spec.Compression)
	default:
		w.file, err = newTextEncoder(w.spool, w.table, w.spec)
	}
	return err
}

func (w *Writer) put(ctx context.Context) error {
	if err := w.file.Close(); err != nil {
		return err
	}
	name := w.spec.fileName(w.stem, len(w.sizes))
	w.file, w.values, w.sizes = nil, 0, append(w.sizes, w.spool.Size())
	w.written.Add(Written{Files: 1, Bytes: w.spool.Size()})
	return w.spool.Put(ctx, w.place, name)
}

func (s Spec) fileName(stem string, number int) string {
	name := fmt.Sprintf("%s-%04d%s%s", stem, number, s.stamp(), s.Format)
	if s.Format != format.Parquet {
		name += textEndings[s.Compression]
	}
	return name
}
