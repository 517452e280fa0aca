package columns

import (
	"bytes"

	"bulkhead/internal/data/lanes"
)

// CountEqual counts the first cells that have the bytes of word.
func CountEqual(text []byte, cells []Cell, word []byte) (n int) {
	if len(cells) > 0 && lanes.Alike(cells) && bytes.Equal(cells[0].In(text), word) {
		return len(cells)
	}
	if len(word) <= Slack && len(text) >= Slack {
		var padded [Slack]byte
		n = countEqualShort(text, cells, &padded, uint32(copy(padded[:], word)))
	}
	for n < len(cells) && bytes.Equal(cells[n].In(text), word) {
		n++
	}
	return n
}
