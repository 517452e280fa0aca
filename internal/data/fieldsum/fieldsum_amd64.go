package fieldsum

import "bulkhead/internal/data/columns"

// addEnds is the twin of addText's first loop. It stops at a cell that lacks Slack after it.
//
//go:noescape
func addEnds(s Sums, text []byte, cells []columns.Cell, a, b uint64) (done int)

// addEndsAlike is addEnds for one or more cells that all have one length, as codes and references do. That is not 0.
//
//go:noescape
func addEndsAlike(s Sums, text []byte, cells []columns.Cell, a, b uint64) (done int)

// addFours is addNumbers for all but the last few.
//
//go:noescape
func addFours(s Sums, numbers []int64, a, b uint64) (done int)

// addEnds512 stops at eight cells of which addEnds would stop at one.
//
//go:noescape
func addEnds512(s Sums, text []byte, cells []columns.Cell, a, b uint64) (done int)

//go:noescape
func addNumbers512(s Sums, numbers []int64, a, b uint64)

//go:noescape
func digest512(s Sums) (hi, lo uint64)
