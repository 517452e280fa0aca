package shard

import (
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
func (c *Cursor) Tally(ctx context.Context) (keys int64, _ error) {
	if keys, known, err := c.tallyByHeads(ctx); known || err != nil {
		return keys, err
	}
	return c.Count(ctx)
}

// tallyByHeads adds up the sizes of the index's runs, and corrects that for each key that has plain entries.
// It gives no answer if runs overlap or delete, or if there are many such keys.
func (c *Cursor) tallyByHeads(ctx context.Context) (keys int64, known bool, err error) {
	index := c.read.Spans[0]
	lanes := c.iter.Runs().Of(index.Lo)
	unfit := func(run *packed.Run) bool { return run.Deletes() || !c.read.Snapshot.Sees(run.Version()) }
	if len(lanes) != 1 || lanes[0].Err() != nil || slices.ContainsFunc(lanes[0], unfit) {
		return 0, false, nil
	}
	prober, err := c.newProber(index)
	if err != nil {
		return 0, false, err
	}
	defer func() { err = errors.Join(err, prober.Plain.Error(), c.iter.Error(), prober.Close()) }()

	keys = entries(lanes[0])
	lookups := keys / lookupCost
	for from := index.Lo; prober.Plain.SeekGE(mvcc.Bare(from)); lookups-- {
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
