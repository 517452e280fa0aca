package columns

import (
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/lanes"
)

// AppendHashes appends the xxh3.Hash of each cell.
func AppendHashes(dst []uint64, text []byte, cells []Cell) []uint64 {
	start := len(dst)
	dst = slices.Grow(dst, len(cells))[:start+len(cells)] // Extend would move a caller's array to the heap
	hashes := dst[start:]
	if many := lanes.Eights(len(cells)); many > 0 {
		done := hash512(hashes, text, cells[:many])
		hashes, cells = hashes[done:], cells[done:]
	}
	for i := hashShort(hashes, text, cells); i < len(cells); i += 1 + hashShort(hashes[i+1:], text, cells[i+1:]) {
		hashes[i] = xxh3.Hash(cells[i].In(text))
	}
	return dst
}
