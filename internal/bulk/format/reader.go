package format

import (
	"cmp"
	"context"
	"errors"
	"io"

	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/format/avro"
	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/source"
)

// maxPrefetch is how many pieces a reader asks for before it needs them. At
// 50 ms to first byte, it keeps up with files that take a millisecond to parse.
const maxPrefetch = 64

// Reader reads pieces of files into a sink. Its buffers take under 1 MiB, besides what it has postponed,
// and it serves one goroutine at a time.
type Reader struct {
	sources  *source.Sources
	opener   *source.Opener
	dialect  Dialect
	columns  matcher
	lease    *source.Lease
	batchLen int

	window     window
	split      splitter
	screen     screen
	plain      plainCutter
	decompress decompressor
	json       jsonRows
	avro       avroRows
	deleted    deletedRows
	// row has a field for each target column.
	row   []Field
	grid  grid
	batch Batch
	texts rowTexts
	// top is the layout of the last file that was read in pieces.
	top struct {
		object source.Object
		layout
		charset charset
		whole   bool
		// omitsNulls is set if a JSON file's writer seems to, and runsOn if its first object has another after it on its line.
		omitsNulls, runsOn bool
	}
	// ahead holds the requests that were sent for pieces not yet begun.
	ahead     map[Piece]io.ReadCloser
	postponed *source.Postponed
	unchecked *source.Unchecked
	sightings []Sighting
	// ownsStart is set if the piece's share has its object's first byte. That piece asks the store for the whole's checksum.
	ownsStart bool
	contents  content.Files
	// factors are for sampleRows.
	factors []uint64

	// The piece being read.
	sink    Sink
	piece   int
	extent  Extent
	share   func(context.Context) (source.Share, error)
	content content.File
	// tap is nil until the piece's own bytes are opened.
	tap *source.Tap
	// borrowed have the bytes of a cut object that the piece has parsed, but that are in other pieces' shares.
	borrowed []*source.Tap
	// holding has the lines of the records that hold other rows, until the sink has had them.
	holding []int64
	// emptyRow is the line of the first skipped one that may be a row of NULLs, or 0. No row may follow it.
	emptyRow int64
	// before and size are the bytes of the earlier pieces and of this one, and position says how many of those are read.
	before, size int64
	position     func() int64
}

// NewReader returns a reader of files in the given dialect.
func NewReader(sources *source.Sources, dialect Dialect, target Target) *Reader {
	r := &Reader{
		sources:  sources,
		opener:   sources.NewOpener(),
		dialect:  dialect,
		columns:  newMatcher(target, dialect),
		lease:    sources.NewLease(),
		batchLen: BatchLenWith(target.DefaultBytes),
		row:      make([]Field, len(target.Columns)+len(target.Views)),
		batch:    Batch{Columns: make([]Column, len(target.Columns)+len(target.Views))},
		ahead:    map[Piece]io.ReadCloser{},
		factors:  factorsOf(target),
	}
	r.window.lease = r.lease
	return r
}

// sinkError carries a sink's error past the code that explains the others.
type sinkError struct{ error }

// Read sends the rows of pieces to sink, in order, and returns an extent for each.
// With an error it returns the extents so far; the last is the failing piece's,
// of which only Start counts. A piece that began at a wrong guess may fail for
// no fault of the file, so confirm that Start before believing the error.
func (r *Reader) Read(ctx context.Context, pieces []Piece, sink Sink) ([]Extent, error) {
	r.postponed = r.sources.Postpone(len(pieces))
	ctx, r.unchecked = source.WatchChecks(ctx)
	extents, err := r.readPieces(ctx, pieces, sink)
	if ctx.Err() != nil {
		return extents, cmp.Or(err, ctx.Err())
	}
	return extents, cmp.Or(r.postponed.Settle(), err) // damage may be why a row is bad
}

func (r *Reader) readPieces(ctx context.Context, pieces []Piece, sink Sink) ([]Extent, error) {
	defer r.dropPrefetched()
	defer r.opener.Close()
	defer r.window.close()
	defer r.plain.close()
	extents := make([]Extent, 0, len(pieces))
	r.sink, r.before, r.size, r.sightings, r.contents = sink, 0, 0, nil, nil
	asked := 0
	for i, piece := range pieces {
		for asked = max(asked, i); asked < min(i+maxPrefetch, len(pieces)) && r.prefetch(ctx, pieces[asked]); {
			asked++
		}
		r.piece, r.extent, r.holding = i, Extent{Start: piece.Start, End: piece.Start}, r.holding[:0]
		r.before, r.size, r.position = r.before+r.size, piece.End-piece.Start, func() int64 { return r.window.offset - piece.Start }
		r.ownsStart = piece.Start == 0
		err := r.readPiece(ctx, piece)
		if err == nil {
			err = r.addHead(ctx, piece)
		}
		r.releaseMemory()
		extents = append(extents, r.extent)
		if fromSink, ok := errors.AsType[sinkError](err); ok {
			return extents, fromSink.error
		} else if inFile, ok := errors.AsType[*Error](err); ok {
			inFile.Piece = i
		}
		if err != nil {
			return extents, err
		}
		r.contents.Add(r.content)
		if r.unchecked.Has(piece.Object) {
			r.sightUnchecked()
		}
	}
	return extents, nil
}

// Consumed tells a sink about how many of the pieces' bytes have been read, as they are stored.
func (r *Reader) Consumed() int64 { return r.before + min(max(r.position(), 0), r.size) }

func (r *Reader) readPiece(ctx context.Context, piece Piece) error {
	r.columns.startFile(piece.Object.URL)
	r.texts.forget()
	r.emptyRow, r.content, r.tap, r.borrowed = 0, content.File{}, nil, nil
	kind, _, err := r.dialect.fileType(piece.Object.URL)
	switch {
	case err != nil:
		return err
	case kind == Parquet:
		return r.readParquet(ctx, piece)
	case kind == Avro:
		err = r.readAvro(ctx, piece)
	case piece.Start == 0:
		err = r.readFirstPiece(ctx, piece, kind)
	default:
		r.share = nil
		err = r.readLaterPiece(ctx, piece, kind)
	}
	if err != nil {
		return err
	}
	if err := r.confirmBorrowed(ctx, piece.Object); err != nil {
		return err
	}
	if err := r.addStored(ctx, piece); err != nil {
		return err
	}
	return r.addShare(ctx, piece)
}

// releaseMemory drops whatever grew for an unusual file.
func (r *Reader) releaseMemory() {
	if len(r.window.buffer) > windowSize {
		r.window.reset(nil, 0, 0)
		r.texts = rowTexts{}
		r.split, r.json, r.grid, r.plain.data = splitter{}, jsonRows{}, grid{}, nil
	}
	clear(r.row)
	clear(r.batch.Columns)
	r.decompress.release()
	r.lease.Release()
}

// firstSpan is the first request that reading a piece makes.
func (r *Reader) firstSpan(piece Piece) source.Span {
	kind, _, _ := r.dialect.fileType(piece.Object.URL) // readPiece reports the error
	switch {
	case kind == Parquet:
		return parquet.Tail(piece.Object)
	case piece.Start == 0:
		return source.Span{End: max(piece.End+readPast, windowSize)}
	case piece.Exact:
		return source.Span{Start: piece.Start, End: piece.End + readPast}
	case kind == Avro: // the marker before Start shows whether a block begins right there
		return source.Span{Start: max(piece.Start-avro.SyncLen, 0), End: piece.End + readPast}
	}
	// The byte before Start shows whether a record begins right there.
	return source.Span{Start: piece.Start - 1, End: piece.End + readPast}
}

// prefetch reports whether it is worth going on to the next piece.
func (r *Reader) prefetch(ctx context.Context, piece Piece) bool {
	if !piece.Object.Remote() || piece.Start > 0 && piece.Start >= piece.End || r.ahead[piece] != nil {
		return true
	}
	file := r.sources.Prefetch(ctx, piece.Object, r.firstSpan(piece))
	if file != nil {
		r.ahead[piece] = file
	}
	return file != nil
}

func (r *Reader) open(ctx context.Context, piece Piece) (_ io.ReadCloser, err error) {
	file := r.ahead[piece]
	delete(r.ahead, piece)
	if file == nil {
		file, err = r.opener.Open(ctx, piece.Object, r.firstSpan(piece))
	}
	r.postponed.Take(file)
	return file, err
}

func (r *Reader) dropPrefetched() {
	for _, file := range r.ahead {
		closeInput(file)
	}
	clear(r.ahead)
}

// closeInput ignores the error: every byte that was used has been checked.
func closeInput(file io.Closer) { _ = file.Close() }

// atLine places the errors that belong to a line.
func atLine(err error, line int64) error {
	if errors.Is(err, errRecordTooLong) {
		return fatal(line, "%v", err)
	}
	return err
}
