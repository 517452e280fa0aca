package meta

import (
	"context"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
)

const (
	// saveMomentsEvery is seldom, since each write is a revision that every node must sync before its next commit.
	saveMomentsEvery = time.Second
	// A term that was busy and saved nothing more has confirmed nothing later than lostMoments after that.
	lostMoments = 10 * saveMomentsEvery
	// Beyond a burst, one moment is kept for each momentCost. That is about 60 MB for a day of steady commits.
	momentCost, momentBurst = 10 * time.Millisecond, 100_000
	// mostSkew is how far a node's clock may be ahead, for a time to be waited for and not refused.
	mostSkew = time.Second
)

// moments notes the time of each commit and each change of a table, so that AS OF can find its timestamp.
// It saves them in the background. A commit waits for that only if a successor would not know that it may have been made.
type moments struct {
	mu sync.Mutex
	// list begins with the last moment that was saved, or else with the term's first.
	list []past.Moment
	// paidUntil is when the moments so far would have come at their steady rate.
	paidUntil int64
	// sealed keeps the newest moment from being moved, once somebody may have read it.
	sealed bool
	// busy is set by a commit or a change, until the next save.
	busy bool
	// wake has the first moment after a quiet time saved at once.
	wake chan struct{}
	// changedAt is the time of the last commit or change. Up to coveredUntil, the catalog has the times of all, or says
	// that some may be lost.
	changedAt, coveredUntil int64
	// nextSave, unless nil, is closed when that rises.
	nextSave chan struct{}
}

// awaitCovered returns once the commits and changes so far may be confirmed, or the term has ended.
func (m *moments) awaitCovered(term context.Context) error {
	m.mu.Lock()
	for needed := m.changedAt; m.coveredUntil < needed; m.mu.Lock() {
		if m.nextSave == nil {
			m.nextSave = make(chan struct{})
		}
		saved := m.nextSave
		m.mu.Unlock()
		select {
		case <-saved:
		case <-term.Done():
			return errNotElected
		}
	}
	m.mu.Unlock()
	return nil
}

// note records that a timestamp sees all that has happened by now. It returns that time.
func (m *moments) note(at mvcc.Timestamp, changes bool) time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	next := past.Moment{Time: now.UnixMicro(), At: at}
	if n := len(m.list); n > 0 {
		last := m.list[n-1]
		if at <= last.At {
			return now
		}
		next.Time = max(next.Time, last.Time+1)
		if changes && n > 1 && !m.sealed && m.paidUntil > next.Time {
			m.merge(next)
			return now
		}
	}
	cost := momentCost.Microseconds()
	m.paidUntil = max(m.paidUntil, next.Time-momentBurst*cost) + cost
	m.list, m.sealed = append(m.list, next), !changes
	if changes {
		m.busy, m.changedAt = true, next.Time
	}
	select {
	case m.wakeLocked() <- struct{}{}:
	default:
	}
	return now
}

// merge puts a moment in place of the newest. The times between the two can no longer be read: see past.Moments.Gap.
func (m *moments) merge(next past.Moment) {
	m.busy, m.changedAt = true, next.Time
	n := len(m.list)
	if n > 2 && m.list[n-2].At == m.list[n-3].At {
		m.list[n-1] = next
		return
	}
	m.list[n-1].At = m.list[n-2].At
	m.list, m.paidUntil = append(m.list, next), m.paidUntil+momentCost.Microseconds()
}

func (m *moments) wakeLocked() chan struct{} {
	if m.wake == nil {
		m.wake = make(chan struct{}, 1)
	}
	return m.wake
}

// unsaved returns the moments in memory, and with take also ends the busy time that they cover.
func (m *moments) unsaved(take bool) (record past.Moments, woken <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	record = past.Moments{List: slices.Clone(m.list), Busy: m.busy}
	record.Through = max(time.Now().UnixMicro(), m.list[len(m.list)-1].Time)
	m.sealed, m.busy = true, m.busy && !take
	if take && !record.Busy { // it is about to say that nothing follows
		m.coveredUntil = min(m.coveredUntil, m.changedAt)
	}
	return record, m.wakeLocked()
}

// saved leaves the last moment of a record in memory, as the first of the next.
func (m *moments) saved(record past.Moments) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.coveredUntil = m.list[len(record.List)-1].Time; record.Busy {
		m.coveredUntil = record.Through + lostMoments.Microseconds()
	}
	if m.nextSave != nil {
		close(m.nextSave)
		m.nextSave = nil
	}
	m.list = slices.Clone(m.list[len(record.List)-1:])
	m.list[0].Time = record.Through
	for i := 1; i < len(m.list); i++ { // the clock may have been set back
		m.list[i].Time = max(m.list[i].Time, m.list[i-1].Time+1)
	}
}

// saveMoments runs for the whole term. A record that is Busy is always followed by another, so a successor knows
// whether some moments may have been lost.
func (t *term) saveMoments() {
	for first := true; t.ctx.Err() == nil; {
		record, woken := t.oracle.moments.unsaved(true)
		err := t.addMoments(t.ctx, record, first)
		if err == nil {
			t.oracle.moments.saved(record)
			first = false
		}
		if record.Busy || err != nil {
			wait.Sleep(t.ctx, saveMomentsEvery)
			continue
		}
		select {
		case <-woken:
		case <-t.ctx.Done():
		}
	}
}

func (t *term) addMoments(ctx context.Context, record past.Moments, first bool) error {
	elected := t.oracle.elected.Load()
	_, err := kv.Update(ctx, t.store, func(tx *kv.Tx) error {
		if tx.WrittenAt(electedKey) != elected {
			return errNotElected
		}
		if first {
			record.List[0].Time = termBegan(past.MomentsBy(tx, record.List[0].Time-1), record.List[0].Time)
		}
		past.AddMoments(tx, record)
		return nil
	})
	return err
}

// termBegan moves the start of a term back to when the last must have ended. Nothing was committed in between.
func termBegan(previous past.Moments, elected int64) int64 {
	if !previous.Busy {
		return elected
	}
	return min(elected, previous.Through+lostMoments.Microseconds())
}

func (t *term) momentAt(ctx context.Context, micros int64) (metarpc.Moment, error) {
	ahead := time.Until(time.UnixMicro(micros))
	if ahead > mostSkew {
		return metarpc.Moment{Future: true}, nil
	}
	wait.Sleep(ctx, ahead)
	// The oracle proves that no successor has given out timestamps by then.
	if _, err := t.timestamps(ctx, metarpc.StampRequest{}); err != nil {
		return metarpc.Moment{}, err
	}
	recent, _ := t.oracle.moments.unsaved(false)
	if recent.At(micros) != 0 {
		return momentIn(recent, micros), nil
	}
	return result(t, func(tx *kv.Tx) metarpc.Moment {
		record := past.MomentsBy(tx, micros)
		if !record.Busy || micros <= record.Through {
			return momentIn(record, micros)
		}
		return metarpc.Moment{UnknownAfter: record.Through, UnknownUntil: termBegan(record, recent.List[0].Time)}
	})
}

func (t *term) latestMoment(ctx context.Context, _ struct{}) (past.Moment, error) {
	if _, err := t.timestamps(ctx, metarpc.StampRequest{}); err != nil {
		return past.Moment{}, err
	}
	recent, _ := t.oracle.moments.unsaved(false)
	latest := recent.List[len(recent.List)-1]
	latest.Time = max(latest.Time, recent.Through-1) // the next may yet come within this microsecond
	return latest, nil
}

func (t *term) firstSeeing(ctx context.Context, from past.Moment) (int64, error) {
	if _, err := t.timestamps(ctx, metarpc.StampRequest{}); err != nil {
		return 0, err
	}
	recent, _ := t.oracle.moments.unsaved(false)
	return result(t, func(tx *kv.Tx) int64 { return past.FirstSeeing(tx, recent, from.At, from.Time) })
}

func (t *term) timeEnds(ctx context.Context, ends []fence.End) ([]int64, error) {
	// This gives every change so far its moment.
	if _, err := t.timestamps(ctx, metarpc.StampRequest{}); err != nil {
		return nil, err
	}
	recent, _ := t.oracle.moments.unsaved(false)
	return result(t, func(tx *kv.Tx) []int64 {
		times := make([]int64, len(ends))
		for i, end := range ends {
			times[i] = end.Finished
			if at := end.SeenFrom(tx); at != 0 {
				times[i] = past.FirstSeeing(tx, recent, at, end.Finished)
			}
		}
		return times
	})
}

func momentIn(record past.Moments, micros int64) metarpc.Moment {
	if after, until := record.Gap(micros); until != 0 {
		return metarpc.Moment{UnknownAfter: after, UnknownUntil: until}
	}
	return metarpc.Moment{At: record.At(micros)}
}
