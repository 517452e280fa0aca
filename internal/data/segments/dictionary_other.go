//go:build !amd64

package segments

import "bulkhead/internal/data/columns"

func codeKnown([]int64, []byte, []columns.Cell, []slot) int { return 0 }

func codeFirst512([]int64, []byte, []columns.Cell, []slot, *[columns.BatchLen]uint16) int {
	panic("unreachable")
}
