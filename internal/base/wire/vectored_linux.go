//go:build !race

package wire

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never block, so Go's scheduler is not told of them. It takes any call of over 20 µs for
// a blocked one, wakes a thread in its place and then watches more closely, which costs several context switches a frame.

func readv(fd int, buffers [][]byte) (int, error)  { return vectored(unix.SYS_READV, fd, buffers) }
func writev(fd int, buffers [][]byte) (int, error) { return vectored(unix.SYS_WRITEV, fd, buffers) }

// vectored may leave out the last of many buffers.
func vectored(call uintptr, fd int, buffers [][]byte) (int, error) {
	var vectors [16]unix.Iovec
	count := min(len(buffers), len(vectors))
	for i, b := range buffers[:count] {
		vectors[i].Base = unsafe.SliceData(b)
		vectors[i].SetLen(len(b))
	}
	n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&vectors)), uintptr(count))
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
