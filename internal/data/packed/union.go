package packed

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/unionfilter"
)

// Union is a filter of the keys of several runs of one index. It names them, so it is
// right for any view of any store, and a run that it does not cover is asked by itself.
// It also tells which group of its runs may have a key. The runs of a group don't overlap.
type Union struct {
	*unionfilter.Filter
	members map[runID]*trace
	// Prefix is that of its runs.
	Prefix string
	// QuotesKeys is set if its file is from before 0.9, and has the first and last key of each run. A copy has none.
	QuotesKeys bool
}

type member struct {
	_     struct{} `cbor:",toarray"`
	ID    runID
	Trace trace
}

// trace tells a run from any other with its id. It quotes none of its keys or values, since a filter may outlast them.
// The fields that a Run has too have the same numbers, since files from before 0.9 have whole heads.
type trace struct {
	Entries int64  `cbor:"3,keyasint"`
	Erased  int64  `cbor:"4,keyasint"`
	KeySum  uint64 `cbor:"6,keyasint,omitempty"`
	Group   int    `cbor:"-1,keyasint,omitempty"`
	// Ends is a hash of First and Last, which only those files have.
	Ends  uint64 `cbor:"-2,keyasint"`
	First []byte `cbor:"1,keyasint,omitempty"`
	Last  []byte `cbor:"2,keyasint,omitempty"`
}

func hashEnds(first, last []byte) uint64 { return xxh3.HashSeed(last, xxh3.Hash(first)) }

// OpenUnion opens what a UnionBuilder wrote.
func OpenUnion(fs vfs.FS, path string) (*Union, error) {
	filter, err := unionfilter.Open(fs, path)
	if err != nil {
		return nil, err
	}
	var members []member
	u := &Union{Filter: filter, members: map[runID]*trace{}}
	err = wire.Unmarshal(filter.Label(), &members)
	for _, m := range members {
		t := &m.Trace
		if t.Last != nil {
			t.Ends, t.First, t.Last, u.QuotesKeys = hashEnds(t.First, t.Last), nil, nil, true
		}
		u.members[m.ID], u.Prefix = t, string((&Run{id: m.ID}).Prefix())
	}
	return u, err
}

// Covers reports whether it has all keys of a run. The id is not enough, since a later merge may use that again.
// A run that had lost entries when the filter was made is not covered: a crash or a snapshot can bring those back.
func (u *Union) Covers(r *Run) bool {
	_, covers := u.find(r)
	return covers
}

func (u *Union) find(r *Run) (group int, covers bool) {
	m := u.members[r.id]
	if m == nil {
		return 0, false
	}
	return m.Group, m.Entries == r.Entries && m.KeySum == r.KeySum && m.Ends == hashEnds(r.First, r.Last) && m.Erased == 0
}

// groupOf is for a run that it Covers. Without a union, all runs are one group.
func (u *Union) groupOf(r *Run) int {
	if u == nil {
		return 0
	}
	return u.members[r.id].Group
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

// UnionBuilder makes the file of a Union.
type UnionBuilder struct {
	*unionfilter.Builder
	members []member
	// runs are those of the members.
	runs []*Run
}

// NewUnionBuilder is for a file at some path, into which it will read about so many keys.
func NewUnionBuilder(fs vfs.FS, path string, keys int64) *UnionBuilder {
	return &UnionBuilder{Builder: unionfilter.NewBuilder(fs, path, int(min(keys, unionfilter.MostPiled)))}
}

// Absorb takes from another union some of the runs that it covers, and reads none of them.
func (b *UnionBuilder) Absorb(u *Union, runs []*Run) {
	wanted := make([]bool, u.GroupCount())
	for _, r := range runs {
		wanted[u.groupOf(r)] = true
	}
	groups := b.Builder.Absorb(u.Filter, func(group int) bool { return wanted[group] })
	for _, r := range runs {
		b.add(r, u.members[r.id].Erased, groups[u.groupOf(r)])
	}
}

// add takes how many entries the run had lost when its keys were read.
func (b *UnionBuilder) add(r *Run, erased int64, group int) {
	t := trace{Entries: r.Entries, Erased: erased, KeySum: r.KeySum, Group: group, Ends: hashEnds(r.First, r.Last)}
	b.members, b.runs = append(b.members, member{ID: r.id, Trace: t}), append(b.runs, r)
}

// AddRuns reads the keys of all the runs of the index that an Iter is within.
func (b *UnionBuilder) AddRuns(ctx context.Context, it *Iter) error {
	for _, lane := range Arrange(slices.Concat(it.runs.Of(it.prefix)...)) {
		group, missing := b.NewGroup(), int64(0)
		for _, r := range lane {
			b.add(r, r.Erased, group)
			missing += r.Entries - r.Erased
		}
		walk, err := it.walkKeys([]Lane{lane})
		for err == nil && len(walk.open) > 0 {
			if _, err = walk.take(ctx); err == nil {
				b.Add(walk.hashes, group)
				missing, err = missing-int64(len(walk.hashes)), b.SpillIfFull(ctx)
			}
		}
		if it.releaseBulkPlaces(); err != nil {
			return err
		} else if missing != 0 {
			return damaged("a filter would lack %d of the keys that its runs count", missing)
		}
	}
	return nil
}

// IsEmpty reports whether it covers no run.
func (b *UnionBuilder) IsEmpty() bool { return len(b.members) == 0 }

// Write makes the file.
func (b *UnionBuilder) Write(ctx context.Context, to io.Writer) error {
	label, err := cbor.Marshal(b.members)
	if err != nil {
		return err
	}
	return b.Builder.Write(ctx, to, label)
}

// CheckEdges asks what it has written, as a reader would, for the first and the last key of each run. It fails with
// ErrFilter if that denies one.
func (b *UnionBuilder) CheckEdges(u *Union) error {
	for _, r := range b.runs {
		for _, key := range [][]byte{r.First, r.Last} {
			matches, err := u.AskOne(mvcc.Filter{}.Hash(slices.Concat(r.Prefix(), key, bareSuffix)))
			if err != nil {
				return err
			} else if group, covers := u.find(r); covers && !hasGroup(matches, group) {
				return damaged("%w: %.64x", ErrFilter, key)
			}
		}
	}
	return nil
}

func hasGroup(matches []unionfilter.Print, group int) bool {
	return slices.ContainsFunc(matches, func(p unionfilter.Print) bool { return p.Group() == group })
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
	hashes []uint64
}

func (it *Iter) walkKeys(lanes []Lane) (*keyWalk, error) {
	w := &keyWalk{prefix: it.prefix}
	for _, p := range it.newBulkPlaces(lanes) {
		w.open = append(w.open, &hashedLane{columnLane: &columnLane{place: p}})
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
		}
		return false
	})
	return err
}

// take replaces hashes by those of the next few pages, and returns the key that they go up to and include.
func (w *keyWalk) take(ctx context.Context) (bound []byte, _ error) {
	const keys = 4 * columns.BatchLen
	w.hashes = w.hashes[:0]
	for len(w.open) > 0 && len(w.hashes) < keys {
		l := slices.MinFunc(w.open, func(a, b *hashedLane) int { return bytes.Compare(a.last, b.last) })
		bound, w.hashes, l.at = append(bound[:0], l.last...), append(w.hashes, l.hashes[l.at:l.end]...), l.end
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
