//go:build !linux

package brief

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Read takes what a socket that does not block has for it.
func Read(fd uintptr, p []byte) (int, error) {
	return call(func() (int, error) { return unix.Read(int(fd), p) })
}

// Write gives such a socket what it takes at once.
func Write(fd uintptr, p []byte) (int, error) {
	return call(func() (int, error) { return unix.Write(int(fd), p) })
}

// WriteAt is for a few bytes of a file in memory.
func WriteAt(fd uintptr, p []byte, offset int) (int, error) {
	return call(func() (int, error) { return unix.Pwrite(int(fd), p, int64(offset)) })
}

func call(ordinary func() (int, error)) (int, error) {
	for {
		if n, err := ordinary(); !errors.Is(err, unix.EINTR) {
			return max(n, 0), err
		}
	}
}
