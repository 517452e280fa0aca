package promises

import (
	"slices"
	"time"
)

// Meters is the record of a round in which a few numbers only ever rise, and every node is asked for them all the time.
type Meters struct {
	Raises, Readings []Reading
	// IDs are the values of an AUTO_INCREMENT column. Chosen are those that clients gave it themselves.
	IDs, Chosen []Reading
	Others      []Request
}

// Reading is a request that gave a meter a value, or found it there.
type Reading struct {
	Request
	Meter, Value int
}

// Requests implements Record.
func (m *Meters) Requests() []Request {
	all := slices.Clone(m.Others)
	for _, reading := range slices.Concat(m.Raises, m.Readings, m.IDs, m.Chosen) {
		all = append(all, reading.Request)
	}
	return all
}

// Judge implements Record.
func (m *Meters) Judge() []Finding {
	var found findings
	for _, request := range m.Requests() {
		found.judgeAlone(request)
	}
	sent := map[[2]int]time.Time{}
	for _, raise := range m.Raises {
		if raise.Outcome != Retry && raise.Outcome != Aborted {
			sent[[2]int{raise.Meter, raise.Value}] = raise.Sent
		}
	}
	forEachLater(m.Readings, slices.Concat(m.Raises, m.Readings), func(reading, highest Reading) {
		at, raised := sent[[2]int{reading.Meter, reading.Value}]
		if reading.Value < highest.Value {
			found.add(Stale, "%d in %s, after %d in %s", reading.Value, reading.Request, highest.Value, highest.Request)
		} else if reading.Value != 0 && (!raised || at.After(reading.Back)) {
			found.add(Impossible, "nobody had stored %d in %s", reading.Value, reading.Request)
		}
	})
	forEachLater(m.IDs, slices.Concat(m.IDs, m.Chosen), func(id, highest Reading) {
		if id.Value <= highest.Value {
			found.add(Stale, "the id %d in %s, after %d in %s", id.Value, id.Request, highest.Value, highest.Request)
		}
	})
	return found
}

// forEachLater visits each request that succeeded, with the highest of its meter that had done so before it was sent.
func forEachLater(later, earlier []Reading, visit func(reading, highest Reading)) {
	failed := func(r Reading) bool { return r.Outcome != Done && r.Outcome != Attached }
	later, earlier = slices.DeleteFunc(slices.Clone(later), failed), slices.DeleteFunc(slices.Clone(earlier), failed)
	slices.SortFunc(later, func(a, b Reading) int { return a.Sent.Compare(b.Sent) })
	slices.SortFunc(earlier, func(a, b Reading) int { return a.Back.Compare(b.Back) })
	highest := map[int]Reading{}
	for _, reading := range later {
		for ; len(earlier) > 0 && earlier[0].Back.Before(reading.Sent); earlier = earlier[1:] {
			if earlier[0].Value > highest[earlier[0].Meter].Value {
				highest[earlier[0].Meter] = earlier[0]
			}
		}
		visit(reading, highest[reading.Meter])
	}
}
