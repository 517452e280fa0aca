package columns

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// Unordered returns the position of an entry whose key is not above that of the one before it, or 0 if they all ascend.
func (b *Batch) Unordered() int {
	if b.Len < 2 {
		return 0
	} else if b.Keys == 0 {
		return 1
	}
	room := make([]int32, BatchLen) // on the stack
	if b.Len > len(room) {
		room = make([]int32, b.Len)
	}
	tied := b.Columns[0].inDoubt(room[:b.Len]) // with the entry before, in the columns so far
	for k := 0; k < b.Keys && len(tied) > 0; k++ {
		var descent int32
		if c := &b.Columns[k]; c.Cells == nil && c.Numbers != nil {
			tied, descent = settleNumbers(c.Numbers, tied)
		} else {
			tied, descent = c.settle(tied)
		}
		if descent > 0 {
			return int(descent)
		}
	}
	if len(tied) > 0 {
		return int(tied[0])
	}
	return 0
}

// settle keeps the positions whose fields equal those before them, unless it meets one that is lower.
func (c *Column) settle(positions []int32) (tied []int32, descent int32) {
	var before, after []byte
	tied = positions[:0]
	for _, i := range positions {
		if c.Numbers == nil && c.Cells != nil {
			before, after = c.Cells[i-1].In(c.Text), c.Cells[i].In(c.Text)
		} else {
			before, after = c.AppendField(before[:0], int(i-1)), c.AppendField(after[:0], int(i))
		}
		switch order := bytes.Compare(before, after); {
		case order > 0:
			return nil, i
		case order == 0:
			tied = append(tied, i)
		}
	}
	return tied, 0
}

// settleNumbers is settle with no jump that the processor could not guess.
//
//go:noinline
func settleNumbers(numbers []int64, positions []int32) (tied []int32, descent int32) {
	n := 0
	for _, i := range positions {
		before, after := numbers[i-1], numbers[i]
		if before > after {
			return nil, i
		}
		positions[n] = i
		n += oneIf(before == after)
	}
	return positions[:n], 0
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// inDoubt returns, in a slice with room for each entry, the positions from 1 on whose fields are not plainly above those before them.
func (c *Column) inDoubt(doubts []int32) []int32 {
	n, found := len(doubts), 0
	switch {
	case c.Cells == nil && c.Numbers != nil:
		before := c.Numbers[0]
		for i, v := range c.Numbers[1:n] {
			doubts[found] = int32(i + 1)
			found, before = found+oneIf(v <= before), v
		}
	case c.Numbers == nil && c.Cells != nil:
		var hiBefore, loBefore uint64
		for i, cell := range c.Cells[:n] {
			w, mask := Window(c.Text, cell.At), &highMasks[min(cell.Len, Slack)]
			hi, lo := binary.BigEndian.Uint64(w[:])&mask[0], binary.BigEndian.Uint64(w[8:])&mask[1]
			_, above := bits.Sub64(loBefore, lo, 0)
			_, above = bits.Sub64(hiBefore, hi, above)
			if doubts[found], hiBefore, loBefore = int32(i), hi, lo; above == 0 && i > 0 {
				found++
			}
		}
	default:
		for ; found < n-1; found++ {
			doubts[found] = int32(found + 1)
		}
	}
	return doubts[:found]
}

// Head returns a key's first Slack bytes, padded with zeros. Keys whose heads differ order as those do.
func Head(key []byte) (hi, lo uint64) {
	mask := &highMasks[min(len(key), Slack)]
	if cap(key) < Slack {
		key = append(make([]byte, 0, Slack), key...)
	}
	return binary.BigEndian.Uint64(key[:8]) & mask[0], binary.BigEndian.Uint64(key[8:Slack]) & mask[1]
}

var highMasks = func() (masks [Slack + 1][2]uint64) {
	for n := range masks {
		masks[n] = [2]uint64{^(^uint64(0) >> (8 * n)), ^(^uint64(0) >> (8 * max(n-8, 0)))}
	}
	return masks
}()
