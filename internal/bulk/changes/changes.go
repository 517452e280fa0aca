// Package changes keeps in a file the rows that a statement removes and adds, where a transaction would keep them in
// memory. A job then applies the file, as a commit would.
//
// The file is a series of blocks. Each has an Op, a length of 4 bytes, and rows as framing.Append writes them.
// Their keys lack the prefix, so they fit a table that has yet to get its id.
package changes

import (
	"cmp"
	"encoding/binary"
	"io"
	"slices"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/framing"
	"bulkhead/internal/data/schema"
)

// Op says what becomes of a row.
type Op byte

const (
	// Remove takes a stored row away.
	Remove Op = iota
	// Add stores a row.
	Add
)

const (
	headerLen  = 5
	blockBytes = 64 << 10
	// A task reads leastTask bytes, or so much more as keeps a huge file's tasks to a few thousand.
	leastTask, taskShare = 4 << 20, 256
)

// Summary is what a job must know of a file.
type Summary struct {
	Removed, Added int64
	// Cuts are the ends of the tasks.
	Cuts []int64
}

// Writer writes a file. It belongs to one goroutine.
type Writer struct {
	to           io.Writer
	blocks       [Add + 1][]byte
	written, cut int64
	summary      Summary
}

// NewWriter returns one that has no rows yet.
func NewWriter(to io.Writer) *Writer {
	w := &Writer{to: to}
	for op := range w.blocks {
		w.blocks[op] = []byte{byte(op), 0, 0, 0, 0}
	}
	return w
}

// Write adds a row, given its whole key.
func (w *Writer) Write(op Op, key, payload []byte) error {
	if op == Remove {
		w.summary.Removed++
	} else {
		w.summary.Added++
	}
	w.blocks[op] = framing.Append(w.blocks[op], key[codec.PrefixLen:], payload)
	if len(w.blocks[op]) < blockBytes {
		return nil
	}
	return w.flush(op)
}

func (w *Writer) flush(op Op) error {
	block := w.blocks[op]
	if len(block) == headerLen {
		return nil
	}
	if w.written-w.cut >= max(leastTask, w.written/taskShare) {
		w.summary.Cuts, w.cut = append(w.summary.Cuts, w.written), w.written
	}
	binary.LittleEndian.PutUint32(block[1:], uint32(len(block)-headerLen))
	w.blocks[op], w.written = block[:headerLen], w.written+int64(len(block))
	_, err := w.to.Write(block)
	return err
}

// Finish writes the last rows.
func (w *Writer) Finish() (Summary, error) {
	err := cmp.Or(w.flush(Remove), w.flush(Add))
	w.summary.Cuts = append(w.summary.Cuts, w.written)
	return w.summary, err
}

// Read visits the rows in the next so many bytes, which lie between two cuts. They are valid only during the visit.
func Read(from io.Reader, length int64, visit func(op Op, key, payload []byte) error) error {
	var header [headerLen]byte
	var block []byte
	for length > 0 {
		if _, err := io.ReadFull(from, header[:]); err != nil {
			return err
		}
		size := int(binary.LittleEndian.Uint32(header[1:]))
		memory.MakeRoom(size)
		block = slices.Grow(block[:0], size)[:size]
		if _, err := io.ReadFull(from, block); err != nil {
			return err
		}
		length -= int64(headerLen + size)
		for rest := block; len(rest) > 0; {
			var key, payload []byte
			key, payload, rest = framing.Next(rest)
			if err := visit(Op(header[0]), key, payload); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadRows is Read for rows that are decoded, and whole keys that name no shard. They last until visit returns.
func ReadRows(from io.Reader, length int64, of *codec.Table, visit func(op Op, key []byte, row []codec.Value) error) error {
	whole, row := codec.AppendPrefix(nil, 0, of.Schema.ID, schema.PrimaryID), make([]codec.Value, len(of.Schema.Columns))
	return Read(from, length, func(op Op, key, payload []byte) error {
		whole = append(whole[:codec.PrefixLen], key...)
		if err := of.DecodeRow(row, whole, payload, nil); err != nil {
			return err
		}
		return visit(op, whole, row)
	})
}
