//go:build !amd64

package codec

import "bulkhead/internal/data/columns"

func copyShort(dst []byte, at uint32, cells []columns.Cell, text []byte, from []columns.Cell) (done int, end uint32) {
	for i, cell := range from {
		if cell.Len > shortString {
			return i, at
		}
		dst[at], cells[i] = zeroTag+byte(cell.Len), columns.Cell{At: at, Len: 1 + cell.Len}
		at += 1 + uint32(copy(dst[at+1:], cell.In(text)))
	}
	return len(from), at
}

func plainKeys([]byte, uint32, []columns.Cell, []byte, []columns.Cell) int { panic("unreachable") }
