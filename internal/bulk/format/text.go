package format

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"

	"github.com/klauspost/readahead"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

const byteOrderMark = "\uFEFF"

// A large file that cannot be cut is decoded on a second core, a few windows ahead of its rows.
const (
	leastReadAhead   = 4 << 20
	readAheadWindows = 4
)

// yielding is a reader that gives way to statements.
type yielding struct {
	ctx      context.Context
	in       io.Reader
	unpaused int
}

func (y *yielding) Read(p []byte) (int, error) {
	// A pause counts as progress, which a source that sends next to nothing must not earn.
	const pauseEvery = 32 << 10
	if y.unpaused >= pauseEvery || y.ctx.Err() != nil {
		y.unpaused = 0
		if err := yield.Pause(y.ctx); err != nil {
			return 0, err
		}
	}
	n, err := y.in.Read(p)
	y.unpaused += n
	return n, err
}

// startText points the window at the text of file, as UTF-8. It reports whether
// that took decoding, in which case offsets in the text aren't offsets in the
// file, and the first piece has to read it all.
func (r *Reader) startText(ctx context.Context, file io.Reader, kind Kind, compression string) (whole bool, err error) {
	w := &r.window
	if compression != "" {
		if err := r.decompress.start(ctx, file, compression, r.lease); err != nil {
			return false, err
		}
		file, r.position = r.expanded(&r.decompress), func() int64 { return r.decompress.file.count.Load() }
	}
	w.reset(file, 0, math.MaxInt64/2)
	top, _, err := w.peek()
	if err != nil {
		return false, err
	}
	unread := func() io.Reader {
		if w.final {
			return bytes.NewReader(bytes.Clone(top))
		}
		return io.MultiReader(bytes.NewReader(bytes.Clone(top)), file)
	}
	if isORC(top) {
		return false, fatal(0, "%s", unreadORC)
	}
	if packed := compressionOf(top); packed != "" && r.dialect.Compression != noCompression {
		if compression != "" || !decompresses(packed) {
			return false, fatal(0, "%s", unreadCompression(packed, compression))
		}
		return r.startText(ctx, unread(), kind, packed) // as an object stored with Content-Encoding: gzip is named
	}
	r.top.charset = charset{}
	// A binary value may begin like a byte order mark.
	marked := func(mark string) bool {
		return bytes.HasPrefix(top, []byte(mark)) && (kind == JSONLines || !r.dialect.NoHeader || !r.isRaw(0))
	}
	if marked(byteOrderMark) && (kind == JSONLines || !r.beginsWithExportedText()) {
		w.consume(len(byteOrderMark))
		return compression != "", nil
	}
	isUTF16 := marked("\xff\xfe") || marked("\xfe\xff")
	if r.dialect.Encoding == "" && !isUTF16 {
		return compression != "", nil
	}
	encoding, err := htmlindex.Get(cmp.Or(r.dialect.Encoding, "utf-16"))
	if err != nil {
		return false, err
	}
	if !isUTF16 && kind != JSONLines && r.hasRawColumn() && r.dialect.splitsAsBytes(encoding) {
		r.top.charset.byField = r.dialect.decoder(encoding)
		return true, nil
	}
	r.top.charset.transcoded = true
	w.reset(transform.NewReader(unread(), unicode.BOMOverride(r.dialect.decoder(encoding))), 0, w.wanted)
	return true, nil
}

// beginsWithExportedText reports whether a file's first bytes are a text value's: no exporter writes a byte order mark.
func (r *Reader) beginsWithExportedText() bool {
	d := r.dialect
	return d.Exporter != "" && d.NoHeader && d.NoQuote && d.SkipRows == 0 && d.Encoding == "" && r.columns.Columns[0].Kind == schema.Text
}

// readTop starts on a file and consumes what comes before its first row.
func (r *Reader) readTop(ctx context.Context, o source.Object, file io.Reader) error {
	r.top.object = source.Object{}
	kind, compression, err := r.dialect.fileType(o.URL)
	if err != nil {
		return err
	}
	if r.top.whole, err = r.startText(ctx, file, kind, compression); err != nil {
		return err
	}
	if kind == JSONLines {
		lines := syntax{newline: '\n'}
		skipped, _, err := r.skipRows(ctx, lines)
		if err != nil {
			return err
		}
		r.top.layout = layout{syntax: lines, size: r.window.offset, lines: skipped, skipped: skipped}
		top, _, err := r.window.peek()
		if err != nil {
			return err
		}
		r.top.omitsNulls = r.mayOmitNulls(o.URL, top)
		r.top.runsOn = followedObjectLen(top) > 0
		r.top.whole = r.top.whole || r.top.runsOn // no later piece could find its first row
	} else if r.top.layout, err = r.readLayout(ctx, kind); err != nil {
		return err
	}
	r.top.object = o
	return nil
}

// startFirstPiece opens a file and reads its top.
func (r *Reader) startFirstPiece(ctx context.Context, piece Piece, open func(context.Context, Piece) (io.ReadCloser, error)) (*source.Tap, error) {
	file, err := open(ctx, piece)
	if err != nil {
		return nil, err
	}
	top := tapTop(file, piece)
	r.content.Expanded = content.Sum{}
	if err := r.readTop(ctx, piece.Object, top); err != nil {
		closeInput(top)
		return nil, err
	}
	return top, nil
}

func (r *Reader) readFirstPiece(ctx context.Context, piece Piece, kind Kind) error {
	file, err := r.startFirstPiece(ctx, piece, r.openText)
	if err == nil && r.top.whole && piece.isShared() {
		closeInput(file)
		file, err = r.startFirstPiece(ctx, piece, r.openAll)
	}
	if err != nil {
		return err
	}
	defer closeInput(file)
	if !r.top.whole {
		r.sightTop(piece, file)
	}
	r.extent.Lines, r.extent.SkippedLines = r.top.lines, r.top.skipped
	r.sightShape(&r.top.layout)
	if !r.top.whole {
		return r.readRows(ctx, kind, piece.End)
	}
	if piece.Object.Size >= leastReadAhead {
		ahead, err := readahead.NewReaderSize(&yielding{ctx: yield.Fork(ctx), in: r.window.in}, readAheadWindows, windowSize)
		if err != nil {
			return err
		}
		defer closeInput(ahead)
		r.window.in = ahead
	}
	err = r.readRows(ctx, kind, math.MaxInt64/2)
	r.extent.End = piece.Object.Size
	return err
}

func (r *Reader) readLaterPiece(ctx context.Context, piece Piece, kind Kind) error {
	o := piece.Object
	if r.top.object != o {
		file, err := r.opener.Open(ctx, o, source.Span{End: windowSize + readPast})
		if err != nil {
			return err
		}
		top := tapTop(r.borrow(file, piece, 0, windowSize), piece)
		err = r.readTop(ctx, o, top)
		r.content.Expanded = content.Sum{} // the first piece has all of that
		closeInput(top)
		if inFile, ok := errors.AsType[*Error](err); ok {
			inFile.Line = 0 // it is not a line of this piece; the first piece reports it too
		}
		if err != nil {
			return err
		} else if !r.top.whole { // or the piece has no rows, as its neighbour confirms
			r.sightTop(piece, top)
		}
	}
	switch {
	case r.top.whole:
		r.borrowed = nil
		piece.Start, piece.Exact = o.Size, true
	case piece.Start <= r.top.size:
		piece.Start, piece.Exact = r.top.size, true
	}
	if r.extent.Start, r.extent.End = piece.Start, piece.Start; piece.Start >= piece.End {
		return nil
	}
	file, err := r.openText(ctx, piece)
	if err != nil {
		return err
	}
	defer closeInput(file)
	r.window.reset(file, r.firstSpan(piece).Start, piece.End)
	if !piece.Exact {
		if err := r.skipToRecord(ctx, kind); err != nil {
			return err
		}
		r.extent.Start = r.window.offset
	}
	return r.readRows(ctx, kind, piece.End)
}

// readRows reads from the window the rows that start before end.
func (r *Reader) readRows(ctx context.Context, kind Kind, end int64) (err error) {
	r.window.wanted = end
	if kind == JSONLines {
		err = r.readJSONLines(ctx, end)
		r.sightMembers()
	} else {
		err = r.readDelimited(ctx, &r.top.layout, end)
	}
	r.extent.End = r.window.offset
	if err != nil {
		return err
	}
	return r.checkEmptyRowIsLast(ctx, &r.top.layout)
}
