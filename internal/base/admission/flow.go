package admission

import "time"

// A flow goes back over so many slots.
const slots, slotTime = 8, 250 * time.Millisecond

// counts are of work that has had to wait: how much came, got its turn, and lost its client.
type counts struct{ came, served, abandoned int }

// flow is what has lately passed through a line.
type flow struct {
	slots [slots]counts
	// newest is the slot that began at began.
	newest int
	began  time.Time
}

// at returns the counts to add to.
func (f *flow) at(now time.Time) *counts {
	if now.Sub(f.began) >= slots*slotTime {
		*f = flow{began: now}
	}
	for now.Sub(f.began) >= slotTime {
		f.newest, f.began = (f.newest+1)%slots, f.began.Add(slotTime)
		f.slots[f.newest] = counts{}
	}
	return &f.slots[f.newest]
}

func (f *flow) sum(now time.Time) (all counts) {
	f.at(now)
	for _, c := range f.slots {
		all = counts{all.came + c.came, all.served + c.served, all.abandoned + c.abandoned}
	}
	return all
}

func (f *flow) servedPerSecond(now time.Time) float64 {
	return float64(f.sum(now).served) / ((slots-1)*slotTime + now.Sub(f.began)).Seconds()
}
