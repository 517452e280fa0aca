//go:build !amd64

package convert

import "bulkhead/internal/data/columns"

func scanNumeralsWide([]int64, []byte, []columns.Cell, *numeralPattern, *rowList) {
	panic("unreachable")
}
func scanDateTimesWide([]int64, []byte, []columns.Cell, int64, int64, *rowList) { panic("unreachable") }
