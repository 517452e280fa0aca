//go:build !linux

package wire

import "syscall"

// LimitUnacknowledged needs Linux.
func LimitUnacknowledged(syscall.RawConn) {}
