// Package md5lanes sums many texts at once. Each step of MD5 waits for the last, so one text leaves most of a core idle:
// with AVX-512, sixteen take about as long as two do in turn.
package md5lanes

import (
	"crypto/md5" //nolint:gosec // stores use it to notice accidents
	"encoding"
	"encoding/binary"
	"math"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/lanes"
)

const (
	width = 16
	// Padding is the most that Add appends to a text.
	Padding = md5.BlockSize + 8
	// stride bounds a call of the assembly, which cannot be preempted.
	stride = 64 << 10
)

// IsQuick reports whether a Queue gains anything on this processor.
func IsQuick() bool { return lanes.Has512 }

// Queue is for one goroutine. Its zero value is ready.
type Queue struct {
	// state has each of MD5's four words for all lanes.
	state [4][width]uint32
	// The busy lanes come first.
	lanes [width]lane
	busy  int
	held  int
}

type lane struct {
	text, rest []byte
	done       func(sum [md5.Size]byte)
}

// Add takes a text from package pool, which it later gives back. Its own call, a later one or Drain calls done.
func (q *Queue) Add(text []byte, done func(sum [md5.Size]byte)) {
	for q.busy == width {
		q.advance()
	}
	size := len(text)
	zeros := (md5.BlockSize - (size+1+8)%md5.BlockSize) % md5.BlockSize
	text = append(append(text, 0x80), make([]byte, zeros)...)
	text = binary.LittleEndian.AppendUint64(text, uint64(size)*8)
	for word, first := range [...]uint32{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476} {
		q.state[word][q.busy] = first
	}
	q.lanes[q.busy] = lane{text, text, done}
	q.busy, q.held = q.busy+1, q.held+len(text)
}

// Drain works until it holds at most so many bytes.
func (q *Queue) Drain(most int) {
	for q.held > most {
		q.advance()
	}
}

// advance takes all lanes on by as much as the shortest has left.
func (q *Queue) advance() {
	n := stride
	for _, l := range q.lanes[:q.busy] {
		n = min(n, len(l.rest))
	}
	if q.busy > 1 && IsQuick() {
		var starts [width]*byte
		for i := range starts {
			starts[i] = &q.lanes[i%q.busy].rest[0] // an idle lane needs something to read
		}
		blocks512(&q.state, &starts, n, &sines)
	} else {
		for i := range q.busy {
			q.advanceOne(i, n)
		}
	}
	for i := q.busy - 1; i >= 0; i-- {
		l := &q.lanes[i]
		if l.rest = l.rest[n:]; len(l.rest) == 0 {
			q.finish(i)
		}
	}
}

// advanceOne lends a lane's state to the standard library, which is quicker for a single text.
func (q *Queue) advanceOne(i, n int) {
	const magic = "md5\x01"
	saved := []byte(magic)
	for word := range q.state {
		saved = binary.BigEndian.AppendUint32(saved, q.state[word][i])
	}
	digest := md5.New() //nolint:gosec // as above
	if err := digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(append(saved, make([]byte, md5.BlockSize+8)...)); err != nil {
		panic(err) // package hash promises to go on reading this form
	}
	digest.Write(q.lanes[i].rest[:n])
	saved, _ = digest.(encoding.BinaryMarshaler).MarshalBinary() // it never fails
	for word := range q.state {
		q.state[word][i] = binary.BigEndian.Uint32(saved[len(magic)+4*word:])
	}
}

// finish gives a lane's place to the last busy one.
func (q *Queue) finish(i int) {
	var sum [md5.Size]byte
	l := q.lanes[i]
	q.busy, q.held = q.busy-1, q.held-len(l.text)
	for word := range q.state {
		binary.LittleEndian.PutUint32(sum[4*word:], q.state[word][i])
		q.state[word][i] = q.state[word][q.busy]
	}
	q.lanes[i] = q.lanes[q.busy]
	q.lanes[q.busy] = lane{}
	pool.Put(l.text)
	l.done(sum)
}

// sines are the constants of MD5's steps.
var sines = func() (k [64]uint32) {
	for i := range k {
		k[i] = uint32(math.Abs(math.Sin(float64(i+1))) * (1 << 32))
	}
	return k
}()
