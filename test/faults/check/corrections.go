package check

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/anishathalye/porcupine"

	"bulkhead/test/faults/history"
)

// correction is a job with its input.
type correction struct {
	history.Correction
	winners map[int64][]string // of the input's rows with one id
	repeats int                // the others
	// accepted is a time by which it surely had its place, so that it is later than no statement sent from then on.
	accepted history.Time
}

func newCorrection(job history.Correction, input [][]string) correction {
	c := correction{Correction: job, winners: map[int64][]string{}}
	for _, row := range input {
		if id := number(row[history.ID]); c.winners[id] == nil || job.OnDuplicate != "skip" {
			c.winners[id] = row
		}
	}
	c.repeats = len(input) - len(c.winners)
	return c
}

// apply returns what the job makes of a row, where nil is none, and counts that in report.
func (c correction) apply(id int64, row []string, report *history.Job) []string {
	if r := c.Removes; row != nil && r != nil && r.First <= id && id <= r.Last && (r.Customer == 0 || int64(r.Customer) == number(row[history.Customer])) {
		row = nil
		report.Deleted++
	}
	switch input := c.winners[id]; {
	case input == nil:
		return row
	case row != nil && c.OnDuplicate == "skip":
		report.Duplicates++
		return row
	case row != nil:
		report.Replaced++
		fallthrough
	default:
		report.Rows++
		return input
	}
}

// corrections plays the jobs through on the rows that no client writes. That tells which jobs each survey had seen,
// and so when each took effect. The hot rows must then behave as if every job had run at that moment.
func (c *checker) corrections() error {
	var (
		jobs    []correction
		cold    = map[int64][]string{}
		hot     = map[int64]bool{}
		applied = map[string]int{history.Digest(nil): 0} // the number of jobs, by the cold rows' digest
	)
	for _, op := range c.Ops {
		if slices.Contains([]history.Kind{history.Amend, history.Erase, history.Put, history.Fetch}, op.Kind) {
			hot[op.Key] = true
		}
	}
	for n, spec := range c.Corrections.Jobs {
		if !loaded(c.Audit.Jobs, history.FirstCorrection+n) {
			break
		}
		job := newCorrection(spec, c.inputs[n])
		job.accepted = c.acceptedBy(history.FirstCorrection + n)
		ids := maps.Clone(cold)
		maps.Copy(ids, job.winners)
		least := history.Job{Duplicates: job.repeats}
		for id := range ids {
			if c.isHot(id) {
				hot[id] = true
			} else if cold[id] = job.apply(id, cold[id], &least); cold[id] == nil {
				delete(cold, id)
			}
		}
		jobs, applied[history.Digest(slices.Collect(maps.Values(cold)))] = append(jobs, job), n+1
		c.reports(history.FirstCorrection+n, least, len(hot))
	}
	stored := c.correctedRows(cold)
	surveys := c.surveys(applied)
	// The audit is one more survey.
	surveys = append(surveys, history.Op{Kind: history.Survey, Night: len(jobs), Rows: stored, Start: never - 2, End: never - 1})
	for _, survey := range surveys {
		for _, row := range survey.Rows {
			hot[number(row[history.ID])] = true
		}
	}
	shared := append(c.publications(surveys, len(jobs)), surveys...)
	for id := range hot {
		if err := c.linearize(Corrects, hotRow(id, jobs), append(c.statementsOn(id), shared...), fmt.Sprint("the corrected row ", id)); err != nil {
			return err
		}
	}
	return nil
}

// acceptedBy returns when a client first knew of the job that loaded a night.
func (c *checker) acceptedBy(night int) history.Time {
	by, all := never, lives(c.History)
	for _, job := range c.Audit.Jobs {
		if l := all[job.ID]; l != nil && job.Night == night && job.State == history.Succeeded {
			by = min(by, l.listed)
		}
	}
	for _, op := range ops(c.History, history.Import, history.OK) {
		if op.Night == night {
			by = min(by, op.End)
		}
	}
	return by
}

func (c *checker) isHot(id int64) bool { return id%c.Corrections.HotEvery == 0 }

// reports compares a job's counts with what it did to the cold rows. Each hot row may add one.
func (c *checker) reports(night int, least history.Job, hotRows int) {
	near := func(got, least int) bool { return least <= got && got <= least+hotRows }
	var sum history.Job // a DELETE may have been sent again
	for _, job := range c.Audit.Jobs {
		if job.Night == night && job.State == history.Succeeded {
			sum = history.Job{Rows: job.Rows, Replaced: job.Replaced, Duplicates: job.Duplicates, Deleted: max(sum.Deleted, job.Deleted)}
		}
	}
	if !near(sum.Rows, least.Rows) || !near(sum.Replaced, least.Replaced) || !near(sum.Duplicates, least.Duplicates) || !near(sum.Deleted, least.Deleted) {
		c.broken(Corrects, "correction %d reports %+v, and did %+v to the rows that no client writes", night, sum, least)
	}
	for _, op := range ops(c.History, history.Import, history.OK) {
		if op.Night == night && c.deletesSent(night) == 1 && int(op.Changed) != sum.Deleted {
			c.broken(Corrects, "a DELETE returned %d rows at %v, and its job has %d", op.Changed, op.End, sum.Deleted)
		}
	}
}

// correctedRows compares the stored cold rows with the expected ones, and returns the hot ones.
func (c *checker) correctedRows(cold map[int64][]string) (hot [][]string) {
	for id, want := range cold {
		if got := c.stored[strconv.FormatInt(id, 10)]; !slices.Equal(got, want) {
			c.broken(Corrects, "the jobs leave the row %.20q, and the table has %.20q", want, got)
		}
	}
	for _, row := range c.Audit.Rows {
		switch id := number(row[history.ID]); {
		case len(c.Corrections.Jobs) == 0 || number(row[history.Night]) != history.CorrectedNight:
		case c.isHot(id):
			hot = append(hot, row)
		case cold[id] == nil:
			c.broken(Corrects, "the jobs leave no row %d, and the table has %.20q", id, row)
		}
	}
	return hot
}

// surveys returns them with the number of jobs that each had seen in place of its Night.
func (c *checker) surveys(applied map[string]int) (surveys []history.Op) {
	for _, op := range ops(c.History, history.Survey, history.OK) {
		var known bool
		if op.Night, known = applied[op.Value]; known {
			surveys = append(surveys, op)
		} else {
			c.broken(Corrects, "node %d read rows with the digest %s at %v, which no job that succeeded leaves", op.Node, op.Value, op.End)
		}
	}
	return surveys
}

// publications returns an operation for each job that succeeded, from when it was last missed until it was first seen.
// Its Night is the number of jobs before it. A DELETE that was sent again may take effect again, at any later time.
func (c *checker) publications(surveys []history.Op, succeeded int) (publications []history.Op) {
	for n := range c.Corrections.Jobs {
		night := history.FirstCorrection + n
		sent, missed, seen := never, history.Time(0), never
		observe := func(op history.Op, saw bool) {
			if saw {
				seen = min(seen, op.End)
			} else {
				missed = max(missed, op.Start)
			}
		}
		for _, op := range surveys {
			observe(op, op.Night > n)
		}
		for _, op := range c.Ops {
			if op.Kind == history.Poll && op.Outcome == history.OK {
				observe(op, loaded(op.Jobs, night))
			} else if op.Kind == history.Import && op.Night == night {
				if sent = min(sent, op.Start); op.Outcome == history.OK {
					observe(op, true)
				}
			}
		}
		switch missed = max(missed, sent); {
		case n >= succeeded && seen != never:
			c.broken(Corrects, "correction %d was seen at %v, and it or one before it never succeeded", night, seen)
		case seen < missed:
			c.broken(Corrects, "correction %d was seen at %v, and missed by a statement that began at %v", night, seen, missed)
		case n < succeeded:
			publications = append(publications, history.Op{Kind: history.Import, Night: n, Start: missed, End: seen})
			for range c.deletesSent(night) - 1 {
				publications = append(publications, history.Op{Kind: history.Import, Night: n, Start: missed, Outcome: history.Unknown})
			}
		}
	}
	return publications
}

// deletesSent counts the statements of a correction that is a DELETE, less those that were refused.
func (c *checker) deletesSent(night int) (sent int) {
	if night == history.DeleteOfOneRow {
		return len(ops(c.History, history.Delete, history.OK, history.Unknown)) + len(ops(c.History, history.Erase, history.OK, history.Unknown))
	}
	if n := night - history.FirstCorrection; n < 0 || n >= len(c.Corrections.Jobs) || !c.Corrections.Jobs[n].Delete {
		return 0
	}
	for _, op := range ops(c.History, history.Import, history.OK, history.Unknown) {
		if op.Night == night {
			sent++
		}
	}
	return sent
}

func (c *checker) statementsOn(id int64) []history.Op {
	return slices.DeleteFunc(slices.Clone(c.Ops), func(op history.Op) bool {
		writes := op.Kind == history.Amend || op.Kind == history.Erase || op.Kind == history.Put
		tells := op.Kind == history.Fetch && op.Outcome == history.OK || writes && (op.Outcome != history.Refused || op.Code == duplicate)
		return op.Key != id || !tells
	})
}

type hotState struct {
	jobs int      // that have taken effect
	row  []string // nil while there is none
	// imported is when the import that brought the row was accepted, at the latest. It is 0 for an inserted row.
	imported history.Time
}

// after returns what a job makes of the row.
func (s hotState) after(job correction, id int64) hotState {
	var did history.Job
	if s.row = job.apply(id, s.row, &did); did.Rows > 0 {
		s.imported = job.accepted
	} else if s.row == nil {
		s.imported = 0
	}
	return s
}

func hotRow(id int64, jobs []correction) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return hotState{} },
		Equal: func(a, b any) bool {
			x, y := a.(hotState), b.(hotState)
			return x.jobs == y.jobs && x.imported == y.imported && slices.Equal(x.row, y.row)
		},
		Step: func(state, input, _ any) (bool, any) {
			s, op := state.(hotState), input.(history.Op)
			unanswered, rows := op.Outcome == history.Unknown, int64(min(len(s.row), 1))
			changes := op.Kind == history.Amend || op.Kind == history.Erase
			if changes && !unanswered && op.Changed == 0 && op.Start < s.imported {
				return true, s // it has left the row of an import that was sent after it
			}
			switch op.Kind {
			case history.Import:
				next := s.after(jobs[op.Night], id)
				if unanswered {
					return s.jobs > op.Night, next
				}
				next.jobs++
				return s.jobs == op.Night, next
			case history.Survey:
				found := slices.DeleteFunc(slices.Clone(op.Rows), func(row []string) bool { return number(row[history.ID]) != id })
				return s.jobs == op.Night && slices.Equal(slices.Concat(found...), s.row), s
			case history.Fetch:
				return slices.Equal(op.Row, s.row), s
			case history.Erase:
				return unanswered || op.Changed == rows, hotState{jobs: s.jobs}
			case history.Amend:
				if s.row = slices.Clone(s.row); rows == 1 {
					s.row[history.Tag], s.row[history.Customer] = op.Row[history.Tag], op.Row[history.Customer]
				}
				return unanswered || op.Changed == rows, s
			}
			if rows == 1 {
				return op.Outcome != history.OK, s
			}
			return op.Code != duplicate, hotState{jobs: s.jobs, row: op.Row}
		},
	}
}

// number makes 0 of anything but an integer, which is then no expected value.
func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}
