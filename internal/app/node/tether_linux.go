package node

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// tether is the signal that the process gets when its parent ends. Only the first thread has it, on which this runs.
var tether = func() (signal int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// keepTether hands that signal to the calling thread, which alone survives an exec.
func keepTether() { _ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(tether), 0, 0, 0) }
