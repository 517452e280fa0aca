package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"
)

// statement is one piece of work on a timetable. It counts the refusals after which it was sent again.
type statement func(context.Context) (refusals int, err error)

// timetable starts statements at a fixed rate, whether or not earlier ones have ended. It times each
// from when it was due, so a stall shows in every statement that it holds up, and not just in one.
type timetable struct {
	began   time.Time
	done    chan struct{}
	running sync.WaitGroup
}

func newTimetable() *timetable { return &timetable{began: time.Now(), done: make(chan struct{})} }

// add runs so many statements a second, until stop or until next gives nil. One goroutine calls next.
func (t *timetable) add(ctx context.Context, perSecond float64, next func() statement) *samples {
	into := new(samples)
	t.running.Go(func() {
		for sent := 0.0; perSecond > 0; sent++ {
			due := time.Duration(sent / perSecond * float64(time.Second))
			select {
			case <-t.done:
				return
			case <-time.After(due - t.elapsed()):
			}
			send := next()
			if send == nil {
				return
			}
			t.running.Go(func() {
				refusals, err := send(ctx)
				into.add(sample{due, t.elapsed() - due, refusals, err})
			})
		}
	})
	return into
}

func (t *timetable) elapsed() time.Duration { return time.Since(t.began) }

// stop waits for the statements that are under way.
func (t *timetable) stop() {
	close(t.done)
	t.running.Wait()
}

// Percentiles are in milliseconds, and include the statements that failed and the pauses after refusals.
type Percentiles struct {
	Count      int     `json:"count"`
	Errors     int     `json:"errors"`
	Refusals   int     `json:"refusals"`
	FirstError string  `json:"first_error,omitempty"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	Max        float64 `json:"max_ms"`
	// Worst is the slowest statement that was due in each half second.
	Worst []int64 `json:"worst_ms_by_half_second"`
}

type sample struct {
	due, took time.Duration
	refusals  int
	err       error
}

type samples struct {
	mu  sync.Mutex
	all []sample
}

func (s *samples) add(one sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = append(s.all, one)
}

// wrongAnswer returns the first, if there was one.
func (s *samples) wrongAnswer() error {
	for _, one := range s.all {
		if errors.Is(one.err, errWrongAnswer) {
			return one.err
		}
	}
	return nil
}

// period is a part of a timetable, without its end.
type period struct{ from, to time.Duration }

var always = period{0, math.MaxInt64}

// summary describes the statements that were due in a period.
func (s *samples) summary(in period) (p Percentiles) {
	var times []time.Duration
	for _, one := range s.all {
		if one.due < in.from || one.due >= in.to {
			continue
		}
		times = append(times, one.took)
		half := int(2 * (one.due - in.from).Seconds())
		p.Worst = append(p.Worst, make([]int64, max(half+1-len(p.Worst), 0))...)
		p.Worst[half] = max(p.Worst[half], one.took.Milliseconds())
		p.Refusals += one.refusals
		if one.err != nil {
			p.Errors++
			p.FirstError = cmp.Or(p.FirstError, one.err.Error())
		}
	}
	p.Count = len(times)
	if p.Count > 0 {
		slices.Sort(times)
		at := func(percent int) float64 { return round(times[(p.Count*percent+99)/100-1].Seconds() * 1000) }
		p.P50, p.P99, p.Max = at(50), at(99), at(100)
	}
	return p
}
