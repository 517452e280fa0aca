package backup

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

const (
	// A frame begins with its length, that length inverted, and its sum.
	headerLen = 4 + 4 + 8
	// maxFrame has room for the page of the longest row.
	maxFrame = 65 << 20
)

// frameWriter seeds each frame's sum with the one before, so the last stands for the whole file.
type frameWriter struct {
	spool *source.Spool
	sum   uint64
}

func (w *frameWriter) add(frame []byte) error {
	if len(frame) > maxFrame {
		return fault.New(fault.Internal, "a record of %d bytes is too long for a backup", len(frame))
	}
	w.sum = xxh3.HashSeed(frame, w.sum)
	var header [headerLen]byte
	binary.BigEndian.PutUint32(header[:], uint32(len(frame)))
	binary.BigEndian.PutUint32(header[4:], ^uint32(len(frame)))
	binary.BigEndian.PutUint64(header[8:], w.sum)
	if _, err := w.spool.Write(header[:]); err != nil {
		return err
	}
	_, err := w.spool.Write(frame)
	return err
}

func (w *frameWriter) reset() {
	w.spool.Reset()
	w.sum = 0
}

// put stores the frames so far as a file, unless there are none.
func (w *frameWriter) put(ctx context.Context, place source.Place, name string) (File, error) {
	if w.spool.Size() == 0 {
		return File{}, nil
	}
	file := File{Name: name, Size: w.spool.Size(), Sum: w.sum}
	w.sum = 0
	return file, w.spool.Put(ctx, place, name)
}

// Read visits a file's frames, each once its sum has held. They are valid only during the call.
// The file is known to be the right one only when Read returns nil.
func (f File) Read(ctx context.Context, place source.Place, visit func(frame []byte) error) error {
	if f == (File{}) {
		return nil
	}
	if !fs.ValidPath(f.Name) {
		return damaged(place, "", "names the file %q, which is outside it", f.Name)
	}
	file, size, err := place.Open(ctx, f.Name)
	if fault.Is(err, fault.NotFound) {
		return damaged(place, f.Name, "is missing")
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if size != f.Size {
		return damaged(place, f.Name, "has %d bytes, but was written with %d", size, f.Size)
	}
	in := bufio.NewReaderSize(file, int(min(size, 256<<10)))
	var sum uint64
	var header [headerLen]byte
	var frame []byte
	for at := int64(0); at < size; at += headerLen + int64(len(frame)) {
		if _, err := io.ReadFull(in, header[:min(headerLen, size-at)]); err != nil {
			return err
		}
		n := binary.BigEndian.Uint32(header[:])
		if n != ^binary.BigEndian.Uint32(header[4:]) || int64(n) > min(maxFrame, size-at-headerLen) {
			return damaged(place, f.Name, "has changed near byte %d", at)
		}
		frame = slices.Grow(frame[:0], int(n))[:n]
		if _, err := io.ReadFull(in, frame); err != nil {
			return err
		}
		if sum = xxh3.HashSeed(frame, sum); sum != binary.BigEndian.Uint64(header[8:]) {
			return damaged(place, f.Name, "has changed near byte %d", at)
		}
		if err := visit(frame); err != nil {
			return err
		}
	}
	if sum != f.Sum {
		return damaged(place, f.Name, "is not the file that was written")
	}
	return nil
}

// Check reads a file, and keeps nothing.
func (f File) Check(ctx context.Context, place source.Place) error {
	return f.Read(ctx, place, func([]byte) error { return nil })
}

var errDamaged = errors.New("the backup is damaged")

func damaged(place source.Place, name, format string, args ...any) error {
	return fault.New(fault.BadInput, "%w: %s %s", errDamaged, place.URL(name), fmt.Sprintf(format, args...))
}
