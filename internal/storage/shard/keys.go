package shard

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// Everything but the data lies above the last shard's data, at
// mvcc.DataEnd, shard, kind. The churn of locks and applied indexes therefore
// never overlaps an ingested file, and a read never steps over a deleted lock.
const (
	kindApplied = 'a' // the index of the last applied entry
	kindCommit  = 'c' // + table: the timestamp of the last commit that changed its rows
	kindEnded   = 'e' // + version: that shared load has ended
	kindHeader  = 'h' // the header
	kindInline  = 'i' // + version: the files of that inline load
	kindLocks   = 'l' // + start timestamp + entry index: the locks of one prewrite
	kindLinked  = 'm' // + load version: the load's files are in the store. Only plain ones still get it.
	kindPlaced  = 'n' // + load version + run: that run is not linked yet. Replicas differ in these.
	kindGarbage = 'q' // + table + commit timestamp + user key: that version made older ones garbage
	kindRetired = 'o' // + table + index + version: a retirement that this replica has yet to purge
	kindRecord  = 'r' // + start timestamp: the outcome of a transaction whose primary this is
	kindLineage = 's' // the nodes of this replica's Lineage, which alone is not replicated. It must be the last kind.
)

const (
	kindSafePoint     = 'p' // + table: its safe point, if that is above the header's
	kindSharedGarbage = 'g' // kindGarbage without the table, as releases before 0.6 stored it
)

// formatKey follows the state of all shards.
const formatKey = "\xFF\x01"

func appendShard(dst []byte, shard int) []byte {
	return binary.BigEndian.AppendUint16(dst, uint16(shard))
}

func stateKey(shard int, kind byte, parts ...uint64) []byte {
	key := append(appendShard([]byte(mvcc.DataEnd), shard), kind)
	for _, part := range parts {
		key = binary.BigEndian.AppendUint64(key, part)
	}
	return key
}

// stateKeyLen is the length of a state key without parts.
const stateKeyLen = 5

// Span is the user keys from Lo up to, but not including, Hi.
type Span struct{ Lo, Hi []byte }

// IndexSpan covers one index of a table on one shard.
func IndexSpan(shard int, table schema.TableID, index schema.IndexID) Span {
	lo, hi := codec.IndexBounds(shard, table, index)
	return Span{lo, hi}
}

func keySpan(key []byte) Span { return Span{key, append(slices.Clip(key), 0)} }

func dataSpan(shard int) Span { return Span{appendShard(nil, shard), appendShard(nil, shard+1)} }

func stateSpan(shard int) Span { return Span{stateKey(shard, 0), stateKey(shard+1, 0)} }

func kindSpan(shard int, kind byte) Span { return Span{stateKey(shard, kind), stateKey(shard, kind+1)} }

func allState() Span { return Span{stateKey(0, 0), []byte(formatKey)} }

// packed returns where the runs of a whole shard or index lie.
func (s Span) packed() Span { return Span{packed.Area(s.Lo), packed.Area(s.Hi)} }

func (s Span) stored() pebble.KeyRange {
	return pebble.KeyRange{Start: mvcc.Bare(s.Lo), End: mvcc.Bare(s.Hi)}
}

func (s Span) options() *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: mvcc.Bare(s.Lo), UpperBound: mvcc.Bare(s.Hi)}
}
