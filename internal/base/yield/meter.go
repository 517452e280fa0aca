package yield

import (
	"sync"
	"syscall"
	"time"
)

// meter keeps the bucket from charging for more than the process has run. Go tells no goroutine its processor time,
// so a stretch goes by the clock, which also runs while it waits for a leader, for memory or for a core. A small job
// on many shards does little else. Its debts would make others wait, who would then be charged for that in turn.
type meter struct {
	// used is the processor time of the whole process so far.
	used func() time.Duration

	mu      sync.Mutex
	charged time.Duration
	// most is what the stretches that are under way can have run. Time from before that was other work's.
	most time.Duration
}

func (m *meter) setThreads(threads int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.most = time.Duration(threads) * mostCharge
}

// charge returns how much of a stretch may have been work.
func (m *meter) charge(stretch time.Duration) time.Duration {
	used := m.used()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.charged = max(m.charged, used-m.most)
	due := max(min(stretch, mostCharge, used-m.charged), 0)
	m.charged += due
	return due
}

func processorTime() time.Duration {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it fails only for bad arguments
	return time.Duration(self.Utime.Nano() + self.Stime.Nano())
}
