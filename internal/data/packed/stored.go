package packed

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/mvcc"
)

// StoredHash stands for all that decides what a snapshot reads of an index. Stores with the same Sum read the same.
// Others may too, since each merges and collects by itself.
type StoredHash struct {
	Sum uint64
	// Runs are those that are not small.
	Runs []StoredRun
}

// StoredRun is a run's part of a StoredHash.
type StoredRun struct {
	// Name stands for the run as it now is in its own store, and Hash for its records in any.
	Name, Hash uint64
	Entries    int64
}

// Hashing says how HashStored goes about it.
type Hashing struct {
	// FileOf returns a file that Holds an Intact run, or nil. That is read past the store and its cache.
	FileOf func(*Run) sstable.ReadableFile
	Decode PlainDecoder
	// Common, unless nil, has the runs of an earlier StoredHash that the other stores have too. They are not read again.
	// All others count entry by entry, so it does not matter how each store has merged them.
	Common []StoredRun
}

// HashStored is for the index that it is within, and must come after SeenBy.
func (it *Iter) HashStored(ctx context.Context, how Hashing) (hash StoredHash, _ error) {
	it.sources = it.sources[:0]
	if err := it.Error(); err != nil {
		return hash, err
	}
	known := map[uint64]uint64{}
	for _, run := range how.Common {
		known[run.Name] = run.Hash
	}
	var whole, decoded []*Run
	for _, run := range slices.Concat(it.runs.Of(it.prefix)...) {
		_, isCommon := known[run.name()]
		if !isCommon && how.Common != nil {
			decoded = append(decoded, run)
		} else if it.sees(run.Oldest()) {
			whole = append(whole, run)
		}
	}
	ageOf := agesAmong(whole)
	for _, run := range whole {
		sum, err := known[run.name()], error(nil)
		if how.Common == nil {
			sum, err = it.hashRun(ctx, run, how.FileOf)
		}
		if err != nil {
			return hash, err
		}
		hash.Sum += xxh3.HashSeed(binary.AppendVarint(nil, int64(ageOf(run.Version()))), sum)
		if run.Entries >= SmallRun {
			hash.Runs = append(hash.Runs, StoredRun{run.name(), sum, run.Entries})
		}
	}
	rest, err := it.hashEntries(ctx, decoded, how.Decode, ageOf)
	hash.Sum += rest
	return hash, err
}

func (r *Run) name() uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%x %x %x %d %d %d", r.id, r.First, r.Last, r.Entries, r.Erased, r.KeySum))
}

// agesAmong returns where any version lies among those of some runs. Each replica gives a merge its own version, and
// only their order matters. But the order of runs does not tell where a version lies among those of a Versioned one.
func agesAmong(runs []*Run) func(mvcc.Timestamp) int {
	var versions []mvcc.Timestamp
	var periods []Period
	for _, run := range runs {
		versions = append(versions, run.Version())
		if run.Versioned && !slices.Contains(periods, *run.Merged) {
			periods = append(periods, *run.Merged)
		}
	}
	slices.Sort(versions)
	return func(version mvcc.Timestamp) int {
		if slices.ContainsFunc(periods, func(p Period) bool { return p.Oldest <= version && version <= p.Newest }) {
			return 2*len(runs) + int(version)
		}
		older, tied := slices.BinarySearch(versions, version)
		if tied {
			return 2*older + 1
		}
		return 2 * older
	}
}

// hashRun decodes no page.
func (it *Iter) hashRun(ctx context.Context, run *Run, fileOf func(*Run) sstable.ReadableFile) (uint64, error) {
	h := &recordHash{Hasher: xxh3.New()}
	add := func(key, value []byte) error {
		if key[len(run.id)] == kindStamp { // it counts through the age
			return nil
		}
		return h.add(ctx, run.File(), key[len(run.id):], value)
	}
	if err := it.eachStored(run, fileOf, add); err != nil {
		return 0, err
	}
	err := it.eachMask(run, func(key, value []byte) error { return add(key[1:], value) })
	return h.Sum64(), err
}

// hashEntries takes the newest version that it sees of each key, live or not, in some runs and the plain entries.
func (it *Iter) hashEntries(
	ctx context.Context, runs []*Run, decode PlainDecoder, ageOf func(mvcc.Timestamp) int,
) (uint64, error) {
	if len(runs) > 0 && !it.openRecords() {
		return 0, it.err
	}
	rest := &Iter{plain: it.plain, records: it.records, runs: Runs{}.With(runs...), snapshot: it.snapshot}
	defer rest.leave()
	rest.Within(it.prefix, indexEnd(it.prefix))
	h := &recordHash{Hasher: xxh3.New()}
	for more := rest.First(); more; {
		if !it.sees(rest.Version()) {
			more = rest.Next()
			continue
		}
		payload, live, err := rest.payload(decode)
		label := ageOf(rest.Version())
		if !live {
			label = -1 - label
		}
		if err = cmp.Or(err, h.add(ctx, label, rest.Key(), payload)); err != nil {
			return 0, err
		}
		more = rest.NextKey()
	}
	return h.Sum64(), rest.Error()
}

func (it *Iter) payload(decode PlainDecoder) (payload []byte, live bool, err error) {
	if it.Packed() {
		_, payload, err = it.Value()
		return payload, !it.Deleted(), err
	}
	value, err := it.plain.ValueAndErr()
	if err == nil {
		payload, live = decode(value)
	}
	return payload, live, err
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
