package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/packed"
)

const (
	// fullSlice is how many bytes are copied at a time, and leastSlice how many after a copy was wasted.
	fullSlice, leastSlice = 16 << 20, 1 << 20
	// pauseEvery is about how many entries are copied in a millisecond.
	pauseEvery = 2048
)

// rewrite copies runs of one index, and then removes them. Meanwhile, or after
// a crash, an entry may be there twice: readers pass over one, and prune takes both.
type rewrite struct {
	m        *Machine
	state    *state
	installs int
	due      []*packed.Run
	into     output
	// left is what is still to copy, in slices of so many bytes.
	left  Span
	slice int
	// made are the runs that it has stored, and copied counts the keys.
	made   []*packed.Run
	copied int64
	// between, unless nil, is called between two slices.
	between func()
	// urgent says that it must not give way to jobs, and waited how long it has.
	urgent bool
	waited time.Duration
}

func (o *overview) newRewrite(due []*packed.Run, into output) *rewrite {
	return &rewrite{
		m: o.m, state: o.state, installs: o.installs, due: due, into: into,
		left: indexOf(due[0].Prefix()).span(o.state.id), slice: fullSlice,
	}
}

// run begins only if the copy may fit. All replicas rewrite on the same night, and must not fill their disks.
func (r *rewrite) run(ctx context.Context) error {
	var need uint64
	for _, run := range r.due {
		records := run.Records()
		size, err := r.m.db.EstimateDiskUsage(records.Start, records.End)
		if err != nil {
			return err
		}
		need += r.into.growth() * size / uint64(run.Entries) * uint64(run.Entries-run.Erased)
	}
	prefix, own := string(r.due[0].Prefix()), tended{room: need, made: r.into.made()}
	mergeSmall := func() {
		if r.between != nil {
			r.between()
			r.m.tending.begin(prefix, own)
		}
	}
	for need += r.m.tending.begin(prefix, own); ; need = 0 {
		if err := r.checkRoom(need); err != nil {
			return err
		}
		if over, err := r.step(ctx); over || err != nil {
			return err
		}
		if r.left.Lo != nil {
			mergeSmall()
			r.awaitJobs(ctx, mergeSmall)
		}
	}
}

func (r *rewrite) merges() bool {
	_, merges := r.into.(*merging)
	return merges
}

// freesRoom reports whether it copies one run, of which at least half is masked.
func (r *rewrite) freesRoom() bool {
	run := r.due[0]
	return len(r.due) == 1 && r.merges() && run.Masks.Pending() && run.Masks.Entries >= run.Entries-run.Erased
}

func (r *rewrite) checkRoom(need uint64) error {
	if r.freesRoom() {
		return checkRoom(r.m.roomToFree, r.state.id, need)
	}
	return checkRoom(r.m.room, r.state.id, need)
}

func checkRoom(measure func() (uint64, error), shard int, need uint64) error {
	room, err := measure()
	if err == nil && room <= need {
		err = fault.New(fault.NoSpace, "shard %d has %d MiB of room, and needs more than %d", shard, room>>20, need>>20)
	}
	return err
}

// erased counts the entries that its runs have lost, unless the index or the replica is gone.
func (r *rewrite) erased() (n int64, gone bool) {
	s := r.state
	s.mu.RLock()
	defer s.mu.RUnlock()
	lanes := s.runs.Of(r.due[0].Prefix())
	for _, run := range s.runs.Current(r.due) {
		n += run.Erased
	}
	return n, s.installs != r.installs || lanes == nil
}

// step copies one slice or, after the last, removes the runs.
func (r *rewrite) step(ctx context.Context) (over bool, err error) {
	if r.left.Lo == nil {
		testhook.Wait(ctx, "mid-merge")
		err := r.checkWhole(ctx)
		if _, gone := r.erased(); gone {
			return true, nil
		} else if err != nil {
			return true, err
		}
		return true, r.remove(r.due)
	}
	erased, gone := r.erased()
	if gone {
		return true, nil
	}
	files := scratchFiles{m: r.m, inMemory: r.isSmall()}
	defer func() { err = errors.Join(err, files.remove()) }()
	made, entries, next, err := r.copySlice(ctx, &files)
	if err == nil && next != nil && !files.inMemory {
		err = r.checkRoomForRest(files.paths[0], entries, next)
	}
	if err == nil && files.inMemory && len(files.paths) > 1 {
		err = files.moveToDisk()
	}
	if err != nil {
		return false, err
	}
	listed, err := r.store(files.paths, made, erased)
	if listed == nil && err == nil && r.mayShrinkInPlace() {
		return true, r.shrinkInPlace(ctx)
	}
	if listed == nil { // a shorter copy is likelier to fit between two collections
		r.slice = min(r.slice, leastSlice)
		return false, err
	}
	r.left.Lo, r.slice, r.made, r.copied = next, min(2*r.slice, fullSlice), append(r.made, made...), r.copied+entries
	return false, errors.Join(err, listed())
}

// checkRoomForRest goes by the file of a slice that is not yet stored, since entries that pack well grow far more
// than others. The slice may be unlike the rest, so it takes the lower of two guesses: by keys, and by packed bytes.
func (r *rewrite) checkRoomForRest(path string, keys int64, next []byte) error {
	file, err := r.m.fs.Stat(path)
	if err != nil {
		return err
	}
	keysLeft := max(entries(r.due)-r.copied-keys, 0)
	var read, unread uint64
	for _, run := range r.due {
		from, to := run.PagesFrom(r.left.Lo[codec.PrefixLen:]), run.PagesFrom(next[codec.PrefixLen:])
		before, beforeErr := r.m.db.EstimateDiskUsage(from, to)
		after, afterErr := r.m.db.EstimateDiskUsage(to, run.Records().End)
		read, unread, err = read+before, unread+after, errors.Join(err, beforeErr, afterErr)
	}
	times := min(float64(keysLeft)/float64(keys), float64(unread)/float64(max(read, 1)))
	return cmp.Or(err, r.checkRoom(uint64(times*float64(file.Size()))))
}

// copySlice writes and checks a file, and returns the runs in it, how many keys it has, and the key that the next begins at, or nil.
func (r *rewrite) copySlice(ctx context.Context, files *scratchFiles) (made []*packed.Run, entries int64, next []byte, err error) {
	r.state.mu.RLock()
	iter, err := r.m.readRuns(r.state, r.state.runs.Current(r.due)...) // which know of their masks
	r.state.mu.RUnlock()
	if err != nil {
		return nil, 0, nil, err
	}
	defer func() { err = errors.Join(err, iter.Close()) }()
	if iter.Within(r.left.Lo, r.left.Hi); !iter.First() {
		return nil, 0, nil, nil
	}
	file, err := r.into.create(iter, files)
	if err != nil {
		return nil, 0, nil, err
	}
	for room, keys := r.slice, 1; room > 0 && keys > 0 && err == nil; {
		var size int
		keys, size, err = file.copySome(ctx, room)
		room, entries = room-size, entries+int64(keys)
	}
	if err == nil {
		next, err = file.nextKey(ctx)
	}
	copied := r.left
	if next != nil {
		copied.Hi = next
	}
	made, closeErr := file.close()
	if err = errors.Join(err, closeErr); err == nil {
		err = r.checkSlice(ctx, iter, files.paths, copied)
	}
	return made, entries, next, err
}

// store ingests a copy, unless entries have been taken away since it began: it would bring them back.
func (r *rewrite) store(paths []string, made []*packed.Run, erased int64) (listed func() error, err error) {
	s := r.state
	s.erasing.Lock()
	defer s.erasing.Unlock()
	if now, gone := r.erased(); gone || now != erased {
		return nil, nil
	}
	if r.isSmall() && len(paths) == 1 {
		return func() error { return nil }, r.storeSmall(paths[0], made)
	}
	// Ingest is durable at once, so the safe point and the entries that erased what the copy lacks must be.
	if err := r.m.Sync(); err != nil {
		return nil, err
	}
	listed, err = r.m.ingest(paths)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil { // the store may have the run all the same, and collection must know of it
		return listed, errors.Join(err, r.m.loadRuns(s))
	}
	s.runs = s.runs.With(made...)
	return listed, nil
}

// remove takes runs out of the store. Deletions that it has unpacked stay, until they are purged.
func (r *rewrite) remove(runs []*packed.Run) (err error) {
	s := r.state
	s.erasing.Lock()
	defer s.erasing.Unlock()
	if _, gone := r.erased(); gone {
		return nil
	}
	batch := r.m.db.NewBatch()
	if r.isSmall() { // they are in memtables, or in files that are soon compacted
		err = r.m.deleteEach(batch, runs)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var gone, unpacked []*packed.Run
	for _, run := range slices.Concat(s.runs.Of(runs[0].Prefix())...) {
		switch {
		case !slices.ContainsFunc(runs, run.Is):
		case run.Deletes() && r.into == (unpacking{}):
			marked, failure := run.MarkUnpacked(batch)
			unpacked, err = append(unpacked, marked), errors.Join(err, failure)
		default:
			gone, err = append(gone, run), errors.Join(err, run.DeleteMasks(batch))
		}
	}
	var dead []pebble.KeyRange
	if !r.isSmall() {
		dead = s.occupied().Records(gone)
	}
	for _, records := range dead {
		err = errors.Join(err, batch.DeleteRange(records.Start, records.End, nil))
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		s.runs, s.dead = s.runs.Without(gone...).With(unpacked...), append(s.dead, dead...)
	}
	return errors.Join(err, batch.Close())
}
