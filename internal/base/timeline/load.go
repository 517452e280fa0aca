package timeline

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/wire"
)

const (
	firstInterval = 250 * time.Millisecond
	// At mostSamples every other one is dropped, and the interval doubles.
	mostSamples = 160
)

// loadColumns name a sample's counters. The first is its time, and the next five are the whole machine's processor time.
// The last ones are the job's: how long it had any call on the node, and how long all its calls waited, for each cause.
var loadColumns = func() []string {
	names := []string{
		"at_ms", "user_ms", "kernel_ms", "stolen_ms", "idle_ms", "disk_wait_ms", "process_user_ms", "process_kernel_ms", "calls", "messages", "bytes", "called_ms",
	}
	for cause := range (delay.Totals{}).Lost {
		names = append(names, waitColumn(delay.Cause(cause)))
	}
	return names
}()

func waitColumn(cause delay.Cause) string { return "wait_for_" + cause.Name() + "_ms" }

type sample []int64

type sampler struct {
	// Delays is nil where the job's waits are not measured.
	Delays   *delay.Ledger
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
	t.samples = append(t.samples, t.measure(t.began))
	t.timer = time.AfterFunc(t.interval, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if !t.closed {
			t.sample()
		}
	})
}

// machine is the last reading of the kernel's account. Each leaves 100 KB of garbage, so jobs that sample together share one.
var machine struct {
	sync.Mutex
	cpu  procfs.CPUStat
	read time.Time
}

// machineTimes gives zeros where there is no /proc.
func machineTimes() procfs.CPUStat {
	machine.Lock()
	defer machine.Unlock()
	if time.Since(machine.read).Abs() < firstInterval/10 {
		return machine.cpu
	}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		machine.cpu, machine.read = stat.CPUTotal, time.Now()
	}
	return machine.cpu
}

func (s *sampler) measure(began time.Time) sample {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it fails only for bad arguments
	cpu, sent := machineTimes(), wire.Sent()
	ms := func(seconds float64) int64 { return int64(seconds * 1000) }
	var waits delay.Totals
	if s.Delays != nil {
		waits = s.Delays.Totals()
	}
	now := sample{
		time.Since(began).Milliseconds(), ms(cpu.User + cpu.Nice), ms(cpu.System + cpu.IRQ + cpu.SoftIRQ), ms(cpu.Steal), ms(cpu.Idle), ms(cpu.Iowait),
		self.Utime.Nano() / 1e6, self.Stime.Nano() / 1e6, sent.Calls, sent.Messages, sent.Bytes, waits.Busy.Milliseconds(),
	}
	for _, lost := range waits.Lost {
		now = append(now, lost.Milliseconds())
	}
	return now
}

// columns returns what each counter gained from one sample to the next, and the time at which that ended.
func (s *sampler) columns() map[string][]int64 {
	columns := map[string][]int64{}
	for i, now := range s.samples[1:] {
		before := slices.Clone(s.samples[i])
		before[0] = 0
		for c, name := range loadColumns {
			columns[name] = append(columns[name], now[c]-before[c])
		}
	}
	return columns
}
