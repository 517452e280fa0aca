package source

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"

	"bulkhead/internal/base/headroom"
)

// Spool gathers one file after another on the node's own disk. A store wants a file's length and sum
// before its bytes, and again at each retry. It serves one goroutine.
type Spool struct {
	// InMemory is how much of each file stays off the disk. It may be set before the first Write.
	InMemory int

	head   []byte
	dir    string
	file   *os.File
	buffer *bufio.Writer
	size   int64
	moved  func(bytes uint64)
}

// NewSpool makes one in a scratch folder. It leaves nothing there, even after a crash.
// It calls moved, on any goroutine, while a file is being stored, since that may take minutes.
func NewSpool(dir string, moved func(bytes uint64)) (*Spool, error) {
	file, err := os.CreateTemp(dir, "spool")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s := &Spool{dir: dir, file: file, buffer: bufio.NewWriterSize(nil, 256<<10), moved: moved}
	s.Reset()
	return s, nil
}

func (s *Spool) Write(p []byte) (int, error) {
	s.size += int64(len(p))
	kept := min(len(p), s.InMemory-len(s.head))
	s.head = append(s.head, p[:kept]...)
	n, err := s.buffer.Write(p[kept:])
	return kept + n, err
}

// ReadAt is how Put reads the file.
func (s *Spool) ReadAt(p []byte, offset int64) (int, error) {
	s.moved(uint64(len(p)))
	head := int64(len(s.head))
	kept := copy(p, s.head[min(offset, head):])
	n, err := s.file.ReadAt(p[kept:], max(offset-head, 0))
	return kept + n, err
}

// Size is how much has been written since the last Put.
func (s *Spool) Size() int64 { return s.size }

// Put stores what has been written as a file, and begins the next.
func (s *Spool) Put(ctx context.Context, place Place, name string) error {
	if err := s.buffer.Flush(); err != nil {
		return err
	}
	defer s.Reset()
	return place.Put(ctx, name, io.NewSectionReader(s, 0, s.size))
}

// Reset drops what has been written.
func (s *Spool) Reset() {
	s.buffer.Reset(headroom.ForFiles().Writer(io.NewOffsetWriter(s.file, 0), s.dir))
	s.size, s.head = 0, nil
}

// Close frees the spool's room on the disk.
func (s *Spool) Close() { _ = s.file.Close() }
