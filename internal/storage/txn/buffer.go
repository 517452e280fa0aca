package txn

import (
	"bytes"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/google/btree"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

const (
	// UsualSize bounds the keys and values that a transaction writes, with keyOverhead for each, unless it has been
	// given AllowLargest. Gateways and replicas hold them in memory.
	UsualSize   = 64 << 20
	keyOverhead = 32
	// largestShare is the part of a node's memory that those may take then. largestSize bounds how long a commit keeps
	// its readers waiting, and the one write in which a shard resolves its locks.
	largestShare, largestSize = 10, 1 << 30
	// heapOverhead is what a write takes beyond that, in the tree and in the commit's copy.
	heapOverhead = 192

	// CodeTooLarge is the error of a write past the limit.
	CodeTooLarge = 1197
)

// largestOn goes by the node with the least memory, since any replica may have to hold all of a transaction's locks.
func largestOn(m *placement.Map) int {
	least := int64(largestShare * largestSize)
	for _, node := range m.Nodes {
		if !node.GivenUp {
			least = min(least, node.Memory)
		}
	}
	return max(UsualSize, int(least/largestShare))
}

// write is a mutation, and the snapshot in which its key was first written.
type write struct {
	shard.Mutation
	readAt mvcc.Timestamp
}

func keyed(key []byte) *write { return &write{Mutation: shard.Mutation{Key: key}} }

func sizeOf(m *shard.Mutation) int {
	return len(m.Key) + len(m.Value) + len(m.Releases) + keyOverhead
}

// buffer holds a transaction's net effect on each key. Keys are ordered without
// their shard, as scans are. Its zero value is empty.
type buffer struct {
	tree *btree.BTreeG[*write]
	size int
	// longest is the size of the longest write.
	longest int
	// replaced is the memory of all the writes that later ones have taken the place of.
	replaced int64
}

func byValue(a, b *write) bool { return bytes.Compare(a.Key[2:], b.Key[2:]) < 0 }

// clone is lazy: the copies share nodes until one is written.
func (b *buffer) clone() buffer {
	if b.tree == nil {
		return buffer{}
	}
	return buffer{b.tree.Clone(), b.size, b.longest, b.replaced}
}

func (b *buffer) get(key []byte) *write {
	if b.tree == nil {
		return nil
	}
	m, _ := b.tree.Get(keyed(key))
	return m
}

func (b *buffer) add(m write, limit int) error {
	size := b.size
	if earlier := b.get(m.Key); earlier != nil {
		// An index that is being built hides its old rows' entries, so this transaction may have given the value to a second row.
		if earlier.Op == shard.Put && len(m.Releases) > 0 && !bytes.Equal(m.Releases, earlier.Value) {
			return fault.New(fault.Conflict, "two rows have one value in a unique index")
		}
		m.Releases = earlier.Releases // only the first write met what others left there
		size -= sizeOf(&earlier.Mutation)
		m.readAt = earlier.readAt
	}
	if size += sizeOf(&m.Mutation); size > limit {
		return fault.New(fault.BadInput, "a transaction can write %s at most, a limit that grows with the nodes' --memory: "+
			"change fewer rows at a time, or use IMPORT INTO", humanize.IBytes(uint64(limit))).WithCode(CodeTooLarge)
	}
	if b.tree == nil {
		b.tree = btree.NewG(8, byValue)
	}
	m.Key, m.Value, m.Releases = bytes.Clone(m.Key), bytes.Clone(m.Value), bytes.Clone(m.Releases)
	if earlier, ok := b.tree.ReplaceOrInsert(&m); ok {
		b.replaced += int64(sizeOf(&earlier.Mutation) + heapOverhead)
	}
	b.size, b.longest = size, max(b.longest, sizeOf(&m.Mutation))
	return nil
}

// writes visits the puts and deletes in a span of any shard, until visit returns false.
func (b *buffer) writes(span shard.Span, visit func(*write) bool) {
	if b.tree != nil {
		b.tree.AscendRange(keyed(span.Lo), keyed(span.Hi), visit)
	}
}

func (b *buffer) touches(table schema.TableID) (found bool) {
	b.writes(shard.Span{Lo: codec.AppendPrefix(nil, 0, table, 0), Hi: codec.AppendPrefix(nil, 0, table+1, 0)}, func(*write) bool {
		found = true
		return false
	})
	return found
}

// tables lists those that have a key in the buffer.
func (b *buffer) tables() (ids []schema.TableID) {
	for next, more := schema.TableID(0), b.tree != nil; more; {
		more = false
		b.tree.AscendGreaterOrEqual(keyed(codec.AppendPrefix(nil, 0, next, 0)), func(m *write) bool {
			ids, next, more = append(ids, codec.TableOf(m.Key)), codec.TableOf(m.Key)+1, true
			return false
		})
	}
	return ids
}

func (b *buffer) memory() int64 {
	if b.tree == nil {
		return 0
	}
	return int64(b.size + b.tree.Len()*heapOverhead)
}

// within returns the puts and deletes in a range, in its order.
func (b *buffer) within(r *Range) (found []*write) {
	for _, span := range r.On(0) {
		b.writes(span, func(m *write) bool {
			if r.Shards == nil || slices.Contains(r.Shards, codec.ShardOf(m.Key)) {
				found = append(found, m)
			}
			return true
		})
	}
	if r.Reverse {
		slices.Reverse(found)
	}
	return found
}

// all returns the mutations, and the snapshot of each.
func (b *buffer) all() (mutations []shard.Mutation, readAt []mvcc.Timestamp) {
	if b.tree == nil {
		return nil, nil
	}
	mutations = make([]shard.Mutation, 0, b.tree.Len())
	b.tree.Ascend(func(m *write) bool {
		mutations, readAt = append(mutations, m.Mutation), append(readAt, m.readAt)
		return true
	})
	return mutations, readAt
}
