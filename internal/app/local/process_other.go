//go:build !linux

package local

import "syscall"

// Only Linux ends a child with its parent. Elsewhere a tethered member stays in
// its parent's process group, where the terminal's signals reach it.
func processAttributes(tethered bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: !tethered}
}

func slackenTimers() {}

func killed(int) bool { return false }
