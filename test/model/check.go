package model

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"time"
)

// checker judges the rounds of one game.
type checker struct {
	// starts[i] has some of the states that histories[i] may begin in. They differ only in what no query shows.
	starts    [][]state
	histories [][]*step
	// rest is called now and then during a long search.
	rest func()
}

func newChecker(start state) *checker {
	return &checker{starts: [][]state{{start}}, rest: func() {}}
}

// state is one that the tables may be in now.
func (c *checker) state() state { return c.starts[len(c.histories)][0] }

// add judges one more round. The first order that fits will mostly do for the later rounds too.
// If it does not, then more orders are tried, from ever further back.
func (c *checker) add(history []*step) error {
	last := len(c.histories)
	err := c.addFrom(last, history, anyOrder)
	if err == nil || c.addFrom(last, history, thorough) == nil {
		return nil
	}
	for back := 1; back < 2*last; back *= 2 {
		if c.addFrom(max(0, last-back), history, anyOrder) == nil {
			return nil
		}
	}
	return err
}

// addFrom searches the rounds from first on again, and then the new one.
func (c *checker) addFrom(first int, history []*step, how mode) error {
	starts := slices.Clone(c.starts[:first+1])
	for i := first; i < len(c.histories); i++ {
		ends, _ := c.explain(starts[i], c.histories[i], manyOrders) // those that were found before stay good
		starts = append(starts, append(ends, c.starts[i+1]...))
	}
	ends, err := c.explain(starts[len(c.histories)], history, how)
	if err == nil {
		c.starts, c.histories = append(starts, ends), append(slices.Clip(c.histories), history)
	}
	return err
}

// explain looks for the orders of some steps that explain every answer, and returns the states that they end in.
// Each step takes effect at one moment between its sending and its end. This is a search for linearizations, but for
// two things that keep Porcupine out: a step may read an earlier state than it changes, and may have to wait for another.
func (c *checker) explain(starts []state, steps []*step, how mode) ([]state, error) {
	s := &search{rest: c.rest, steps: steps, mode: how, placed: make([]byte, len(steps)), seen: map[visit]bool{}, ends: map[uint64]state{}}
	for _, start := range starts {
		s.path = []stop{{state: start}}
		s.explore()
	}
	if len(s.ends) == 0 && s.isTired() {
		return nil, fmt.Errorf("%w: so far, %s", errUndecided, s.deadEnd)
	}
	if len(s.ends) == 0 {
		return nil, errors.New(s.deadEnd)
	}
	return slices.Collect(maps.Values(s.ends)), nil
}

type search struct {
	steps  []*step
	mode   mode
	placed []byte
	path   []stop
	seen   map[visit]bool
	ends   map[uint64]state
	// results counts the work done.
	results int
	rest    func()
	// deadEnd describes the longest path that led nowhere.
	deadEnd string
	longest int
}

// stop is a step in an order, with the state after it.
type stop struct {
	index int
	step  *step
	state state
}

// visit is what the rest of a search depends on: the steps that are placed, the state, and snapshots that others may read.
type visit struct {
	placed     string
	now, reads uint64
}

// mode says how far a search goes. To miss an order can only raise a false alarm.
type mode int

const (
	// anyOrder comes back to a state only if some step that is left has a snapshot that it did not have there before.
	anyOrder mode = iota
	// manyOrders goes on after the first.
	manyOrders
	// thorough also comes back for each new combination of snapshots, which may be as many as there are orders.
	thorough
)

func (s *search) hasEnough() bool {
	return len(s.ends) > 0 && s.mode != manyOrders || s.isTired()
}

func (s *search) isTired() bool {
	const mostResults, mostSpareResults = 200_000, 5000
	return s.results > mostResults || s.mode != anyOrder && s.results > mostSpareResults
}

// restEvery results take a few seconds of processor time at most.
const restEvery = 4000

// errUndecided is for a rare round with too many orders, of which those that were tried do not fit.
var errUndecided = errors.New("the checker has given up")

func (s *search) now() state { return s.path[len(s.path)-1].state }

func (s *search) push(index int, after state) {
	s.placed[index] = 1
	s.path = append(s.path, stop{index, s.steps[index], after})
}

func (s *search) backTo(length int) {
	for _, last := range s.path[length:] {
		s.placed[last.index] = 0
	}
	s.path = s.path[:length]
}

func (s *search) explore() {
	if s.hasEnough() {
		return
	}
	defer s.backTo(len(s.path))
	for s.placeObserver() {
	}
	if len(s.path) > len(s.steps) {
		end := withoutScratch(s.now())
		s.ends[end.hash()] = end
		return
	}
	if !s.isNews() {
		return
	}
	length := len(s.path)
	for _, index := range s.ready() {
		if s.steps[index].changesNothing() || s.hasEnough() {
			continue
		}
		afters, _ := s.try(s.steps[index])
		for _, after := range afters {
			s.push(index, after)
			s.explore()
			s.backTo(length)
		}
	}
	if len(s.ends) == 0 && length > s.longest {
		s.longest, s.deadEnd = length, s.describe()
	}
}

func (s *step) changesNothing() bool { return s.observes || s.outcome == refused }

// placeObserver places a step that fits now and changes nothing. No order is lost by that.
func (s *search) placeObserver() bool {
	for _, index := range s.ready() {
		if !s.steps[index].changesNothing() {
			continue
		}
		if afters, _ := s.try(s.steps[index]); len(afters) > 0 {
			s.push(index, s.now())
			return true
		}
	}
	return false
}

// ready returns the steps that were sent before any other that is left had ended.
func (s *search) ready() (indexes []int) {
	var left []int
	for index := range s.steps {
		if s.placed[index] == 0 {
			left = append(left, index)
		}
	}
	if len(left) == 0 {
		return nil
	}
	firstEnd := s.steps[left[0]].ended
	for _, index := range left {
		firstEnd = min(firstEnd, s.steps[index].ended)
	}
	indexes = where(left, func(index int) bool { return s.steps[index].sent < firstEnd })
	slices.SortFunc(indexes, func(i, j int) int { return cmp.Compare(s.steps[i].likelyAt(), s.steps[j].likelyAt()) })
	return indexes
}

// likelyAt guesses when a step took effect, so that the search tries the likeliest order first.
func (s *step) likelyAt() time.Duration {
	if s.outcome == unknown {
		return s.sent
	}
	return s.ended
}

// snapshots returns the states that a step may have read, by a hash of its own tables.
func (s *search) snapshots(reader *step) map[uint64]state {
	states := map[uint64]state{}
	for _, at := range slices.Backward(s.path) {
		var hash uint64
		for _, name := range reader.tables {
			if t := at.state[name]; t != nil {
				hash = maphash.Comparable(hashSeed, [...]uint64{hash, t.hash})
			}
		}
		states[hash] = at.state
		if !reader.readsEarlier || at.step == nil || at.step.ended <= reader.sent {
			break
		}
	}
	return states
}

// isNews notes where the search is, and reports whether going on from there could find anything new.
func (s *search) isNews() bool {
	here := visit{placed: string(s.placed), now: s.now().hash()}
	visits, all := []visit{here}, here
	for index, next := range s.steps {
		if s.placed[index] == 1 || !next.readsEarlier {
			continue
		}
		for hash := range s.snapshots(next) {
			here.reads = maphash.Comparable(hashSeed, [...]uint64{uint64(index), hash})
			visits, all.reads = append(visits, here), all.reads+here.reads
		}
	}
	if s.mode == thorough {
		visits = []visit{all}
	}
	known := len(s.seen)
	for _, v := range visits {
		s.seen[v] = true
	}
	return len(s.seen) > known
}

// isLastChance reports whether only steps with an unknown outcome are left from before one of them had ended.
// That it never took effect need not be tried any earlier.
func (s *search) isLastChance(next *step) bool {
	for index, other := range s.steps {
		if s.placed[index] == 0 && other.outcome != unknown && other.ended < next.ended {
			return false
		}
	}
	return true
}

// try returns the states that may follow if a step comes next, and the reasons why others may not.
func (s *search) try(next *step) (afters []state, objections []string) {
	now := s.now()
	if next.outcome == unknown && s.isLastChance(next) {
		afters = append(afters, now)
	}
	for index, earlier := range s.steps {
		switch {
		case s.placed[index] == 1 || earlier.outcome != done || !earlier.precedes(next):
		case next.outcome != refused && next.waitsFor(earlier, now):
			return afters, []string{fmt.Sprintf("it must wait for #%d, which was sent before it", earlier.number)}
		case next.outcome == refused && duplicateKey.MatchString(next.err.Error()):
			now = next.spared(earlier, now)
		}
	}
	if next.cannotTellLaterRows(s.steps) {
		return []state{s.now()}, nil
	}
	if next.lostItsTable() {
		if slices.ContainsFunc(s.steps, next.mayLoseItsTableTo) {
			return []state{now}, nil
		}
		return nil, []string{"no later statement can have taken its table"}
	}
	if next.cameLate() && slices.ContainsFunc(s.steps, next.mayTakeRowsOf) || next.mayHalve(s.steps) {
		return []state{s.now()}, nil
	}
	for _, read := range s.snapshots(next) {
		m := moment{next, read, now}
		if next.outcome == refused {
			if next.isJustified(m) {
				return []state{s.now()}, nil
			}
			objections = append(objections, "nothing justifies its error")
			continue
		}
		for _, r := range next.effect(m) {
			s.results++
			if s.results%restEvery == 0 {
				s.rest()
			}
			switch {
			case r.wrong != "":
				objections = append(objections, r.wrong)
			case r.state.hasDuplicate():
				objections = append(objections, "it would repeat a unique key")
			case next.answer != "" && next.answer != r.answer:
				objections = append(objections, "its answer would be: "+r.answer)
			default:
				afters = append(afters, r.state)
			}
		}
	}
	return afters, objections
}

func (s *search) describe() string {
	var text strings.Builder
	text.WriteString("no order of the statements explains the answers. The longest that fits has the changes")
	for _, at := range s.path[1:] {
		if !at.step.changesNothing() {
			fmt.Fprintf(&text, " #%d", at.step.number)
		}
	}
	text.WriteString(", and then none of these can follow:\n")
	for _, index := range s.ready() {
		_, objections := s.try(s.steps[index])
		slices.Sort(objections)
		if len(objections) > 0 {
			fmt.Fprintf(&text, "  %v\n      %s\n", s.steps[index], strings.Join(slices.Compact(objections), "\n      "))
		}
	}
	return text.String()
}
