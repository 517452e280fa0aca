// Package mvcc defines versions, and how versioned keys lie in Pebble and in SSTs.
package mvcc

import (
	"strconv"
	"strings"
)

// Timestamp is (catalog revision, counter). Transactions get counters from 1.
// Counter 0 belongs to the load whose claim was written at that revision.
type Timestamp uint64

const (
	counterBits = 20
	// MaxCounter is the last counter of a revision.
	MaxCounter = 1<<counterBits - 1
)

// At joins a revision and a counter.
func At(revision int64, counter uint32) Timestamp {
	return Timestamp(revision)<<counterBits | Timestamp(counter)
}

// Revision is the catalog revision that t sees.
func (t Timestamp) Revision() int64 { return int64(t >> counterBits) }

// Before is the last timestamp that does not see a revision.
func Before(revision int64) Timestamp { return At(revision, 0) - 1 }

// IsLoad reports whether t is the version of a load, which is hidden until it is published.
// A slice of an index build is none: its entries are read like those of a commit.
func (t Timestamp) IsLoad() bool { return t&MaxCounter == 0 }

// Snapshot is what one reader sees of one table.
type Snapshot struct {
	At Timestamp
	// LastLoad is the version of the table's newest load that was published at At.
	LastLoad Timestamp
	// Overtaken are the jobs that shared the table when LastLoad was published. The snapshot has none of their rows,
	// so it need not wait for what they have prepared.
	Overtaken Jobs `cbor:",omitempty" json:",omitempty"`
}

// Jobs is a set of job ids. It is a string, so that snapshots can be compared and are cheap to copy.
type Jobs string

// JobsOf returns the set of some ids.
func JobsOf(ids []uint64) (set Jobs) {
	for _, id := range ids {
		set += Jobs("[" + strconv.FormatUint(id, 10) + "]")
	}
	return set
}

// Has reports whether a job is in the set.
func (j Jobs) Has(id uint64) bool { return strings.Contains(string(j), string(JobsOf([]uint64{id}))) }

// Sees reports whether a version is visible. A load takes its version when it
// claims, long before it publishes, so the timestamp alone cannot tell.
func (s Snapshot) Sees(version Timestamp) bool {
	return version <= s.At && (!version.IsLoad() || version <= s.LastLoad)
}
