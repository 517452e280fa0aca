package promises

import "slices"

// Charges is the record of a round in which each column of a table is a meter, with the same value in every row. Each
// has its own writer, so a write that touches more than its column, or not every row, shows.
type Charges struct {
	Meters
	// Fed has the columns' values after each step of a changefeed. Last has the table's own at the end.
	Fed  [][]int
	Last []int
	// Flaws are snapshots whose rows disagree, and steps that are not as the manual describes them.
	Flaws []string
}

// Requests implements Record. One read gives a reading of every meter.
func (c *Charges) Requests() []Request {
	once := c.Meters
	once.Readings = slices.DeleteFunc(slices.Clone(c.Readings), func(r Reading) bool { return r.Meter > 0 })
	return once.Requests()
}

// Judge implements Record.
func (c *Charges) Judge() []Finding {
	found := findings(c.Meters.Judge())
	for _, flaw := range c.Flaws {
		found.add(Partial, "%s", flaw)
	}
	var latest []int
	for step, values := range c.Fed {
		for column, was := range latest {
			if values[column] < was {
				found.add(Stale, "step %d of the feed has %v, after %v", step+1, values, latest)
			}
		}
		latest = values
	}
	if !slices.Equal(latest, c.Last) {
		found.add(LostUpdate, "the feed ends with %v, and the table with %v", latest, c.Last)
	}
	return found
}
