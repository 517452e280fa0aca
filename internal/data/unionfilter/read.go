package unionfilter

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/direct"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
)

// ErrUnreadable marks a file that is missing or damaged, or whose disk has failed.
var ErrUnreadable = errors.New("a filter cannot be read")

// Filter is a file's footer. It is immutable, and keeps no file open.
type Filter struct {
	fs     vfs.FS
	path   string
	footer footer
	salt   uint64
}

// Open reads the footer of a file that a Writer has finished.
func Open(fs vfs.FS, path string) (_ *Filter, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	stat, err := file.Stat()
	if err != nil {
		return nil, err
	}
	f, end, trailer := &Filter{fs: fs, path: path}, stat.Size()-trailerLen, make([]byte, trailerLen)
	if end < 0 {
		return nil, f.damaged()
	} else if _, err := file.ReadAt(trailer, end); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint64(trailer[8:])
	if size > uint64(end) {
		return nil, f.damaged()
	}
	// The length may be wrong and huge, so nothing is held before the checksum fits.
	hash, section := xxh3.New(), func() io.Reader { return io.NewSectionReader(file, end-int64(size), int64(size)) }
	if _, err := io.Copy(hash, section()); err != nil {
		return nil, err
	} else if hash.Sum64() != binary.LittleEndian.Uint64(trailer) || cbor.NewDecoder(section()).Decode(&f.footer) != nil ||
		f.footer.Format > format {
		return nil, f.damaged()
	}
	f.salt = f.footer.salt()
	return f, nil
}

func (f *Filter) damaged() error { return fmt.Errorf("%s is damaged", f.path) }

// Path is where its file is.
func (f *Filter) Path() string { return f.path }

// Label is what its Writer was given.
func (f *Filter) Label() []byte { return f.footer.Label }

// GroupCount is how many groups its Writer was given.
func (f *Filter) GroupCount() int { return f.footer.LastGroup + 1 }

// Bounds returns the last key of each segment.
func (f *Filter) Bounds() (bounds [][]byte) {
	for _, s := range f.footer.Segments {
		bounds = append(bounds, s.Last)
	}
	return bounds
}

// NewProber returns one for one goroutine.
func (f *Filter) NewProber() *Prober { return &Prober{Filter: f, kept: map[int]int{}} }

// Prober asks a filter for batches of keys, best in ascending order.
type Prober struct {
	*Filter
	// The next batch may go on in the last segment, so its blocks are kept, but not their twins: by their number, as
	// places in copies.
	last   segment
	kept   map[int]int
	copies []block

	matches []Match
	// asking is set only during Ask, so that the probers of an index's filters share its memory.
	*asking
}

var (
	askings     = sync.Pool{New: func() any { return new(asking) }}
	blockCopies pool.Slices[block]
)

// Release ends its use.
func (p *Prober) Release() {
	blockCopies.Put(p.copies)
	p.copies, p.kept = nil, nil
}

// asking is the work on one batch of keys.
type asking struct {
	probes, twins []probe
	// found has each match as a word, which sorts faster.
	found []uint64
	// sorted has probes by block. Those of the block lowest+i are from starts[i] up to starts[i+1].
	sorted []probe
	starts []int32
	lowest int
	needed []int
}

// probe is a key's visit to one block. It has all that this needs, since the blocks leave nothing else in the cache.
type probe struct {
	key, block int32
	// hash has the bits that blocks use. twin is how far on the block's twin is or, in a twin, the rank to look at.
	hash, twin uint32
}

// Match is the position of a key, and a group that may have it.
type Match struct{ Key, Group int }

// Ask returns the keys that the filter may have, by group and then in order. They are valid until the next call.
// Keys ascend, and key is only
// compared with the segments' bounds. Every block is checked as it is read: a damaged one gives ErrUnreadable, never an answer.
func (p *Prober) Ask(ctx context.Context, hashes []uint64, key func(int) []byte) (_ []Match, err error) {
	p.asking = askings.Get().(*asking)
	defer func() {
		askings.Put(p.asking)
		p.asking = nil
	}()
	p.probes, p.twins, p.found = slices.Grow(p.probes[:0], len(hashes)), p.twins[:0], p.found[:0]
	for from := 0; from < len(hashes); {
		i := p.segmentOf(key(from))
		if i == len(p.footer.Segments) {
			break
		}
		s := p.footer.Segments[i]
		if s.First != p.last.First {
			clear(p.kept)
			p.copies = p.copies[:0]
		}
		p.last = s
		for to := from + sort.Search(len(hashes)-from, func(i int) bool { return bytes.Compare(key(from+i), s.Last) > 0 }); from < to; from++ {
			p.probes = append(p.probes, probe{int32(from), int32(s.First + blockOf(hashes[from], s.Blocks)), uint32(hashes[from]), uint32(s.Blocks)})
		}
	}
	err = p.visit(ctx, p.probes, func(b *block, q *probe) {
		hash := uint64(q.hash)
		from, to := b.ranks(bucketOf(hash))
		for from = b.match(hash, from, to); from < to; from = b.match(hash, from+1, to) {
			p.twins = append(p.twins, probe{q.key, q.block + int32(q.twin), q.hash, uint32(from)})
		}
	})
	if err != nil {
		return nil, err
	}
	err = p.visit(ctx, p.twins, func(b *block, q *probe) {
		if group := b.groupAt(uint64(q.hash), uint(q.twin)); group <= p.footer.LastGroup {
			p.found = append(p.found, uint64(group)<<32|uint64(q.key))
		}
	})
	slices.Sort(p.found)
	p.matches = p.matches[:0]
	for _, found := range slices.Compact(p.found) {
		p.matches = append(p.matches, Match{int(uint32(found)), int(found >> 32)})
	}
	return p.matches, err
}

// Groups is Ask for one key. It returns a bit for each group that may have it.
func (f *Filter) Groups(hash uint64, key []byte) (groups uint64, err error) {
	i := f.segmentOf(key)
	if i == len(f.footer.Segments) {
		return 0, nil
	}
	file, err := f.fs.Open(f.path, vfs.RandomReadsOption)
	if err != nil {
		return 0, err
	}
	pair := blockPairs.Get().(*[2]block)
	defer func() {
		blockPairs.Put(pair)
		err = errors.Join(err, file.Close())
	}()
	s, b, twin := f.footer.Segments[i], &pair[0], &pair[1]
	number := s.First + blockOf(hash, s.Blocks)
	if err := f.readBlock(file, number, b); err != nil {
		return 0, err
	}
	from, to := b.ranks(bucketOf(hash))
	if b.match(hash, from, to) == to {
		return 0, nil
	}
	err = f.readBlock(file, number+s.Blocks, twin)
	for from = b.match(hash, from, to); from < to; from = b.match(hash, from+1, to) {
		groups |= 1 << twin.groupAt(hash, from)
	}
	return groups, err
}

var blockPairs = sync.Pool{New: func() any { return new([2]block) }}

func (f *Filter) readBlock(file vfs.File, number int, into *block) error {
	_, err := file.ReadAt(into[:], int64(number)*blockSize)
	if err == nil && !into.whole(f.salt, number) {
		return f.damaged()
	}
	return err
}

// visit reads each block that the probes need once.
func (p *Prober) visit(ctx context.Context, probes []probe, visit func(*block, *probe)) error {
	if len(probes) == 0 {
		return nil
	}
	visitAll := func(number int, b *block) {
		for i := p.starts[number-p.lowest]; i < p.starts[number-p.lowest+1]; i++ {
			visit(b, &p.sorted[i])
		}
	}
	p.sort(probes)
	needed := slices.DeleteFunc(p.needed, func(number int) bool {
		at, kept := p.kept[number]
		if kept {
			visitAll(number, &p.copies[at])
		}
		return kept
	})
	if len(needed) == 0 {
		return nil
	}
	read := p.readScattered
	if span := needed[len(needed)-1] - needed[0] + 1; len(needed) >= leastDense && len(needed)*denseSpan >= span {
		read = p.readDense
	}
	err := read(ctx, needed, func(number int, b *block) error {
		if !b.whole(p.salt, number) {
			return p.damaged()
		}
		visitAll(number, b)
		if number >= p.last.First && number < p.last.First+p.last.Blocks {
			p.kept[number], p.copies = len(p.copies), append(blockCopies.Grow(p.copies, 1), *b)
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// sort orders the probes by block, and lists those blocks.
func (p *Prober) sort(probes []probe) {
	lowest, highest := probes[0].block, probes[0].block
	for i := range probes {
		lowest, highest = min(lowest, probes[i].block), max(highest, probes[i].block)
	}
	p.lowest, p.needed = int(lowest), p.needed[:0]
	starts := columns.Resize(&p.starts, int(highest-lowest)+2)
	clear(starts)
	for i := range probes {
		starts[probes[i].block-lowest]++
	}
	var end int32
	for i, n := range starts {
		if end += n; n > 0 {
			p.needed = append(p.needed, p.lowest+i)
		}
		starts[i] = end
	}
	sorted := columns.Resize(&p.sorted, len(probes))
	for _, q := range probes {
		at := &starts[q.block-lowest]
		*at--
		sorted[*at] = q
	}
}

// A block that is read alone costs as much as ten in a long read. Half of a span's blocks are twins.
const (
	leastDense = 64
	denseSpan  = 10
	// longestGap is the blocks that a long read takes along, to go on.
	longestGap = 32
	// inFlight is how many single blocks the disk is asked for ahead.
	inFlight = 256
)

func (f *Filter) readDense(ctx context.Context, needed []int, visit func(int, *block) error) (err error) {
	file, err := direct.Open(ctx, f.fs, f.path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for len(needed) > 0 {
		first, n := needed[0], 1
		for n < len(needed) && needed[n]-needed[n-1] <= longestGap && needed[n]-first < direct.MaxLoad/blockSize {
			n++
		}
		size := (needed[n-1] - first + 1) * blockSize
		loaded, err := file.Load(int64(first)*blockSize, size)
		if err != nil {
			return err
		} else if len(loaded) < size {
			return f.damaged()
		}
		for _, number := range needed[:n] {
			if err := visit(number, (*block)(loaded[(number-first)*blockSize:])); err != nil {
				return err
			}
		}
		needed = needed[n:]
	}
	return nil
}

func (f *Filter) readScattered(_ context.Context, needed []int, visit func(int, *block) error) (err error) {
	file, err := f.fs.Open(f.path, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	b, asked := new(block), 0
	for i, number := range needed {
		for ; asked < min(i+inFlight, len(needed)); asked++ {
			_ = file.Prefetch(int64(needed[asked])*blockSize, blockSize) // it is only a hint
		}
		if _, err := file.ReadAt(b[:], int64(number)*blockSize); err != nil {
			return err
		} else if err := visit(number, b); err != nil {
			return err
		}
	}
	return nil
}
