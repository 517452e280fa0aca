package promises

import "slices"

// Tickets is the record of a round in which many transactions take the next number from one hot row. Each
// stores the number in a second row too, and in a ledger under its own name.
type Tickets struct {
	Takes   []Take
	Audits  []Audit
	Others  []Request
	Ledger  map[string]int // at the end
	Counter int            // at the end
}

// Take is a transaction that took a number.
type Take struct {
	Request
	Name   string
	Number int
	Reads  []int // of the two rows before it changed them, all of which one snapshot must make equal
}

// Audit is one snapshot of the two rows, and of the ledger's size.
type Audit struct {
	Request
	Reads []int
}

// Requests implements Record.
func (t *Tickets) Requests() []Request {
	all := slices.Clone(t.Others)
	for _, take := range t.Takes {
		all = append(all, take.Request)
	}
	for _, audit := range t.Audits {
		all = append(all, audit.Request)
	}
	return all
}

// Judge implements Record.
func (t *Tickets) Judge() []Finding {
	var found findings
	for _, request := range t.Requests() {
		found.judgeAlone(request)
	}
	for _, take := range t.Takes {
		number, stored := t.Ledger[take.Name]
		if take.Outcome == Done && !stored || take.Outcome == Retry && stored || stored && number != take.Number {
			found.add(LostUpdate, "the ledger has %d (%v) for %d of %s", number, stored, take.Number, take.Request)
		}
		// A transaction that is then refused must not have seen two snapshots either.
		if differ(take.Reads) {
			found.add(Mixed, "%v in %s", take.Reads, take.Request)
		}
	}
	holders := map[int]string{}
	for name, number := range t.Ledger {
		if holders[number] != "" || number > len(t.Ledger) {
			found.add(LostUpdate, "of %d numbers, %d went to %q and %q", len(t.Ledger), number, name, holders[number])
		}
		holders[number] = name
	}
	if t.Counter != len(t.Ledger) {
		found.add(LostUpdate, "the counter is %d after %d commits", t.Counter, len(t.Ledger))
	}
	for _, audit := range t.Audits {
		t.judgeAudit(audit, &found)
	}
	return found
}

func (t *Tickets) judgeAudit(audit Audit, found *findings) {
	if audit.Outcome != Done {
		return
	}
	if differ(audit.Reads) {
		found.add(Mixed, "%v in %s", audit.Reads, audit.Request)
	}
	for _, take := range t.Takes {
		if take.Outcome == Done && take.Back.Before(audit.Sent) && take.Number > audit.Reads[0] {
			found.add(Impossible, "%v in %s, after %d of %s", audit.Reads, audit.Request, take.Number, take.Request)
			return
		}
	}
}

func differ(reads []int) bool { return len(reads) > 0 && slices.Min(reads) != slices.Max(reads) }
