package segments

import (
	"iter"
	"math/bits"
	"slices"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

const (
	// chunkLen is how many records of a bucket lie together.
	chunkLen = 64
	// bucketLen is about how many records a bucket should have, for sorting and gathering them to stay in a core's cache.
	bucketLen = 2048
	// mostBucketBits keeps the lines that are being filled within that cache too.
	mostBucketBits = 10
	// cachedWords is how much of a bucket is likely to be still there once it is sorted.
	cachedWords = 32 << 10
)

// buckets files records by their first bits as they come, so that none is fetched from memory at random later.
// Keys that share those bits cost no more than they would with one bucket, which keeps the order in which they came.
type buckets struct {
	bits uint
	// records has stride words at each position. A bucket's last chunk may have unused ones.
	records []int64
	stride  int
	next    []uint32 // by bucket: the position of its next record, unless that begins a chunk
	owners  []uint16 // by chunk: its bucket
	at      []uint32 // the first words of a batch
}

// newBuckets makes room for so many entries, whose first keyBits will not change.
func newBuckets(entries, stride int, keyBits uint) buckets {
	b := buckets{bits: min(uint(bits.Len(uint(entries/bucketLen))), mostBucketBits, keyBits), stride: stride, at: make([]uint32, columns.BatchLen)}
	b.next, b.owners = make([]uint32, 1<<b.bits), make([]uint16, 0, entries/chunkLen+1<<b.bits)
	b.records = integers.Get((entries + chunkLen<<b.bits) * stride)
	return b
}

// add files n records.
func (b *buckets) add(words records, n int) {
	at := b.at[:n]
	for done := 0; done < n; {
		if done += b.place(at[done:], words[0][done:]); done < n {
			bucket := uint64(words[0][done]) >> (64 - b.bits)
			first := uint32(len(b.owners) * chunkLen)
			at[done], b.next[bucket], b.owners = first*uint32(b.stride), first+1, append(b.owners, uint16(bucket))
			lanes.PrefetchAll(b.records[at[done]:][:chunkLen*b.stride]) // or each of its lines would hold up a store
			done++
		}
	}
	for k := range words {
		lanes.Scatter(b.records[k:], at, words[k])
	}
}

// place finds where records go, given their first words, until one needs a new chunk.
//
//go:noinline
func (b *buckets) place(at []uint32, words []int64) (done int) {
	next, stride, count := b.next, uint32(b.stride), uint64(len(b.next))
	for i, first := range words[:len(at)] {
		bucket, _ := bits.Mul64(uint64(first), count)
		position := next[bucket]
		if position%chunkLen == 0 {
			return i
		}
		at[i], next[bucket] = position*stride, position+1
	}
	return len(at)
}

// end is above every position.
func (b *buckets) end() int { return len(b.owners) * chunkLen }

// chunks returns those of each bucket in turn, and how many records the largest bucket may have.
func (b *buckets) chunks() (each iter.Seq[[]uint32], most int) {
	ends := make([]uint32, len(b.next)+1)
	for _, bucket := range b.owners {
		ends[bucket+1]++
	}
	most = int(slices.Max(ends)) * chunkLen
	for i := range b.next {
		ends[i+1] += ends[i]
	}
	chunks := make([]uint32, len(b.owners))
	for chunk, bucket := range b.owners {
		chunks[ends[bucket]] = uint32(chunk)
		ends[bucket]++
	}
	return func(yield func([]uint32) bool) {
		var from uint32
		for _, to := range ends[:len(b.next)] {
			if to > from && !yield(chunks[from:to]) {
				return
			}
			from = to
		}
	}, most
}

// appendPositions appends those of a bucket's records, given its chunks.
func (b *buckets) appendPositions(items []uint64, chunks []uint32) []uint64 {
	for _, chunk := range chunks {
		first := chunk * chunkLen
		if len(items)*b.stride < cachedWords {
			lanes.PrefetchAll(b.records[int(first)*b.stride:][:chunkLen*b.stride])
		}
		positions(columns.Extend(&items, int(min(b.next[b.owners[chunk]]-first, chunkLen))), int(first))
	}
	return items
}

// gather fetches the records at the positions that items have in the bits of mask.
func (b *buckets) gather(words records, items []uint64, mask uint64) {
	at, stride := b.at[:len(items)], uint32(b.stride)
	for i, item := range items {
		at[i] = uint32(item&mask) * stride
	}
	for k := range words {
		lanes.Gather(words[k], b.records[k:], at)
	}
}
