//go:build !amd64

package lanes

import "unsafe"

// HasAVX2 and Has512 are for amd64.
var HasAVX2, Has512 = false, false

func boundsWide([]int64) (least, most, differing int64)      { panic("unreachable") }
func boundsAsDoubles([]int64) (least, most, differing int64) { panic("unreachable") }
func packWide(_, _ []int64, _ int64, _, _ uint)              { panic("unreachable") }
func unpackWide(_, _, _ []int64, _, _, _ uint, _ int64)      { panic("unreachable") }
func prefetch(_ []int64, _ int, _ []uint64, _ uint64)        {}

func prefetchLines(unsafe.Pointer, int) {}

func storeWide([]byte, []uint32, []int64) int { return 0 }
func loadWide([]int64, []byte, int)           { panic("unreachable") }
func rebaseWide([]int64, int64, uint)         { panic("unreachable") }

func bounds512([]int64) (least, most, differing int64) { panic("unreachable") }
func pack512(_, _ []int64, _ int64, _, _ uint)         { panic("unreachable") }
func unpack512(_, _, _ []int64, _, _, _ uint, _ int64) { panic("unreachable") }
