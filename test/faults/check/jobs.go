package check

import (
	"math"
	"slices"

	"bulkhead/test/faults/history"
)

const never = history.Time(math.MaxInt64)

// visibility looks for one moment at which each night appeared whole, to every
// kind of reader on every node, and in its job's record.
func (c *checker) visibility() {
	for night, rows := range c.nights {
		if night == history.EditedNight {
			continue // it is loaded before anyone looks
		}
		byID := map[string][]string{}
		for _, row := range rows {
			byID[row[history.ID]] = row
		}
		firstSeen, lastMissed := history.Op{End: never}, history.Op{}
		for _, op := range c.Ops {
			var seen bool
			switch {
			case op.Outcome != history.OK:
				continue
			case op.Kind == history.Count:
				if seen = op.Counts[night] > 0; seen && op.Counts[night] != len(rows) {
					c.broken(AllOrNothing, "node %d counted %d of night %d's %d rows at %v", op.Node, op.Counts[night], night, len(rows), op.End)
				}
			case op.Kind == history.Probe && op.Night == night:
				if seen = op.Row != nil; seen && !slices.Equal(op.Row, byID[op.Row[history.ID]]) {
					c.broken(AllOrNothing, "node %d read %.20q at %v, which is no row of night %d", op.Node, op.Row, op.End, night)
				}
			case op.Kind == history.Poll:
				seen = loaded(op.Jobs, night)
			case op.Kind == history.Import && op.Night == night:
				seen = true
			default:
				continue
			}
			if seen && op.End < firstSeen.End {
				firstSeen = op
			} else if !seen && op.Start > lastMissed.Start {
				lastMissed = op
			}
		}
		if firstSeen.End != never && !loaded(c.Audit.Jobs, night) {
			c.broken(AllOrNothing, "night %d never succeeded, but a %s on node %d saw it at %v", night, firstSeen.Kind, firstSeen.Node, firstSeen.End)
		} else if firstSeen.End < lastMissed.Start {
			c.broken(AllOrNothing, "a %s on node %d saw night %d at %v, and a %s on node %d that began at %v did not",
				firstSeen.Kind, firstSeen.Node, night, firstSeen.End, lastMissed.Kind, lastMissed.Node, lastMissed.Start)
		}
	}
}

// life is what the polls prove about a job.
type life struct {
	last history.Job
	// It surely existed from listed on, had claimed its table by held, was still running at ran, and had ended by ended.
	listed, held, ran, ended history.Time
	holding                  []span // the polls that showed it with its claim
}

func lives(h *history.History) map[int64]*life {
	all := map[int64]*life{}
	for _, poll := range ops(h, history.Poll, history.OK) {
		for _, job := range poll.Jobs {
			if all[job.ID] == nil {
				all[job.ID] = &life{last: job, listed: never, held: never, ended: never}
			}
			l := all[job.ID]
			l.listed = min(l.listed, poll.End)
			if job.State != history.Running {
				l.last, l.ended = job, min(l.ended, poll.End)
				continue
			}
			l.ran = max(l.ran, poll.Start)
			if slices.Contains([]string{"encode", "build", "verify", "publish"}, job.Phase) {
				l.held, l.holding = min(l.held, poll.End), append(l.holding, span{poll.Start, poll.End})
			}
		}
	}
	return all
}

// outcomes wants each job to end once, as its clients were told, and each night to be loaded once.
func (c *checker) outcomes() {
	final, successes := map[int64]history.Job{}, map[int]int{}
	for _, job := range c.Audit.Jobs {
		final[job.ID] = job
		switch job.State {
		case history.Running:
			c.broken(JobsEnd, "job %d is still running", job.ID)
		case history.Cancelled:
			if !slices.ContainsFunc(ops(c.History, history.Cancel, history.OK, history.Unknown), func(op history.Op) bool { return op.Key == job.ID }) {
				c.broken(OneOutcome, "job %d is cancelled, and nobody asked for that, or all were refused", job.ID)
			}
		case history.Succeeded:
			if successes[job.Night]++; successes[job.Night] > max(1, c.deletesSent(job.Night)) {
				c.broken(OneOutcome, "job %d succeeded in what another had done", job.ID)
			}
			if job.Night == history.DeleteOfOneRow && job.Deleted > 1 {
				c.broken(OneOutcome, "job %d deleted %d rows by one key", job.ID, job.Deleted)
			}
			if c.onlyRefused(job.Night) {
				c.broken(OneOutcome, "job %d succeeded, and every client that sent it was told that it had failed", job.ID)
			}
			if job.Night != 0 && job.Night < history.FirstCorrection && job.Rows != len(c.nights[job.Night]) {
				c.broken(AllOrNothing, "job %d reports %d rows, and its files have %d", job.ID, job.Rows, len(c.nights[job.Night]))
			}
		}
	}
	for _, poll := range ops(c.History, history.Poll, history.OK) {
		for _, job := range poll.Jobs {
			if end, kept := final[job.ID]; !kept || job.State != history.Running && job.State != end.State {
				c.broken(OneOutcome, "job %d was %s at %v, and is %q in the end", job.ID, job.State, poll.End, end.State)
			}
		}
	}
	for id, l := range lives(c.History) {
		if l.ran > l.ended {
			c.broken(OneOutcome, "job %d had ended at %v, and was running at %v", id, l.ended, l.ran)
		}
	}
	for _, cancel := range ops(c.History, history.Cancel, history.OK) {
		if final[cancel.Key].State == history.Succeeded {
			c.broken(OneOutcome, "job %d was cancelled at %v, and succeeded", cancel.Key, cancel.End)
		}
	}
	for _, build := range ops(c.History, history.Build, history.OK) {
		if successes[0] == 0 {
			c.broken(OneOutcome, "CREATE INDEX returned at %v, and no build succeeded", build.End)
		}
	}
}

// onlyRefused reports whether a night, or the build, was sent and every answer was a refusal.
func (c *checker) onlyRefused(night int) bool {
	sent := slices.DeleteFunc(slices.Clone(c.Ops), func(op history.Op) bool {
		return op.Kind != history.Import && op.Kind != history.Build || op.Night != night
	})
	return len(sent) > 0 && !slices.ContainsFunc(sent, func(op history.Op) bool { return op.Outcome != history.Refused })
}
