package schema

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/mvcc"
)

// Origin says which import or INSERT made a row. Together with the row's first key it tells the row from all others.
//
//	1 to 2^54      the rows that a table had before cluster version 7
//	up to 2^61     an OriginSpace + job id × 2^21 + the number of a file, or 0 for the whole job
//	from 2^61      2^61 + an OriginSpace + the timestamp of a transaction that lists the rows
//	from 2^62      2^62 + the same, for one that gets them from a query
//	from 3 × 2^61  3 × 2^61 + the same, if that query hands on rows of their own table
type Origin int64

const (
	lastOldOrigin Origin = 1 << 54
	firstInsert   Origin = 1 << 61
	firstQuery    Origin = 1 << 62
	firstRepeat   Origin = 3 << 61

	// reach is how far from a space an origin may lie, before it is taken for another cluster's.
	reach = 1 << 55
	// jobsAhead is how many later jobs Until leaves out. Another cluster's origins are the likelier to lie among theirs, the more they are.
	jobsAhead = 1 << 26

	fileBits = 21
	// MaxOriginFiles is the highest number of a job's file.
	MaxOriginFiles = 1<<fileBits - 1
)

// OriginSpace is where the origins of one cluster begin. A restore mixes those of several, so each has a random one.
type OriginSpace int64

// OriginSpaceOf returns that of the cluster with an id. It leaves room for 2^38 jobs.
func OriginSpaceOf(cluster string) OriginSpace {
	return OriginSpace(2*lastOldOrigin) + OriginSpace(xxh3.HashString(cluster)>>4&^MaxOriginFiles)
}

// Import returns the origin of a job's rows whose primary keys are in its input.
func (s OriginSpace) Import(job uint64) Origin { return Origin(s) + Origin(job<<fileBits) }

// JobOf returns the import that made an origin, if that is one of this cluster's.
func (s OriginSpace) JobOf(o Origin) (job uint64, isOwn bool) {
	return uint64(o-Origin(s)) >> fileBits, Origin(s) <= o && o < Origin(s)+reach
}

// Insert returns the origin of the rows that a transaction inserts by VALUES or LOAD DATA.
func (s OriginSpace) Insert(at mvcc.Timestamp) Origin { return firstInsert + Origin(s) + Origin(at) }

// DumpSpan is how long the restore of one dump is taken to last.
const DumpSpan = 24 * time.Hour

// Dumped returns the origin of the rows that a dump gives a table which it has created. No transaction is that old.
func (s OriginSpace) Dumped(t *Table) Origin {
	return s.Insert(mvcc.Timestamp(t.FirstID()) % mvcc.MaxCounter)
}

// Query returns the origin of the rows that it inserts from a query. One that reads their own table may repeat any row there.
func (s OriginSpace) Query(at mvcc.Timestamp, repeats bool) Origin {
	if repeats {
		return firstRepeat + Origin(s) + Origin(at)
	}
	return firstQuery + Origin(s) + Origin(at)
}

// QueriesSince returns the origins of queries, but for those of this cluster that are older than a timestamp.
func (s OriginSpace) QueriesSince(at mvcc.Timestamp) OriginSet {
	return Origins(append(s.RepeatsSince(at), OriginRange{firstQuery, s.Query(0, false) - 1}, OriginRange{s.Query(at, false), firstRepeat - 1})...)
}

// RepeatsSince is QueriesSince for those that have read their own tables.
func (s OriginSpace) RepeatsSince(at mvcc.Timestamp) OriginSet {
	return Origins(OriginRange{firstRepeat, s.Query(0, true) - 1}, OriginRange{s.Query(at, true), math.MaxInt64})
}

// Until returns all origins but those of this cluster's jobs after one, and of its transactions after a timestamp.
func (s OriginSpace) Until(job uint64, at mvcc.Timestamp) OriginSet {
	return Origins(
		OriginRange{1, s.Import(job).WithFiles().Last}, OriginRange{s.Import(job + jobsAhead), s.Insert(at)},
		OriginRange{s.Insert(reach), s.Query(at, false)}, OriginRange{s.Query(reach, false), s.Query(at, true)},
		OriginRange{s.Query(reach, true), math.MaxInt64},
	)
}

// Inserted has the origins of all rows that no import has made.
func Inserted() OriginRange { return OriginRange{firstInsert, math.MaxInt64} }

// OldOrigin is that of the rows which are older than the table's provenance. A copy may mix those of several tables.
// It is 0 for a table that was created with its provenance.
func (t *Table) OldOrigin() Origin {
	if _, ok := t.Provenance(); ok {
		return t.OldRows
	}
	return Origin(t.Identity())
}

// File returns the origin of the rows of one of an import's files, counted from 1, whose keys are generated.
func (o Origin) File(number uint32) Origin { return o + Origin(number) }

// WithFiles returns an import's own origin and those of its files.
func (o Origin) WithFiles() OriginRange { return OriginRange{o, o.File(MaxOriginFiles)} }

// IsInserted reports whether an INSERT of any kind made the rows.
func (o Origin) IsInserted() bool { return o >= firstInsert }

// IsOld reports whether it is some table's OldOrigin.
func (o Origin) IsOld() bool { return o <= lastOldOrigin }

// OriginRange includes both its ends. The zero OriginRange has no row's origin.
type OriginRange struct{ First, Last Origin }

// Union returns the least range that covers both.
func (r OriginRange) Union(other OriginRange) OriginRange {
	if r == (OriginRange{}) || other == (OriginRange{}) {
		return cmp.Or(r, other)
	}
	return OriginRange{min(r.First, other.First), max(r.Last, other.Last)}
}

// OriginSet is ranges that ascend and do not touch.
type OriginSet []OriginRange

// Origins returns the set of any ranges.
func Origins(ranges ...OriginRange) (set OriginSet) {
	byFirst := func(a, b OriginRange) int { return cmp.Compare(a.First, b.First) }
	for _, r := range slices.SortedFunc(slices.Values(ranges), byFirst) {
		if last := len(set) - 1; last >= 0 && r.First-1 <= set[last].Last {
			set[last].Last = max(set[last].Last, r.Last)
		} else if r != (OriginRange{}) {
			set = append(set, r)
		}
	}
	return set
}

// Has reports whether an origin is in the set.
func (s OriginSet) Has(o Origin) bool {
	i, _ := slices.BinarySearchFunc(s, o, func(r OriginRange, o Origin) int { return cmp.Compare(r.Last, o) })
	return i < len(s) && s[i].First <= o
}

// Within returns the part of the set that lies in a range.
func (s OriginSet) Within(bounds OriginRange) (part OriginSet) {
	for _, r := range s {
		if r = (OriginRange{max(r.First, bounds.First), min(r.Last, bounds.Last)}); r.First <= r.Last {
			part = append(part, r)
		}
	}
	return part
}

// Overlaps reports whether some origin is in both sets. It takes a step for each range of the first.
func (s OriginSet) Overlaps(other OriginSet) bool {
	return slices.ContainsFunc(s, func(r OriginRange) bool {
		i, _ := slices.BinarySearchFunc(other, r.First, func(r OriginRange, o Origin) int { return cmp.Compare(r.Last, o) })
		return i < len(other) && other[i].First <= r.Last
	})
}
