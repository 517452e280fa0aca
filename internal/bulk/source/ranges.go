package source

import (
	"cmp"
	"context"
	"io"
	"slices"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/content"
)

// Ranges sums a file that is read by scattered ranges, as Parquet is, and checks it against its store's checksum.
// It sums each range as it is used, since a second download would say nothing of the first one's bytes.
type Ranges struct {
	parts   *assumedParts
	sources *Sources
	object  Object
	// crc is that of the object's shares, if it has any.
	crc   algorithm
	reads []rangeRead
	// pass is nil until an object that IsCheckedWhole is read in order.
	pass *pass
}

type rangeRead struct {
	*Tap
	// checked is nil unless the object has shares.
	checked *summing
}

func (r rangeRead) passed() Span {
	span, _ := r.Passed()
	return span
}

// NewRanges starts with nothing read.
func (s *Sources) NewRanges(o Object) *Ranges {
	return &Ranges{sources: s, object: o, crc: o.sharedCRC(), parts: new(assumedParts)}
}

// Note takes a reader of a span from Open or Prefetch, which must not have been read yet. Read the result in its place.
func (l *Ranges) Note(reader io.ReadCloser, span Span) io.ReadCloser {
	read := rangeRead{Tap: NewTap(reader, span.Start, span)}
	if d, ok := reader.(*download); ok && !l.object.IsCheckedWhole() {
		d.parts, read.checked = l.parts, d.sumPart(l.crc, span)
	}
	l.pass.expect(read.Tap)
	l.reads = append(l.reads, read)
	return read.Tap
}

// Settle returns the sum of a span and its share in the store's checksum, once the noted readers are done.
// It fetches what they have left out of the span. Any range that is no part of the share it fetches again, and compares.
func (l *Ranges) Settle(ctx context.Context, own Span) (sum content.Sum, share Share, _ error) {
	whole := Span{End: l.object.Size}
	at := slices.IndexFunc(l.reads, func(r rangeRead) bool { return r.passed() == whole })
	if at >= 0 && own == whole { // that download has checked itself
		_, sum = l.reads[at].Passed()
		return sum, share, nil
	}
	if l.object.IsCheckedWhole() {
		sum, err := l.finishPass(ctx)
		return sum, share, err
	}
	isChecked := l.object.Remote() && !l.parts.areUnknown()
	tiles, others, gaps := l.tile(own)
	var again []Span
	if isChecked {
		for _, r := range others {
			again = append(again, r.passed())
		}
	}
	fetched, err := l.fetch(ctx, append(again, gaps...))
	if err != nil {
		return sum, share, err
	}
	for i, r := range fetched[:len(again)] {
		if r.sum != others[i].sum {
			return sum, share, Damaged(l.object)
		}
	}
	tiles = append(tiles, fetched[len(again):]...)
	slices.SortFunc(tiles, byStart)
	for _, r := range tiles {
		sum.Append(r.sum)
		if isChecked {
			share.Add(r.checked.share(whole.End))
		}
	}
	if !isChecked {
		return sum, Share{}, nil
	}
	share, err = l.withStored(ctx, own, share)
	if err == nil && share.Mismatch(l.object) != "" {
		err = Damaged(l.object)
	}
	return sum, share, err
}

func byStart(a, b rangeRead) int { return cmp.Compare(a.span.Start, b.span.Start) }

// tile picks reads that lie within a span and don't overlap, and returns the gaps that they leave in it.
func (l *Ranges) tile(own Span) (tiles, others []rangeRead, gaps []Span) {
	slices.SortFunc(l.reads, byStart)
	next := own.Start
	for _, r := range l.reads {
		switch span := r.passed(); {
		case span.Start == span.End:
		case span.Start >= next && span.End <= own.End:
			tiles, gaps, next = append(tiles, r), append(gaps, Span{Start: next, End: span.Start}), span.End
		default:
			others = append(others, r)
		}
	}
	gaps = append(gaps, Span{Start: next, End: own.End})
	return tiles, others, slices.DeleteFunc(gaps, func(s Span) bool { return s.Start >= s.End })
}

// discard pauses as any work of a task does, which also shows that it makes progress.
func discard(ctx context.Context, in io.Reader, n int64) (err error) {
	const step = 64 << 10
	for ; n > 0 && err == nil; n -= step {
		if _, err = io.CopyN(io.Discard, in, min(n, step)); err == nil {
			err = yield.Pause(ctx)
		}
	}
	return err
}

func (l *Ranges) withStored(ctx context.Context, own Span, share Share) (Share, error) {
	in, err := l.sources.Open(ctx, l.object, own)
	if err != nil {
		return Share{}, err
	}
	defer in.Close()
	return in.(*download).withStored(ctx, own, share)
}

// fetch sums some spans, and asks for several at a time.
func (l *Ranges) fetch(ctx context.Context, spans []Span) (_ []rangeRead, err error) {
	const atOnce = 16
	fetching := Ranges{crc: l.crc, parts: l.parts}
	for batch := range slices.Chunk(spans, atOnce) {
		readers := make([]io.ReadCloser, len(batch))
		for i, span := range batch {
			readers[i] = l.sources.Prefetch(ctx, l.object, span)
		}
		for i, in := range readers {
			if in == nil && err == nil {
				in, err = l.sources.Open(ctx, l.object, batch[i])
			}
			if err == nil {
				err = discard(ctx, fetching.Note(in, batch[i]), batch[i].End-batch[i].Start)
			}
			if in != nil {
				err = cmp.Or(err, in.Close())
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return fetching.reads, nil
}
