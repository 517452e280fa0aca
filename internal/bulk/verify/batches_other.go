//go:build !amd64

package verify

import "bulkhead/internal/data/columns"

func addEnds(_ sums, _ []byte, _ []columns.Cell, _, _ uint64) (done int) { return 0 }

func addEndsAlike(_ sums, _ []byte, _ []columns.Cell, _, _ uint64) (done int) { return 0 }

func addFours(sums, []int64, uint64, uint64) int { return 0 }

func addEnds512(_ sums, _ []byte, _ []columns.Cell, _, _ uint64) int { panic("unreachable") }
func addNumbers512(sums, []int64, uint64, uint64)                    { panic("unreachable") }
func digest512(sums) (hi, lo uint64)                                 { panic("unreachable") }
