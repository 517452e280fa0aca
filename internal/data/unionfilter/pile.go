package unionfilter

import (
	"context"
	"math/bits"
	"slices"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
)

// MostPiled is how many prints are worth holding at once. They take about 9 MB.
const MostPiled = 1 << 20

const partBits = 8

// Pile gathers prints that come in any order, in parts by their first bits.
type Pile struct {
	parts  [1 << partBits][]Print
	memory []Print
	count  int
}

// NewPile makes room for about so many. It takes more at a cost.
func NewPile(expected int) *Pile {
	p := new(Pile)
	room := expected>>partBits + expected>>(partBits+4) + 8
	p.memory = pool.Slices[Print]{}.Get(room << partBits)[:room<<partBits]
	for i := range p.parts {
		p.parts[i] = p.memory[i*room : i*room : (i+1)*room]
	}
	return p
}

// Len is how many it has.
func (p *Pile) Len() int { return p.count }

// Add takes the hashes of some keys of a group.
func (p *Pile) Add(hashes []uint64, group int) {
	for _, hash := range hashes {
		part := &p.parts[hash>>(64-partBits)]
		*part = append(*part, PrintOf(hash, group))
	}
	p.count += len(hashes)
}

func (p *Pile) empty() {
	for i := range p.parts {
		p.parts[i] = p.parts[i][:0]
	}
	p.count = 0
}

// Release ends its use.
func (p *Pile) Release() {
	pool.Slices[Print]{}.Put(p.memory)
	*p = Pile{}
}

// Sort must come before a Filter is asked for them.
func (p *Pile) Sort() {
	var s sorter
	for _, part := range p.parts {
		s.sort(part, partBits)
	}
}

func (p *Pile) source() *source {
	next := 0
	return &source{read: func(_ context.Context, dst []Print) ([]Print, Print, error) {
		next++
		return append(dst, p.parts[next-1]...), lastOf(next-1, partBits), nil
	}}
}

// sorter orders prints whose hashes are evenly spread.
type sorter struct {
	ends      []uint32
	scattered []Print
}

// scatter orders prints by so many bits after their first few. It leaves in ends where each value of those ends.
func (s *sorter) scatter(prints []Print, skipped, used uint) []Print {
	ends, scattered := columns.Resize(&s.ends, 1<<used), columns.Resize(&s.scattered, len(prints))
	clear(ends)
	shift, mask := (64-skipped-used)%64, Print(len(ends)-1)
	for _, p := range prints {
		ends[p>>shift&mask]++
	}
	var start uint32
	for i, n := range ends {
		ends[i], start = start, start+n
	}
	for _, p := range prints {
		at := &ends[p>>shift&mask]
		scattered[*at] = p
		*at++
	}
	return scattered
}

// sort is for prints that share their first few bits. Scattering leaves few of them out of order, and those not by far.
func (s *sorter) sort(prints []Print, shared uint) {
	const few = 16
	if len(prints) <= few {
		slices.Sort(prints)
		return
	}
	for i, p := range s.scatter(prints, shared, uint(bits.Len(uint(len(prints))))+1) {
		for ; i > 0 && prints[i-1] > p; i-- {
			prints[i] = prints[i-1]
		}
		prints[i] = p
	}
}

// source gives the prints of a pile or a file, a range of hashes at a time.
type source struct {
	// read appends those of its own next range, and returns the highest that this could have.
	read func(context.Context, []Print) (_ []Print, last Print, _ error)
	// ahead are those that it has read, up to last, and not yet given.
	ahead []Print
	last  Print
	begun bool
}

// appendUpTo appends all that it has left, up to and including one.
func (s *source) appendUpTo(ctx context.Context, dst []Print, last Print) (_ []Print, err error) {
	unsifted := len(dst)
	dst = append(dst, s.ahead...)
	for err == nil && (!s.begun || s.last < last) {
		unsifted, s.begun = len(dst), true
		dst, s.last, err = s.read(ctx, dst)
	}
	if s.ahead = s.ahead[:0]; s.last == last || err != nil {
		return dst, err
	}
	kept := dst[:unsifted]
	for _, p := range dst[unsifted:] {
		if p <= last {
			kept = append(kept, p)
		} else {
			s.ahead = append(s.ahead, p)
		}
	}
	return kept, nil
}
