package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
)

// scheduler runs actors as coroutines, one at a time, in the order of a made-up clock.
type scheduler struct {
	rand   *rand.Rand
	now    int
	actors []*actor
	born   int
	trace  []step
	// failure is the first broken rule. It ends the schedule.
	failure error
}

type step struct {
	at    int
	actor int
	what  string
}

// actor is one thread of a client or a node. Others run only while it sleeps.
type actor struct {
	*world
	id     int
	wake   int
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// mortal actors may be killed at any step.
	mortal bool
	// author is whom its writes to the catalog are charged to.
	author *author
}

// killed unwinds an actor.
type killed struct{}

const never = math.MaxInt

func (w *world) spawn(run func(*actor)) *actor {
	w.born++
	a := &actor{world: w, id: w.born, wake: w.now, author: new(author)}
	a.resume, a.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != (killed{}) && w.failure == nil {
				w.failure = fmt.Errorf("panic: %v\n%s", r, debug.Stack())
			}
		}()
		a.yield = yield
		run(a)
	})
	w.actors = append(w.actors, a)
	return a
}

// run returns once every actor has ended or a rule is broken.
func (s *scheduler) run(deadline int) {
	for len(s.actors) > 0 && s.failure == nil {
		next := slices.MinFunc(s.actors, func(a, b *actor) int { return cmp.Compare(a.wake, b.wake) })
		if s.now = next.wake; s.now > deadline {
			s.failure = errors.New("liveness: work is still going on, long after the faults stopped")
		} else if _, alive := next.resume(); !alive {
			s.actors = slices.DeleteFunc(s.actors, func(a *actor) bool { return a == next })
		}
	}
	for _, a := range s.actors {
		a.stop()
	}
}

func (a *actor) sleep(ticks int) { a.sleepUntil(a.now + ticks) }

func (a *actor) sleepUntil(wake int) {
	if a.wake = wake; !a.yield(struct{}{}) {
		panic(killed{})
	}
}

func (a *actor) note(what string) { a.trace = append(a.trace, step{a.now, a.id, what}) }

func (a *actor) fail(format string, args ...any) {
	if a.failure == nil {
		a.failure = fmt.Errorf(format, args...)
	}
	panic(killed{})
}

func (a *actor) must(err error) {
	if err != nil {
		a.fail("unexpected error: %w", err)
	}
}

// parallel runs n children, and returns the first error once all have ended. They share the parent's fate.
func (a *actor) parallel(n int, run func(child *actor, i int) error) (first error) {
	running, returned := n, 0
	for i := range n {
		child := a.spawn(func(child *actor) {
			defer func() {
				if running--; running == 0 {
					a.wake = a.now
				}
			}()
			err := run(child, i)
			first, returned = cmp.Or(first, err), returned+1
		})
		child.mortal, child.author = a.mortal, a.author
	}
	if n > 0 {
		a.sleepUntil(never)
	}
	if returned < n {
		panic(killed{})
	}
	return first
}

func (s *scheduler) chance(p float64) bool { return s.rand.Float64() < p }

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }
