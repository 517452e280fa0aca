package shard

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// lookupCost is about how many keys a scan counts in the time that it takes to look one up.
const lookupCost = 2048

// Tally returns how many keys a new, lazy cursor visits in its one span, which is a whole index.
// It is often much faster than Count, and like it shares no step with a scan. An index build relies on that.
func (c *Cursor) Tally(ctx context.Context) (total int64, _ error) {
	left := c.read.Spans[0]
	var uncounted []Span
	for _, runs := range c.loneRuns() {
		span := Span{
			Lo: slices.Concat(runs[0].Prefix(), runs[0].First),
			Hi: keySpan(slices.Concat(runs[0].Prefix(), runs[len(runs)-1].Last)).Hi,
		}
		keys, known, err := c.tallyByHeads(ctx, span, runs)
		if err != nil {
			return 0, err
		}
		if known {
			total, uncounted, left.Lo = total+keys, append(uncounted, Span{left.Lo, span.Lo}), span.Hi
		}
	}
	c.spans = append(uncounted, left)
	keys, err := c.Count(ctx)
	return total + keys, err
}

// loneRuns returns the series of neighbouring runs that the snapshot sees, that don't delete, that have nothing
// retired, and that overlap no other.
func (c *Cursor) loneRuns() (series []packed.Lane) {
	lanes := c.iter.Runs().Of(c.read.Spans[0].Lo)
	if slices.ContainsFunc(lanes, func(lane packed.Lane) bool { return lane.Err() != nil }) {
		return nil
	}
	runs := slices.Concat(lanes...)
	slices.SortFunc(runs, func(a, b *packed.Run) int { return bytes.Compare(a.First, b.First) })
	var reached []byte
	series = []packed.Lane{nil}
	for i, run := range runs {
		overlaps := i > 0 && bytes.Compare(run.First, reached) <= 0 ||
			i+1 < len(runs) && bytes.Compare(runs[i+1].First, run.Last) <= 0
		if overlaps || run.Deletes() || c.iter.Retires(run) || !c.read.Snapshot.Sees(run.Version()) {
			series = append(series, nil)
		} else {
			series[len(series)-1] = append(series[len(series)-1], run)
		}
		if bytes.Compare(run.Last, reached) > 0 {
			reached = run.Last
		}
	}
	return slices.DeleteFunc(series, func(runs packed.Lane) bool { return len(runs) == 0 })
}

// tallyByHeads adds up the sizes of a span's runs, and corrects that for each key that has plain entries.
// It gives no answer if there are many such keys.
func (c *Cursor) tallyByHeads(ctx context.Context, span Span, runs packed.Lane) (keys int64, known bool, err error) {
	prober, err := c.newProber(span)
	if err != nil {
		return 0, false, err
	}
	defer func() { err = errors.Join(err, prober.Plain.Error(), c.iter.Error(), prober.Close()) }()

	keys = entries(runs)
	lookups := keys / lookupCost
	for from := span.Lo; prober.Plain.SeekGE(mvcc.Bare(from)); lookups-- {
		if err := yield.Pause(ctx); err != nil || lookups == 0 {
			return 0, false, err
		}
		key, _ := mvcc.Decode(prober.Plain.Key())
		key = slices.Clone(key)
		change, err := c.changeByPlain(key)
		if err != nil {
			return 0, false, err
		}
		keys, from = keys+change, keySpan(key).Hi
	}
	return keys, true, nil
}

// changeByPlain is 1 if plain entries add a key to those of the runs, -1 if they take it away, and otherwise 0.
func (c *Cursor) changeByPlain(key []byte) (change int64, _ error) {
	decided := false
	for valid := seekKey(c.iter, key); valid; valid = c.iter.Next() {
		if c.iter.Packed() {
			change--
		}
		if decided || !c.read.Snapshot.Sees(c.iter.Version()) {
			continue
		}
		live, err := isLive(c.iter)
		if err != nil {
			return 0, err
		}
		if live {
			change++
		}
		decided = true
	}
	return change, c.iter.Error()
}
