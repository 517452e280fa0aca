package past

import (
	"slices"
	"sort"
	"time"

	"bulkhead/internal/cluster/catalog/kv"
)

const (
	tickPrefix = "tick/"
	// maxTicks bounds the clock's records. It is enough for a tick every 20 seconds over almost two days.
	maxTicks = 8192
)

// Tick records that the catalog had reached a revision by a certain time.
type Tick struct {
	// Elapsed is how long the metas had served by then, over all their terms. Retention is measured by it, so
	// neither an outage nor a wall clock that jumps takes a snapshot away from its reader.
	Elapsed time.Duration
	// Time is the elected meta's wall clock, in Unix milliseconds.
	Time     int64
	Revision int64
}

func (t Tick) key() string { return tickPrefix + kv.Number(uint64(t.Revision)) }

// Clock maps times to revisions. It lists its ticks oldest first. Each is a record of its own, so that adding one is
// a small write however far back the clock reaches.
type Clock []Tick

// ReadClock returns the stored clock.
func ReadClock(tx *kv.Tx) Clock { return kv.List[Tick](tx, tickPrefix) }

// AddTick stores a tick.
func AddTick(tx *kv.Tx, tick Tick) { tx.Put(tick.key(), tick) }

// DropTick deletes a tick.
func DropTick(tx *kv.Tx, tick Tick) { tx.Delete(tick.key()) }

// Resume returns the Elapsed time at which a new term begins. The previous term served for up to one interval after
// its last tick. That time must count, or terms that are shorter than the interval would never move the clock.
func (c Clock) Resume(now time.Time, interval time.Duration) time.Duration {
	if len(c) == 0 {
		return 0
	}
	last := c[len(c)-1]
	return last.Elapsed + min(max(now.Sub(time.UnixMilli(last.Time)), 0), interval)
}

// RevisionAt returns a revision that the catalog had reached by an Elapsed time, or 0 if it knows of none.
func (c Clock) RevisionAt(elapsed time.Duration) int64 {
	if n := c.countUpTo(elapsed); n > 0 {
		return c[n-1].Revision
	}
	return 0
}

func (c Clock) countUpTo(elapsed time.Duration) int {
	return sort.Search(len(c), func(i int) bool { return c[i].Elapsed > elapsed })
}

// Trim splits the clock into the ticks that RevisionAt needs from an Elapsed time on, and the others. If too many
// are needed, it drops those whose neighbours lie closest together.
func (c Clock) Trim(oldest time.Duration) (kept Clock, dropped []Tick) {
	first := max(c.countUpTo(oldest)-1, 0)
	kept, dropped = slices.Clone(c[first:]), slices.Clone(c[:first])
	gapWithout := func(i int) time.Duration { return kept[i+1].Elapsed - kept[i-1].Elapsed }
	for len(kept) > maxTicks {
		closest := 1
		for i := 2; i < len(kept)-1; i++ {
			if gapWithout(i) < gapWithout(closest) {
				closest = i
			}
		}
		dropped = append(dropped, kept[closest])
		kept = slices.Delete(kept, closest, closest+1)
	}
	return kept, dropped
}
