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

// Withdraw takes back a Commit whose job has not succeeded, unless earlier backups have been dropped for its sake.
// The files stay, since the manifest may yet arrive late.
func (w *Writer) Withdraw(ctx context.Context, id uint64) error {
	manifest := w.manifest(id).name
	if err := w.place.Put(ctx, w.token.withdrawnMark(), source.Content([]byte(manifest))); err != nil {
		return err
	}
	isOpen, err := exists(ctx, w.place, w.token.openMark())
	if isOpen {
		err = w.place.Remove(ctx, manifest)
	}
	if err != nil {
		return err
	}
	return cmp.Or(w.place.Remove(ctx, w.token.openMark()), w.place.Remove(ctx, w.token.withdrawnMark()))
}
