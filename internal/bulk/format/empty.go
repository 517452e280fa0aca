package format

import (
	"bufio"
	"context"
	"io"

	"bulkhead/internal/bulk/format/blank"
	"bulkhead/internal/bulk/source"
)

// HasContent reports whether a file, once it is decompressed, has more than a byte order mark and blank lines.
// One that is damaged has: reading it tells more.
func HasContent(ctx context.Context, sources *source.Sources, o source.Object, dialect Dialect) (bool, error) {
	if o.Size == 0 || o.Size > blank.Longest {
		return o.Size > 0, nil
	}
	file, err := sources.Open(ctx, o, source.Span{End: o.Size})
	if err != nil {
		return false, err
	}
	defer file.Close()
	stored := bufio.NewReaderSize(file, blank.Longest)
	whole, err := stored.Peek(int(o.Size))
	if err != nil {
		return false, err
	}
	compression := compressionOf(whole)
	if dialect.Compression == noCompression || !decompresses(compression) {
		return !blank.Is(whole), nil
	}
	var text decompressor
	lease := sources.NewLease()
	defer lease.Release()
	defer text.release()
	if err := text.start(ctx, stored, compression, lease); err != nil {
		return err != io.EOF, ctx.Err() //nolint:errorlint // only the bare value is a clean end
	}
	expanded, err := io.ReadAll(io.LimitReader(&text, blank.Longest+1))
	return err != nil || !blank.Is(expanded), ctx.Err()
}
