package source

import (
	"context"
	"io"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/bulk/content"
)

// Tap sums the bytes of a span as they pass through it.
type Tap struct {
	io.ReadCloser
	// offset is that of the reader's next byte.
	offset int64
	span   Span
	sum    content.Sum
	// head is set if the span begins its file.
	head *xxh3.Hasher
}

// NewTap takes a reader that begins at an offset of its file, at or before the span.
func NewTap(in io.ReadCloser, offset int64, span Span) *Tap {
	t := &Tap{ReadCloser: in, offset: offset, span: span}
	if span.Start == 0 {
		t.head = xxh3.New()
	}
	return t
}

func (t *Tap) Read(p []byte) (int, error) {
	n, err := t.ReadCloser.Read(p)
	if from, to := max(t.span.Start-t.offset, 0), min(t.span.End-t.offset, int64(n)); from < to {
		if left := content.HeadBytes - t.sum.Size; t.head != nil && left > 0 {
			_, _ = t.head.Write(p[from:min(to, from+left)])
		}
		_, _ = t.sum.Write(p[from:to])
	}
	t.offset += int64(n)
	return n, err
}

// Passed returns the part of the span that has been read, and its sum.
func (t *Tap) Passed() (Span, content.Sum) {
	return Span{Start: t.span.Start, End: t.span.Start + t.sum.Size}, t.sum
}

// Head is as in content.File, for a file of some size.
func (t *Tap) Head(size int64) uint64 {
	if t.head == nil || t.sum.Size < min(size, content.HeadBytes) {
		return 0
	}
	return t.head.Sum64()
}

// Confirm is for bytes that were used, but are in no share of this download's. It fetches again what has passed the tap.
// Two downloads that agree have the store's bytes, which another's share checks.
func (p *Opener) Confirm(ctx context.Context, o Object, used *Tap) error {
	span, sum := used.Passed()
	again, err := p.Sum(ctx, o, span, nil)
	if err == nil && again != sum {
		return Damaged(o)
	}
	return err
}

// Sum reads a span only to sum it. It calls pace, unless that is nil, with the length of each read before it.
func (p *Opener) Sum(ctx context.Context, o Object, span Span, pace func(bytes int) error) (sum content.Sum, _ error) {
	if span.Start >= span.End {
		return sum, nil
	}
	file, err := p.Open(ctx, o, span)
	if err != nil {
		return sum, err
	}
	defer func() { _ = file.Close() }() // nothing was written
	const step = 128 << 10
	buffer := pool.Get(step)
	defer pool.Put(buffer)
	for left := span.End - span.Start; left > 0; left -= step {
		next := buffer[:min(step, left)]
		if pace != nil {
			if err := pace(len(next)); err != nil {
				return sum, err
			}
		}
		if _, err := io.ReadFull(file, next); err != nil {
			return sum, err
		}
		_, _ = sum.Write(next)
	}
	return sum, nil
}
