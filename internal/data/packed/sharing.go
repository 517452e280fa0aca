package packed

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/yield"
)

// MayShareKeys goes by the heads of two runs. The bounds of a key's later fields often tell nights apart, even in an
// index whose first field does not.
func (r *Run) MayShareKeys(other *Run) bool {
	if bytes.Compare(r.Last, other.First) < 0 || bytes.Compare(other.Last, r.First) < 0 {
		return false
	}
	return r.Bounds == nil || other.Bounds == nil || r.Bounds.MayShareKeys(other.Bounds)
}

// Sharing returns those of some candidates that have a key of its own runs, in the index that it is within. It reads
// its own keys once, asks each candidate's filters before its pages, and stops asking one at the first key found.
func (it *Iter) Sharing(ctx context.Context, candidates []*Run) (sharing []*Run, err error) {
	const chunkBytes = 32 << 10
	forPages, err := it.records.Clone(pebble.CloneOptions{})
	if err != nil {
		return nil, err
	}
	forFilters, err := it.records.Clone(pebble.CloneOptions{})
	if err != nil {
		return nil, errors.Join(err, forPages.Close())
	}
	prober := laneProber{pages: newPlace(nil, forPages, nil), filters: newPlace(nil, forFilters, nil)}
	defer func() { err = errors.Join(err, prober.close()) }()
	candidates = slices.Clone(candidates)
	var keys Keys
	for it.First(); it.Valid() && len(candidates) > 0 && err == nil; {
		it.ReadKeys(&keys, chunkBytes)
		candidates = slices.DeleteFunc(candidates, func(run *Run) bool {
			prober.pages.lane, prober.pages.run = Lane{run}, -1
			shares := run.unreadable != nil || len(prober.appendShared(nil, &keys)) > 0
			if shares {
				sharing = append(sharing, run)
			}
			return shares
		})
		err = errors.Join(prober.pages.err, prober.filters.err, yield.Pause(ctx))
	}
	return sharing, errors.Join(err, it.Error())
}
