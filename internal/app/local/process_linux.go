package local

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func processAttributes(tethered bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if tethered {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}

// slackenTimers lets the timers of this thread's children fire late. Go's monitor thread wakes
// every 20 µs in a busy process, and hundreds of those take a tenth of the machine.
func slackenTimers() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0) // it only saves time
}
