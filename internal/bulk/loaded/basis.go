package loaded

import "sync"

// Basis has the jobs whose marks skip_loaded has gone by, so that it need not wait for an undo of any other.
// The nil Basis is an unknown one.
type Basis struct {
	mu   sync.Mutex
	jobs map[uint64]bool
	// indirect is set if one of them left stored rows in place of its own, which any job may have brought.
	indirect bool
}

// NewBasis returns one without jobs.
func NewBasis() *Basis { return &Basis{jobs: map[uint64]bool{}} }

func (b *Basis) add(r *reader, marks []mark) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, m := range marks {
		b.jobs[m.By.Job] = true
		b.indirect = b.indirect || r.jobs[m.By.Job].ReliedAt != 0
	}
}

// MayRestOn is false only if an undo of the job would change none of those marks: see resolve.
func (b *Basis) MayRestOn(job uint64) bool {
	if b == nil {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.indirect || b.jobs[job]
}
