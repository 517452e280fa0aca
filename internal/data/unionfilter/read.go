package unionfilter

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/direct"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/yield"
)

// ErrUnreadable marks a file that is missing or damaged, or whose disk has failed.
var ErrUnreadable = errors.New("a filter cannot be read")

// UnreadableError is such an error, and names the file.
type UnreadableError struct {
	Filter *Filter
	cause  error
}

func (e *UnreadableError) Error() string   { return fmt.Sprint(ErrUnreadable, ": ", e.cause) }
func (e *UnreadableError) Unwrap() []error { return []error{ErrUnreadable, e.cause} }

// MostKeys keeps a file's offsets, which count words, within 32 bits.
const MostKeys = 1 << 32

// Filter is a file's footer. It is immutable, and keeps no file open.
type Filter struct {
	fs     vfs.FS
	path   string
	label  []byte
	groups []tally
	shape  shape
	salt   uint64
	// starts has the offset of each block and of their end, in words.
	starts []uint32
}

// Open reads the footer of a file that a Builder has finished.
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
	}
	var stored footer
	if hash.Sum64() != binary.LittleEndian.Uint64(trailer) || cbor.NewDecoder(section()).Decode(&stored) != nil || stored.Format != format {
		return nil, f.damaged()
	}
	f.label, f.groups, f.salt, f.shape = stored.Label, stored.Groups, stored.salt(), shapeOf(stored.Groups)
	f.starts = make([]uint32, 1, len(stored.Words)/2+1)
	for words := range slices.Chunk(stored.Words, 2) {
		f.starts = append(f.starts, f.starts[len(f.starts)-1]+uint32(binary.LittleEndian.Uint16(words)))
	}
	if len(f.starts) != f.shape.blocks()+1 || f.offset(f.shape.blocks()) != end-int64(size) {
		return nil, f.damaged()
	}
	return f, nil
}

func (f *Filter) damaged() error { return fmt.Errorf("%s is damaged", f.path) }

// Path is where its file is.
func (f *Filter) Path() string { return f.path }

// Label is what its Builder was given.
func (f *Filter) Label() []byte { return f.label }

// GroupCount is how many groups its Builder had.
func (f *Filter) GroupCount() int { return len(f.groups) }

// Keys is how many prints it has.
func (f *Filter) Keys() int64 { return countOf(f.groups) }

func (f *Filter) offset(block int) int64 { return int64(f.starts[block]) * wordLen }

// Ask returns its prints that have the hash of one in a sorted pile, in the order of their hashes. Every block is
// checked as it is read: a damaged one gives ErrUnreadable, never an answer.
func (f *Filter) Ask(ctx context.Context, sought *Pile) (matches []Print, err error) {
	r, absence := f.newReader(sought.Len()), f.shape.absence()
	for i := 0; i < len(sought.parts) && err == nil; i++ {
		r.announce(sought.parts[i:])
		err = r.visit(ctx, sought.parts[i], func(b block, own []Print) { matches = f.shape.appendAllMatches(matches, absence, b, own) })
	}
	return matches, errors.Join(err, r.close())
}

// AskOne is Ask for one key.
func (f *Filter) AskOne(hash uint64) (matches []Print, err error) {
	r, p := f.newReader(1), PrintOf(hash, 0)
	b, err := r.block(context.Background(), f.shape.blockOf(p))
	if err == nil {
		matches = f.shape.appendMatches(nil, b, p)
	}
	return matches, errors.Join(err, r.close())
}

const (
	// A block that is read alone costs as much as denseSpan in a long read.
	leastDense, denseSpan = 64, 10
	longRead              = 512 << 10
	// inFlight is how many single blocks the disk is asked for ahead.
	inFlight = 256
)

// reader reads a file's blocks in their order: so many bytes at a time past the page cache, or each by itself.
type reader struct {
	*Filter
	window int
	// file is open only for single blocks.
	file vfs.File
	// loaded are the file's bytes from at on. Those of the block before checked are known to be whole.
	loaded  []byte
	at      int64
	checked int
	// announced is how many parts of a pile the disk has been told of, from the one that is being read.
	announced int
}

// newReader is for so many keys.
func (f *Filter) newReader(keys int) *reader {
	if keys >= leastDense && keys*denseSpan >= f.shape.blocks() {
		return &reader{Filter: f, window: longRead}
	}
	return &reader{Filter: f}
}

func (r *reader) close() error {
	if (pool.Slices[byte]{}).Put(r.loaded); r.file != nil {
		return r.file.Close()
	}
	return nil
}

// announce takes the parts of a pile that are yet to be read, once before each.
func (r *reader) announce(parts [][]Print) {
	if r.announced = max(r.announced-1, 0); r.window > 0 || r.open() != nil {
		return
	}
	waiting := 0
	for i := 0; i < len(parts) && waiting < inFlight; i++ {
		if waiting += len(parts[i]); i < r.announced {
			continue
		}
		r.announced++
		for _, p := range parts[i] {
			number := r.shape.blockOf(p)
			_ = r.file.Prefetch(r.offset(number), r.offset(number+1)-r.offset(number)) // it is only a hint
		}
	}
}

// visit takes sorted prints, and gives each block with those that belong in it.
func (r *reader) visit(ctx context.Context, prints []Print, visit func(block, []Print)) error {
	for len(prints) > 0 {
		number, n := r.shape.blockOf(prints[0]), 1
		for last := lastOf(number, r.shape.blockBits); n < len(prints) && prints[n] <= last; {
			n++
		}
		b, err := r.block(ctx, number)
		if err != nil {
			return err
		}
		visit(b, prints[:n])
		prints = prints[n:]
	}
	return nil
}

// block returns one that is valid until the next call.
func (r *reader) block(ctx context.Context, number int) (_ block, err error) {
	from, to := r.offset(number), r.offset(number+1)
	if to > r.at+int64(len(r.loaded)) {
		if r.window > 0 {
			err = r.loadWindow(ctx, from, to)
		} else {
			err = r.loadBlock(from, to)
		}
	}
	if err == nil && to <= r.at+int64(len(r.loaded)) {
		if b := block(r.loaded[from-r.at : to-r.at]); r.checked == number+1 || b.whole(r.salt, number) {
			r.checked = number + 1
			return b, nil
		}
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return nil, &UnreadableError{r.Filter, cmp.Or(err, r.damaged())}
}

func (r *reader) open() (err error) {
	if r.file == nil {
		r.file, err = r.fs.Open(r.path, vfs.RandomReadsOption)
	}
	return err
}

func (r *reader) loadBlock(from, to int64) error {
	if err := r.open(); err != nil {
		return err
	}
	r.loaded, r.at = pool.Slices[byte]{}.Grow(r.loaded[:0], int(to-from))[:to-from], from
	_, err := r.file.ReadAt(r.loaded, from)
	return err
}

// loadWindow copies the bytes out, since a goroutine may have only one such file open.
func (r *reader) loadWindow(ctx context.Context, from, to int64) error {
	if err := yield.Pause(ctx); err != nil {
		return err
	}
	file, err := direct.Open(ctx, r.fs, r.path)
	if err != nil {
		return err
	}
	r.at = from - from%direct.Align
	size := max(int(to-r.at), r.window)
	loaded, err := file.Load(r.at, (size+direct.Align-1)/direct.Align*direct.Align)
	r.loaded = append(pool.Slices[byte]{}.Grow(r.loaded[:0], len(loaded)), loaded...)
	return errors.Join(err, file.Close())
}
