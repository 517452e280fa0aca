package packed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/mvcc"
)

// MayShareKeys goes by the heads of two runs. The bounds of a key's later fields often tell nights apart, even in an
// index whose first field does not.
func (r *Run) MayShareKeys(other *Run) bool {
	if bytes.Compare(r.Last, other.First) < 0 || bytes.Compare(other.Last, r.First) < 0 {
		return false
	}
	return r.Bounds == nil || other.Bounds == nil || r.Bounds.MayShareKeys(other.Bounds)
}

// Sharing returns those of some candidates that have a key of some deletions, which are all runs of one index in its
// store. It reads the deletions once, asks each candidate's filters before its pages, and stops asking one at the first
// key found.
func (it *Iter) Sharing(ctx context.Context, deletions, candidates []*Run) (sharing []*Run, err error) {
	if len(deletions) == 0 || len(candidates) == 0 || !it.openRecords() {
		return nil, it.err
	}
	deleted := &Iter{records: it.records, runs: Runs{}.With(deletions...), files: it.files}
	deleted.Within(deletions[0].Prefix(), indexEnd(deletions[0].Prefix()))
	merger := deleted.newKeyMerger()
	f := foresight{ahead: deleted, unreadable: func(*Union, error) {}} // the next import discards it
	var unions []*Union
	if it.lookups != nil {
		unions = it.lookups.Of(deletions[0].Prefix())
	}
	var readable []*Run
	for _, run := range candidates {
		if (Lane{run}).Err() != nil { // it may have any key
			sharing = append(sharing, run)
		} else {
			readable = append(readable, run)
		}
	}
	f.add(readable, unions, func(lane Lane) laneProber {
		l := newLaneProber(lane, it.records)
		if Lane(deletions).entries()*filterKeys > lane.entries() { // it may read most of the filters
			l.filters.files = it.files
		}
		return l
	})
	defer func() {
		deleted.leave()
		err = errors.Join(err, f.close())
	}()
	take := func(l laneProber, keys *Keys, _ []match) error {
		found, err := l.takeSharing(keys)
		sharing = append(sharing, found...)
		return cmp.Or(err, yield.Pause(ctx))
	}
	var keys Keys
	for len(sharing) < len(candidates) {
		if err := merger.readKeys(ctx, &keys); err != nil || len(keys.Bare) == 0 {
			return sharing, err
		}
		for i := range f.groups {
			if err := f.askGroup(ctx, &f.groups[i], &keys, &keys, take); err != nil {
				return nil, err
			}
			f.groups[i].forgetEmptied()
		}
	}
	return sharing, nil
}

// takeSharing takes the runs that have one of the keys out of the lane.
func (l laneProber) takeSharing(keys *Keys) (found []*Run, _ error) {
	err := l.eachShared(keys, func(_ int, run *Run) (more bool) {
		found = append(found, run)
		return false
	})
	if len(found) > 0 {
		rest := slices.DeleteFunc(l.pages.lane, func(run *Run) bool { return slices.Contains(found, run) })
		l.pages.lane, l.pages.run, l.filters.lane = rest, -1, rest
	}
	return found, err
}

// newKeyMerger returns a Merger for readKeys, which takes deletions for entries.
func (it *Iter) newKeyMerger() *Merger {
	m := &Merger{reader: it, copies: true}
	for _, p := range it.newBulkPlaces(it.seenLanes()) {
		m.lanes = append(m.lanes, &columnLane{place: p})
	}
	return m
}

// readKeys replaces k by the next keys, or by none at the end.
func (m *Merger) readKeys(ctx context.Context, k *Keys) error {
	const chunkBytes = 128 << 10
	k.text, k.cells = k.text[:0], k.cells[:0]
	for len(k.text) < chunkBytes {
		if err := m.refill(ctx); err != nil {
			return err
		} else if len(m.picks) == 0 {
			break
		}
		for _, pick := range m.take(len(m.picks)) {
			k.add(m.reader.prefix, m.lanes[pick.Batch].key(int(pick.Entry)))
		}
	}
	k.set(k.text, k.cells)
	return nil
}

// OnlyDeletedBy is for a snapshot just before a load. It leaves out the runs of an index that have none of the keys
// which the load has deleted or retired. As with Where, that uncovers no older value. It must come before Within.
func (it *Iter) OnlyDeletedBy(ctx context.Context, index []byte, load mvcc.Timestamp) error {
	retired := slices.DeleteFunc(slices.Clone(it.retiring.all.Of(index)), func(r *Retirement) bool { return r.Version != load })
	var own, kept, candidates []*Run
	for _, run := range slices.Concat(it.runs.Of(index)...) {
		switch {
		case run.Deletes() && run.Oldest() <= load && load <= run.Version():
			own = append(own, run)
		case run.Deletes(), AnyMayEnd(retired, run):
			kept = append(kept, run)
		case run.Oldest() < load:
			candidates = append(candidates, run)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(run *Run) bool {
		return !slices.ContainsFunc(own, run.MayShareKeys)
	})
	sharing, err := it.Sharing(ctx, own, candidates)
	it.runs = Runs{}.With(append(kept, sharing...)...)
	return err
}
