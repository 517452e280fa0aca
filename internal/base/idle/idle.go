// Package idle tells how much time this process's processors have had to spare. What other processes, the kernel or a
// hypervisor take of them is not spare.
package idle

import "github.com/prometheus/procfs"

// Meter is for one goroutine at a time. Without /proc it finds no time to spare.
type Meter struct{ idle, total float64 }

// NewMeter returns one that counts from now.
func NewMeter() *Meter {
	m := new(Meter)
	m.Share()
	return m
}

// Share is that of the time since the last call.
func (m *Meter) Share() float64 {
	last := *m
	*m = Meter{}
	for _, t := range ownProcessors() {
		m.idle += t.Idle + t.Iowait
		m.total += t.Idle + t.Iowait + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
	}
	return (m.idle - last.idle) / max(m.total-last.total, 0.01)
}

func ownProcessors() (own []procfs.CPUStat) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	stat, _ := proc.Stat()
	if self, err := proc.Self(); err == nil {
		status, _ := self.NewStatus()
		for _, processor := range status.CpusAllowedList {
			if times, listed := stat.CPU[int64(processor)]; listed {
				own = append(own, times)
			}
		}
	}
	if own == nil { // a container may number them anew
		own = append(own, stat.CPUTotal)
	}
	return own
}
