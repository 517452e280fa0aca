package loader

import (
	"errors"

	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

var (
	// errAlone and errLater say why a member leaves its tick before anything is staged.
	errAlone = errors.New("the batch must stage its own rows")
	errLater = errors.New("the batch must wait for the next tick")
)

// settlement is what on_duplicate makes of a batch's rows.
type settlement struct {
	// isLeftOut marks, by position, those that lose to another of the batch or to a stored one.
	isLeftOut map[int]bool
	// heirs has, by position, the provenance of the stored row that one replaces.
	heirs map[int][]codec.Value
	// replaced are those stored rows. skipped are the batch's that stored ones have kept out.
	replaced, skipped []row
	skippedKeys       skips.Keys
}

// settle applies the rules of a draft and its second pass: see worker/correct.go.
func (a *assembly) settle(m *member, id uint64) (s settlement, _ error) {
	if !m.corrects() {
		for _, r := range m.sought() {
			if _, found := a.stored[string(r.key)]; found {
				return s, errAlone
			}
		}
		return s, nil
	}
	s.isLeftOut, s.heirs = m.repeats(), map[int][]codec.Value{}
	want := make([]bool, len(a.codec.Schema.Columns))
	a.codec.WantProvenance(want)
	for i, r := range m.rows {
		payload, found := a.stored[string(r.key)]
		if !found || s.isLeftOut[i] {
			continue
		}
		key, stored := a.wholeKey(r.key), make([]codec.Value, len(want))
		if err := a.codec.DecodeRow(stored, key, payload, want); err != nil {
			return s, err
		}
		switch {
		case a.takers.Of(key, payload) != 0:
			return s, errAlone
		case !m.isJob() && a.isFromJobAfter(stored, id):
			return s, errLater
		case m.replaces() && !a.codec.IsLater(stored, m.ticket):
			s.heirs[i], s.replaced = stored, append(s.replaced, row{r.key, payload})
		default:
			s.isLeftOut[i], s.skipped = true, append(s.skipped, r)
			s.skippedKeys.Add(key, skips.MostBytes)
		}
	}
	return s, nil
}

// isFromJobAfter reports whether a row's job has a higher id than a place that the tick got before that job came.
// The ledger goes by ids to tell which rows an import may have met.
func (a *assembly) isFromJobAfter(stored []codec.Value, id uint64) bool {
	p, _ := a.codec.Schema.Provenance()
	job, isOwn := a.Catalog.Origins().JobOf(schema.Origin(stored[p.Origin].Int))
	return isOwn && job > id
}

// repeats marks the rows that another with the same key wins over: the last if the batch replaces, and else the first.
func (m *member) repeats() map[int]bool {
	winners, losers := make(map[string]int, len(m.rows)), map[int]bool{}
	for i, r := range m.rows {
		switch earlier, found := winners[string(r.key)]; {
		case !found:
			winners[string(r.key)] = i
		case m.replaces():
			winners[string(r.key)], losers[earlier] = i, true
		default:
			losers[i] = true
		}
	}
	return losers
}
