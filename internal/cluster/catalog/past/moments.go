package past

import (
	"sort"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
)

const momentsPrefix = "moments/" // + the first time, inverted

// Moment says that a timestamp sees all that had been committed or published by a time, in Unix microseconds.
type Moment struct {
	_    struct{} `cbor:",toarray"`
	Time int64
	At   mvcc.Timestamp
}

// Moments is what the elected meta has seen from the first one's time Through a later one. Each holds until the next.
type Moments struct {
	List    []Moment
	Through int64
	// Busy says that more may have followed before the next record was due. If none comes, those are not known.
	Busy bool `cbor:",omitempty"`
}

// AddMoments stores a record. Each moment is stored as its distance from the last, which takes a few bytes.
func AddMoments(tx *kv.Tx, m Moments) {
	key, steps := momentsPrefix+kv.Inverted(m.List[0].Time), make([]Moment, len(m.List))
	var last Moment
	for i, moment := range m.List {
		steps[i], last = Moment{Time: moment.Time - last.Time, At: moment.At - last.At}, moment
	}
	m.List = steps
	tx.Put(key, m)
}

func decodeMoments(tx *kv.Tx, entry kv.Entry) (m Moments) {
	tx.Decode(entry, &m)
	for i := 1; i < len(m.List); i++ {
		m.List[i].Time, m.List[i].At = m.List[i].Time+m.List[i-1].Time, m.List[i].At+m.List[i-1].At
	}
	return m
}

// MomentsBy returns the last record that had begun by a time. Its List is empty if there is none.
func MomentsBy(tx *kv.Tx, micros int64) Moments {
	entry, found := tx.Seek(momentsPrefix, kv.Inverted(max(micros, 0)))
	if !found {
		return Moments{}
	}
	return decodeMoments(tx, entry)
}

// At returns the timestamp that goes with a time, or 0 if that is before the first.
func (m Moments) At(micros int64) mvcc.Timestamp {
	n := m.countBy(micros)
	if n == 0 {
		return 0
	}
	return m.List[n-1].At
}

func (m Moments) countBy(micros int64) int {
	return sort.Search(len(m.List), func(i int) bool { return m.List[i].Time > micros })
}

// Gap returns the nearest times that can be read, if a time lies among commits whose own times were not kept, and
// otherwise zeros. A moment that repeats the timestamp before it begins such a gap.
func (m Moments) Gap(micros int64) (after, until int64) {
	n := m.countBy(micros)
	if n < 2 || n == len(m.List) || m.List[n-1].At != m.List[n-2].At {
		return 0, 0
	}
	return m.List[n-1].Time - 1, m.List[n].Time
}

// ExpiredMoments lists the records that lie wholly before the tables' safe point.
func ExpiredMoments(tx *kv.Tx) (expired []kv.Entry) {
	safe, covered := ReadSafePoints(tx).Highest(), false
	for _, entry := range tx.Peek(momentsPrefix) { // newest first
		if covered {
			expired = append(expired, entry)
		} else if m := decodeMoments(tx, entry); len(m.List) > 0 {
			covered = m.List[0].At <= safe
		}
	}
	return expired
}

// earliestKept is the first timestamp at which every table can be read.
func earliestKept(tx *kv.Tx) mvcc.Timestamp {
	return max(ReadSafePoints(tx).Highest(), mvcc.At(CutAt(tx), 0))
}

// EarliestTime returns a time from which on every table can be read. It is a tick's, so it may be some seconds late.
func EarliestTime(tx *kv.Tx, now time.Time) time.Time {
	earliest := earliestKept(tx)
	for _, tick := range ReadClock(tx) {
		if mvcc.At(tick.Revision, 0) >= earliest {
			return time.UnixMilli(tick.Time + 1) // its time was rounded down
		}
	}
	return now
}

// View returns a view of just the table that had a name at a timestamp, if one had. Its Losses are the present
// ones. It is TooOld if the timestamp is before the EarliestTime.
func View(tx *kv.Tx, name order.Name, at mvcc.Timestamp) (*tables.View, error) {
	if at < earliestKept(tx) {
		return nil, fault.New(fault.TooOld, "that time is no longer kept")
	}
	t, err := TableNamedAt(tx, name, at)
	if err != nil {
		return nil, err
	}
	return tables.ViewOf(t, evidence.ReadLosses(tx)), nil
}

// FirstSeeing returns the first time, from a given one on, whose timestamp is at least at. Recent are the moments that
// may not have been saved yet, the last of which must be late enough.
func FirstSeeing(tx *kv.Tx, recent Moments, at mvcc.Timestamp, from int64) int64 {
	recordBy := func(micros int64) Moments {
		if recent.At(micros) != 0 {
			return recent
		}
		return MomentsBy(tx, micros)
	}
	// Records can be sought only backwards, so this overshoots first.
	last, until := recent.List[len(recent.List)-1].Time, from
	for step := int64(100_000); until < last && recordBy(until).At(until) < at; step *= 2 {
		until += step
	}
	for {
		record, before := recordBy(until-1), until
		for n := record.countBy(until - 1); n > 0 && record.List[n-1].At >= at; n-- {
			until = record.List[n-1].Time
		}
		if until <= from || until == before {
			return max(until, from)
		}
	}
}
