package meta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// etcd's log has checksums, and its database has none. So a meta adds up a hash of every live
// record as writes are applied, and stores the sum for each revision in a bucket of its own inside
// that database. The sums are committed with the records, and travel with them in a snapshot.

// checksumBucket maps a revision to the sum at it, and checkpointKey to a checkpoint.
type checksumBucket struct{}

func (checksumBucket) ID() backend.BucketID    { return 200 }
func (checksumBucket) Name() []byte            { return []byte("bulkhead_checksums") }
func (b checksumBucket) String() string        { return string(b.Name()) }
func (checksumBucket) IsSafeRangeBucket() bool { return false }

const checkpointKey = "checkpoint"

// checkpoint says that the log up to Index makes the catalog of Revision.
type checkpoint struct {
	Index    uint64
	Revision int64
}

func (c checkpoint) encode() []byte {
	return binary.BigEndian.AppendUint64(encodeUint(c.Index), uint64(c.Revision))
}

func encodeUint(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// record is what is kept in memory of a live key.
type record struct {
	revision int64
	hash     uint64
	size     int
}

func hashRecord(key, value []byte, revision int64) uint64 {
	hash := xxhash.NewWithSeed(uint64(revision)<<16 + uint64(len(key)))
	_, _ = hash.Write(key) // never fails
	_, _ = hash.Write(value)
	return hash.Sum64()
}

// digest is the live keys at a revision, and the sum of their hashes.
type digest struct {
	revision int64
	sum      uint64
	live     map[string]record
}

func (d *digest) put(key, value []byte, revision int64) {
	d.delete(string(key), revision)
	r := record{revision, hashRecord(key, value, revision), len(key) + len(value)}
	d.live[string(key)], d.sum = r, d.sum+r.hash
}

func (d *digest) delete(key string, revision int64) {
	d.revision, d.sum = revision, d.sum-d.live[key].hash
	delete(d.live, key)
}

// sizes returns the bytes of each live key under a prefix.
func (d *digest) sizes(prefix string) map[string]int {
	sizes := map[string]int{}
	for key, r := range d.live {
		if strings.HasPrefix(key, prefix) {
			sizes[key] = r.size
		}
	}
	return sizes
}

// storedChecksums is what a database says that it holds. One from before 0.4 has no sums and no checkpoint.
type storedChecksums struct {
	checkpoint checkpoint
	sums       map[int64]uint64
	// compacted is the oldest revision that can still be read.
	compacted int64
}

func readChecksums(tx backend.UnsafeReader) (storedChecksums, error) {
	stored := storedChecksums{sums: map[int64]uint64{}}
	scheduled, _ := mvcc.UnsafeReadScheduledCompact(tx)
	finished, _ := mvcc.UnsafeReadFinishedCompact(tx)
	stored.compacted = max(scheduled, finished)
	err := tx.UnsafeForEach(checksumBucket{}, func(key, value []byte) error {
		switch {
		case string(key) == checkpointKey && len(value) == 16:
			stored.checkpoint = checkpoint{binary.BigEndian.Uint64(value), int64(binary.BigEndian.Uint64(value[8:]))}
		case len(key) == 8 && len(value) == 8:
			stored.sums[int64(binary.BigEndian.Uint64(key))] = binary.BigEndian.Uint64(value)
		default:
			return fmt.Errorf("checksum %.8q is malformed", key)
		}
		return nil
	})
	return stored, err
}

// explainsCompaction checks etcd's own note of how far it has compacted. A checkpoint deletes the sums
// below that point, so a higher one must come from a later entry of the log.
func (s storedChecksums) explainsCompaction(later []*raftpb.Entry) bool {
	if len(s.sums) == 0 || s.compacted <= slices.Min(slices.Collect(maps.Keys(s.sums))) {
		return true
	}
	return slices.ContainsFunc(later, func(entry *raftpb.Entry) bool {
		var request etcdserverpb.InternalRaftRequest
		return isRequest(entry) && proto.Unmarshal(entry.Data, &request) == nil && request.GetCompaction().GetRevision() == s.compacted
	})
}

// allRecords lists the versions by revision. A running etcd's reader
// ends with its cached write buffer, also if that has since been committed.
func allRecords(tx backend.UnsafeReader) (keys, values [][]byte) {
	keys, values = tx.UnsafeRange(schema.Key, []byte{0}, []byte{0xff}, 0)
	if n := len(keys); n > 0 {
		end := 1 + slices.IndexFunc(keys, func(key []byte) bool { return bytes.Equal(key, keys[n-1]) })
		if repeated := n - end; repeated <= end && slices.EqualFunc(keys[end-repeated:end], keys[end:], bytes.Equal) {
			return keys[:end], values[:end]
		}
	}
	return keys, values
}

// verifyRecords reads every version of every key, and compares the sum at each revision that
// can still be read with the stored one. It calls visit after each revision, and returns the last.
// It may panic on a damaged file.
func verifyRecords(tx backend.UnsafeReader, stored storedChecksums, visit func(d *digest, puts []uint64)) (*digest, error) {
	d := &digest{revision: 1, live: map[string]record{}}
	keys, values := allRecords(tx)
	var puts []uint64
	for i, key := range keys {
		revision := mvcc.BytesToRev(key).Main
		pair, err := viewPair(values[i])
		if err != nil {
			return nil, fmt.Errorf("a record of revision %d: %w", revision, err)
		}
		switch {
		case revision < d.revision || revision > max(d.revision, stored.compacted)+1:
			return nil, fmt.Errorf("revision %d follows revision %d", revision, d.revision)
		case mvcc.IsTombstone(key):
			d.delete(string(pair.Key), revision)
		case pair.ModRevision != revision || pair.Lease != 0:
			return nil, fmt.Errorf("a record of revision %d has a wrong header", revision)
		default:
			d.put(pair.Key, pair.Value, revision)
			puts = append(puts, d.live[string(pair.Key)].hash)
		}
		if i+1 < len(keys) && mvcc.BytesToRev(keys[i+1]).Main == revision {
			continue
		}
		if want, known := stored.sums[revision]; known && revision >= stored.compacted && want != d.sum {
			return nil, fmt.Errorf("the records at revision %d do not match their checksum", revision)
		}
		visit(d, puts)
		puts = puts[:0]
	}
	if want := max(stored.checkpoint.Revision, stored.compacted); d.revision < want {
		return nil, fmt.Errorf("the records end at revision %d, before %d", d.revision, want)
	}
	return d, nil
}
