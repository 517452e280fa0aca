package format

import (
	"context"
	"fmt"
	"io"

	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/source"
)

// openText is open for a text file. It sums the piece's bytes as they are read, for addShare and addStored.
func (r *Reader) openText(ctx context.Context, piece Piece) (io.ReadCloser, error) {
	file, err := r.open(ctx, piece)
	if err != nil {
		return nil, err
	}
	r.sumOwn(file, piece)
	return r.borrow(r.tap, piece, r.firstSpan(piece).Start, piece.End), nil
}

// openAll is openText for a first piece that has to read its whole object. That download checks itself.
func (r *Reader) openAll(ctx context.Context, piece Piece) (io.ReadCloser, error) {
	file, err := r.opener.Open(ctx, piece.Object, source.Span{End: piece.Object.Size})
	if err != nil {
		return nil, err
	}
	r.sumOwn(file, piece)
	r.borrowed = nil
	return r.tap, nil
}

func (r *Reader) sumOwn(file io.ReadCloser, piece Piece) {
	own := source.Span{Start: piece.Start, End: piece.End}
	r.share, r.tap = source.ShareOf(file, own), source.NewTap(file, r.firstSpan(piece).Start, own)
}

// isShared reports whether the store's checksum of a piece's object is checked in shares.
func (p Piece) isShared() bool {
	return p.Object.Remote() && (p.Start > 0 || p.End < p.Object.Size)
}

// borrow notes what is read from a place on, for confirmBorrowed. The file's next byte is at offset.
func (r *Reader) borrow(file io.ReadCloser, piece Piece, offset, from int64) io.ReadCloser {
	if !piece.isShared() {
		return file
	}
	tap := source.NewTap(file, offset, source.Span{Start: from, End: piece.Object.Size})
	r.borrowed = append(r.borrowed, tap)
	return tap
}

func (r *Reader) confirmBorrowed(ctx context.Context, o source.Object) error {
	for _, used := range r.borrowed {
		if err := r.opener.Confirm(ctx, o, used); err != nil {
			return err
		}
	}
	return nil
}

// sightTop reports the sum of the top that a piece has parsed, which is cheaper than to confirm it. The first piece's is in its share.
func (r *Reader) sightTop(piece Piece, top *source.Tap) {
	if piece.isShared() {
		_, sum := top.Passed()
		r.sightings = append(r.sightings, Sighting{Usage: Usage{Convention: FileTop}, Piece: r.piece, Text: fmt.Sprintf("%x", sum.Digest())})
	}
}

// tapTop takes a reader from a file's start. It sums as much as any piece reads of that.
func tapTop(file io.ReadCloser, piece Piece) *source.Tap {
	if !piece.isShared() {
		return source.NewTap(file, 0, source.Span{})
	}
	return source.NewTap(file, 0, source.Span{End: windowSize})
}

// addShare gives the extent of a piece that has been read its share in the store's checksum. The shares are of the
// pieces as they were cut, so a piece that began later fetches the bytes that it has left to its neighbour.
func (r *Reader) addShare(ctx context.Context, piece Piece) (err error) {
	cut := source.Span{Start: piece.Start - piece.Moved, End: piece.End}
	if !piece.Object.NeedsShares(cut) {
		return nil
	}
	if r.share != nil {
		if r.extent.Share, err = r.share(ctx); err != nil {
			return err
		}
	}
	gap := source.Span{Start: cut.Start, End: cut.End - r.extent.Share.Bytes}
	if gap.Start == gap.End {
		return nil
	}
	isAll := piece.Object.PartSize() > 0 // the sum of a part cannot be joined from two
	if isAll {
		gap, r.extent.Share = cut, source.Share{}
	}
	file, err := r.opener.Open(ctx, piece.Object, gap)
	if err != nil {
		return err
	}
	defer closeInput(file)
	summed := source.ShareOf(file, gap)
	var fetched content.Sum
	if _, err := io.CopyN(&fetched, file, gap.End-gap.Start); err != nil {
		return err
	} else if isAll && fetched != r.content.Stored {
		return source.Damaged(piece.Object)
	}
	share, err := summed(ctx)
	r.extent.Share.Add(share)
	return err
}
