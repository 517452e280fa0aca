package lanes

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// HasAVX2 and Has512 say which routines the processor can run. Only tests change them.
var (
	HasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasPOPCNT && cpu.X86.HasPCLMULQDQ
	// VBMI2 leaves out the early processors that slow their clocks for AVX-512.
	Has512 = HasAVX2 && cpu.X86.HasBMI2 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL &&
		cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2
)

//go:noescape
func boundsWide(values []int64) (least, most, differing int64)

//go:noescape
func boundsAsDoubles(values []int64) (least, most, differing int64)

//go:noescape
func packWide(words, values []int64, least int64, down, up uint)

//go:noescape
func unpackWide(values, first, second []int64, at, down, shift uint, least int64)

//go:noescape
func prefetch(words []int64, stride int, items []uint64, mask uint64)

//go:noescape
func prefetchLines(from unsafe.Pointer, size int)

// storeWide stops before a place that is past the end.
//
//go:noescape
func storeWide(data []byte, at []uint32, words []int64) (done int)

//go:noescape
func loadWide(words []int64, data []byte, stride int)

//go:noescape
func rebaseWide(values []int64, base int64, shift uint)

// bounds512 takes any number from 16 on.
//
//go:noescape
func bounds512(values []int64) (least, most, differing int64)

//go:noescape
func pack512(words, values []int64, least int64, down, up uint)

//go:noescape
func unpack512(values, first, second []int64, at, down, shift uint, least int64)

// SetBits has, for each byte, the positions of the bits that it has. With it assembly packs the marked lanes of a vector.
var SetBits = func() (positions [256][8]uint8) {
	for bits := range positions {
		for bit, n := uint8(0), 0; bit < 8; bit++ {
			positions[bits][n] = bit
			n += bits >> bit & 1
		}
	}
	return positions
}()
