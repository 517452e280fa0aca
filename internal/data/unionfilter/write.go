package unionfilter

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
)

// A file ends with a footer in CBOR, and a trailer: the footer's checksum and length.
const (
	format     = 3
	trailerLen = 16
)

type footer struct {
	Format int     `cbor:"1,keyasint"`
	Label  []byte  `cbor:"2,keyasint"`
	Groups []tally `cbor:"5,keyasint"`
	// Words has the length of each block, in two bytes.
	Words []byte `cbor:"6,keyasint"`
}

func (f *footer) salt() uint64 { return xxh3.Hash(f.Label) }

// Builder gathers the prints of a filter. Those that its memory does not hold wait in files of the same kind.
type Builder struct {
	fs   vfs.FS
	path string
	pile *Pile
	room int
	// groups tallies all that it has been given, and piled what the pile has.
	groups, piled []tally
	absorbed      []absorbed
	spilled       []string
}

// absorbed is a filter whose prints go into a new one.
type absorbed struct {
	filter *Filter
	// groups has the new number of each of its own, or -1. If it is nil, all keep theirs.
	groups []int
}

// NewBuilder holds up to so many prints in memory. The names of its own files begin with a path.
func NewBuilder(fs vfs.FS, path string, room int) *Builder {
	return &Builder{fs: fs, path: path, pile: NewPile(room), room: room}
}

// Close removes those files.
func (b *Builder) Close() (err error) {
	b.pile.Release()
	for _, path := range b.spilled {
		err = errors.Join(err, b.fs.RemoveAll(path))
	}
	return err
}

// NewGroup returns the number of one more.
func (b *Builder) NewGroup() int {
	b.groups, b.piled = append(b.groups, tally{}), append(b.piled, tally{})
	return len(b.groups) - 1
}

// Add takes the hashes of some keys of a group. SpillIfFull should follow soon.
func (b *Builder) Add(hashes []uint64, group int) {
	var added tally
	for _, hash := range hashes {
		added.add(Print(hash))
	}
	for _, t := range []*tally{&b.groups[group], &b.piled[group]} {
		t.Count, t.Sum = t.Count+added.Count, t.Sum+added.Sum
	}
	b.pile.Add(hashes, group)
}

// Absorb takes some groups of a filter, and returns the new number of each, or -1.
func (b *Builder) Absorb(f *Filter, wanted func(group int) bool) []int {
	numbers := make([]int, len(f.groups))
	for group, t := range f.groups {
		if numbers[group] = -1; wanted(group) {
			numbers[group] = b.NewGroup()
			b.groups[numbers[group]] = t
		}
	}
	b.absorbed = append(b.absorbed, absorbed{f, numbers})
	return numbers
}

var spills atomic.Uint64

// SpillIfFull keeps it within its memory.
func (b *Builder) SpillIfFull(ctx context.Context) error {
	if b.pile.Len() <= b.room {
		return nil
	}
	path := fmt.Sprint(b.path, "-", spills.Add(1))
	b.spilled = append(b.spilled, path)
	file, err := b.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = write(ctx, file, footer{Groups: b.piled}, []*source{b.pile.source()})
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	part, err := Open(b.fs, path)
	b.absorbed = append(b.absorbed, absorbed{filter: part})
	b.pile.empty()
	clear(b.piled)
	return err
}

func (b *Builder) sources() []*source {
	const sharedWindow, leastWindow = 2 << 20, 16 << 10
	sources := []*source{b.pile.source()}
	for _, a := range b.absorbed {
		sources = append(sources, a.source(min(max(sharedWindow/len(b.absorbed), leastWindow), longRead)))
	}
	return sources
}

func (a absorbed) source(window int) *source {
	r, next := &reader{Filter: a.filter, window: window}, 0
	return &source{read: func(ctx context.Context, dst []Print) ([]Print, Print, error) {
		b, err := r.block(ctx, next)
		if err != nil {
			return dst, 0, err
		}
		prints := columns.Extend(&dst, b.count())
		r.shape.decode(prints, b, next)
		next++
		return dst[:len(dst)-len(prints)+a.renumber(prints)], lastOf(next-1, r.shape.blockBits), nil
	}}
}

// renumber moves the prints that stay to the front, and returns how many those are.
func (a absorbed) renumber(prints []Print) (kept int) {
	if a.groups == nil {
		return len(prints)
	}
	for _, p := range prints {
		group := a.groups[p.Group()]
		prints[kept] = p.Hash() | Print(group)
		kept += 1 + group>>63
	}
	return kept
}

// Write makes the file. The label says what it covers.
func (b *Builder) Write(ctx context.Context, to io.Writer, label []byte) error {
	return write(ctx, to, footer{Label: label, Groups: b.groups}, b.sources())
}

// stretchBits is how many of a block's bits vary within a stretch, whose prints then stay in the cache.
const stretchBits = 4

// eachStretch visits all the prints of some sources, in 2^bits ranges of their hashes.
func eachStretch(ctx context.Context, sources []*source, bits uint, visit func([]Print) error) (err error) {
	var prints []Print
	for stretch := 0; stretch < 1<<bits && err == nil; stretch++ {
		prints = prints[:0]
		for i := 0; i < len(sources) && err == nil; i++ {
			prints, err = sources[i].appendUpTo(ctx, prints, lastOf(stretch, bits))
		}
		if err == nil {
			err = errors.Join(visit(prints), yield.Pause(ctx))
		}
	}
	return err
}

// writer reads each block back. What they have in the end must be what each group was first given.
type writer struct {
	shape
	footer footer
	salt   uint64
	found  []tally

	sorter  sorter
	out     []byte
	decoded []Print
}

func write(ctx context.Context, to io.Writer, f footer, sources []*source) error {
	f.Format = format
	w := &writer{shape: shapeOf(f.Groups), footer: f, salt: f.salt()}
	w.found = make([]tally, 1<<w.groupBits)
	within := min(w.blockBits, stretchBits)
	err := eachStretch(ctx, sources, w.blockBits-within, func(prints []Print) error {
		if err := w.encode(prints, within); err != nil {
			return err
		}
		_, err := to.Write(w.out)
		return err
	})
	if err != nil {
		return err
	}
	if !slices.Equal(w.found[:len(f.Groups)], f.Groups) {
		return fault.New(fault.Internal, "a new filter has other prints than it was given")
	}
	end, err := cbor.Marshal(w.footer)
	if err == nil {
		_, err = to.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(end, xxh3.Hash(end)), uint64(len(end))))
	}
	return err
}

// encode makes the 2^within blocks of a stretch.
func (w *writer) encode(prints []Print, within uint) error {
	prints, w.out = w.sorter.scatter(prints, w.blockBits-within, within+bucketBits), w.out[:0]
	var first uint32
	for ends := range slices.Chunk(w.sorter.ends, buckets) {
		start, number, last := len(w.out), len(w.footer.Words)/2, ends[buckets-1]
		if last-first > capacity {
			return fault.New(fault.Internal, "too many keys share their hashes")
		}
		for _, end := range ends {
			w.out = binary.LittleEndian.AppendUint16(w.out, uint16(end-first))
		}
		w.out = w.appendEntries(w.out, prints[first:last])
		w.out = binary.LittleEndian.AppendUint64(w.out, checksumOf(w.out[start:], w.salt, number))
		b := block(w.out[start:])
		w.footer.Words, first = binary.LittleEndian.AppendUint16(w.footer.Words, uint16(len(b)/wordLen)), last

		w.decode(columns.Resize(&w.decoded, b.count()), b, number)
		for _, p := range w.decoded {
			w.found[p.Group()].add(p)
		}
	}
	return nil
}
