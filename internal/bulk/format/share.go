package format

import (
	"context"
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
	own := source.Span{Start: piece.Start, End: piece.End}
	r.share, r.tap = source.ShareOf(file, own), source.NewTap(file, r.firstSpan(piece).Start, own)
	return r.tap, nil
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
