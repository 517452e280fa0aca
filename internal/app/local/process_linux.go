package local

import (
	"fmt"
	"os"
	"strings"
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

// killed reports whether the process has been sent SIGKILL, which stays pending for as long as it exists.
func killed(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // one that is gone holds no lock
	_, rest, _ := strings.Cut(string(status), "ShdPnd:")
	var pending uint64
	_, err := fmt.Sscanf(rest, "%x", &pending)
	return err == nil && pending&(1<<(syscall.SIGKILL-1)) != 0
}
