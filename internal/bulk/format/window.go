package format

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/columns"
)

const (
	// windowSize fits the processor's cache, and bounds the search for most headers.
	windowSize = 256 << 10
	// A window that grows past this takes a lease.
	unleasedSize = 1 << 20
	// readPast is what is read at a time after the end of a piece, to finish its last row.
	readPast = 16 << 10
	// copyRoom follows a window, for copies of a batch's fields.
	copyRoom = 3 * batchBytes
	// A window begins one cacheLine into its memory. AMD's processors copy several times slower
	// to a place that lies just a few bytes further into its page than the file's bytes do in theirs.
	cacheLine = 64
)

// window is the part of a text that is in memory.
type window struct {
	in io.Reader
	// data is read but not yet consumed. It starts at offset in the text.
	data   []byte
	offset int64
	// final is set once data runs to the end of the text.
	final bool
	// wanted is the offset after which little more will be needed.
	wanted int64
	// widened is how much peek returns after widen.
	widened int

	// buffer is text without the slack at its ends. The capacity of text is for the grid.
	buffer, text, small []byte
	lease               *source.Lease
}

var errRecordTooLong = errors.New("the row is longer than " + humanize.IBytes(MaxRecordSize))

func (w *window) reset(in io.Reader, offset, wanted int64) {
	if w.small == nil {
		w.small = pool.Get(windowSize + copyRoom)[:cacheLine+windowSize+columns.Slack]
		clear(w.small[:cacheLine]) // a cell with no text points here, and must find no digits
	}
	*w = window{in: in, offset: offset, wanted: wanted, small: w.small, lease: w.lease}
	w.use(w.small[cacheLine-columns.Slack:])
}

func newText(size int) []byte { return make([]byte, size+2*columns.Slack, size+copyRoom) }

// close recycles the window's memory. Reset may follow.
func (w *window) close() {
	pool.Put(w.small)
	*w = window{lease: w.lease}
}

func (w *window) use(text []byte) {
	w.text, w.buffer = text, text[columns.Slack:len(text)-columns.Slack]
}

func (w *window) consume(n int) {
	w.data = w.data[n:]
	w.offset += int64(n)
}

// putBack makes data longer again, by text that was consumed last.
func (w *window) putBack(data []byte) {
	w.data, w.offset = data, w.offset-int64(len(data)-len(w.data))
}

// fill reads more text after data, which it moves.
func (w *window) fill(ctx context.Context) error {
	if len(w.data) == len(w.buffer) {
		if err := w.grow(ctx); err != nil {
			return err
		}
	}
	have := copy(w.buffer, w.data)
	return w.read(have, int(min(max(w.wanted-w.offset+readPast, int64(2*have+readPast)), int64(len(w.buffer)))))
}

// peek returns the next windowSize bytes, or more after widen, or all that are left.
func (w *window) peek() (data []byte, final bool, err error) {
	size := max(windowSize, w.widened)
	if len(w.data) < size && !w.final {
		err = w.read(copy(w.buffer, w.data), size)
	}
	return w.data[:min(len(w.data), size)], len(w.data) < size, err
}

// widen makes room for the longest header that a table can have. Peek must follow.
func (w *window) widen() {
	if w.widened = unleasedSize; len(w.buffer) < unleasedSize {
		w.use(newText(unleasedSize))
		w.data = w.buffer[:copy(w.buffer, w.data)]
	}
}

// read is not io.ReadFull, which would confuse the end of the text with a
// decompressor's report that its input was cut short.
func (w *window) read(have, want int) error {
	for have < want && !w.final {
		n, err := w.in.Read(w.buffer[have:want])
		have += n
		if w.final = err == io.EOF; err != nil && !w.final { //nolint:errorlint // only the bare value is a clean end
			return err
		}
	}
	w.data = w.buffer[:have]
	return nil
}

func (w *window) grow(ctx context.Context) error {
	switch size := len(w.buffer); {
	case size >= MaxRecordSize:
		return errRecordTooLong
	case size == unleasedSize:
		// Room for the row, and for a copy without its escapes.
		if err := w.lease.Grow(ctx, 2*MaxRecordSize); err != nil {
			return err
		}
	}
	w.use(newText(4 * len(w.buffer)))
	return nil
}

// line consumes and returns the next line, without its break. At the end it returns io.EOF.
func (w *window) line(ctx context.Context, newline byte) ([]byte, error) {
	for {
		if text, ok := w.takeLine(newline); ok {
			return text, nil
		} else if w.final {
			return nil, io.EOF
		}
		if err := w.fill(ctx); err != nil {
			return nil, err
		}
	}
}

// takeLine is line, if data holds all of one.
func (w *window) takeLine(newline byte) (text []byte, ok bool) {
	text = w.data
	if at := bytes.IndexByte(text, newline); at >= 0 {
		w.consume(at + 1)
		return text[:at], true
	}
	if ok = w.final && len(text) > 0; ok {
		w.consume(len(text))
	}
	return text, ok
}
