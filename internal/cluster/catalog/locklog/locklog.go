// Package locklog remembers what committed transactions have locked, for the statements that hashes cannot tell enough.
package locklog

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A Log holds up to mostBytes, and counts spanOverhead beside each span's keys.
const mostBytes, spanOverhead = 16 << 20, 96

// Place is a key of one of a table's indexes, on any shard.
type Place = cbor.ByteString

// PlaceOf takes a key without its prefix.
func PlaceOf(index schema.IndexID, key []byte) Place {
	return Place(append(binary.BigEndian.AppendUint32(nil, uint32(index)), key...))
}

// Span has the places from Lo to before Hi. With neither, it is the whole table.
type Span struct {
	Table  schema.TableID
	Lo, Hi Place
}

// Size is about how much memory the span takes in a Log.
func (s Span) Size() int { return len(s.Lo) + len(s.Hi) + spanOverhead }

// Set has spans of one table. They ascend, and are disjoint.
type Set []Span

// SetOf reorders its argument.
func SetOf(spans []Span) (set Set) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.Lo, b.Lo) })
	for _, s := range spans {
		if !set.Has(s.Lo) {
			set = append(set, s)
		} else if last := &set[len(set)-1]; last.Hi != "" && (s.Hi == "" || s.Hi > last.Hi) {
			last.Hi = s.Hi
		}
	}
	return set
}

// Has reports whether one of the spans has a place.
func (s Set) Has(p Place) bool {
	next := sort.Search(len(s), func(i int) bool { return s[i].Lo > p })
	return next > 0 && (s[next-1].Hi == "" || p < s[next-1].Hi)
}

// Query asks for the locks in a table that were committed between two times. A Before of 0 is no limit.
type Query struct {
	Table         schema.TableID
	Since, Before mvcc.Timestamp
}

// Log is safe for concurrent use, and its zero value is empty.
type Log struct {
	mu sync.Mutex
	// locks ascend in time. Readers share their array, so it is only appended to.
	locks []lock
	size  int
	// Locks may be missing up to unknown, and in some tables up to their slot of dropped.
	unknown mvcc.Timestamp
	dropped [1024]mvcc.Timestamp
}

type lock struct {
	Span
	at mvcc.Timestamp
}

// Add records a commit's locks. No earlier commit may follow.
func (l *Log) Add(spans []Span, at mvcc.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range spans {
		l.locks, l.size = append(l.locks, lock{s, at}), l.size+s.Size()
	}
	if l.size > mostBytes {
		l.shrink()
	}
}

// AddUnknown has everything count as locked at a time.
func (l *Log) AddUnknown(at mvcc.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unknown = max(l.unknown, at)
}

// shrink keeps the last lock of each span, as far back as half the room goes.
func (l *Log) shrink() {
	var kept []lock
	seen := map[Span]bool{}
	l.size = 0
	for _, lock := range slices.Backward(l.locks) {
		switch dropped := l.droppedOf(lock.Table); {
		case seen[lock.Span]:
		case l.size < mostBytes/2:
			kept, seen[lock.Span], l.size = append(kept, lock), true, l.size+lock.Size()
		default:
			*dropped = max(*dropped, lock.at)
		}
	}
	slices.Reverse(kept)
	l.locks = kept
}

func (l *Log) droppedOf(table schema.TableID) *mvcc.Timestamp {
	return &l.dropped[int(table)%len(l.dropped)]
}

// Find gives the whole table if a lock may be missing.
func (l *Log) Find(q Query) Set {
	l.mu.Lock()
	locks, missing := l.locks, max(l.unknown, *l.droppedOf(q.Table))
	l.mu.Unlock()
	if missing > q.Since {
		return Set{{Table: q.Table}}
	}
	var spans []Span
	for _, lock := range locks[sort.Search(len(locks), func(i int) bool { return locks[i].at > q.Since }):] {
		if lock.Table == q.Table && (q.Before == 0 || lock.at < q.Before) {
			spans = append(spans, lock.Span)
		}
	}
	return SetOf(spans)
}
