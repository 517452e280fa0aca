package staging

import "time"

// How many buffers a node has at the device at once. A deeper queue moves more bytes, but the
// Raft log's fsync waits behind it. A statement waits for two of those, and a batch for about ten.
const (
	depthAlone = 32
	// Below one buffer the disk rests between writes.
	leastDepth = 0.2
)

// urgency is what one kind of append to the log asks of the disk.
type urgency struct {
	firstDepth float64
	// target is how long an append should take. Rests cost a job much, so they take an append of tooSlow.
	target, tooSlow time.Duration
	// lately is how long after one more are expected.
	lately time.Duration
}

var (
	ofRows = urgency{firstDepth: 4, target: 5 * time.Millisecond, tooSlow: 20 * time.Millisecond, lately: time.Second}
	// A job that runs alone logs too little to lose much of its depth.
	ofJobs = urgency{
		firstDepth: depthAlone, target: 40 * time.Millisecond, tooSlow: 120 * time.Millisecond, lately: 3 * time.Second,
	}
)

// depth follows the log's latency as TCP follows loss, so it suits any disk, and one that others share.
type depth struct {
	urgency
	buffers          float64
	loggedAt, turnAt time.Time
}

func (d *depth) limit(now time.Time) int {
	if now.Sub(d.loggedAt) > d.lately {
		return depthAlone
	}
	return max(int(d.buffers), 1)
}

// rest is the pause after a write, as a multiple of the time that the write took.
func (d *depth) rest(now time.Time) float64 {
	if now.Sub(d.loggedAt) > d.lately {
		return 0
	}
	return max(1/d.buffers-1, 0)
}

// logged takes the times of one append. busy says that files were using the whole depth.
func (d *depth) logged(began, now time.Time, busy bool) {
	if now.Sub(d.loggedAt) > d.lately {
		d.buffers = d.firstDepth
	}
	d.loggedAt = now
	switch {
	case !busy || began.Before(d.turnAt): // it says nothing about this depth
		return
	case now.Sub(began) > d.tooSlow:
		d.buffers = max(d.buffers*0.7, leastDepth)
	case d.buffers < 1:
		d.buffers = min(d.buffers*1.1, 1)
	case now.Sub(began) > d.target:
		d.buffers = max(d.buffers*0.7, 1)
	default:
		d.buffers = min(d.buffers+0.5, depthAlone)
	}
	d.turnAt = now
}
