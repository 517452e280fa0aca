package packed

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/mvcc"
)

// HashStored hashes all that decides what a snapshot reads of the index that it is within, and decodes no page.
// Stores with the same hash read the same. Others may too, since each merges and collects by itself.
//
// fileOf returns a file that Holds an Intact run, or nil. That is read past the store and its cache.
func (it *Iter) HashStored(ctx context.Context, snapshot mvcc.Snapshot, fileOf func(*Run) sstable.ReadableFile) (uint64, error) {
	if it.sources = it.sources[:0]; it.Error() != nil {
		return 0, it.Error()
	}
	h := &recordHash{Hasher: xxh3.New()}
	runs := slices.DeleteFunc(slices.Concat(it.runs.Of(it.prefix)...), func(r *Run) bool { return !snapshot.Sees(r.Oldest()) })
	slices.SortFunc(runs, func(a, b *Run) int {
		return cmp.Or(cmp.Compare(a.Version(), b.Version()), bytes.Compare(a.id[:], b.id[:]))
	})
	// Each replica gives a merge its own version, and only the order of versions matters. But the order of
	// runs does not tell where a version lies among those of a Versioned one.
	versioned := slices.DeleteFunc(slices.Clone(runs), func(r *Run) bool { return !r.Versioned })
	age := func(version mvcc.Timestamp) int {
		if slices.ContainsFunc(versioned, func(r *Run) bool { return r.Oldest() <= version && version <= r.Version() }) {
			return 2*len(runs) + int(version)
		}
		older, tied := slices.BinarySearchFunc(runs, version, func(r *Run, v mvcc.Timestamp) int { return cmp.Compare(r.Version(), v) })
		if tied {
			return 2*older + 1
		}
		return 2 * older
	}
	for _, run := range runs {
		if err := h.add(ctx, run.File(), run.First, run.Last); err != nil {
			return 0, err
		}
		age := age(run.Version())
		add := func(key, value []byte) error {
			if key[len(run.id)] == kindStamp { // it counts through the age
				return nil
			}
			return h.add(ctx, age, key[len(run.id):], value)
		}
		if err := it.eachStored(run, fileOf, add); err != nil {
			return 0, err
		}
		if err := it.eachMask(run, func(key, value []byte) error { return add(key[1:], value) }); err != nil {
			return 0, err
		}
	}
	for more := it.plain.First(); more; {
		key, version := mvcc.Decode(it.plain.Key())
		if !snapshot.Sees(version) {
			more = it.plain.Next()
			continue
		}
		value, err := it.plain.ValueAndErr()
		if err = cmp.Or(err, h.add(ctx, -1-age(version), key, value)); err != nil {
			return 0, err
		}
		more = it.plain.NextPrefix()
	}
	return h.Sum64(), it.Error()
}

// eachStored visits a run's records. Its head and those that follow may have changed, and so come from the store.
func (it *Iter) eachStored(
	run *Run, fileOf func(*Run) sstable.ReadableFile, visit func(key, value []byte) error,
) error {
	var file sstable.ReadableFile
	if run.worthItsFile() {
		file = fileOf(run)
	}
	unchanged := run.PagesAndFilters()
	if file == nil {
		return it.eachRecord(run.Records(), visit)
	}
	if err := eachInFile(file, unchanged, visit); err != nil {
		return err
	}
	return it.eachRecord(pebble.KeyRange{Start: unchanged.End, End: run.Records().End}, visit)
}

// eachMask leaves out their sum, which has this replica's own time. Their keys are a byte longer than a run's others.
func (it *Iter) eachMask(run *Run, visit func(key, value []byte) error) error {
	if run.Masks.Entries == 0 {
		return nil
	}
	return it.eachRecord(pebble.KeyRange{
		Start: run.id.appendMaskKey(nil, kindMask, nil), End: run.id.maskRecords().End,
	}, visit)
}

func (it *Iter) eachRecord(keys pebble.KeyRange, visit func(key, value []byte) error) error {
	store := cmp.Or(it.records, it.plain) // a reader needs no records, if all runs are unpacked
	iter, err := store.Clone(pebble.CloneOptions{
		IterOptions: &pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End},
	})
	if err != nil {
		return err
	}
	return visitAll(iter, visit)
}

// visitAll closes iter.
func visitAll(iter *pebble.Iterator, visit func(key, value []byte) error) (err error) {
	for more := iter.First(); more && err == nil; more = iter.Next() {
		var value []byte
		if value, err = iter.ValueAndErr(); err == nil {
			err = visit(iter.Key(), value)
		}
	}
	return errors.Join(err, iter.Close())
}

func eachInFile(f sstable.ReadableFile, keys pebble.KeyRange, visit func(key, value []byte) error) (err error) {
	options := &pebble.Options{Comparer: mvcc.Comparer, Merger: pebble.DefaultMerger}
	bounds := &pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End}
	iter, err := pebble.NewExternalIter(options, bounds, [][]sstable.ReadableFile{{f}})
	if err != nil {
		_ = f.Close() // unless Pebble has
		return corrupt(err)
	}
	return corrupt(visitAll(iter, visit))
}

type recordHash struct {
	*xxh3.Hasher
	header   []byte
	unpaused int
}

func (h *recordHash) add(ctx context.Context, label int, key, value []byte) error {
	const pauseBytes = 256 << 10
	h.header = h.header[:0]
	for _, n := range [...]int{label, len(key), len(value)} {
		h.header = binary.AppendVarint(h.header, int64(n))
	}
	for _, part := range [...][]byte{h.header, key, value} {
		_, _ = h.Write(part) // it never fails
	}
	if h.unpaused += len(key) + len(value); h.unpaused < pauseBytes {
		return nil
	}
	h.unpaused = 0
	return yield.Pause(ctx)
}
