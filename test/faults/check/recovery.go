package check

import (
	"cmp"
	"slices"
	"time"

	"bulkhead/test/faults/history"
)

const (
	// EndWithin is how long any fault may keep a job from ending and its table from being free.
	EndWithin = 2 * time.Minute
	// DelayAtMost is what a bearable fault may add to a job's time.
	DelayAtMost = 30 * time.Second
)

// Hit returns a job that surely held its table at the given time, or 0.
func Hit(h *history.History, at history.Time) int64 {
	for id, l := range lives(h) {
		if l.held <= at && at <= l.ran {
			return id
		}
	}
	return 0
}

// LastRunning returns the latest time at which a job surely ran, or 0.
func LastRunning(h *history.History, job int64) history.Time {
	if l := lives(h)[job]; l != nil {
		return l.ran
	}
	return 0
}

// Recovery is how a job came through a fault.
type Recovery struct {
	Job history.Job
	// Took runs from the fault until a client saw the job's end and, if it
	// succeeded, until the table could be counted again too.
	Took time.Duration
}

// Recover measures the recovery from a fault. It is false if nobody saw one.
func Recover(h *history.History, f history.Fault) (Recovery, bool) {
	l := lives(h)[f.Job]
	if l == nil {
		return Recovery{}, false
	}
	end := l.ended
	if l.last.State == history.Succeeded {
		readable := never
		for _, count := range ops(h, history.Count, history.OK) {
			if count.Start > f.Start {
				readable = min(readable, count.End)
			}
		}
		end = max(end, readable)
	}
	return Recovery{l.last, end.Sub(f.Start)}, end != never
}

// asWithoutFault reports whether a job ended as it must on a healthy cluster.
func (c *checker) asWithoutFault(job history.Job) bool {
	if job.State == history.Cancelled {
		return true // outcomes sees that somebody asked for it
	}
	if job.Night == 0 && job.Error == "Duplicate key name '"+history.BuiltIndex+"'" {
		return loaded(c.Audit.Jobs, 0) // two clients sent the build
	}
	if c.repeatedCode(job.Night) != "" {
		return job.State != history.Succeeded && c.rightlyRefused(job.Night, job.Error)
	}
	return job.State == history.Succeeded
}

// undisturbed is the time of the first night, which is as large as any and is loaded before the faults.
func (c *checker) undisturbed() (took time.Duration) {
	for _, op := range ops(c.History, history.Import, history.OK) {
		if op.Night == 1 {
			took = op.End.Sub(op.Start)
		}
	}
	return took
}

func (c *checker) recoveryLimit(f history.Fault) time.Duration {
	if f.Bearable {
		return min(DelayAtMost+c.undisturbed(), EndWithin)
	}
	return EndWithin
}

// recovery times the jobs that faults hit.
func (c *checker) recovery() {
	for _, f := range c.Faults {
		if f.Job == 0 {
			continue
		}
		r, recovered := Recover(c.History, f)
		switch {
		case !recovered:
			c.broken(JobsEnd, "job %d never ended after %s at %v", f.Job, f.Kind, f.Start)
			continue
		case f.Bearable && !c.asWithoutFault(r.Job):
			c.broken(JobsEnd, "job %d should have survived %s at %v, but %s: %s", f.Job, f.Kind, f.Start, r.Job.State, r.Job.Error)
		case r.Took > c.recoveryLimit(f):
			c.broken(JobsEnd, "job %d took %v after %s at %v; a whole import takes %v", f.Job, r.Took, f.Kind, f.Start, c.undisturbed())
		}
		ran := max(f.Start, LastRunning(c.History, f.Job))
		if !slices.ContainsFunc(ops(c.History, history.Migrate, history.OK), func(op history.Op) bool {
			return op.End > ran && op.End <= f.Start.Add(EndWithin)
		}) {
			c.broken(JobsEnd, "no migration got job %d's table within %v of %s at %v", f.Job, EndWithin, f.Kind, f.Start)
		}
	}
}

// survival is about every job, also one that began while a member was at fault: only a
// lost majority excuses its failure, or more delay than one lost member may cause.
func (c *checker) survival() {
	all := lives(c.History)
	for _, job := range c.Audit.Jobs {
		from, to := c.unlistedAt(job), never
		if l := all[job.ID]; l != nil {
			to = l.ended
		}
		mayAbort := slices.ContainsFunc(c.majoritiesLost(from, to), func(f history.Fault) bool { return !f.ShardsKept })
		if job.State == history.Failed && !c.asWithoutFault(job) && !mayAbort {
			c.broken(JobsEnd, "job %d failed, and no shard had lost its majority: %s", job.ID, job.Error)
		}
	}
	for _, job := range c.Audit.OtherJobs {
		mayAbort := slices.ContainsFunc(c.majoritiesLost(c.Ops[0].Start, c.lastEnd()), func(f history.Fault) bool { return !f.ShardsKept })
		if job.State != history.Succeeded && (job.State != history.Failed || !mayAbort) {
			c.broken(JobsEnd, "job %d, on another table, is %s: %s", job.ID, job.State, job.Error)
		}
	}
	for _, r := range c.runs() {
		if r.took > r.limit {
			c.broken(JobsEnd, "job %d waited for no other from %v on, and ran for %v more", r.job, r.from, r.took)
		}
	}
}

// run is the time that a job took, and the time that it may take.
type run struct {
	job         int64
	from        history.Time
	took, limit time.Duration
}

// runs times the jobs that no fault was aimed at.
func (c *checker) runs() (runs []run) {
	all := lives(c.History)
	for id, l := range all {
		if slices.ContainsFunc(c.Faults, func(f history.Fault) bool { return f.Job == id }) {
			continue // it may have been held for its fault, from which recovery times it
		}
		from := l.listed
		for _, earlier := range all { // the wait for them doesn't count
			if earlier.ran < l.ran {
				from = max(from, min(earlier.ended, l.ran))
			}
		}
		limit := DelayAtMost + c.undisturbed()
		if len(c.majoritiesLost(from, l.ran)) > 0 {
			limit = EndWithin
		}
		runs = append(runs, run{id, from, l.ran.Sub(from), limit})
	}
	return runs
}

// Nearest returns the time of the job that came nearest to its limit, and that limit.
func Nearest(h *history.History) (took, limit time.Duration) {
	c := &checker{History: h}
	runs := append(c.runs(), run{limit: EndWithin})
	for _, f := range h.Faults {
		if r, recovered := Recover(h, f); recovered {
			runs = append(runs, run{f.Job, f.Start, r.Took, c.recoveryLimit(f)})
		}
	}
	share := func(r run) float64 { return r.took.Seconds() / r.limit.Seconds() }
	nearest := slices.MaxFunc(runs, func(a, b run) int { return cmp.Compare(share(a), share(b)) })
	return nearest.took, nearest.limit
}

// unlistedAt returns the latest time at which a job surely did not exist.
func (c *checker) unlistedAt(job history.Job) (at history.Time) {
	for _, poll := range ops(c.History, history.Poll, history.OK) {
		if !slices.ContainsFunc(poll.Jobs, func(j history.Job) bool { return j.ID == job.ID }) {
			at = max(at, poll.Start)
		}
	}
	if len(c.Ops) > 0 {
		at = max(at, c.Ops[0].Start) // the round's first statement
	}
	return at
}

func (c *checker) lastEnd() (end history.Time) {
	for _, op := range c.Ops {
		end = max(end, op.End)
	}
	return end
}

// majoritiesLost returns the faults between two times that were not bearable.
func (c *checker) majoritiesLost(from, to history.Time) []history.Fault {
	return slices.DeleteFunc(slices.Clone(c.Faults), func(f history.Fault) bool {
		return f.Bearable || f.Start > to || f.End != 0 && f.End < from
	})
}
