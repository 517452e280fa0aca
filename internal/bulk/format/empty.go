package format

import (
	"bufio"
	"context"
	"io"

	"bulkhead/internal/bulk/source"
)

// HasBytes reports whether a file has any, once it is decompressed. One that is damaged has some: reading it tells more.
func HasBytes(ctx context.Context, sources *source.Sources, o source.Object, dialect Dialect) (bool, error) {
	// An empty gzip member has 20 bytes, and the name of its file.
	const largestEmpty = 4096
	if o.Size == 0 || o.Size > largestEmpty || dialect.Compression == noCompression {
		return o.Size > 0, nil
	}
	file, err := sources.Open(ctx, o, source.Span{End: o.Size})
	if err != nil {
		return false, err
	}
	defer file.Close()
	stored := bufio.NewReaderSize(file, largestEmpty)
	whole, err := stored.Peek(int(o.Size))
	if err != nil {
		return false, err
	}
	compression := compressionOf(whole)
	if !decompresses(compression) {
		return true, nil
	}
	var text decompressor
	lease := sources.NewLease()
	defer lease.Release()
	defer text.release()
	if err = text.start(ctx, stored, compression, lease); err == nil {
		_, err = io.ReadFull(&text, make([]byte, 1))
	}
	return err != io.EOF, ctx.Err() //nolint:errorlint // only the bare value is a clean end
}
