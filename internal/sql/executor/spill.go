package executor

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"log/slog"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/sorting"
)

// Spilling says when and where sorts go to the disk. With the zero value they never do.
type Spilling struct {
	Dir string
	// Bytes is how much a sort keeps in memory.
	Bytes int
}

// A spilled row is an entry of its keys and its length, and then entries with no key, which hold it
// in pieces. So a merge keeps only a block and the keys of each run, however long the rows are.
const blockBytes, pieceBytes = 16 << 10, 8 << 10

// runs are the sorted parts of an input, in its order.
type runs struct {
	packer
	files []sorting.Spill
}

// spillIfFull follows the adding of a row, and takes its error. The rest of the statement may have left less than the sorter's share.
func (r *runs) spillIfFull(to Spilling, s *sorter, err error) error {
	if to.Bytes > 0 && (err == nil && s.bytes > to.Bytes || errors.Is(err, memory.ErrTooLarge) && s.bytes > 0) {
		return r.spill(to.Dir, s)
	}
	return err
}

// spill empties a sorter into a new run.
func (r *runs) spill(dir string, s *sorter) error {
	if err := s.sort(); err != nil {
		return err
	}
	file, err := sorting.WriteSpill(dir, blockBytes, func(emit func(key, value []byte) error) (err error) {
		var keys, saved, length []byte
		for _, row := range s.rows {
			if keys, err = r.appendRow(s.ctx, keys[:0], row.keys); err != nil {
				return err
			}
			if saved, err = r.appendRow(s.ctx, saved[:0], row.saved); err != nil {
				return err
			}
			length = appendWord(length[:0], len(saved))
			if err := emit(keys, length); err != nil {
				return err
			}
			for piece := range slices.Chunk(saved, pieceBytes) {
				if err := emit(nil, piece); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.files, s.rows = append(r.files, file), slices.Delete(s.rows, 0, len(s.rows))
	s.release(s.ctx)
	return s.ctx.Err()
}

func (r *runs) close(ctx *sql.Context) {
	r.memory.release(ctx)
	r.remove()
}

func (r *runs) remove() {
	if err := sorting.Remove(r.files); err != nil {
		slog.Warn("a sort's files stay until the node restarts", "error", err)
	}
}

// runReader is at a row whose keys have been read.
type runReader struct {
	*sorting.SpillReader
	run  int
	keys sql.Row
	// counted is how much memory it has reserved.
	counted int
}

// merge puts each row in the frame, in order, and calls emit.
func (r *runs) merge(s *sorter, frame sql.Row, slots []int, emit func() error) error {
	waiting := &readers{sorter: s}
	for run, file := range r.files {
		entries, err := file.Open()
		if err != nil {
			return err
		}
		defer entries.Close()
		reader := &runReader{SpillReader: entries, run: run, keys: make(sql.Row, len(s.by))}
		if err := r.readKeys(s.ctx, reader); err != nil {
			return err
		}
		heap.Push(waiting, reader)
	}
	for waiting.Len() > 0 {
		first := waiting.all[0]
		saved, err := first.readRow()
		if err != nil {
			return err
		}
		for _, slot := range slots {
			frame[slot], saved = r.next(saved)
		}
		if err := cmp.Or(s.err, s.ctx.Err()); err != nil {
			return err
		} else if err := emit(); err != nil {
			return err
		}
		if first.Key == nil {
			heap.Pop(waiting)
		} else if err := r.readKeys(s.ctx, first); err != nil {
			return err
		} else {
			heap.Fix(waiting, 0)
		}
	}
	return s.err
}

func (r *runs) readKeys(ctx *sql.Context, reader *runReader) error {
	if more := 2*max(blockBytes, len(reader.Key)) - reader.counted; more > 0 {
		if err := r.memory.grow(ctx, more); err != nil {
			return err
		}
		reader.counted += more
	}
	packed := bytes.Clone(reader.Key)
	for i := range reader.keys {
		reader.keys[i], packed = r.next(packed)
	}
	return nil
}

// readRow moves on to the next row's keys.
func (r *runReader) readRow() (saved []byte, err error) {
	saved = make([]byte, 0, wordAt(r.Value))
	for err = r.Next(); err == nil && len(saved) < cap(saved); err = r.Next() {
		saved = append(saved, r.Value...)
	}
	return saved, err
}

// readers is a heap. Of equal rows, the earlier run's comes first.
type readers struct {
	*sorter
	all []*runReader
}

func (h *readers) Len() int        { return len(h.all) }
func (h *readers) Swap(i, j int)   { h.all[i], h.all[j] = h.all[j], h.all[i] }
func (h *readers) Push(reader any) { h.all = append(h.all, reader.(*runReader)) }
func (h *readers) Pop() any        { h.all = h.all[:len(h.all)-1]; return nil }

func (h *readers) Less(i, j int) bool {
	return cmp.Or(h.compare(h.all[i].keys, h.all[j].keys), h.all[i].run-h.all[j].run) < 0
}
