package loader

import (
	"slices"
	"time"
)

// pace spaces a table's ticks, which trades some of the batches' wait for the nodes' time.
// A client that waits for each batch before it sends the next would gain nothing by that.
type pace struct {
	// every is the least time between the starts of two.
	every        time.Duration
	began, ended time.Time
	// took is the time of the last tick that was staged.
	took time.Duration
	// usualCall is what its median node has taken, if it had many. Otherwise it is 0.
	usualCall time.Duration
	// restUntil follows a tick that has answered no batch, as when a migration has the table.
	restUntil time.Time
	// sender is that of the last tick's batch, if it had only one.
	sender string
	// paused is set if the next tick has waited for company. After one that found none, none waits until lonelyUntil.
	paused      bool
	lonelyUntil time.Time
	// isBusy is set if the last tick had several batches, or followed another closely.
	isBusy bool
	// places and correctedAt say what the next may need.
	places      int
	correctedAt time.Time
}

func paceFor(shards int) pace {
	const perShard, longest = 5 * time.Millisecond, time.Second
	return pace{every: min(time.Duration(shards)*perShard, longest)}
}

// linger is how long a loader waits for another batch.
func (p *pace) linger() time.Duration { return p.every + 250*time.Millisecond }

// A tick has the table to itself for overlapAfter, and for twice as long as the last one took. One that takes longer
// mostly waits for one stall, which the next need not wait for too. If all are slow, more would only make them slower.
const overlapAfter = time.Second

// alone is that time. Among many nodes most are done with a tick long before the slowest, and so can begin the next.
// The median one then still spends three quarters of its time on other things.
func (p *pace) alone() time.Duration {
	const callsBetween = 4
	if p.usualCall == 0 {
		return max(overlapAfter, 2*p.took)
	}
	return max(overlapAfter, min(2*p.took, max(p.took/mostTicks, callsBetween*p.usualCall)))
}

// noteStaged takes the time of a whole tick, and those of its nodes.
func (p *pace) noteStaged(took time.Duration, nodes []stageTimes) {
	if p.took, p.usualCall = took, 0; len(nodes) >= leastRelayed {
		p.usualCall = max(slices.SortedFunc(slices.Values(nodes), compareWaits)[len(nodes)/2].wait(), 1)
	}
}

// pauseFor returns how much longer some batches should wait. If they hurry, they wait for no company.
func (p *pace) pauseFor(waiting []*member, overlaps, hurry bool) time.Duration {
	isUrgent := slices.ContainsFunc(waiting, func(m *member) bool { return m.isUrgent })
	isLone := len(waiting) == 1 && (waiting[0].Sender == p.sender || time.Now().Before(p.lonelyUntil))
	switch {
	case time.Now().Before(p.restUntil):
		return time.Until(p.restUntil)
	case overlaps:
		return p.alone() - time.Since(p.began)
	case hurry || isUrgent || isLone:
		return 0
	}
	// The time that a large batch has taken to read counts as part of its wait.
	waited := time.Since(p.began)
	oldest := slices.MinFunc(waiting, func(a, b *member) int { return a.sentAt().Compare(b.sentAt()) })
	pause := max(p.every-max(waited, time.Since(oldest.sentAt())), p.every/2-waited)
	p.paused = p.paused || pause > p.every/2
	return pause
}

func (p *pace) begin(members []*member, overlaps bool) {
	const lonelyTicks = 20
	now := time.Now()
	p.isBusy = len(members) > 1 || overlaps || now.Sub(p.ended) < p.linger()
	switch p.sender = members[0].Sender; {
	case len(members) > 1:
		p.sender, p.lonelyUntil = "", time.Time{}
	case p.paused:
		p.lonelyUntil = now.Add(lonelyTicks * p.every)
	}
	if slices.ContainsFunc(members, func(m *member) bool { return m.Corrects }) {
		p.correctedAt = now
	}
	p.began, p.paused, p.places = now, false, max(len(members), p.places*3/4)
}

// end takes the members that a tick has left unanswered, of so many. The longer those have waited, the longer it rests.
func (p *pace) end(left []*member, members int) {
	const shortest, longest, share = 25 * time.Millisecond, 250 * time.Millisecond, 8
	if p.ended = time.Now(); len(left) == members {
		p.restUntil = p.ended.Add(min(max(time.Since(left[0].arrivedAt)/share, shortest), longest))
	}
}

// forecast says what a tick should have room for if it is opened before its batches have come.
// Places that stay empty are gaps in the jobs' ids, and a tick that corrects holds up the job of a DELETE.
func (p *pace) forecast() (places int, corrects bool) {
	const spare, remembered = 4, 10 * time.Second
	return min(2*p.places+spare, mostMembers), time.Since(p.correctedAt) < remembered
}
