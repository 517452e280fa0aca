package format

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"bulkhead/internal/bulk/source"
)

// A compressed file may give freeExpansion bytes, and maxExpansion more for each of its own.
// A Parquet file may give as many rows.
const (
	freeExpansion = 128 << 20
	maxExpansion  = 250
)

const (
	maxZstdWindow = 128 << 20
	// usualZstdWindow is the most that zstd uses unless it is told --long or --ultra.
	usualZstdWindow = 8 << 20
)

// decompressor reads every member or frame of a file. It is reused from file to file.
type decompressor struct {
	file   countingReader
	packed *bufio.Reader
	gzip   gzip.Reader
	zstd   *zstd.Decoder
	// keepZstd is set if the decoder is small enough to outlive its lease.
	keepZstd bool
	text     countingReader
}

type countingReader struct {
	io.Reader
	count atomic.Int64
	// failure is what the reader returned, other than io.EOF.
	failure error
}

func (c *countingReader) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.count.Add(int64(n))
	if err != nil && !errors.Is(err, io.EOF) {
		c.failure = err
	}
	return n, err
}

func (d *decompressor) start(ctx context.Context, file io.Reader, compression string, lease *source.Lease) error {
	if d.packed == nil {
		d.packed = bufio.NewReaderSize(nil, 64<<10)
	}
	d.file = countingReader{Reader: file}
	d.packed.Reset(&d.file)
	if compression == zstdEnding {
		return d.startZstd(ctx, lease)
	}
	d.text = countingReader{Reader: &d.gzip}
	return d.explain(d.gzip.Reset(d.packed))
}

func (d *decompressor) startZstd(ctx context.Context, lease *source.Lease) error {
	var header zstd.Header
	top, _ := d.packed.Peek(zstd.HeaderMaxSize) // a short file fails to decode
	if err := header.Decode(top); err != nil || d.file.failure != nil {
		return d.explain(errors.Join(err, d.file.failure))
	}
	window := header.WindowSize
	if header.SingleSegment {
		window = header.FrameContentSize
	} else if header.Skippable {
		window = usualZstdWindow
	}
	if most := uint64(min(maxZstdWindow, max(lease.Limit(), usualZstdWindow))); window > most {
		return fatal(0, "it needs a Zstandard window of %s, and this node allows %s: compress it without --long", humanize.IBytes(window), humanize.IBytes(most))
	}
	if d.keepZstd = window <= unleasedSize; !d.keepZstd {
		d.zstd = nil
		if err := lease.Grow(ctx, int64(window)+unleasedSize); err != nil {
			return err
		}
	}
	var err error
	if d.zstd == nil {
		d.zstd, err = zstd.NewReader(d.packed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(max(window, usualZstdWindow)))
	} else {
		err = d.zstd.Reset(d.packed)
	}
	d.text = countingReader{Reader: d.zstd}
	return d.explain(err)
}

// release lets go of the memory that the lease paid for.
func (d *decompressor) release() {
	if d.text.Reader = nil; !d.keepZstd {
		d.zstd = nil
	}
}

func (d *decompressor) Read(p []byte) (int, error) {
	n, err := d.text.Read(p)
	if d.text.count.Load() > freeExpansion+maxExpansion*d.file.count.Load() {
		return 0, fatal(0, "its first %s expand to %s, more than %d times: if that is real data, import it uncompressed",
			humanize.IBytes(uint64(d.file.count.Load())), humanize.IBytes(uint64(d.text.count.Load())), maxExpansion)
	}
	if err == io.EOF && d.file.failure == nil { //nolint:errorlint // only the bare value is a clean end
		return n, io.EOF
	}
	return n, d.explain(err)
}

// explain tells a failure to fetch the file from damage to it.
func (d *decompressor) explain(err error) error {
	switch {
	case err == nil:
		return nil
	case d.file.failure != nil:
		return d.file.failure
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return fatal(0, "the compressed file is cut short, after %d bytes", d.file.count.Load())
	}
	return fatal(0, "the file is damaged, or not compressed as its name says: %v", err)
}
