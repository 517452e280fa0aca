package check

import (
	"slices"

	"bulkhead/test/faults/history"
)

type span struct{ from, to history.Time }

// place is what the history proves about a job's place in its table's queue.
type place struct {
	*life
	history.Correction
	sent   history.Time // it had no place before
	claims []span       // it surely had its claim throughout each
}

func (p place) builds() bool  { return p.last.Night == 0 }
func (p place) removes() bool { return p.Delete || p.Removes != nil }

// before reports whether p surely has the earlier place. A DELETE may have had its place before it had a job.
func (p place) before(other place) bool {
	return p.listed < other.sent || !other.Delete && p.last.ID < other.last.ID
}

// waitsFor reports whether p may not claim the table until an earlier job has ended, whatever their keys.
func (p place) waitsFor(earlier place) bool {
	replacesWhere := p.removes() && !p.Delete
	return replacesWhere && !earlier.builds() || p.removes() && (earlier.removes() || earlier.OnDuplicate != "")
}

func (p place) heldThroughout(from, to history.Time) bool {
	return slices.ContainsFunc(p.claims, func(claim span) bool { return claim.from < from && to < claim.to })
}

func (p place) heldBeside(other place) bool {
	return slices.ContainsFunc(p.claims, func(a span) bool {
		return slices.ContainsFunc(other.claims, func(b span) bool { return max(a.from, b.from) < min(a.to, b.to) })
	})
}

// changesWait looks for a schema change inside the time that a job held the table, and for a job that did not wait its turn.
// Loads may run and publish beside each other, a removal or an index build. The build may not publish beside any of them.
func (c *checker) changesWait() {
	all := c.places()
	for id, p := range all {
		for _, op := range ops(c.History, history.Migrate, history.OK) {
			if p.heldThroughout(op.Start, op.End) {
				c.broken(ChangesWait, "job %d held the table during %v, and %s was migrated at %v", id, p.claims, op.Value, op.End)
			}
		}
		for other, o := range all {
			if other == id {
				continue
			}
			oneAtATime := p.builds() && o.builds() || p.removes() && o.removes()
			if oneAtATime && other < id && p.heldBeside(o) {
				c.broken(ChangesWait, "jobs %d and %d both held the table, during %v and %v", other, id, o.claims, p.claims)
			}
			published := o.last.State == history.Succeeded
			if published && (oneAtATime || o.builds()) && p.heldThroughout(o.ran, o.ended) {
				c.broken(ChangesWait, "job %d held the table during %v, and job %d published at %v", id, p.claims, other, o.ended)
			}
			if p.before(o) && o.waitsFor(p) && (o.held < p.ran || published && o.ended < p.ran) {
				c.broken(ChangesWait, "job %d had the table by %v, and the earlier job %d ran until %v", other, min(o.held, o.ended), id, p.ran)
			}
		}
	}
}

func (s span) String() string { return s.from.String() + "-" + s.to.String() }

func (c *checker) places() map[int64]place {
	all := map[int64]place{}
	for id, l := range lives(c.History) {
		all[id] = place{life: l, Correction: c.correctionOf(l.last), sent: c.sentAt(l.last)}
	}
	for id, p := range all {
		p.claims = p.claimsBetween(c.rivalsEnds(p, all))
		all[id] = p
	}
	return all
}

func (c *checker) correctionOf(job history.Job) history.Correction {
	switch n := job.Night - history.FirstCorrection; {
	case job.Night == history.DoomedNight && len(c.Corrections.Jobs) > 0:
		return history.Correction{OnDuplicate: "replace"}
	case n < 0:
		return history.Correction{}
	case n >= len(c.Corrections.Jobs): // a DELETE that is no correction
		return history.Correction{Delete: true}
	default:
		return c.Corrections.Jobs[n]
	}
}

// sentAt returns the start of the first statement that may have made a job, or 0 if none was recorded.
func (c *checker) sentAt(job history.Job) history.Time {
	unlisted := c.unlistedAt(job)
	var starts []history.Time
	for _, op := range c.Ops {
		sends := op.Kind == history.Import && op.Night == job.Night || deletesOneRow(op) && job.Night == history.DeleteOfOneRow
		if sends && overBy(op) >= unlisted {
			starts = append(starts, op.Start)
		}
	}
	if starts == nil {
		return 0
	}
	return slices.Min(starts)
}

func deletesOneRow(op history.Op) bool { return op.Kind == history.Delete || op.Kind == history.Erase }

// overBy returns a time after which a statement surely did nothing more.
func overBy(op history.Op) history.Time {
	if op.Outcome == history.Unknown {
		return never
	}
	return op.End
}

// rivalsEnds returns when each of those may have ended for which an import may give up its claim: the earlier
// imports of one of its keys and, if a stored row can have one, the earlier removals. No other job gives it up.
func (c *checker) rivalsEnds(p place, all map[int64]place) (ends []span) {
	if p.builds() || p.Delete {
		return nil
	}
	meetsRows := p.last.Night >= history.FirstCorrection || c.repeatedCode(p.last.Night) != ""
	for id, o := range all {
		if id != p.last.ID && !p.before(o) && (meetsRows && o.removes() || shareKeys(p.last.Night, o.last.Night)) {
			ends = append(ends, span{o.ran, o.ended})
		}
	}
	for _, op := range c.Ops {
		// A DELETE that waits has a place without a job. Only this one's LIMIT makes it fit every row.
		if meetsRows && op.Kind == history.Erase && op.Start < p.listed {
			ends = append(ends, span{op.Start, c.placeLeftBy(op)})
		}
	}
	return ends
}

// placeLeftBy returns a time after which a statement surely has no place in a queue. If its client has gone or its node
// is lost, it leaves once the faults of that time have ended and the cluster has noticed.
func (c *checker) placeLeftBy(op history.Op) history.Time {
	if op.Outcome != history.Unknown {
		return op.End
	}
	by := op.End.Add(DelayAtMost)
	for _, f := range c.Faults {
		switch mayDelay := f.Start <= op.End || !f.Bearable && f.Start <= by; {
		case mayDelay && f.End == 0:
			return never
		case mayDelay:
			by = max(by, f.End.Add(DelayAtMost))
		}
	}
	return by
}

func shareKeys(a, b int) bool {
	return a == b || min(a, b) == history.FirstTwin && max(a, b) == history.SecondTwin
}

// claimsBetween returns the times in which the job surely had its claim. One that gives it up for a rival
// claims again only once that has ended, so a claim is unbroken between two polls unless a rival ended there.
func (l *life) claimsBetween(rivalsEnds []span) (claims []span) {
	for _, first := range l.holding {
		nextEnd := never
		for _, end := range rivalsEnds {
			if end.to >= first.from {
				nextEnd = min(nextEnd, end.from)
			}
		}
		claim := span{first.to, l.ran}
		if nextEnd != never {
			claim.to = 0
			for _, last := range l.holding {
				if last.to < nextEnd {
					claim.to = max(claim.to, last.from)
				}
			}
		}
		known := slices.ContainsFunc(claims, func(s span) bool { return s.from <= claim.from && claim.to <= s.to })
		if claim.from < claim.to && !known {
			claims = append(claims, claim)
		}
	}
	return claims
}
