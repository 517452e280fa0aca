package promises

import "slices"

// Invoices is the record of a round in which each import loads some invoices, and as many lines into a second table.
type Invoices struct {
	// Bills are by their numbers.
	Bills  map[int]*Bill
	Counts []Count
	Others []Request
	Flaws  []string
}

// Bill is an import of both tables, which was sent under its label until its answer was definite.
type Bill struct {
	Request
	Size int
	// Undo, if it was sent, takes the import back.
	Undo Request
}

// Count is one snapshot's rows of each bill, in the two tables.
type Count struct {
	Request
	Of map[int][2]int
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
	for _, count := range v.Counts {
		if count.Outcome != Done {
			continue
		}
		for number, bill := range v.Bills {
			rows := count.Of[number]
			shown := rows != [2]int{}
			if shown && rows != [2]int{bill.Size, bill.Size} {
				found.add(Partial, "%v rows in %s, of %s", rows, count.Request, bill.Request)
			} else if !bill.allows(shown, count.Request) {
				found.add(Impossible, "%v rows in %s, of %s, undo %s", rows, count.Request, bill.Request, bill.Undo)
			}
		}
	}
	return found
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
