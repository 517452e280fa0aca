package segments

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// dictionaryRoom is the bytes of a lane's dictionary.
const dictionaryRoom = 16 << 10

// Writer makes the segments of one index, for one goroutine at a time. It learns the entries'
// shapes and words as they come, so it should serve task after task.
type Writer struct {
	layout     columns.Layout
	partitions int
	// keyShapes, unless nil, are taken for the key's columns in place of those that the entries show.
	keyShapes []shape

	// The codebook is made from the first batch. It goes once a segment shows that it no longer suits.
	codebook *Codebook
	columns  []columnWriter
	lanes    []*lane
	text     []byte // of the dictionaries
	written  int    // of text, at the last seal
	trained  int    // the entries of that batch
	best     int    // the least bytes for an entry that a segment took

	// The open segment. Each batch is packed at once, in the last segment's frame if it fits, and again if this one's proves to differ.
	to      []uint16
	batches []heldBatch
	held    []int64 // their records, a word at a time
	spans   []span  // their lanes'
	// entries and sizes have each partition's count, and the bytes of its literals. expanded has those of its abridged ones, whole.
	entries, sizes, expanded []uint32
	literals, allExpanded    int

	marks      block
	cells      [columns.BatchLen]columns.Cell
	repacked   []int64
	words, old records
	frame, own frame
}

type heldBatch struct{ entries, words int }

type columnWriter struct {
	shape shape
	lanes []*lane
}

type lane struct {
	// used has the values of one batch, in room or in the batch itself. If it is nil, they are all 0.
	used []int64
	room block

	span       span        // in the open segment
	framed     span        // in the last one's frame
	dictionary *dictionary // nil unless the values are codes
	literals   []byte
	stems      *stems // nil unless it abridges its literals
}

// NewWriter returns a Writer for up to 65,536 partitions.
func NewWriter(layout columns.Layout, partitions int) *Writer {
	return &Writer{
		layout: layout, partitions: partitions,
		entries: make([]uint32, partitions), sizes: make([]uint32, partitions), expanded: make([]uint32, partitions),
	}
}

// Len is the number of entries since the last Seal.
func (w *Writer) Len() int { return len(w.to) }

// Memory is what those entries take until they are sealed. It counts abridged literals whole, as their reader needs them.
func (w *Writer) Memory() int {
	return w.literals + w.allExpanded + 2*len(w.to) + 8*len(w.held) + 24*len(w.spans)
}

// Add copies a batch, of up to columns.BatchLen entries in the Writer's layout. Entry i goes to partition to[i].
func (w *Writer) Add(b *columns.Batch, to []uint16) {
	if b.Len == 0 {
		return
	}
	if w.codebook == nil {
		w.train(b)
	}
	first := len(w.to) == 0
	w.to = append(pool.Slices[uint16]{}.Grow(w.to, b.Len), to[:b.Len]...)
	for _, p := range to[:b.Len] {
		w.entries[p]++
	}
	for i := range w.columns {
		switch c, its := &b.Columns[i], w.columns[i].lanes; {
		case c.Absent():
			values := its[oddLane].use(b.Len)
			its[oddLane].dictionary.code(values, make([]byte, columns.Slack), make([]columns.Cell, 1), nil, 0)
			lanes.Fill(values, values[0])
		case c.Numbers != nil:
			w.addNumbers(c, its)
		case len(its) == 1:
			w.addWords(its[oddLane], c.Text, c.Cells, nil, 0)
		default:
			w.addShaped(c, w.columns[i].shape, its)
		}
	}
	w.hold(b.Len, first)
}

// hold packs the lanes' values.
func (w *Writer) hold(n int, first bool) {
	w.own.reset()
	for _, l := range w.lanes {
		s := only(0)
		if l.used != nil {
			s = spanOf(l.used)
		}
		own := s
		if l.framed.holds(s) {
			own = l.framed
		}
		if l.used == nil && own.width() > 0 {
			clear(l.use(n))
		}
		w.own.add(own)
		if w.spans = append(w.spans, own); !first {
			s = s.join(l.span)
		}
		l.span = s
	}
	size := n * w.own.words()
	w.held, w.batches = integers.Grow(w.held, size), append(w.batches, heldBatch{n, w.own.words()})
	words := w.words.cut(columns.Extend(&w.held, size), n)
	words.clear()
	for k, l := range w.lanes {
		w.own.fields[k].pack(words, l.used)
		l.used = nil
	}
}

func (w *Writer) train(b *columns.Batch) {
	w.codebook, w.trained, w.best, w.written = new(Codebook), b.Len, 0, 0
	w.columns, w.lanes, w.text = nil, nil, make([]byte, columns.Slack)
	for i, c := range b.Columns {
		var column columnWriter
		if i < len(w.keyShapes) {
			column.shape = w.keyShapes[i]
		} else if !columns.Numeric(c.Field) {
			column.shape = findShape(c.Text, c.Cells)
		}
		for k, coded := range column.shape.lanes(c.Field) {
			l := &lane{framed: only(0)}
			if coded {
				l.dictionary = newDictionary(&w.text, dictionaryRoom)
				words := column.shape.wordsOf(k, c.Cells)
				if beginAlike(c.Text, words) {
					l.stems = new(stems)
				}
				if len(column.shape) > 0 && k == oddLane || !repeat(c.Text, words) {
					l.dictionary.room = 0
				} else if c.Numbers == nil {
					l.dictionary.learnInOrder(c.Text, words)
				}
			}
			column.lanes, w.lanes = append(column.lanes, l), append(w.lanes, l)
		}
		w.columns = append(w.columns, column)
	}
}

// wordsOf returns what a lane would take of each cell that is long enough.
func (s shape) wordsOf(lane int, cells []columns.Cell) (words []columns.Cell) {
	for _, c := range cells {
		if c.Len >= s.len() {
			words = append(words, s.cut(lane, c))
		}
	}
	return words
}

// cut returns a lane's part of a cell.
func (s shape) cut(lane int, c columns.Cell) columns.Cell {
	switch lane {
	case oddLane:
		return c
	case firstLane:
		return columns.Cell{At: c.At, Len: c.Len - s.len()}
	}
	rest := s[lane-firstLane-1:]
	return columns.Cell{At: c.End() - rest.len(), Len: rest[0].Len}
}

// repeat reports whether a dictionary is likely to hold most of such cells. A few say nothing.
func repeat(text []byte, cells []columns.Cell) bool {
	filled, distinct := sample(text, cells)
	return distinct <= max(len(filled)*9/10, 16)
}

// use returns the lane's values for a batch.
func (l *lane) use(n int) []int64 {
	l.used = l.room[:n]
	return l.used
}

func (w *Writer) addWords(l *lane, text []byte, cells []columns.Cell, marks []int64, mark int64) {
	codes := l.use(len(cells))
	size := l.dictionary.code(codes, text, cells, marks, mark)
	if size == 0 {
		return
	} else if l.stems != nil {
		w.addAbridged(l, text, cells, codes, size)
		return
	}
	w.literals += size
	at, to := uint32(len(l.literals)), w.to[len(w.to)-len(codes):]
	l.literals = pool.Slices[byte]{}.Grow(l.literals, size+columns.Slack)[:len(l.literals)+size]
	for i, room := 0, l.literals[:cap(l.literals)]; i < len(codes); i++ {
		if codes[i] < none {
			columns.CopyCell(room, at, text, cells[i])
			at += cells[i].Len
			w.sizes[to[i]] += cells[i].Len
		}
	}
}

// addAbridged takes the literals among some cells, which have size bytes. Their codes get the lengths that they are written in.
func (w *Writer) addAbridged(l *lane, text []byte, cells []columns.Cell, codes []int64, size int) {
	l.literals = pool.Slices[byte]{}.Grow(l.literals, size+len(cells))
	to := w.to[len(w.to)-len(codes):]
	for i, code := range codes {
		if code >= none {
			continue
		}
		at := len(l.literals)
		l.literals = l.stems.abridge(l.literals, cells[i].In(text))
		written := len(l.literals) - at
		codes[i], w.literals = ^int64(written), w.literals+written
		if w.sizes[to[i]] += uint32(written); l.literals[at] != whole {
			w.expanded[to[i]] += cells[i].Len
			w.allExpanded += int(cells[i].Len)
		}
	}
}

func (w *Writer) addNumbers(c *columns.Column, lanes []*lane) {
	numbers := lanes[firstLane]
	if c.Cells == nil {
		numbers.used = c.Numbers
		return
	}
	values := numbers.use(len(c.Numbers))
	copy(values, c.Numbers)
	marks := w.marks[:len(values)]
	for i, cell := range c.Cells {
		marks[i] = int64(min(cell.At, 1))
	}
	w.addWords(lanes[oddLane], c.Text, c.Cells, marks, 1)
	w.standIn(numbers, values, marks)
}

// standIn gives the marked entries, which are odd, a value that does not widen the lane.
func (w *Writer) standIn(l *lane, values, marks []int64) {
	usual := l.span.least
	if i := slices.Index(marks, 0); i >= 0 {
		usual = values[i]
	}
	for i, mark := range marks {
		values[i] += mark * (usual - values[i])
	}
}

func (w *Writer) addShaped(c *columns.Column, s shape, its []*lane) {
	n, fixed := len(c.Cells), s.len()
	marks, cells := w.marks[:n], w.cells[:n]
	clear(marks)
	if lens := columns.LensOf(c.Cells); lens.Least < fixed || lens.Most > longestShaped {
		for i, cell := range c.Cells {
			if cell.Len < fixed || cell.Len > longestShaped {
				marks[i] = 1
			}
		}
	}
	for k, p := range s {
		if p.Digits {
			columns.Alphabets[p.Alphabet].Read(c.Text, c.Cells, s[k+1:].len(), p.Len, its[firstLane+1+k].use(n), marks)
		}
	}
	if _, most, _ := lanes.Bounds(marks); most == 0 {
		marks = nil
	} else {
		w.addWords(its[oddLane], c.Text, c.Cells, marks, 1)
	}
	w.addWords(its[firstLane], c.Text, columns.Trim(cells, c.Cells, 0, fixed), marks, 0)
	for k, p := range s {
		l, back := its[firstLane+1+k], s[k:].len()
		if !p.Digits {
			w.addWords(l, c.Text, columns.Pieces(cells, c.Cells, back, p.Len), marks, 0)
		} else if marks != nil {
			w.standIn(l, l.room[:n], marks)
		}
	}
}

// Seal returns the entries that were added, or nil if there are none.
func (w *Writer) Seal() *Segment {
	if len(w.to) == 0 {
		return nil
	}
	w.frame.reset()
	for _, l := range w.lanes {
		l.reframe()
		w.frame.add(l.framed)
	}
	s := &Segment{Codebook: w.codebook, Frame: w.frame.appendBinary(nil)}
	w.lay(s)
	w.place(s.Data)
	w.publishCodebook()

	perEntry := w.frame.bytes() + w.literals/len(w.to)
	if w.best == 0 || perEntry < w.best {
		w.best = perEntry
	}
	outgrown := w.literals/len(w.to) > w.best/4 && perEntry > w.best*3/2 || len(w.to) >= 8*w.trained && w.trained < columns.BatchLen/4
	if w.Discard(); outgrown {
		w.codebook = nil
	}
	return s
}

// reframe keeps the lane's place in the last segment's frame if that wastes no bit, so that no batch is packed again.
func (l *lane) reframe() {
	s := l.span
	switch {
	case l.dictionary != nil && s.least >= none: // a wider span would have codes without words
		l.framed = s
	case l.framed.holds(s) && l.framed.width() <= s.width():
	case l.dictionary == nil && l.framed.join(s).width() <= s.width(): // a lane that fills its bits cannot be rounded
		l.framed = l.framed.join(s).rounded()
	case l.dictionary != nil: // the next literal may be a little longer
		l.framed = span{s.most - (1<<s.width()-1)<<s.shift, s.most, s.shift}
	default:
		l.framed = s.rounded()
	}
}

// Discard drops the entries since the last Seal.
func (w *Writer) Discard() {
	const oversized = 4 << 20
	w.to, w.batches, w.held, w.spans, w.literals = w.to[:0], w.batches[:0], w.held[:0], w.spans[:0], 0
	clear(w.entries)
	clear(w.sizes)
	clear(w.expanded)
	w.allExpanded = 0
	for _, l := range w.lanes {
		if l.literals = l.literals[:0]; cap(l.literals) > oversized {
			l.literals = nil
		}
	}
}

// Close recycles the Writer's memory.
func (w *Writer) Close() {
	integers.Put(w.held)
	for _, l := range w.lanes {
		pool.Put(l.literals)
	}
	*w = Writer{}
}

// lay makes the segment's Data. It turns entries and sizes into the places at which each partition's records and literals begin.
func (w *Writer) lay(s *Segment) {
	size := len(w.to)*w.frame.bytes() + w.literals
	for p, n := range w.entries {
		if n > 0 {
			size += (bits.Len32(n)+6)/7 + (bits.Len32(w.expanded[p]|1)+6)/7
		}
	}
	s.Data, s.Ends = pool.Get(size), make([]uint32, w.partitions)
	var at uint32
	for p, n := range w.entries {
		if n > 0 {
			at += uint32(binary.PutUvarint(s.Data[at:], uint64(n)))
			at += uint32(binary.PutUvarint(s.Data[at:], uint64(w.expanded[p])))
		}
		w.sizes[p], w.entries[p] = at, at+w.sizes[p]
		at = w.entries[p] + n*uint32(w.frame.bytes())
		s.Ends[p] = at
	}
}

// place moves the held batches to their partitions.
func (w *Writer) place(data []byte) {
	var literal []*lane
	for _, l := range w.lanes {
		if len(l.literals) > 0 {
			literal = append(literal, l)
		}
	}
	size, taken := w.frame.bytes(), make([]int64, len(literal))
	held, spans, to := w.held, w.spans, w.to
	var at [columns.BatchLen]uint32
	for _, b := range w.batches {
		words := w.old.cut(held[:b.entries*b.words], b.entries)
		held = held[b.entries*b.words:]
		w.own.reset()
		for k, l := range w.lanes {
			if w.own.add(spans[k]); len(l.literals) > 0 {
				w.own.fields[k].unpack(l.room[:b.entries], words)
			}
		}
		if !slices.Equal(w.own.fields, w.frame.fields) {
			words = w.repack(words, b.entries)
		}
		advance(at[:b.entries], to, w.entries, uint32(size))
		store(data, at[:b.entries], words, size)
		// An entry's literals stay together, so that a reader can stop after any.
		for i := 0; i < b.entries && len(literal) > 0; i++ {
			for k, l := range literal {
				if code := l.room[i]; code < none {
					w.sizes[to[i]] += uint32(copy(data[w.sizes[to[i]]:], l.literals[taken[k]:taken[k]+^code]))
					taken[k] += ^code
				}
			}
		}
		spans, to = spans[len(w.lanes):], to[b.entries:]
	}
}

// repack returns n records of a batch's own frame in the segment's.
func (w *Writer) repack(old records, n int) records {
	words := w.words.cut(columns.Resize(&w.repacked, n*w.frame.words()), n)
	words.clear()
	for k, l := range w.lanes {
		if w.frame.fields[k].width > 0 {
			w.own.fields[k].unpack(l.room[:n], old)
			w.frame.fields[k].pack(words, l.room[:n])
		}
	}
	return words
}

// advance sets each entry's place to the next of its partition.
//
//go:noinline
func advance(at []uint32, to []uint16, next []uint32, size uint32) {
	for i, p := range to[:len(at)] {
		place := next[p]
		at[i], next[p] = place, place+size
	}
}

func (w *Writer) publishCodebook() {
	words := len(w.text)
	for _, l := range w.lanes {
		if l.dictionary != nil {
			words += len(l.dictionary.words) // an empty word adds no text
		}
		if l.stems != nil {
			words += len(l.stems.words)
		}
	}
	if words == w.written {
		return
	}
	var encoded []byte
	for _, c := range w.columns {
		encoded = appendEntry(encoded, c, w.text)
	}
	w.codebook.latest.Store(newEdition(encoded))
	w.written = words
}
