package timeline

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"bulkhead/internal/base/wire"
)

const (
	firstInterval = 250 * time.Millisecond
	// At mostSamples every other one is dropped, and the interval doubles.
	mostSamples = 160
)

// loadColumns name a sample's counters. The first is its time, and the next five are the whole machine's processor time.
var loadColumns = [...]string{"at_ms", "user_ms", "kernel_ms", "stolen_ms", "idle_ms", "disk_wait_ms", "process_ms", "calls", "messages", "bytes"}

type sample [len(loadColumns)]int64

type sampler struct {
	samples  []sample
	interval time.Duration
	timer    *time.Timer
}

// sample takes one now and plans the next. It needs mu.
func (t *Timeline) sample() {
	if t.interval = max(t.interval, firstInterval); len(t.samples) == mostSamples {
		for i := range mostSamples / 2 {
			t.samples[i] = t.samples[2*i]
		}
		t.samples, t.interval = t.samples[:mostSamples/2], 2*t.interval
	}
	t.samples = append(t.samples, measure(t.began))
	t.timer = time.AfterFunc(t.interval, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if !t.closed {
			t.sample()
		}
	})
}

// measure gives zeros for the machine where there is no /proc.
func measure(began time.Time) sample {
	var stat procfs.Stat
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = proc.Stat()
	}
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it fails only for bad arguments
	cpu, sent := stat.CPUTotal, wire.Sent()
	ms := func(seconds float64) int64 { return int64(seconds * 1000) }
	return sample{
		time.Since(began).Milliseconds(), ms(cpu.User + cpu.Nice), ms(cpu.System + cpu.IRQ + cpu.SoftIRQ), ms(cpu.Steal), ms(cpu.Idle), ms(cpu.Iowait),
		time.Duration(self.Utime.Nano() + self.Stime.Nano()).Milliseconds(), sent.Calls, sent.Messages, sent.Bytes,
	}
}

// columns returns what each counter gained from one sample to the next, and the time at which that ended.
func (s *sampler) columns() map[string][]int64 {
	columns := map[string][]int64{}
	for i, now := range s.samples[1:] {
		before := s.samples[i]
		before[0] = 0
		for c, name := range loadColumns {
			columns[name] = append(columns[name], now[c]-before[c])
		}
	}
	return columns
}
