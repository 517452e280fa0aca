package source

import (
	"cmp"
	"context"
	"io"
	"slices"

	"bulkhead/internal/base/yield"
)

// Ledger checks an object that is read by scattered ranges, as Parquet is. It sums each range as it is used, since a
// second download of the object would say nothing of the first one's bytes. A nil Ledger notes nothing.
type Ledger struct {
	parts   *assumedParts
	sources *Sources
	object  Object
	// crc is the store's algorithm if that is a CRC.
	crc   algorithm
	reads []*summing
}

// NewLedger returns nil if the store has no checksum of the object.
func (s *Sources) NewLedger(o Object) *Ledger {
	switch crc := o.sharedCRC(); {
	case o.IsCheckedWhole():
		return &Ledger{sources: s, object: o, crc: algorithms[0], parts: new(assumedParts)}
	case crc.polynomial != 0:
		return &Ledger{sources: s, object: o, crc: crc, parts: new(assumedParts)}
	}
	return nil
}

// IsCheckedWhole reports whether the object's checksum has no shares, so that one reader must see all of its bytes.
func (o Object) IsCheckedWhole() bool {
	a := crcNamed(o.Checksum)
	return a.new != nil && a.polynomial == 0
}

// Note takes a reader of a span from Open or Prefetch, which must not have been read yet.
func (l *Ledger) Note(reader io.Reader, span Span) {
	if d, ok := reader.(*download); ok && l != nil {
		d.parts, l.reads = l.parts, append(l.reads, d.sumPart(l.crc, span))
	}
}

// Settle returns the share of a span, once the noted readers are done. It fetches what they have left out of the span.
// Any range that is no part of the share it fetches again, and compares.
func (l *Ledger) Settle(ctx context.Context, own Span) (share Share, _ error) {
	if l == nil || l.parts.areUnknown() {
		return share, nil
	}
	whole := Span{End: l.object.Size}
	if slices.ContainsFunc(l.reads, func(r *summing) bool { return r.passed() == whole }) { // that download has checked itself
		return share, nil
	}
	add := func(r *summing) { share.Add(r.share(whole.End)) }
	slices.SortFunc(l.reads, func(a, b *summing) int { return cmp.Compare(a.start, b.start) })
	var gaps, again []Span
	var others []*summing
	next := own.Start
	for _, r := range l.reads {
		if span := r.passed(); span.Start >= next && span.End <= own.End && !l.object.IsCheckedWhole() {
			gaps, next = append(gaps, Span{Start: next, End: span.Start}), span.End
			add(r)
		} else if span.Start < span.End {
			again, others = append(again, span), append(others, r)
		}
	}
	gaps = slices.DeleteFunc(append(gaps, Span{Start: next, End: own.End}), func(s Span) bool { return s.Start == s.End })
	fetched, err := l.fetch(ctx, append(again, gaps...))
	if err != nil {
		return Share{}, err
	}
	for i, r := range fetched {
		if i >= len(others) {
			add(r)
		} else if r.share(whole.End) != others[i].share(whole.End) {
			return Share{}, damaged(l.object.URL, l.object.checksumName())
		}
	}
	if l.object.IsCheckedWhole() { // its one gap was all of it
		return Share{}, nil
	}
	if share, err = l.withStored(ctx, own, share); err == nil && share.Mismatch(l.object) != "" {
		err = damaged(l.object.URL, l.object.checksumName())
	}
	return share, err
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

func (l *Ledger) withStored(ctx context.Context, own Span, share Share) (Share, error) {
	in, err := l.sources.Open(ctx, l.object, own)
	if err != nil {
		return Share{}, err
	}
	defer in.Close()
	return in.(*download).withStored(ctx, own, share)
}

// fetch sums some spans, and asks for several at a time.
func (l *Ledger) fetch(ctx context.Context, spans []Span) (_ []*summing, err error) {
	const atOnce = 16
	fetching := Ledger{crc: l.crc, parts: l.parts}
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
				fetching.Note(in, batch[i])
				err = discard(ctx, in, batch[i].End-batch[i].Start)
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
