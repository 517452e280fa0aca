package segments

import "bulkhead/internal/data/columns"

// codeKnown is the hot loop of code. It goes on while the cells are short words that the slots have.
//
//go:noescape
func codeKnown(codes []int64, text []byte, cells []columns.Cell, slots []slot) (done int)

// codeFirst512 sets the codes of the short words that are in their first slots, and lists the positions of the other cells.
//
//go:noescape
func codeFirst512(codes []int64, text []byte, cells []columns.Cell, slots []slot, missed *[columns.BatchLen]uint16) (n int)
