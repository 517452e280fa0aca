package txn

import (
	"bytes"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/google/btree"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

const (
	// MaxSize bounds the keys and values that one transaction writes or locks,
	// with keyOverhead for each. Gateways and replicas hold them in memory.
	MaxSize     = 64 << 20
	keyOverhead = 32

	erTransCacheFull = 1197
)

func sizeOf(m *shard.Mutation) int {
	return len(m.Key) + len(m.Value) + len(m.Releases) + keyOverhead
}

// buffer holds a transaction's net effect on each key. Keys are ordered without
// their shard, as scans are. Its zero value is empty.
type buffer struct {
	tree *btree.BTreeG[*shard.Mutation]
	size int
}

func byValue(a, b *shard.Mutation) bool { return bytes.Compare(a.Key[2:], b.Key[2:]) < 0 }

// clone is lazy: the copies share nodes until one is written.
func (b *buffer) clone() buffer {
	if b.tree == nil {
		return buffer{}
	}
	return buffer{b.tree.Clone(), b.size}
}

func (b *buffer) get(key []byte) *shard.Mutation {
	if b.tree == nil {
		return nil
	}
	m, _ := b.tree.Get(&shard.Mutation{Key: key})
	return m
}

func (b *buffer) add(m shard.Mutation) error {
	size := b.size
	if earlier := b.get(m.Key); earlier != nil {
		if m.Op == shard.Lock {
			return nil
		}
		if earlier.Op != shard.Lock {
			m.Releases = earlier.Releases // only the first write met what others left there
		}
		size -= sizeOf(earlier)
	}
	if size += sizeOf(&m); size > MaxSize {
		return fault.New(fault.BadInput, "a transaction can write or lock %s at most: change fewer rows at a time, or use IMPORT INTO",
			humanize.IBytes(MaxSize)).WithCode(erTransCacheFull)
	}
	if b.tree == nil {
		b.tree = btree.NewG(8, byValue)
	}
	m.Key, m.Value, m.Releases = bytes.Clone(m.Key), bytes.Clone(m.Value), bytes.Clone(m.Releases)
	b.tree.ReplaceOrInsert(&m)
	b.size = size
	return nil
}

// writes visits the puts and deletes in a span of any shard, until visit returns false.
func (b *buffer) writes(span shard.Span, visit func(*shard.Mutation) bool) {
	if b.tree != nil {
		b.tree.AscendRange(&shard.Mutation{Key: span.Lo}, &shard.Mutation{Key: span.Hi}, func(m *shard.Mutation) bool {
			return m.Op == shard.Lock || visit(m)
		})
	}
}

func (b *buffer) touches(table schema.TableID) (found bool) {
	b.writes(shard.Span{Lo: codec.AppendPrefix(nil, 0, table, 0), Hi: codec.AppendPrefix(nil, 0, table+1, 0)}, func(*shard.Mutation) bool {
		found = true
		return false
	})
	return found
}

// within returns the puts and deletes in a range, in its order.
func (b *buffer) within(r *Range) (found []*shard.Mutation) {
	for _, span := range r.On(0) {
		b.writes(span, func(m *shard.Mutation) bool {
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

func (b *buffer) all() []shard.Mutation {
	if b.tree == nil {
		return nil
	}
	all := make([]shard.Mutation, 0, b.tree.Len())
	b.tree.Ascend(func(m *shard.Mutation) bool {
		all = append(all, *m)
		return true
	})
	return all
}
