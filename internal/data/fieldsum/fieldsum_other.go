//go:build !amd64

package fieldsum

import "bulkhead/internal/data/columns"

func addEnds(_ Sums, _ []byte, _ []columns.Cell, _, _ uint64) (done int) { return 0 }

func addEndsAlike(_ Sums, _ []byte, _ []columns.Cell, _, _ uint64) (done int) { return 0 }

func addFours(Sums, []int64, uint64, uint64) int { return 0 }

func addEnds512(_ Sums, _ []byte, _ []columns.Cell, _, _ uint64) int { panic("unreachable") }
func addNumbers512(Sums, []int64, uint64, uint64)                    { panic("unreachable") }
func digest512(Sums) (hi, lo uint64)                                 { panic("unreachable") }
