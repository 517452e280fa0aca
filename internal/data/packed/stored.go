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
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/fieldsum"
	"bulkhead/internal/data/mvcc"
)

// Shape is alike for runs that two stores have written and changed alike, and seldom for any others.
func (r *Run) Shape() uint64 {
	return xxh3.Hash(fmt.Appendln(nil,
		r.File(), r.First, r.Last, r.Entries, r.Erased, r.Masks.Entries, r.Intact(), r.KeySum, r.Merged, r.Versioned))
}

// Shapes lists those of an index's runs that are not small and have no retired entries, each once.
func (it *Iter) Shapes(index []byte) (shapes []uint64) {
	for _, run := range slices.Concat(it.runs.Of(index)...) {
		if run.Entries >= leastShaped(run) && !it.Retires(run) {
			shapes = append(shapes, run.Shape())
		}
	}
	slices.Sort(shapes)
	return slices.Compact(shapes)
}

// leastShaped is the entries from which a run is worth comparing by its records. Stores seldom merge small runs alike,
// but a small night's runs are as the load wrote them, and would otherwise be decoded on each.
func leastShaped(run *Run) int64 {
	if run.Merged != nil {
		return SmallRun
	}
	return SmallRun / 16
}

// Hashing says how HashStored goes about it.
type Hashing struct {
	// FileOf returns a file that may hold an Intact run, or nil. That is read past the store and its cache.
	FileOf func(*Run) sstable.ReadableFile
	Decode PlainDecoder
	Layout columns.Layout
	// Common has the shapes of the runs that count by their records. All others count by their entries, so it does not
	// matter how each store has merged them.
	Common []uint64
}

// HashStored stands for all that decides what a snapshot reads of the index that it is within. Stores with the same
// hash read the same, and others may too. It must come after SeenBy.
func (it *Iter) HashStored(ctx context.Context, how Hashing) (hash uint64, _ error) {
	it.sources = it.sources[:0]
	if err := it.Error(); err != nil {
		return 0, err
	}
	common := slices.Sorted(slices.Values(how.Common))
	var whole, decoded []*Run
	for _, run := range slices.Concat(it.runs.Of(it.prefix)...) {
		if _, isCommon := slices.BinarySearch(common, run.Shape()); !isCommon || it.Retires(run) {
			decoded = append(decoded, run)
		} else if it.sees(run.Oldest()) {
			whole = append(whole, run)
		}
	}
	ageOf := agesAmong(whole)
	for _, run := range whole {
		sum, err := it.hashRun(ctx, run, how.FileOf)
		if err != nil {
			return 0, err
		}
		hash += xxh3.HashSeed(binary.AppendVarint(nil, int64(ageOf(run.Version()))), sum)
	}
	for _, run := range decoded {
		if err := it.readFilters(ctx, run, how.FileOf); err != nil {
			return 0, err
		}
	}
	rest, err := it.hashEntries(ctx, decoded, how, ageOf)
	return hash + rest, err
}

// readFilters only meets any damage to them.
func (it *Iter) readFilters(ctx context.Context, run *Run, fileOf func(*Run) sstable.ReadableFile) error {
	if run.KeySum == 0 {
		return nil
	}
	pause := func(_, _ []byte) error { return yield.Pause(ctx) }
	return it.eachStored(run, run.id.appendKey(nil, kindFilter, nil), fileOf, pause)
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
	if err := it.eachStored(run, run.Records().Start, fileOf, add); err != nil {
		return 0, err
	}
	err := it.eachMask(run, func(key, value []byte) error { return add(key[1:], value) })
	return h.Sum64(), err
}

// hashEntries takes the newest version that it sees of each key, live or not, in some runs and the plain entries.
func (it *Iter) hashEntries(
	ctx context.Context, runs []*Run, how Hashing, ageOf func(mvcc.Timestamp) int,
) (uint64, error) {
	if len(runs) > 0 && !it.openRecords() {
		return 0, it.err
	}
	rest := &Iter{plain: it.plain, records: it.records, files: it.files, runs: Runs{}.With(runs...)}
	defer rest.leave()
	rest.SeenBy(*it.snapshot)
	rest.Retire(it.retiring.all, how.Decode)
	rest.Within(it.prefix, indexEnd(it.prefix))
	sifter, h := rest.NewSifter(how.Layout.WithRest(), how.Decode), entryHash{ageOf: ageOf}
	for {
		l, err := sifter.leavePage(ctx)
		if l == nil || err != nil {
			return h.sum, cmp.Or(err, rest.Error())
		}
		sifter.hashKeys(l)
		if err := h.add(l); err != nil {
			return 0, err
		}
	}
}

// entryHash adds up entries, each with its age among the runs that count by their records.
type entryHash struct {
	sum             uint64
	ageOf           func(mvcc.Timestamp) int
	payloads, terms fieldsum.Sums
}

// add takes a page that a Sifter has left.
func (h *entryHash) add(l *siftedLane) error {
	if !l.deletes {
		batch, err := l.entries()
		if err != nil {
			return err
		}
		h.payloads.Reset(batch.Len, 0)
		h.payloads.AddAll(batch.Payload(), batch.Keys)
	}
	oldest, newest := l.version, l.version
	if len(l.versions) > 0 {
		oldest, newest = mvcc.Timestamp(slices.Min(l.versions)), mvcc.Timestamp(slices.Max(l.versions))
	}
	age := h.ageOf(oldest)
	agesDiffer := age != h.ageOf(newest)
	h.terms = h.terms[:0]
	for _, position := range l.newest {
		if agesDiffer {
			age = h.ageOf(l.versionOf(int(position)))
		}
		row := position
		if l.plain != nil {
			row = uint32(l.rows[position])
		}
		if !l.deletes && row != noRow {
			h.terms = append(h.terms, l.hashes[position]+h.payloads[row]+fieldsum.TermOf(age))
		} else if age > 0 { // or it hides nothing in those runs, and another store may have purged it
			h.terms = append(h.terms, l.hashes[position]+fieldsum.TermOf(-age))
		}
	}
	h.sum += h.terms.Total().Lo
	return nil
}

// eachStored visits a run's records from one on. Its head and those that follow may have changed, and so come from the
// store.
func (it *Iter) eachStored(
	run *Run, from []byte, fileOf func(*Run) sstable.ReadableFile, visit func(key, value []byte) error,
) error {
	var file *pebble.Iterator
	if run.worthItsFile() {
		file = openIfHolds(fileOf(run), run)
	}
	unchanged := pebble.KeyRange{Start: from, End: run.PagesAndFilters().End}
	if file == nil {
		return it.eachRecord(pebble.KeyRange{Start: from, End: run.Records().End}, visit)
	}
	file.SetBounds(unchanged.Start, unchanged.End)
	if err := visitAll(file, visit); err != nil {
		return corrupt(err)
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

// openIfHolds takes over f, which may be nil. It leaves any failure to the store, which will meet it too.
func openIfHolds(f sstable.ReadableFile, run *Run) *pebble.Iterator {
	if f == nil {
		return nil
	}
	options := &pebble.Options{Comparer: mvcc.Comparer, Merger: pebble.DefaultMerger}
	iter, err := pebble.NewExternalIter(options, nil, [][]sstable.ReadableFile{{f}})
	if err != nil {
		_ = f.Close() // unless Pebble has
		return nil
	} else if !Holds(iter, run) {
		_ = iter.Close()
		return nil
	}
	return iter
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
