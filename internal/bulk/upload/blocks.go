package upload

import (
	"encoding/binary"
	"io"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
)

// A file is stored in blocks, each followed by its sum, so that a reader of any part notices a damaged or shortened copy.
const blockLen, sumLen = 256 << 10, 8

type blockWriter struct {
	file  io.Writer
	block []byte
	size  int64
	whole *xxh3.Hasher
}

func newBlockWriter(file io.Writer) *blockWriter { return &blockWriter{file: file, whole: xxh3.New()} }

func (w *blockWriter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), blockLen-len(w.block))
		w.block, rest = append(w.block, rest[:n]...), rest[n:]
		if len(w.block) < blockLen {
			break
		} else if err := w.flush(); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// flush ends a block. Only the last may be short.
func (w *blockWriter) flush() error {
	if len(w.block) == 0 {
		return nil
	}
	_, _ = w.whole.Write(w.block) // it never fails
	stored := binary.LittleEndian.AppendUint64(w.block, xxh3.HashSeed(w.block, uint64(w.size)))
	w.block, w.size = stored[:0], w.size+int64(len(w.block))
	_, err := w.file.Write(stored)
	return err
}

// blockReader reads a stored file of a known size, from offset up to end.
type blockReader struct {
	file              io.ReaderAt
	size, offset, end int64
	buffer, unread    []byte
}

var errDamaged = fault.New(fault.Corrupt, "its copy is damaged")

func (r *blockReader) Read(p []byte) (int, error) {
	if r.offset >= r.end {
		return 0, io.EOF
	}
	if len(r.unread) == 0 {
		if err := r.load(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.unread)
	r.unread, r.offset = r.unread[n:], r.offset+int64(n)
	return n, nil
}

func (r *blockReader) load() error {
	if r.buffer == nil {
		r.buffer = make([]byte, min(blockLen, r.size)+sumLen)
	}
	index := r.offset / blockLen
	start := index * blockLen
	length := min(blockLen, r.size-start)
	stored := r.buffer[:length+sumLen]
	n, _ := r.file.ReadAt(stored, index*(blockLen+sumLen)) // any error leaves it short
	if n < len(stored) || binary.LittleEndian.Uint64(stored[length:]) != xxh3.HashSeed(stored[:length], uint64(start)) {
		return errDamaged
	}
	r.unread = stored[r.offset-start : min(length, r.end-start)]
	return nil
}
