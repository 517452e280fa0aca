package meta

import (
	"context"
	"math"
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
)

const (
	// The oracle skips one timestamp for each spareEvery, up to mostSpares at a time, and no more often than gapsApart.
	// So there are enough for some hundred imports that arrive together.
	spareEvery, gapsApart, mostSpares = time.Millisecond / 16, 5 * time.Millisecond, 1 << 16
	// gapsKept last for over five minutes.
	gapsKept = 1 << 16
	// farthestSpare is how much later a statement may count, if others have taken the spares of its own time.
	farthestSpare = 20 * time.Millisecond
)

// spares are timestamps that the oracle has skipped as time passed. A statement that was held up gets the one of its arrival.
type spares struct {
	mu    sync.Mutex
	clock uint64
	began time.Time
	// gaps are oldest first. Nothing is known of the time before the first.
	gaps []gap
	// idleFrom is the earliest time before the election that has spares. It is lowered only under presuming.
	idleFrom  time.Duration
	presuming wait.Mutex
}

// gap has the spares for the time since the one before it, over which they are spread evenly.
type gap struct {
	end time.Duration
	// last is the spare for its end.
	last  mvcc.Timestamp
	count int
	taken map[int]bool
}

// open comes before the first timestamp. The statements that have waited for the election may get spares too,
// at most back to when an earlier term is last known to have been at work.
func (s *spares) open(worked, now time.Time) {
	s.clock, s.began, s.gaps = rand.Uint64()|1, now, []gap{{end: min(worked.Sub(now), 0).Truncate(spareEvery)}}
}

// lastWork goes by other members' clocks. It misses a batch that has its number, but no record yet: see presumeIdle.
func (t *term) lastWork() (last time.Time) {
	begin := func(tx *kv.Tx) error {
		fence.BeginTerm(tx, t.oracle.elected.Load())
		return nil
	}
	if compat.Active() < 8 || t.update(begin) != nil {
		return time.Now()
	}
	err := t.update(func(tx *kv.Tx) error {
		saved := past.MomentsBy(tx, math.MaxInt64)
		if last = fence.LastAccepted(tx, saved.At(saved.Through).Revision()); last.UnixMicro() < saved.Through {
			last = time.UnixMicro(saved.Through)
		}
		return nil
	})
	if err != nil {
		return time.Now()
	}
	return last
}

// skip takes the last timestamp that is in use, and returns the one after which the oracle goes on.
func (s *spares) skip(last mvcc.Timestamp, now time.Time) mvcc.Timestamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gaps == nil {
		return last
	}
	end := now.Sub(s.began).Truncate(spareEvery)
	passed := end - s.gaps[len(s.gaps)-1].end
	if passed < gapsApart {
		return last
	}
	count := int(min(passed/spareEvery, mostSpares))
	last += mvcc.Timestamp(count)
	s.gaps = append(s.gaps[max(0, len(s.gaps)-gapsKept):], gap{end: end, last: last, count: count})
	return last
}

// take is 0 if the time is not known, or has no spare left.
func (s *spares) take(a metarpc.Arrival) mvcc.Timestamp {
	for at := a.At; at <= a.At+farthestSpare; at += spareEvery {
		i := sort.Search(len(s.gaps), func(i int) bool { return s.gaps[i].end >= at })
		if i == 0 || i == len(s.gaps) || at < 0 && !a.Prompt || at < s.idleFrom {
			return 0
		}
		g := &s.gaps[i]
		if !a.Unique {
			return g.last
		}
		apart := (g.end - s.gaps[i-1].end) / time.Duration(g.count)
		if back := int((g.end - at) / apart); back < g.count && !g.taken[back] {
			if g.taken == nil {
				g.taken = map[int]bool{}
			}
			g.taken[back] = true
			return g.last - mvcc.Timestamp(back)
		}
	}
	return 0
}

func (s *spares) answer(asked metarpc.Arrivals, now time.Time) metarpc.Backdated {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := metarpc.Backdated{Clock: s.clock, Now: now.Sub(s.began), Stamps: make([]mvcc.Timestamp, len(asked.List))}
	for i := 0; i < len(asked.List) && asked.Clock == s.clock; i++ {
		answer.Stamps[i] = s.take(asked.List[i])
	}
	return answer
}

func (t *term) backdate(ctx context.Context, asked metarpc.Arrivals) (metarpc.Backdated, error) {
	// This proves that no successor has given out timestamps, and leaves spares for the time up to now.
	if _, err := t.timestamps(ctx, metarpc.StampRequest{}); err != nil {
		return metarpc.Backdated{}, err
	}
	if err := t.presumeIdle(asked); err != nil {
		return metarpc.Backdated{}, err
	}
	return t.oracle.spares.answer(asked, time.Now()), nil
}

// presumeIdle has the catalog note the arrivals from before the election that are to get spares.
func (t *term) presumeIdle(asked metarpc.Arrivals) error {
	s := &t.oracle.spares
	if len(s.beforeIdle(asked)) == 0 {
		return nil
	}
	s.presuming.Lock()
	defer s.presuming.Unlock()
	sent := s.beforeIdle(asked)
	if len(sent) == 0 {
		return nil
	}
	from, err := result(t, func(tx *kv.Tx) time.Time { return fence.PresumeIdle(tx, t.oracle.elected.Load(), sent) })
	if err == nil && !from.IsZero() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.idleFrom = min(s.idleFrom, from.Sub(s.began))
	}
	return err
}

// beforeIdle returns the times of the arrivals that lack spares only because of idleFrom.
func (s *spares) beforeIdle(asked metarpc.Arrivals) (sent []time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range asked.List {
		if asked.Clock == s.clock && a.Prompt && s.gaps[0].end < a.At && a.At < s.idleFrom {
			sent = append(sent, s.began.Add(a.At).Round(0))
		}
	}
	return sent
}
