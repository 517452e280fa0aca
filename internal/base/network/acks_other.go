//go:build !linux

package network

import "syscall"

// DelayAcks does nothing here.
func DelayAcks(syscall.RawConn) {}
