package brief

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// longest is the most bytes that a brief write takes. The kernel may deliver them in the same call.
const longest = 16 << 10

// Read takes what a socket that does not block has for it.
func Read(fd uintptr, p []byte) (int, error) { return call(unix.SYS_READ, fd, p, 0) }

// Write gives such a socket what it takes at once.
func Write(fd uintptr, p []byte) (int, error) {
	if len(p) > longest {
		n, err := unix.Write(int(fd), p)
		return max(n, 0), err
	}
	return call(unix.SYS_WRITE, fd, p, 0)
}

// WriteAt is for a few bytes of a file in memory.
func WriteAt(fd uintptr, p []byte, offset int) (int, error) {
	return call(unix.SYS_PWRITE64, fd, p, offset)
}

func call(number, fd uintptr, p []byte, offset int) (int, error) {
	for {
		n, _, errno := unix.RawSyscall6(number, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(offset), 0, 0) //nolint:gosec // the kernel has p only during the call
		if errno == 0 {
			return int(n), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}
