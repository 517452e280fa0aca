package packed

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
)

// TargetForAll returns the target of a run that can hold the entries of all its runs, of the index that it is within.
// A versioned one can hold only entries of loads. Either none of the runs has deletions, or all have Unpacked ones.
func (it *Iter) TargetForAll(version mvcc.Timestamp, versioned bool) (Target, error) {
	runs := slices.Concat(it.runs.Of(it.prefix)...)
	target := Target{Prefix: it.prefix, Version: version, merged: new(PeriodOf(runs)), versioned: versioned}
	if runs[0].Unpacked {
		target.File, target.unpacked = Deletions, true
	}
	var layouts []columns.Layout
	for _, lane := range it.runs.Of(it.prefix) {
		p := newPlace(lane, it.records, nil)
		for i, run := range lane {
			if filter, _ := p.filter(run, nil); filter != nil {
				target.Filtered = true
			}
			if p.open(i, nil) {
				layouts = append(layouts, p.page.Layout())
			}
			if p.err != nil {
				break
			}
		}
		err := p.err
		if p.release(); err != nil {
			return Target{}, err
		}
	}
	target.Layout = commonLayout(layouts)
	return target, nil
}

// commonLayout is the longest, since columns are only ever added at the end. A read
// that skips fields relies on it, so payloads that disagree otherwise are not split.
func commonLayout(layouts []columns.Layout) (longest columns.Layout) {
	for _, l := range layouts {
		if len(l.Payload) >= len(longest.Payload) {
			longest = l
		}
	}
	if slices.ContainsFunc(layouts, func(l columns.Layout) bool { return !bytes.HasPrefix(longest.Payload, l.Payload) }) {
		longest.Payload = nil
	}
	return longest
}

// Records returns the stored keys that some runs of one index take up, in as few ranges as spare its other runs.
func (rs Runs) Records(some []*Run) (ranges []pebble.KeyRange) {
	if len(some) == 0 {
		return nil
	}
	chosen := map[runID]bool{}
	for _, r := range some {
		chosen[r.id] = true
	}
	all := slices.Concat(rs.Of(some[0].Prefix())...)
	slices.SortFunc(all, func(a, b *Run) int { return bytes.Compare(a.id[:], b.id[:]) })
	for i, r := range all {
		switch {
		case !chosen[r.id]:
		case i > 0 && chosen[all[i-1].id]:
			ranges[len(ranges)-1].End = r.Records().End
		default:
			ranges = append(ranges, r.Records())
		}
	}
	return ranges
}

// AnyWithin reports whether a run lies in a range of stored keys.
func (rs Runs) AnyWithin(keys pebble.KeyRange) bool {
	for _, lanes := range rs {
		if slices.ContainsFunc(slices.Concat(lanes...), func(r *Run) bool {
			return keys.Contains(mvcc.Comparer.Compare, pebble.InternalKey{UserKey: r.Records().Start})
		}) {
			return true
		}
	}
	return false
}
