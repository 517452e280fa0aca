//go:build !linux || race

package wire

import "golang.org/x/sys/unix"

// The race detector learns from these that a read follows its write.
var readv, writev = unix.Readv, unix.Writev
