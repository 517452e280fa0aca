package console

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"bulkhead/internal/base/wire"
)

// Usage is what a member's process has used since it started.
type Usage struct {
	Role       string  `json:"role"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakMemory is the highest resident size, and 0 where the system has no /proc.
	PeakMemory int64        `json:"peak_memory_bytes"`
	Sent       wire.Traffic `json:"sent"`
}

func measureUsage(role string) (Usage, error) {
	var self syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &self); err != nil {
		return Usage{}, err
	}
	usage := Usage{Role: role, Sent: wire.Sent(), CPUSeconds: time.Duration(self.Utime.Nano() + self.Stime.Nano()).Seconds()}
	// Not Rusage.Maxrss, which a process inherits from the one that started it.
	if process, err := procfs.Self(); err == nil {
		status, err := process.NewStatus()
		usage.PeakMemory = int64(status.VmHWM)
		return usage, err
	}
	return usage, nil
}
