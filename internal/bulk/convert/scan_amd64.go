package convert

import "bulkhead/internal/data/columns"

// scanNumerals512 sets the values of the cells that are spelled as the pattern says, and lists the other rows in left.
//
//go:noescape
func scanNumerals512(ints []int64, text []byte, cells []columns.Cell, p *numeralPattern, left *rowList)

// scanDateTimes512 does so for YYYY-MM-DD hh:mm:ss, in microseconds from least to most. It leaves the 29th of February.
//
//go:noescape
func scanDateTimes512(ints []int64, text []byte, cells []columns.Cell, least, most int64, left *rowList)
