package parallel

import (
	"context"
	"math/bits"
	"os"
	"sync"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
)

// blocks visits some rows, a block of whole ones at a time. A block is valid only during its visit.
type blocks func(visit func(block []byte) error) error

// run is the rows that a worker had buffered, bucket by bucket.
type run struct {
	// Ends has the place after each bucket.
	Ends []uint32
	// Data is nil if the run is in a file, at a place. sums then has a checksum for each bucket.
	Data []byte
	at   int64
	sums []uint32
}

func (r *run) start(bucket int) uint32 {
	if bucket == 0 {
		return 0
	}
	return r.Ends[bucket-1]
}

// output is the rows that a task has written on one node. They stay in memory while there is room, and the rest go to
// a file.
type output struct {
	service  *Service
	account  *memory.Account
	isResult bool

	// mu is held for reading while the runs' memory is, since closing hands that to others.
	mu                   sync.RWMutex
	runs                 []run
	file                 *os.File
	rows, bytes, spilled int64
	held                 int64
	closed               bool
}

// add takes a run, and its memory.
func (o *output) add(r run, rows int) error {
	o.mu.Lock()
	o.rows, o.bytes = o.rows+int64(rows), o.bytes+int64(len(r.Data))
	if o.hold(int64(cap(r.Data))) {
		o.runs = append(o.runs, r)
		o.mu.Unlock()
		return nil
	}
	r.at, o.spilled = o.spilled, o.spilled+int64(len(r.Data))
	err := o.openFile()
	o.mu.Unlock()
	if err != nil {
		return headroom.Classify(err)
	}
	return o.spill(r)
}

// hold reports whether so many more bytes may stay in memory.
func (o *output) hold(bytes int64) bool {
	s := o.service
	if s.Spill || o.isResult && o.bytes > smallOutput {
		return false
	} else if o.bytes <= smallOutput {
		return true
	}
	if s.outputs.Add(bytes) <= int64(s.memory/outputShare) && o.account.TryGrow(bytes) {
		o.held += bytes
		return true
	}
	s.outputs.Add(-bytes)
	return false
}

// smallOutput always stays in memory, and like a statement's first bytes is not counted.
const smallOutput = 64 << 10

// openFile makes one that has no name, and so goes when it is closed or its process ends.
func (o *output) openFile() (err error) {
	if o.file != nil {
		return nil
	} else if err := os.MkdirAll(o.service.Dir, 0o700); err != nil {
		return err
	} else if o.file, err = os.CreateTemp(o.service.Dir, "stage-"); err != nil {
		return err
	}
	return os.Remove(o.file.Name())
}

func (o *output) spill(r run) error {
	defer pool.Put(r.Data)
	if err := headroom.ForFiles().Check(o.service.Dir); err != nil {
		return err
	} else if _, err := o.file.WriteAt(r.Data, r.at); err != nil {
		return headroom.Classify(err)
	}
	r.sums = make([]uint32, len(r.Ends))
	for bucket, end := range r.Ends {
		r.sums[bucket] = uint32(xxh3.Hash(r.Data[r.start(bucket):end]))
	}
	r.Data = nil
	o.mu.Lock()
	defer o.mu.Unlock()
	o.runs = append(o.runs, r)
	return nil
}

func (o *output) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.runs {
		pool.Put(r.Data)
	}
	if o.file != nil {
		_ = o.file.Close() // nothing in it is wanted
	}
	o.account.Shrink(o.held)
	o.service.outputs.Add(-o.held)
	o.runs, o.file, o.held, o.closed = nil, nil, 0, true
}

// chunkBytes is about how much is read or sent at a time.
const chunkBytes = 64 << 10

// buckets is a range of them.
type buckets struct{ From, To int }

func (o *output) read(ctx context.Context, b buckets) blocks {
	return func(visit func([]byte) error) error {
		chunk := pool.Get(2 * chunkBytes)[:0]
		defer func() { pool.Put(chunk) }()
		for i, more := 0, true; more; i++ {
			var err error
			if chunk, more, err = o.appendRun(chunk, i, b); err != nil {
				return err
			} else if len(chunk) < chunkBytes && (more || len(chunk) == 0) {
				continue
			} else if err := ctx.Err(); err != nil {
				return err
			} else if err := visit(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
		return nil
	}
}

// appendRun appends some buckets of a run, if there is one of that number.
func (o *output) appendRun(dst []byte, i int, b buckets) (_ []byte, found bool, _ error) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	if o.closed {
		return dst, false, lost("the rows of a stage have been dropped")
	} else if i >= len(o.runs) {
		return dst, false, nil
	}
	r := &o.runs[i]
	from, to := r.start(b.From), r.Ends[b.To-1]
	dst = pool.Slices[byte]{}.Grow(dst, int(to-from))
	if r.Data != nil {
		return append(dst, r.Data[from:to]...), true, nil
	}
	read := columns.Extend(&dst, int(to-from))
	if _, err := o.file.ReadAt(read, r.at+int64(from)); err != nil {
		return dst, false, lost("the rows of a stage cannot be read back: %v", err)
	}
	for bucket := b.From; bucket < b.To; bucket++ {
		if uint32(xxh3.Hash(read[r.start(bucket)-from:r.Ends[bucket]-from])) != r.sums[bucket] {
			return dst, false, lost("the rows of a stage fail their checksum")
		}
	}
	return dst, true, nil
}

// joinRuns makes one of some that are in memory.
func joinRuns(runs []run) *run {
	whole := &run{Ends: make([]uint32, len(runs[0].Ends))}
	for bucket := range whole.Ends {
		for i := range runs {
			whole.Data = append(whole.Data, runs[i].Data[runs[i].start(bucket):runs[i].Ends[bucket]]...)
		}
		whole.Ends[bucket] = uint32(len(whole.Data))
	}
	return whole
}

// shape says what an output's rows have, and which go together.
type shape struct {
	Slots, Keys []int
	// Buckets is a power of two.
	Buckets int
}

// longestRun keeps a worker's buffer in its core's cache.
const longestRun = 1 << 20

// writer adds a worker's rows to an output.
type writer struct {
	rowLayout
	out   *output
	keys  *keys
	room  *room
	count int
	// depth is how often the rows have been split before. Each time takes another hash.
	depth int

	rows    []byte
	ends    []uint32
	buckets []uint16
}

func (w *worker) newWriter(out *output, s shape, depth int) *writer {
	room := w.newRoom(min(w.service.buffer(), 4*longestRun))
	return &writer{
		rowLayout: w.layout(s.Slots), out: out, keys: w.newKeys(s.Keys), room: room, count: s.Buckets, depth: depth,
	}
}

func (w *writer) add(n int) error {
	w.keys.load(n)
	shift := 64 - bits.TrailingZeros(uint(w.count))
	for row, hash := range w.keys.hashes {
		if w.depth > 0 {
			hash = mix(hash + uint64(w.depth))
		}
		before := len(w.rows)
		w.rows = w.append(w.rows, w.keys.frame, row)
		w.ends, w.buckets = append(w.ends, uint32(len(w.rows))), append(w.buckets, uint16(hash>>shift))
		if len(w.rows)-before > longestRow {
			return errLongRows
		} else if len(w.rows) >= longestRun {
			if err := w.flush(); err != nil {
				return err
			}
		}
	}
	if w.room.fits(2*len(w.rows) + 6*len(w.ends)) {
		return nil
	}
	return w.flush()
}

// flush sorts the buffered rows by their buckets, into a run.
func (w *writer) flush() error {
	if len(w.ends) == 0 {
		return nil
	}
	r := run{Ends: make([]uint32, w.count), Data: pool.Get(len(w.rows))}
	var start, total uint32
	for row, end := range w.ends {
		r.Ends[w.buckets[row]] += end - start
		start = end
	}
	for bucket, size := range r.Ends {
		r.Ends[bucket], total = total, total+size
	}
	start = 0
	for row, end := range w.ends {
		at := &r.Ends[w.buckets[row]]
		*at += uint32(copy(r.Data[*at:], w.rows[start:end]))
		start = end
	}
	rows := len(w.ends)
	w.rows, w.ends, w.buckets = w.rows[:0], w.ends[:0], w.buckets[:0]
	return w.out.add(r, rows)
}

const (
	// Rows that did not fit are split into between so many buckets.
	leastSplit, mostSplit = 8, 512
	// deepestSplit is where splitting ends. By then, what does not fit has one key.
	deepestSplit = 6
)

// bucketsFor returns into how many to split some rows, of which so many have filled the memory.
func bucketsFor(rows int64, fitting int) int {
	count := leastSplit
	for count < mostSplit && int64(count*fitting) < 2*rows {
		count *= 2
	}
	return count
}

// split is rows that a worker has put aside, to take them up a bucket at a time.
type split struct{ *writer }

func (w *worker) newSplit(s shape, count, depth int) split {
	s.Buckets = count
	return split{w.newWriter(&output{service: w.service, account: w.account}, s, depth+1)}
}

// seal ends the writing.
func (s split) seal() error {
	defer s.room.release()
	err := s.flush()
	s.rows, s.ends, s.buckets = nil, nil, nil
	return err
}

func (s split) bucket(ctx context.Context, i int) blocks { return s.out.read(ctx, buckets{i, i + 1}) }

// rowsEach is about how many a bucket has.
func (s split) rowsEach() int64 { return s.out.rows / int64(s.count) }

func (w *worker) closeSplit(s split) {
	w.spilled += s.out.spilled
	s.out.close()
}
