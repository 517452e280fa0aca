package packed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
)

// A run's records lie together, at its id and one of these.
const (
	kindPage   = 'd'                // + a key at or above the page's last, and below the next page's first
	kindFilter = 'f'                // + the last key that it covers
	kindHead   = mvcc.FirstNoteKind // the Run
	kindStamp  = mvcc.LastNoteKind  // its version, if that is not the one in its id
)

// runID is mvcc.PackedStart, the index's prefix, the load's version and the file's number.
type runID [mvcc.RunKeyLen]byte

func newRunID(prefix []byte, version mvcc.Timestamp, file int) runID {
	id := binary.BigEndian.AppendUint64(Area(prefix), uint64(version))
	return runID(binary.BigEndian.AppendUint32(id, uint32(file)))
}

// Area maps a bound among plain keys, no longer than an index's prefix, to the
// same bound among runs.
func Area(bound []byte) []byte { return append([]byte(mvcc.PackedStart), bound...) }

// appendKey appends the stored key of one of the run's records.
func (id *runID) appendKey(dst []byte, kind byte, key []byte) []byte {
	return mvcc.AppendBare(append(append(dst, id[:]...), kind), key)
}

// keyOf undoes appendKey, if stored is such a record of this run.
func (id *runID) keyOf(stored []byte, kind byte) (key []byte, ok bool) {
	if len(stored) < len(id)+2 || !bytes.HasPrefix(stored, id[:]) || stored[len(id)] != kind {
		return nil, false
	}
	return stored[len(id)+1 : len(stored)-1], true
}

// Deletions is added to the number of a file whose entries are deletions. Each ends the older
// versions of its key, and comes before an entry that the same load adds. Readers ignore its payload.
const Deletions = 1 << 31

// Run is one file of a load, or of a merge: entries of one index, in key order, and at most one of each key.
type Run struct {
	id runID
	// stamp, unless 0, is the version that it was given after it was written.
	stamp mvcc.Timestamp
	// Masks has a record of its own. Erased counts its entries, but not in the stored head.
	Masks Masks `cbor:"-"`
	// StaleSince is when it came to have stale keys, in Unix seconds. A restart makes that 0, and so puts nothing off.
	StaleSince int64 `cbor:"-"`
	// unreadable is set for one that only stands in for others.
	unreadable error
	// filters is nil if they are never held in memory.
	filters *filterSlot
	// First and Last bound its keys, which lack their prefix.
	First []byte `cbor:"1,keyasint"`
	Last  []byte `cbor:"2,keyasint"`
	// Entries is how many it was written with, of which Erased are gone.
	Entries int64 `cbor:"3,keyasint"`
	Erased  int64 `cbor:"4,keyasint"`
	// Longest is about the length of its longest payload, if that fills a page.
	Longest int `cbor:"5,keyasint,omitempty"`
	// KeySum adds up the hashes in its filters. It is 0 without those, and before format 3.
	KeySum uint64 `cbor:"6,keyasint,omitempty"`
	// Unpacked deletions have plain copies, which readers use. The run only says what is to be purged.
	Unpacked bool `cbor:"7,keyasint,omitempty"`
	// Bounds has the least and greatest value of each field. A run from before 0.6 has none until it is measured.
	Bounds *columns.Bounds `cbor:"8,keyasint,omitempty"`
	// Merged is set for a run that a merge made, since 0.6.
	Merged *Period `cbor:"9,keyasint,omitempty"`
	// Versioned is set if each entry has kept the version of its load. Otherwise all have the same.
	Versioned bool `cbor:"10,keyasint,omitempty"`
}

// Period is the versions of the oldest and the newest of some loads.
type Period struct {
	Oldest mvcc.Timestamp `cbor:"1,keyasint"`
	Newest mvcc.Timestamp `cbor:"2,keyasint"`
}

// Loaded says which loads its entries came from.
func (r *Run) Loaded() Period {
	if r.Merged != nil {
		return *r.Merged
	}
	return Period{r.Version(), r.Version()}
}

// PeriodOf returns the period that spans those of some runs.
func PeriodOf(runs []*Run) Period {
	all := runs[0].Loaded()
	for _, run := range runs {
		all = Period{min(all.Oldest, run.Loaded().Oldest), max(all.Newest, run.Loaded().Newest)}
	}
	return all
}

// Prefix is what the user keys of its entries begin with.
func (r *Run) Prefix() []byte { return r.id[len(mvcc.PackedStart):][:codec.PrefixLen:codec.PrefixLen] }

// Restamp gives a finished file a later version, and returns the record that must be stored with it, which follows all of its own.
func (r *Run) Restamp(version mvcc.Timestamp) (key, value []byte) {
	r.stamp = version
	return r.id.appendKey(nil, kindStamp, nil), binary.BigEndian.AppendUint64(nil, uint64(version))
}

func (r *Run) writtenAt() mvcc.Timestamp {
	return mvcc.Timestamp(binary.BigEndian.Uint64(r.id[len(mvcc.PackedStart)+codec.PrefixLen:]))
}

// File is the number that its Target had.
func (r *Run) File() int { return int(binary.BigEndian.Uint32(r.id[len(r.id)-4:])) }

// Deletes reports whether its entries are Deletions.
func (r *Run) Deletes() bool { return r.File()&Deletions != 0 }

// HasStaleKeys reports whether pages have been rewritten in place. The keys of its records, its head and its bounds may
// then still quote entries that are gone.
func (r *Run) HasStaleKeys() bool {
	return r.Erased > r.Masks.Entries || r.Erased > 0 && !r.Masks.Pending() || r.StaleSince != 0
}

// Is reports whether other is the same run, perhaps with more or fewer entries erased.
func (r *Run) Is(other *Run) bool { return r.id == other.id }

// Records returns the stored keys that it takes up, apart from its masks.
func (r *Run) Records() pebble.KeyRange {
	return pebble.KeyRange{Start: mvcc.Bare(r.id[:]), End: r.id.appendKey(nil, kindStamp+1, nil)}
}

// PagesAndFilters returns the stored keys of its records up to its head.
func (r *Run) PagesAndFilters() pebble.KeyRange {
	return pebble.KeyRange{Start: r.PagesFrom(nil), End: r.id.appendKey(nil, kindHead, nil)}
}

// HeadKey returns the user key of the one record that it has for as long as it is stored.
func (r *Run) HeadKey() []byte { return append(slices.Clone(r.id[:]), kindHead) }

// PagesFrom returns the stored key at which its pages for a key, without its prefix, and all later ones begin.
func (r *Run) PagesFrom(key []byte) []byte { return r.id.appendKey(nil, kindPage, key) }

func (r *Run) head() (key, value []byte, err error) {
	stored := *r
	stored.Erased -= r.Masks.Entries
	value, err = cbor.Marshal(&stored)
	return r.id.appendKey(nil, kindHead, nil), value, err
}

func damaged(format string, args ...any) error { return fault.New(fault.Corrupt, format, args...) }

// Find returns the runs within iter's bounds. It goes backwards, from head to head, so that damage among the pages does not stop it.
func Find(iter *pebble.Iterator) (found []*Run, err error) {
	masks := map[runID]Masks{}
	for valid := iter.Last(); valid && bytes.HasPrefix(iter.Key(), Area(nil)); {
		if id, isMask := maskedRun(iter.Key()); isMask {
			if masks[id], err = seekMasks(iter, &id); err != nil {
				return nil, err
			}
			valid = iter.SeekLT(id.maskRecords().Start)
			continue
		}
		last := bytes.Clone(iter.Key())
		r, err := seekHead(iter)
		if err == nil && !bytes.Equal(iter.Key(), last) {
			err = r.readStamp(iter, last)
		}
		if err != nil {
			return nil, err
		}
		r.Masks = masks[r.id]
		r.Erased += r.Masks.Entries
		found, valid = append(found, r), iter.SeekLT(r.Records().Start)
	}
	slices.Reverse(found)
	return found, iter.Error()
}

// readStamp reads the one record that may follow the head, which is the run's last.
func (r *Run) readStamp(iter *pebble.Iterator, last []byte) error {
	if !iter.Next() {
		return cmp.Or(iter.Error(), damaged("run %x ends early", r.id))
	}
	value, err := iter.ValueAndErr()
	if err != nil {
		return err
	} else if !bytes.Equal(iter.Key(), last) || !bytes.Equal(last, r.id.appendKey(nil, kindStamp, nil)) ||
		len(value) != 8 {
		return damaged("run %x has something other than a whole version after its head", r.id)
	}
	r.stamp = mvcc.Timestamp(binary.BigEndian.Uint64(value))
	return nil
}

// seekHead moves from any record of a run to its head, and reads that.
func seekHead(iter *pebble.Iterator) (*Run, error) {
	r := &Run{filters: new(filterSlot)}
	copy(r.id[:], iter.Key())
	if head := r.id.appendKey(nil, kindHead, nil); !iter.SeekGE(head) || !bytes.Equal(iter.Key(), head) {
		return nil, cmp.Or(iter.Error(), damaged("run %x has no head", r.id))
	}
	value, err := iter.ValueAndErr()
	return r, errors.Join(err, wire.Unmarshal(value, r))
}

// Lane is runs that don't overlap, in key order. A reader keeps one place in each.
type Lane []*Run

// Runs has the lanes of each index, by its prefix. It is replaced, never modified.
type Runs map[string][]Lane

// Of returns the lanes of the index that key belongs to.
func (rs Runs) Of(key []byte) []Lane { return rs[string(key[:codec.PrefixLen])] }

// Read returns those of them that a reader of the store needs.
func (rs Runs) Read(key []byte) []Lane {
	lanes := rs.Of(key)
	for len(lanes) > 0 && lanes[len(lanes)-1][0].Unpacked {
		lanes = lanes[:len(lanes)-1]
	}
	return lanes
}

// ReadMemory is about what a reader of key's index holds at worst, for its longest entries.
func (rs Runs) ReadMemory(key []byte) int64 {
	const copies = 4 // Pebble's block, the page, its literals and the joined entry
	var kept, longest int
	for _, lane := range rs.Of(key) {
		n := slices.MaxFunc(lane, func(a, b *Run) int { return cmp.Compare(a.Longest, b.Longest) }).Longest
		kept, longest = kept+min(n, longPage), max(longest, n)
	}
	return copies * int64(kept+longest)
}

// Current returns those of some runs of one index that it still has, as they are now.
func (rs Runs) Current(some []*Run) []*Run {
	if len(some) == 0 {
		return nil
	}
	wanted := map[runID]bool{}
	for _, run := range some {
		wanted[run.id] = true
	}
	return slices.DeleteFunc(slices.Concat(rs.Of(some[0].Prefix())...), func(run *Run) bool { return !wanted[run.id] })
}

// With adds runs, each in the place of any that has its id.
func (rs Runs) With(runs ...*Run) Runs { return rs.change(runs, runs) }

// Without removes runs.
func (rs Runs) Without(runs ...*Run) Runs { return rs.change(runs, nil) }

func (rs Runs) change(out, in []*Run) Runs {
	if len(out) == 0 {
		return rs
	}
	gone, changed := map[runID]bool{}, map[string][]*Run{}
	for _, r := range out {
		gone[r.id], changed[string(r.Prefix())] = true, nil
	}
	for _, r := range in {
		changed[string(r.Prefix())] = append(changed[string(r.Prefix())], r)
	}
	next := Runs{}
	maps.Copy(next, rs)
	for prefix, added := range changed {
		kept := slices.DeleteFunc(slices.Concat(rs[prefix]...), func(r *Run) bool { return gone[r.id] })
		if next[prefix] = Arrange(append(kept, added...)); next[prefix] == nil {
			delete(next, prefix)
		}
	}
	return next
}

// Arrange sorts runs of one index, and puts them in the fewest lanes. Those that are Unpacked have the last to themselves.
func Arrange(runs []*Run) []Lane {
	var read, unpacked []*Run
	for _, r := range runs {
		if r.Unpacked {
			unpacked = append(unpacked, r)
		} else {
			read = append(read, r)
		}
	}
	return append(arrange(read), arrange(unpacked)...)
}

func arrange(runs []*Run) (lanes []Lane) {
	slices.SortFunc(runs, func(a, b *Run) int {
		return cmp.Or(bytes.Compare(a.First, b.First), bytes.Compare(a.id[:], b.id[:]))
	})
	for _, r := range runs {
		i := slices.IndexFunc(lanes, func(l Lane) bool { return bytes.Compare(l[len(l)-1].Last, r.First) < 0 })
		if i < 0 {
			i, lanes = len(lanes), append(lanes, nil)
		}
		lanes[i] = append(lanes[i], r)
	}
	return lanes
}

// reaching returns the position of the first run that does not end below key.
func (l Lane) reaching(key []byte) int {
	i, _ := slices.BinarySearchFunc(l, key, func(r *Run, key []byte) int { return bytes.Compare(r.Last, key) })
	return i
}

// entries is how many its runs were written with.
func (l Lane) entries() (n int64) {
	for _, run := range l {
		n += run.Entries
	}
	return n
}
