package access

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/cluster/catalog/kv"
)

// Settings hold for the whole cluster. A zero leaves the choice to whoever uses the setting.
type Settings struct {
	// Workers, SortMemory and RateLimit (bytes per second) are for each node.
	Workers     int
	SortMemory  int64
	MaxOpenRuns int
	RateLimit   int64
	// Retention is how long old versions and dropped tables are kept for those who hold no pin.
	Retention time.Duration
	// EraseAfter is how long rows that a job has removed may stay on the disks, once nobody can read them.
	EraseAfter time.Duration `cbor:",omitempty"`
	// ScrubInterval lies between one pass of a node's scrub and the next.
	ScrubInterval time.Duration
	// RebuildAfter is how long a node may be without its lease before its replicas are rebuilt.
	RebuildAfter time.Duration
	// StallLimit is how long a job may go without progress.
	StallLimit time.Duration
	// OpaqueETags lists the buckets whose ETags only look like MD5 sums, between commas. A * stands for all.
	OpaqueETags string `cbor:",omitempty" since:"7"`
	// These spell the values with which a session's variables of the same names begin.
	MaxExecutionTime, LongQueryTime, SafeUpdates string `cbor:",omitempty" since:"8"`
}

// The defaults of the settings that the catalog itself uses.
const (
	DefaultRetention    = 24 * time.Hour
	DefaultEraseAfter   = 28 * 24 * time.Hour
	DefaultRebuildAfter = 5 * time.Minute
	DefaultStallLimit   = deadline.Stall
)

// longestFloorLag bounds the catalog's own history, which holds every write of every record.
const longestFloorLag = 2 * time.Minute

// Reach is the Retention, or its default.
func (s Settings) Reach() time.Duration { return cmp.Or(s.Retention, DefaultRetention) }

// FloorLag is how far the Floor stays behind the present. An older transaction needs a pin.
func (s Settings) FloorLag() time.Duration { return min(s.Reach(), longestFloorLag) }

// HasOpaqueETags reports whether OpaqueETags names a bucket.
func (s Settings) HasOpaqueETags(bucket string) bool {
	for name := range strings.SplitSeq(s.OpaqueETags, ",") {
		if slices.Contains([]string{bucket, "*"}, strings.TrimSpace(name)) {
			return true
		}
	}
	return false
}

// ChangeSettings edits the stored settings.
func ChangeSettings(tx *kv.Tx, edit func(*Settings)) {
	var s Settings
	tx.Get(SettingsKey, &s)
	edit(&s)
	PutSettings(tx, s)
}

// PutSettings replaces them.
func PutSettings(tx *kv.Tx, s Settings) { tx.Put(SettingsKey, s) }
