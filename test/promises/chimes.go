package promises

import (
	"slices"
	"time"
)

// Chimes is the record of a round in which each run of an event adds a row that counts the rows before it.
type Chimes struct {
	// Runs are those that began, and Rows are all of the table's. Both are in order of time.
	Runs []Run
	Rows []Chime
	// Pauses are the times from a confirmed PAUSE to the next RESUME.
	Pauses []Pause
	Others []Request
}

// Run is what the cluster says of a due time.
type Run struct {
	Due, Started time.Time
	Outcome      Outcome
}

// Chime is a row, with the time at which its statement began.
type Chime struct {
	At      time.Time
	Earlier int
}

// Pause has the table's count of rows at its two ends.
type Pause struct {
	Request
	Before, After int
}

// Requests implements Record.
func (c *Chimes) Requests() []Request { return c.Others }

// Judge implements Record.
func (c *Chimes) Judge() []Finding {
	var found findings
	for _, request := range c.Others {
		found.judgeAlone(request)
	}
	rowsOf := make([]int, len(c.Runs))
	for i, row := range c.Rows {
		if row.Earlier != i {
			found.add(LostUpdate, "row %d is %+v, so its run overlapped another or a row is lost", i, row)
		}
		later, _ := slices.BinarySearchFunc(c.Runs, row.At.Add(1), func(r Run, at time.Time) int { return r.Started.Compare(at) })
		if later == 0 {
			found.add(Impossible, "no run had begun at %+v", row)
		} else {
			rowsOf[later-1]++
		}
	}
	for i, run := range c.Runs {
		if rows := rowsOf[i]; rows > 1 || run.Outcome != Unknown && (rows == 1) != (run.Outcome == Done) {
			found.add(Impossible, "%d rows come from %+v", rows, run)
		}
		if run.Started.Before(run.Due) || i > 0 && !run.Due.After(c.Runs[i-1].Due) {
			found.add(Impossible, "%+v is early, or its time has had a run", run)
		}
	}
	for _, pause := range c.Pauses {
		if pause.Before != pause.After {
			found.add(Impossible, "the rows went from %d to %d after %s", pause.Before, pause.After, pause.Request)
		}
	}
	return found
}
