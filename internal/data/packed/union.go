package packed

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/unionfilter"
)

// Union is a filter of the keys of several runs of one index. It names them, so it is
// right for any view of any store, and a run that it does not cover is asked by itself.
// It also tells which group of its runs may have a key. A group is one lane, unless there are very many.
type Union struct {
	*unionfilter.Filter
	members map[runID]*groupedHead
	// Keys is how many it was made of.
	Keys int64
	// Prefix is that of its runs.
	Prefix string
}

type member struct {
	_    struct{} `cbor:",toarray"`
	ID   runID
	Head *groupedHead
}

type groupedHead struct {
	Run
	Group int `cbor:"-1,keyasint,omitempty"`
}

// OpenUnion opens what WriteUnion wrote.
func OpenUnion(fs vfs.FS, path string) (*Union, error) {
	filter, err := unionfilter.Open(fs, path)
	if err != nil {
		return nil, err
	}
	var members []member
	u := &Union{Filter: filter, members: map[runID]*groupedHead{}}
	err = wire.Unmarshal(filter.Label(), &members)
	for _, m := range members {
		m.Head.id = m.ID
		u.members[m.ID], u.Keys, u.Prefix = m.Head, u.Keys+m.Head.Entries-m.Head.Erased, string(m.Head.Prefix())
	}
	return u, err
}

// Covers reports whether it has all keys of a run. The id is not enough, since a later merge may use that again.
// A run that had lost entries when the filter was made is not covered: a crash or a snapshot can bring those back.
func (u *Union) Covers(r *Run) bool {
	m := u.members[r.id]
	return m != nil && m.writtenLike(r) && m.Erased == 0
}

// groupOf is for a run that it Covers. Without a union, all runs are one group.
func (u *Union) groupOf(r *Run) int {
	if u == nil {
		return 0
	}
	return u.members[r.id].Group
}

// denies is for a run that it Covers. It denies nothing if it cannot be read.
func (u *Union) denies(r *Run, hash uint64, key []byte) bool {
	groups, err := u.Groups(hash, key)
	return err == nil && groups>>u.groupOf(r)&1 == 0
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
	lanes := Arrange(slices.Concat(it.runs.Of(it.prefix)...))
	for i, lane := range lanes {
		for _, r := range lane {
			members = append(members, member{ID: r.id, Head: &groupedHead{*r, i % unionfilter.MaxGroups}})
			missing += r.Entries - r.Erased
		}
	}
	label, err := cbor.Marshal(members)
	walk, walkErr := it.walkKeys(lanes)
	if err = cmp.Or(err, walkErr); err != nil {
		return nil, err
	}
	walk.hashes = pool.Slices[uint64]{}.Get(int(min(missing, unionfilter.SegmentKeys)) + len(lanes)*columns.BatchLen)
	defer pool.Slices[uint64]{}.Put(walk.hashes)
	edges = new(Keys)
	note := func(key []byte) { edges.Bare = append(edges.Bare, slices.Concat(it.prefix, key, bareSuffix)) }
	w := unionfilter.NewWriter(to, label, min(len(lanes), unionfilter.MaxGroups))
	for len(walk.open) > 0 {
		for _, l := range walk.open {
			note(l.key(l.at))
		}
		bound, err := walk.take(ctx, unionfilter.SegmentKeys)
		if err != nil {
			return nil, err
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
	matches, err := u.NewProber().Ask(ctx, keys.Hashes, keys.key)
	passed := make([]bool, len(keys.Hashes))
	for _, match := range matches {
		passed[match.Key] = true
	}
	if err == nil && slices.Contains(passed, false) {
		return damaged("%w: one of those from %.64x", ErrFilter, keys.key(0))
	}
	return err
}

// keyWalk hashes the keys that some runs have in a span, a range at a time. It does not merge them.
type keyWalk struct {
	prefix []byte
	// open are the lanes that have keys left.
	open   []*hashedLane
	hashes []uint64
	joiner columns.Joiner
}

// hashedLane has the hashes of its page's keys.
type hashedLane struct {
	*columnLane
	group  int
	hashes []uint64
}

// walkKeys must be within a whole index.
func (it *Iter) walkKeys(lanes []Lane) (*keyWalk, error) {
	w := &keyWalk{prefix: it.prefix}
	for i, p := range it.newBulkPlaces(lanes) {
		w.open = append(w.open, &hashedLane{columnLane: &columnLane{place: p}, group: i % unionfilter.MaxGroups})
	}
	return w, cmp.Or(w.turnPages(), it.Error())
}

// turnPages gives each lane a key to read, and drops those that have none.
func (w *keyWalk) turnPages() (err error) {
	w.open = slices.DeleteFunc(w.open, func(l *hashedLane) (ended bool) {
		for l.at == l.end {
			more, failure := l.nextPage()
			if err = cmp.Or(err, failure); !more {
				return true
			}
			bare := w.joiner.Join(w.prefix, l.keyColumns, bareSuffix, l.end)
			l.hashes = appendHashes(l.hashes[:0], bare.Text, bare.Cells)
			unionfilter.InGroup(l.hashes, l.group)
		}
		return false
	})
	return err
}

// take replaces hashes by those of about so many more keys, and returns the key that they go up to and include.
func (w *keyWalk) take(ctx context.Context, keys int) (bound []byte, _ error) {
	w.hashes = w.hashes[:0]
	for len(w.open) > 0 && len(w.hashes) < keys {
		l := slices.MinFunc(w.open, func(a, b *hashedLane) int { return bytes.Compare(a.last, b.last) })
		bound, w.hashes, l.at = append(bound[:0], l.last...), append(w.hashes, l.hashes[l.at:]...), l.end
		if err := cmp.Or(w.turnPages(), yield.Pause(ctx)); err != nil {
			return nil, err
		}
	}
	for _, l := range w.open {
		end := l.search(bound, 1)
		w.hashes, l.at = append(w.hashes, l.hashes[l.at:end]...), end
	}
	return bound, w.turnPages()
}
