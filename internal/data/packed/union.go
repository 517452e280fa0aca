package packed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/unionfilter"
)

// Union is a filter of the keys of several runs of one index. It names them, so it is
// right for any view of any store, and a run that it does not cover is asked by itself.
type Union struct {
	*unionfilter.Filter
	members map[runID]*Run
	// Keys is how many it was made of.
	Keys int64
	// Prefix is that of its runs.
	Prefix string
}

type member struct {
	_    struct{} `cbor:",toarray"`
	ID   runID
	Head *Run
}

// OpenUnion opens what WriteUnion wrote.
func OpenUnion(fs vfs.FS, path string) (*Union, error) {
	filter, err := unionfilter.Open(fs, path)
	if err != nil {
		return nil, err
	}
	var members []member
	u := &Union{Filter: filter, members: map[runID]*Run{}}
	err = wire.Unmarshal(filter.Label(), &members)
	for _, m := range members {
		m.Head.id = m.ID
		u.members[m.ID], u.Keys, u.Prefix = m.Head, u.Keys+m.Head.Entries-m.Head.Erased, string(m.Head.Prefix())
	}
	return u, err
}

// Covers reports whether it has all keys of a run. The id is not enough, since a later merge may use that again.
func (u *Union) Covers(r *Run) bool {
	m := u.members[r.id]
	return m != nil && m.Entries == r.Entries && m.KeySum == r.KeySum && m.Erased <= r.Erased && bytes.Equal(m.First, r.First) && bytes.Equal(m.Last, r.Last)
}

// Split parts runs into those that it covers and the rest.
func (u *Union) Split(runs []*Run) (covered, rest []*Run) {
	for _, r := range runs {
		if u.Covers(r) {
			covered = append(covered, r)
		} else {
			rest = append(rest, r)
		}
	}
	return covered, rest
}

// WriteUnion writes the filter of all its runs of the index that it is within. It returns the
// keys at the edges of the segments, for which the finished file should be asked.
func (it *Iter) WriteUnion(ctx context.Context, to io.Writer) (edges *Keys, err error) {
	var members []member
	var missing int64
	runs := slices.Concat(it.runs.Of(it.prefix)...)
	for _, r := range runs {
		members, missing = append(members, member{ID: r.id, Head: r}), missing+r.Entries-r.Erased
	}
	label, err := cbor.Marshal(members)
	walk, walkErr := it.walkKeys(runs)
	defer func() { err = errors.Join(err, walk.close()) }()
	if err = cmp.Or(err, walkErr); err != nil {
		return nil, err
	}
	edges = new(Keys)
	note := func(key []byte) { edges.Bare = append(edges.Bare, slices.Concat(it.prefix, key, bareSuffix)) }
	w := unionfilter.NewWriter(to, label)
	for bound := []byte(nil); len(walk.open) > 0; {
		for _, l := range walk.open {
			note(l.key())
		}
		for walk.hashes = walk.hashes[:0]; len(walk.open) > 0 && len(walk.hashes) < unionfilter.SegmentKeys; {
			bound = append(bound[:0], walk.firstPageEnd()...)
			if err := walk.takeUpTo(ctx, bound); err != nil {
				return nil, err
			}
		}
		note(bound)
		missing -= int64(len(walk.hashes))
		if err := w.Add(bound, walk.hashes); err != nil {
			return nil, err
		}
	}
	if missing != 0 {
		return nil, damaged("a filter would lack %d of the keys that its runs count", missing)
	}
	slices.SortFunc(edges.Bare, mvcc.Comparer.Compare)
	edges.hash()
	return edges, w.Finish()
}

// MustHave fails with ErrFilter if it denies one of the keys.
func (u *Union) MustHave(ctx context.Context, keys *Keys) error {
	maybe, err := u.NewProber().Ask(ctx, keys.Hashes, keys.key)
	if err == nil && len(maybe) < len(keys.Hashes) {
		return damaged("%w: one of those from %.64x", ErrFilter, keys.key(0))
	}
	return err
}

// CheckUnion fails with ErrFilter if a union denies a key of a run that it covers, in the span that it is within.
func (it *Iter) CheckUnion(ctx context.Context, u *Union) (err error) {
	covered, _ := u.Split(slices.Concat(it.runs.Of(it.prefix)...))
	walk, err := it.walkKeys(covered)
	defer func() { err = errors.Join(err, walk.close()) }()
	var segment unionfilter.Segment
	for err == nil && len(walk.open) > 0 && below(walk.firstKey(), it.hi) {
		from := bytes.Clone(walk.firstKey())
		found, err := segment.Load(ctx, u.Filter, from)
		if err != nil {
			return err
		}
		upTo := segment.Last
		if !below(upTo, it.hi) {
			upTo = it.hi
		}
		for reached := false; !reached; {
			walk.hashes = walk.hashes[:0]
			if reached, err = walk.takeBatch(ctx, upTo); err != nil {
				return err
			}
			if !found || slices.ContainsFunc(walk.hashes, segment.Denies) {
				return damaged("%w: one of those from %.64x", ErrFilter, from)
			}
		}
	}
	return err
}

// keyWalk hashes the keys of some runs, a range at a time. It does not merge them.
type keyWalk struct {
	prefix []byte
	// open are those of all that have keys left.
	all, open []*hashedPlace
	hashes    []uint64
	joiner    columns.Joiner
	unpaused  int
}

// hashedPlace has the hashes of its page's keys.
type hashedPlace struct {
	*place
	hashes []uint64
}

// walkKeys returns a walk from the start of its span, which must be closed, also after an error.
func (it *Iter) walkKeys(runs []*Run) (*keyWalk, error) {
	w := &keyWalk{prefix: it.prefix}
	for _, lane := range Arrange(runs) {
		records, err := it.records.Clone(pebble.CloneOptions{}) // its own, so that it can read ahead
		if err != nil {
			return w, err
		}
		l := &hashedPlace{place: newPlace(lane, records, nil)}
		if w.all = append(w.all, l); l.seekGE(it.lo, nil) {
			w.open = append(w.open, l)
			w.hashPage(l)
		} else if l.err != nil {
			return w, l.err
		}
	}
	return w, nil
}

func (w *keyWalk) hashPage(l *hashedPlace) {
	bare := w.joiner.Join(w.prefix[:codec.PrefixLen], l.page.Keys(), bareSuffix, l.page.Len())
	l.hashes, w.unpaused = appendHashes(l.hashes[:0], bare.Text, bare.Cells), w.unpaused+l.page.Len()
}

func (l *hashedPlace) pageEnd() []byte { return l.page.Key(l.page.Len() - 1) }

func (w *keyWalk) firstKey() []byte {
	return slices.MinFunc(w.open, func(a, b *hashedPlace) int { return bytes.Compare(a.key(), b.key()) }).key()
}

func (w *keyWalk) firstPageEnd() []byte {
	return slices.MinFunc(w.open, func(a, b *hashedPlace) int { return bytes.Compare(a.pageEnd(), b.pageEnd()) }).pageEnd()
}

// takeBatch is takeUpTo, but may stop short of bound. Asking for a whole segment's keys at once would take 25 MB.
func (w *keyWalk) takeBatch(ctx context.Context, bound []byte) (reached bool, err error) {
	const batchKeys = 32 << 10
	for len(w.hashes) < batchKeys && err == nil {
		if len(w.open) == 0 || bytes.Compare(w.firstPageEnd(), bound) >= 0 {
			return true, w.takeUpTo(ctx, bound)
		}
		err = w.takeUpTo(ctx, bytes.Clone(w.firstPageEnd()))
	}
	return false, err
}

// takeUpTo appends the hashes of the keys that are left, up to and with bound.
func (w *keyWalk) takeUpTo(ctx context.Context, bound []byte) (err error) {
	const pauseKeys = 16 << 10
	after := append(bound[:len(bound):len(bound)], 0)
	w.open = slices.DeleteFunc(w.open, func(l *hashedPlace) (ended bool) {
		for err == nil && bytes.Compare(l.pageEnd(), bound) <= 0 {
			if w.hashes, l.at = append(w.hashes, l.hashes[l.at:]...), l.page.Len()-1; !l.next(nil) {
				err = l.err
				return true
			}
			if w.hashPage(l); w.unpaused >= pauseKeys {
				w.unpaused, err = 0, yield.Pause(ctx)
			}
		}
		if bytes.Compare(l.key(), bound) <= 0 {
			end := l.page.Search(after)
			w.hashes, l.at = append(w.hashes, l.hashes[l.at:end]...), end
		}
		return false
	})
	return err
}

func (w *keyWalk) close() (err error) {
	for _, l := range w.all {
		err = errors.Join(err, l.records.Close())
		l.release()
	}
	return err
}
