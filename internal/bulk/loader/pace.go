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

// pauseFor returns how much longer some batches should wait for more.
func (p *pace) pauseFor(waiting []*member) time.Duration {
	isLone := len(waiting) == 1 && (waiting[0].Sender == p.sender || time.Now().Before(p.lonelyUntil))
	if isLone || slices.ContainsFunc(waiting, func(m *member) bool { return m.isUrgent }) {
		return 0
	}
	pause := p.every - time.Since(p.began)
	p.paused = p.paused || pause > p.every/2
	return pause
}

func (p *pace) begin(members []*member) {
	const lonelyTicks = 20
	now := time.Now()
	p.isBusy = len(members) > 1 || now.Sub(p.ended) < p.linger()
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

func (p *pace) end() { p.ended = time.Now() }

// forecast says what a tick should have room for if it is opened before its batches have come.
// Places that stay empty are gaps in the jobs' ids, and a tick that corrects holds up the job of a DELETE.
func (p *pace) forecast() (places int, corrects bool) {
	const spare, remembered = 4, 10 * time.Second
	return min(2*p.places+spare, mostMembers), time.Since(p.correctedAt) < remembered
}
