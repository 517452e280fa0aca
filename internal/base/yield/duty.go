package yield

import (
	"sync/atomic"
	"time"
)

const (
	// Bulk work runs at the start of each frame, and rests for what is left. Frames
	// follow the wall clock, so that nodes on one machine rest together.
	frame = 10 * time.Millisecond
	// The worst lateness of a timer in each round says whether the machine keeps up.
	sampleEvery, round = 5 * time.Millisecond, 100 * time.Millisecond
	tooLate            = 10 * time.Millisecond
	// A round that was late takes cut off the running time, up to mostCuts times. Any other adds regain.
	cut, mostCuts = frame / 20, 4
	regain        = frame * 3 / 100
	// leastRunning keeps a job going on a machine that is late for other reasons. Longer rests
	// made a night a fifth slower, and statements no quicker (journal/a-night-on-96-machines.md).
	leastRunning = frame * 55 / 100
	// sampleFor is how long after the last bulk work the timer runs on.
	sampleFor = 500 * time.Millisecond
)

// duty leaves a machine idle for as much of the time as keeps its timers punctual.
//
// No priority helps a machine that is stopped as a whole, as a virtual one or a container is once it has used its
// quota: a statement then waits for tens of milliseconds at each hop. Short rests keep it within the quota.
// They also move work away from a machine that statements alone nearly fill.
type duty struct {
	// resting is the part of each frame that bulk work leaves out.
	resting atomic.Int64
	// worked says that bulk work has paused in this round.
	worked, sampling atomic.Bool
}

// rest returns how long bulk work should wait.
func (d *duty) rest() time.Duration {
	if d.worked.Store(true); d.sampling.CompareAndSwap(false, true) {
		(&sampler{duty: d, began: time.Now()}).next()
	}
	if left := frame - time.Duration(time.Now().UnixNano())%frame; left <= time.Duration(d.resting.Load()) {
		return left
	}
	return 0
}

// adjust takes the worst lateness of a round.
func (d *duty) adjust(late time.Duration) {
	step := -regain
	if late > tooLate {
		step = time.Duration(float64(cut) * min(late.Seconds()/tooLate.Seconds(), mostCuts))
	}
	d.resting.Store(int64(min(max(time.Duration(d.resting.Load())+step, 0), frame-leastRunning)))
}

// sampler is a chain of timers, which ends once there is no bulk work beside statements.
type sampler struct {
	*duty
	began       time.Time // the round
	worst, idle time.Duration
}

func (s *sampler) next() {
	due := time.Now().Add(sampleEvery)
	time.AfterFunc(sampleEvery, func() { s.note(time.Since(due)) })
}

func (s *sampler) note(late time.Duration) {
	if s.worst = max(s.worst, late); time.Since(s.began) >= round {
		s.adjust(s.worst)
		if s.began, s.worst, s.idle = time.Now(), 0, s.idle+round; s.worked.Swap(false) {
			s.idle = 0
		}
	}
	if s.idle < sampleFor {
		s.next()
		return
	}
	s.resting.Store(0)
	s.sampling.Store(false)
}
