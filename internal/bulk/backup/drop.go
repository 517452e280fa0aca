package backup

import (
	"context"
	"time"

	"bulkhead/internal/bulk/source"
)

// Drop removes the backups that were taken before a time, and returns them. Each loses its manifest
// first, so one that is half removed is no longer a backup. Its id stays taken.
func Drop(ctx context.Context, place source.Place, before time.Time) (dropped []Manifest, _ error) {
	// All are read first. One of a later format stops the work here, since it may need those before it.
	manifests, err := List(ctx, place)
	for i := 0; err == nil && i < len(manifests) && manifests[i].TakenAt.Before(before); i++ {
		m := manifests[i]
		if err = place.Remove(ctx, m.listed.name); err == nil {
			dropped, err = append(dropped, m), Discard(ctx, place, m.listed.token)
		}
	}
	return dropped, err
}

// Discard removes the files of a backup that has no manifest, and will get none.
func Discard(ctx context.Context, place source.Place, token Token) error {
	if err := source.RemoveFiles(ctx, place, token.folder(), func(string) bool { return true }); err != nil {
		return err
	}
	return place.Remove(ctx, token.folder())
}
