package pipeline

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// A cursor stays behind new files for so long, or by so many, since uploads that begin in order may end in another.
	margin, mostInMargin = 10 * time.Second, 500
	// A series is busy for so long after a file has arrived in it. A spot is dropped after spotLife with none.
	busyFor, spotLife = 10 * time.Minute, time.Hour
	// These bound a poll's requests, and what is kept of a folder.
	mostSeries, mostSpots = 1024, 256
	// Each poll reads all busy cursors, and so many quiet ones or a third of them.
	quietAtOnce, quietRounds = 64, 3
)

// cursor is a place where new names are expected.
type cursor struct {
	// After is the URL from which to list.
	After string
	// Active is when a file last arrived there.
	Active time.Time `cbor:",omitzero"`
	// Count, of an end, follows the longest names. Where numbers have no padding, the next lies there.
	Count *cursor `cbor:",omitempty"`
	// lookedIn is the last poll that read it.
	lookedIn int
	// recent are the new files beyond After, as they were found.
	recent []sighting
	// swept is set once the present sweep has met its series.
	swept bool
}

type sighting struct {
	url string
	at  time.Time
}

func (c *cursor) advance(now time.Time) {
	for len(c.recent) > mostInMargin || len(c.recent) > 0 && now.Sub(c.recent[0].at) > margin {
		c.After, c.recent = max(c.After, c.recent[0].url), c.recent[1:]
	}
}

// cursors is where a poll looks. It has no I/O and no lock.
type cursors struct {
	// Ends has the end of each series. Spots has where late names have turned up, by spotOf.
	Ends, Spots map[string]*cursor
	top         string
	polls       int
	names       classifier
}

func newCursors(top string) cursors {
	return cursors{Ends: map[string]*cursor{}, Spots: map[string]*cursor{}, top: top}
}

func (c *cursors) seriesOf(url string) string {
	return c.names.seriesOf(strings.TrimPrefix(url, c.top))
}

// met is one name of a page.
type met struct {
	url string
	// isNew is set if it has just arrived, and isUnsettled if it must be met again.
	isNew, isUnsettled bool
}

// meet reports whether the name is new, and was found by no cursor of its own.
func (c *cursors) meet(m met, now time.Time, by *cursor) (isLate bool) {
	series := c.seriesOf(m.url)
	end := c.Ends[series]
	if end == nil {
		if len(c.Ends) >= mostSeries && !m.isNew {
			return false
		} else if len(c.Ends) >= mostSeries {
			evict(c.Ends)
		}
		end = &cursor{After: m.url}
		if c.Ends[series] = end; m.isNew || m.isUnsettled {
			end.After = c.top + spotOf(strings.TrimPrefix(m.url, c.top))
		}
	}
	end.swept = true
	isExpected := end.pass(m, now)
	if endsInNumber(m.url) {
		if end.Count == nil || compareCounts(m.url, end.Count.After) > 0 {
			if end.Count, isExpected = (&cursor{After: m.url}), true; m.isNew {
				end.Count.Active = now
			}
		} else if compareCounts(m.url, end.Count.After) == 0 && end.Count.pass(m, now) {
			isExpected = true
		}
	}
	return m.isNew && !isExpected && c.noteLate(m.url, now, by) != by
}

// pass moves a cursor towards a name, and reports whether that lies beyond it.
func (c *cursor) pass(m met, now time.Time) bool {
	switch {
	case m.url <= c.After:
		return false
	case m.isNew || m.isUnsettled:
		c.Active, c.recent = now, append(c.recent, sighting{m.url, now})
		c.advance(now)
	case len(c.recent) == 0:
		c.After = m.url
	}
	return true
}

// noteLate returns the name's spot.
func (c *cursors) noteLate(url string, now time.Time, by *cursor) *cursor {
	name := spotOf(strings.TrimPrefix(url, c.top))
	spot := c.Spots[name]
	if spot == nil {
		if len(c.Spots) >= mostSpots {
			evict(c.Spots)
		}
		spot = new(cursor)
		c.Spots[name] = spot
	}
	if spot.Active = now; by != spot || url < spot.After {
		spot.After, spot.recent = url, nil
	} else {
		spot.recent = append(spot.recent, sighting{url, now})
	}
	return spot
}

// evict drops the cursor that has been quiet the longest.
func evict(from map[string]*cursor) {
	delete(from, slices.MinFunc(slices.Collect(maps.Keys(from)), func(a, b string) int {
		return cmp.Or(from[a].Active.Compare(from[b].Active), cmp.Compare(a, b))
	}))
}

// endSweep drops the series whose files have all gone.
func (c *cursors) endSweep(now time.Time) {
	maps.DeleteFunc(c.Ends, func(_ string, end *cursor) bool { return !end.swept && now.Sub(end.Active) > busyFor })
	for _, end := range c.Ends {
		end.swept = false
	}
}

// look is one listing of a poll. Series is that of its cursor, if that is an end.
type look struct {
	cursor *cursor
	after  string
	size   int
	series *string
}

// due returns the next poll's looks. The first is at the very start, before which a new series may appear as after any other.
func (c *cursors) due(now time.Time) []look {
	const leastPage = 20
	busy, quiet := []look{{cursor: new(cursor), size: leastPage}}, []look(nil)
	add := func(at *cursor, series *string) {
		at.advance(now)
		if l := (look{cursor: at, after: at.After, size: leastPage + 2*len(at.recent), series: series}); now.Sub(at.Active) < busyFor {
			busy = append(busy, l)
		} else {
			quiet = append(quiet, l)
		}
	}
	for series, end := range c.Ends {
		if add(end, &series); end.Count != nil {
			if end.Count.advance(now); end.Count.After < end.After {
				add(end.Count, nil)
			}
		}
	}
	maps.DeleteFunc(c.Spots, func(_ string, spot *cursor) bool { return now.Sub(spot.Active) > spotLife })
	for _, spot := range c.Spots {
		add(spot, nil)
	}
	c.polls++
	slices.SortFunc(quiet, func(a, b look) int { return a.cursor.lookedIn - b.cursor.lookedIn })
	share := max(quietAtOnce, (len(quiet)+quietRounds-1)/quietRounds)
	for i, l := range quiet {
		if i < share || l.cursor.lookedIn > 0 && c.polls-l.cursor.lookedIn >= quietRounds {
			busy, l.cursor.lookedIn = append(busy, l), c.polls
		}
	}
	return busy
}
