package backup

import (
	"cmp"
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

// A job that fails takes its manifest back, and a drop may be relying on that manifest as the last backup. The two may
// be in different clusters, and not every store can decide between two writes. So each changes a mark and then reads
// the other's, and at least one of them gives way. The drop's change is a removal, which works on a full disk.

const marksFolder = "marks/"

// The open mark is there from before the manifest, until a drop relies on that.
func (t Token) openMark() string      { return marksFolder + string(t) + ".open" }
func (t Token) withdrawnMark() string { return marksFolder + string(t) + ".withdrawn" }

func exists(ctx context.Context, place source.Place, name string) (bool, error) {
	_, err := readSmall(ctx, place, name)
	if fault.Is(err, fault.NotFound) {
		return false, nil
	}
	return err == nil, err
}

// keep reports whether a backup is there to stay, whatever becomes of its job.
func (l listed) keep(ctx context.Context, place source.Place) (bool, error) {
	if err := place.Remove(ctx, l.token.openMark()); err != nil {
		return false, err
	}
	// Its job removes the manifest before its own mark, so they are read in the other order.
	if withdrawn, err := exists(ctx, place, l.token.withdrawnMark()); withdrawn || err != nil {
		return false, err
	}
	return exists(ctx, place, l.name)
}

func (t Token) removeMarks(ctx context.Context, place source.Place) error {
	return cmp.Or(place.Remove(ctx, t.openMark()), place.Remove(ctx, t.withdrawnMark()))
}

// Abandon undoes a backup whose job has ended without success. Its id is 0 if it cannot have begun to Commit. Otherwise
// its files stay, since its manifest may yet arrive late. It may be repeated, also at the same time.
func Abandon(ctx context.Context, place source.Place, token Token, id uint64) error {
	if id != 0 {
		return token.manifest(id).withdraw(ctx, place)
	}
	// A copy of a cluster's disks shares the token with the original, whose job may have gone on.
	names, err := listManifests(ctx, place)
	if _, isListed := withToken(names, token); isListed || err != nil {
		return err
	}
	return cmp.Or(Discard(ctx, place, token), place.Remove(ctx, token.openMark()))
}

// withdraw removes a manifest, unless earlier backups may have been dropped for its sake. Its mark then stays, which
// another that is withdrawing it may rely on.
func (l listed) withdraw(ctx context.Context, place source.Place) error {
	if err := place.Put(ctx, l.token.withdrawnMark(), source.Content([]byte(l.name))); err != nil {
		return err
	}
	isOpen, err := exists(ctx, place, l.token.openMark())
	if isOpen {
		err = place.Remove(ctx, l.name)
	}
	if err != nil {
		return err
	}
	if stays, err := exists(ctx, place, l.name); stays || err != nil {
		return err
	}
	return l.token.removeMarks(ctx, place)
}
