package promises

import (
	"cmp"
	"slices"
)

// Invoices is the record of a round in which each import loads a bill, which has rows in one or both of two tables.
type Invoices struct {
	// Bills are by their numbers.
	Bills  map[int]*Bill
	Counts []Count
	Others []Request
	Flaws  []string
}

// Bill is an import whose rows must appear together.
type Bill struct {
	Request
	// Tallies are what it may load into each table. A lake offers every version that was current during the import.
	Tallies [2][]Tally
	// Reported are the rows that its answer gave for each table.
	Reported [2]int
	// Contested says that it has a value which a unique key may refuse.
	Contested bool
	// Undo, if it was sent, takes the import back.
	Undo Request
}

// Count is one snapshot's rows of each bill, in the two tables.
type Count struct {
	Request
	Of map[int][2]Tally
}

// Requests implements Record.
func (v *Invoices) Requests() []Request {
	all := slices.Clone(v.Others)
	for _, bill := range v.Bills {
		all = append(all, bill.Request)
		if bill.Undo.Text != "" {
			all = append(all, bill.Undo)
		}
	}
	for _, count := range v.Counts {
		all = append(all, count.Request)
	}
	return all
}

// Judge implements Record.
func (v *Invoices) Judge() []Finding {
	var found findings
	for _, request := range v.Requests() {
		found.judgeAlone(request)
	}
	for _, flaw := range v.Flaws {
		found.add(Unsound, "%s", flaw)
	}
	for number, bill := range v.Bills {
		bill.judge(number, v.Counts, &found)
	}
	for _, count := range v.Counts {
		for number, rows := range count.Of {
			if number != noBill && v.Bills[number] == nil {
				found.add(Partial, "nobody sent bill %d, which is %v in %s", number, rows, count.Request)
			}
		}
	}
	return found
}

// noBill is the number of rows that are loaded only to be in the bills' way.
const noBill = 0

func (b *Bill) judge(number int, counts []Count, found *findings) {
	if b.Outcome == Reloaded || b.Outcome == Violation && !b.Contested {
		found.add(Impossible, "nothing was in the way of %s", b.Request)
	}
	var none, first [2]Tally
	for _, count := range counts {
		rows := count.Of[number]
		shown := rows != none
		first = cmp.Or(first, rows)
		switch {
		case count.Outcome != Done:
		case shown && (!slices.Contains(b.Tallies[0], rows[0]) || !slices.Contains(b.Tallies[1], rows[1])):
			found.add(Partial, "%v and none of %v in %s, of %s", rows, b.Tallies, count.Request, b.Request)
		case !b.allows(shown, count.Request):
			found.add(Impossible, "%v in %s, of %s, undo %s", rows, count.Request, b.Request, b.Undo)
		case shown && rows != first:
			found.add(Impossible, "%v and then %v in %s, of %s", first, rows, count.Request, b.Request)
		case shown && b.Outcome == Done && b.Reported != [2]int{rows[0].Rows, rows[1].Rows}:
			found.add(Miscounted, "%v were reported as %v rows by %s", rows, b.Reported, b.Request)
		}
	}
}

// allows reports whether a read may have shown the bill, or may have lacked it.
func (b *Bill) allows(shown bool, read Request) bool {
	preceded := func(r Request) bool { return r.Outcome == Done && r.Back.Before(read.Sent) }
	mayHavePreceded := func(r Request) bool {
		return (r.Outcome == Done || r.Outcome == Unknown) && r.Sent.Before(read.Back)
	}
	if shown {
		return mayHavePreceded(b.Request) && !preceded(b.Undo)
	}
	return !preceded(b.Request) || mayHavePreceded(b.Undo)
}
