package packed

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/fieldsum"
)

// Digest stands for a set of entries, in whatever order and pages they lie.
type Digest struct {
	Entries int64
	Sum     uint64
}

func (d *Digest) addKey(key []byte) { d.Entries, d.Sum = d.Entries+1, d.Sum+xxh3.Hash(key) }

type digester struct {
	Digest
	sums fieldsum.Sums
}

// add takes a version for each entry, or none.
func (d *digester) add(batch *columns.Batch, versions []int64) {
	if batch.Len == 0 {
		return
	}
	d.sums.Reset(batch.Len, 0)
	d.sums.AddAll(batch.Columns, 0)
	if len(versions) > 0 {
		d.sums.Add(&columns.Column{Numbers: versions}, len(batch.Columns))
	}
	d.Sum += d.sums.Total().Lo
	d.Entries += int64(batch.Len)
}

// Digest reads the entries that its runs have in the span, as a run of the target would have them. It takes one lane
// after another, and so neither orders nor gathers entries as a merge does.
func (it *Iter) Digest(ctx context.Context, target Target) (_ Digest, err error) {
	var d digester
	var part columns.Batch
	var versions []int64
	it.sources = it.sources[:0]
	for _, l := range it.newColumnLanes(target.Layout.WithRest()) {
		for more, _ := l.nextPage(); more; more, _ = l.nextPage() { // Error has the failure
			batch, err := l.entries()
			if err = errors.Join(err, yield.Pause(ctx)); err != nil {
				return Digest{}, err
			}
			batch.Slice(&part, l.at, l.end)
			versions = versions[:0]
			for i := l.at; i < l.end && target.versioned; i++ {
				versions = append(versions, int64(l.versionOf(i)))
			}
			d.add(&part, versions)
		}
	}
	return d.Digest, it.Error()
}

// CheckedDigest is Digest for all of a file's one run, with the checks of ReadBack.
func (it *Iter) CheckedDigest(ctx context.Context, layout columns.Layout) (_ Digest, err error) {
	if len(it.places) != 1 {
		return Digest{}, cmp.Or(it.Error(), damaged("it holds no run of its index"))
	}
	var d digester
	run := it.places[0].lane[0]
	var versions []int64
	check := &runCheck{
		seen: Run{id: run.id}, filters: filterCheck{next: filtersOf(run, it.records)},
		begin: func(*Run) (columns.Layout, error) { return layout.WithRest(), nil },
		visit: func(batch *columns.Batch) error {
			d.add(batch, versions)
			return yield.Pause(ctx)
		},
	}
	defer check.borrowUnpacker()()
	// Each page is sought anew, since the check of the filters moves the same iterator.
	for next := run.PagesFrom(nil); it.records.SeekGE(next); next = run.PagesFrom(append(slices.Clip(check.seen.Last), 0)) {
		bound, isPage := run.id.keyOf(it.records.Key(), kindPage)
		if !isPage {
			break
		}
		encoded, err := it.records.ValueAndErr()
		if err == nil {
			versions, err = check.unpacker.Versions(versions[:0], encoded)
		}
		if err == nil {
			err = check.page(encoded, bound)
		}
		if err != nil {
			return Digest{}, err
		}
	}
	if err := it.records.Error(); err != nil {
		return Digest{}, err
	}
	return d.Digest, check.describedBy(run)
}
