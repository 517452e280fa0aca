package source

import (
	"bytes"
	"crypto/md5" //nolint:gosec // the store chose it, to notice accidents
	"hash"
	"io"
	"runtime"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/bulk/source/md5lanes"
)

const (
	// The copies of all of a node's readers take one in postponedPart of its memory, and those of one at most mostPostponed.
	postponedPart, mostPostponed = 16, 32 << 20
	// leastTogether is how many objects it takes for summing them together to pay for their copies.
	leastTogether = 3
)

// Postponed keeps copies of whole objects until it can work out their MD5 sums together. It serves one goroutine.
// Nothing that was read through it may be trusted before Settle.
type Postponed struct {
	queue md5lanes.Queue
	room  int
	err   error
}

// Postpone returns one for a series of so many objects.
func (s *Sources) Postpone(objects int) *Postponed {
	if objects < leastTogether || !md5lanes.IsQuick() {
		return new(Postponed)
	}
	return &Postponed{room: int(min(s.memory/postponedPart/int64(runtime.GOMAXPROCS(0)), mostPostponed))}
}

// Take takes over the check of a reader from Open or Prefetch, if that gains anything. It must not have been read yet.
func (p *Postponed) Take(reader io.Reader) {
	if d, ok := reader.(*download); ok && d.object.Size <= int64(p.room/leastTogether) {
		d.postponed = p
	}
}

// Settle checks all objects that have been read to their ends.
func (p *Postponed) Settle() error {
	p.queue.Drain(0)
	return p.err
}

// copying stands in for a download's MD5 hash.
type copying struct {
	hash.Hash
	text []byte
}

func (c *copying) Write(p []byte) (int, error) {
	c.text = append(c.text, p...)
	return len(p), nil
}

// beginCopy comes before a download's first byte.
func (d *download) beginCopy() {
	if d.postponed != nil && d.whole.hash != nil && d.whole.name == "MD5" {
		d.whole.hash = &copying{d.whole.hash, pool.Get(int(d.object.Size) + md5lanes.Padding)[:0]}
	}
}

// add returns the first mismatch so far, of this object or an earlier one.
func (p *Postponed) add(d *download, text []byte) error {
	p.queue.Add(text, func(sum [md5.Size]byte) {
		if p.err == nil && !bytes.Equal(sum[:], d.whole.value) {
			p.err = d.wrongSum()
		}
	})
	p.queue.Drain(p.room)
	return p.err
}
