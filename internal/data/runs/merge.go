package runs

import (
	"context"
	"errors"
	"math"
)

// mergeAll merges the oldest runs into new ones until one merge can open all
// that are left. A merge has every one of its inputs open from its first entry
// on: a run that is opened later may hold keys below those already emitted.
func (s *Sorter) mergeAll(ctx context.Context, emit emitFunc) error {
	for {
		fanIn := s.fanIn()
		if fanIn >= len(s.runs) {
			for _, r := range s.runs {
				s.reading += int64(r.largest)
			}
			return merge(s.runs, len(s.shared), emit)
		}
		// Rewrite no more than it takes for the last merge to be a full one.
		inputs := s.runs[:min(fanIn, len(s.runs)-fanIn+1)]
		err := s.writeRun(ctx, func(emit emitFunc) error { return merge(inputs, len(s.shared), emit) })
		s.runs = s.runs[len(inputs):]
		if err = errors.Join(err, removeRuns(inputs)); err != nil {
			return err
		}
	}
}

// fanIn is how many of the oldest runs one merge may open now. It leaves half
// of the budget to whatever takes the sorted entries.
func (s *Sorter) fanIn() int {
	memory, limit := s.config.Memory()/2, min(s.config.MaxOpen(), len(s.runs))
	n := 0
	for ; n < limit && int64(s.runs[n].largest) <= memory; n++ {
		memory -= int64(s.runs[n].largest)
	}
	return max(n, 2)
}

// contestant is a reader in a tournament, with a word of its key to spare most
// matches a look at the key itself.
type contestant struct {
	word   uint64
	reader int
}

// exhausted is above every word of a key, whose low byte is small.
const exhausted = math.MaxUint64

// merge emits the entries of runs whose keys share their first depth bytes.
func merge(runs []run, depth int, emit emitFunc) error {
	t := tournament{depth: depth, losers: make([]contestant, len(runs))}
	for _, r := range runs {
		reader, err := r.open()
		if err != nil {
			return err
		}
		defer reader.close()
		t.readers = append(t.readers, reader)
	}
	for winner := t.play(1); winner.word != exhausted; winner = t.replay(winner.reader) {
		reader := t.readers[winner.reader]
		if err := emit(reader.key, reader.value); err != nil {
			return err
		}
		if err := reader.next(); err != nil {
			return err
		}
	}
	return nil
}

// tournament is a tree of losers. Node n has the children 2n and 2n+1, and
// reader i is the leaf len(readers)+i.
type tournament struct {
	readers []*runReader
	losers  []contestant
	depth   int
}

func (t *tournament) enter(reader int) contestant {
	if key := t.readers[reader].key; key != nil {
		return contestant{wordAt(key, t.depth), reader}
	}
	return contestant{exhausted, reader}
}

func (t *tournament) beats(a, b contestant) bool {
	if a.word != b.word {
		return a.word < b.word
	}
	x, y := t.readers[a.reader], t.readers[b.reader]
	return compareEntries(x.key, x.value, y.key, y.value) < 0
}

// play fills the tree below node and returns its winner.
func (t *tournament) play(node int) contestant {
	if node >= len(t.readers) {
		return t.enter(node - len(t.readers))
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if t.beats(loser, winner) {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

// replay returns the new winner after the last one's reader has moved on.
func (t *tournament) replay(reader int) contestant {
	winner := t.enter(reader)
	for node := (len(t.readers) + reader) / 2; node > 0; node /= 2 {
		if t.beats(t.losers[node], winner) {
			winner, t.losers[node] = t.losers[node], winner
		}
	}
	return winner
}
