package loaded

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

const listingsAtOnce = 32

// CopyListing is what a copy publishes with, so that the records which it has inherited count.
func CopyListing(job catalog.Job) string { return fmt.Sprint("copy-", job.ID) }

// Inherit gives the table, as a copy's own, the records of the files whose rows that copy takes from another.
// It reads them at the job's version, like the rows, whatever has become of the source since. It may be repeated.
func (f Files) Inherit(ctx context.Context, job catalog.Job, from *schema.Table) error {
	origin := Files{f.Catalog, f.Txns, from.ID}
	return persist(ctx, func() error {
		tx, err := f.Txns.BeginAt(ctx, job.Version)
		if err != nil {
			return err
		}
		defer tx.Rollback()
		heads, err := origin.headsFrom(ctx, tx, source.Object{})
		if err != nil {
			return err
		}
		// The rows of a load that had not been published are not copied.
		heads = slices.DeleteFunc(heads, func(h head) bool { return h.Version > from.LastLoad })
		listings, firstParts, parts := map[string][]head{}, map[string]int{}, 0
		for _, h := range heads {
			listings[h.Listing], firstParts[string(origin.headKey(h))] = append(listings[h.Listing], h), parts
			parts += h.Parts
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(listingsAtOnce)
		for _, listing := range slices.Sorted(maps.Keys(listings)) {
			group.Go(func() error {
				last, err := f.Catalog.LoadedAt(ctx, job.Version, from.ID, listing)
				jobs := publishersUpTo(last, listing, listings[listing])
				for _, h := range listings[listing] {
					if err == nil && slices.Contains(jobs, h.Job) {
						copied := head{Job: job.ID, Version: job.Version, Listing: CopyListing(job), First: h.First, Last: h.Last, Parts: h.Parts}
						copied.FirstPart = firstParts[string(origin.headKey(h))]
						err = f.copyRecord(ctx, copied, func(part int) ([]byte, bool, error) { return tx.Get(ctx, origin.partKey(h, part)) })
					}
				}
				return err
			})
		}
		return group.Wait()
	})
}

// copyRecord commits each part by itself, since many records may be on their way.
func (f Files) copyRecord(ctx context.Context, h head, read func(part int) ([]byte, bool, error)) error {
	value, err := wire.Marshal(h)
	for part := 0; part < h.Parts && err == nil; part++ {
		var files []byte
		var tx *txn.Txn
		if files, _, err = read(part); err == nil {
			tx, _, err = f.begin(ctx)
		}
		if err != nil {
			break
		}
		if err = errors.Join(tx.Put(f.headKey(h), value), tx.Put(f.partKey(h, part), files)); err == nil {
			err = tx.CommitInBackground(ctx)
		}
		tx.Rollback()
	}
	return err
}
