package pool

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// roomy is the memory from which a process can afford the unused ends of huge pages.
	roomy = 1 << 30
)

// adviseHuge asks for huge pages under a new buffer and its neighbours in Go's
// heap. They save a fault for every 4 KiB, and most of a sort's TLB misses.
func adviseHuge[T any](s []T) {
	size := uintptr(len(s)) * unsafe.Sizeof(s[0])
	if size < hugePage/2 || debug.SetMemoryLimit(-1) < roomy {
		return
	}
	first := uintptr(unsafe.Pointer(unsafe.SliceData(s)))
	start, end := first&^(hugePage-1), (first+size+hugePage-1)&^(hugePage-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE) // only advice
}
