package convert

import "bulkhead/internal/data/columns"

// scanNumeralsWide sets the values of the cells that are spelled as the pattern says, and lists the other rows in left.
//
//go:noescape
func scanNumeralsWide(ints []int64, text []byte, cells []columns.Cell, p *numeralPattern, left *rowList)

// scanDateTimesWide does so for YYYY-MM-DD hh:mm:ss, in microseconds from least to most. It leaves the 29th of February.
//
//go:noescape
func scanDateTimesWide(ints []int64, text []byte, cells []columns.Cell, least, most int64, left *rowList)
