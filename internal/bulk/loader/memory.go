package loader

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"
)

// What a batch costs shows only as it is routed: a table may have many indexes, and a few keys may meet long rows.

// entryCost is what each entry costs a node beside its bytes, to be sorted and packed.
const entryCost = 32

// errNeedsRoom has a batch routed again, once it has the memory.
var errNeedsRoom = errors.New("the batch has more entries than most")

// Memory is that of a gateway's batches, or of those that are jobs. Those have claims for which a migration may be
// waiting, so they must not wait for the memory of batches that wait for the migration.
type Memory struct {
	// rows has their rows, and entries of up to allowedGrowth times as many bytes. excess has any others.
	rows, excess *semaphore.Weighted
	mostForRows  int64
}

const (
	allowedGrowth = 3
	// readerBytes are a reader's buffers.
	readerBytes = 1 << 20
)

// NewMemory takes the share of the node's memory for bulk work that rows may have.
func (s *Service) NewMemory(share int64) *Memory {
	return &Memory{semaphore.NewWeighted(s.Memory / share), semaphore.NewWeighted(2 * s.Memory / roomShare), s.Memory / share}
}

// Reservation is one batch's Memory.
type Reservation struct {
	of           *Memory
	rows, excess int64
}

// Reserve waits for the memory that an input of some weight usually takes.
func (m *Memory) Reserve(ctx context.Context, weight int64) (*Reservation, error) {
	bytes := min((1+allowedGrowth)*weight+readerBytes, m.mostForRows)
	return &Reservation{of: m, rows: bytes}, m.rows.Acquire(ctx, bytes)
}

// ReleaseReader is for a batch that has been read, and waits for its tick.
func (r *Reservation) ReleaseReader() {
	bytes := min(readerBytes, r.rows)
	r.of.rows.Release(bytes)
	r.rows -= bytes
}

// Release ends it.
func (r *Reservation) Release() {
	r.of.rows.Release(r.rows)
	r.rows = 0
	r.keepExcess(0)
}

// takeExcess takes all that a batch may need in one go, so that no two wait for each other.
func (r *Reservation) takeExcess(ctx context.Context, bytes int64) error {
	r.keepExcess(0)
	err := r.of.excess.Acquire(ctx, bytes)
	if err == nil {
		r.excess = bytes
	}
	return err
}

func (r *Reservation) keepExcess(bytes int64) {
	bytes = min(max(bytes, 0), r.excess)
	r.of.excess.Release(r.excess - bytes)
	r.excess = bytes
}

// allowance is the bytes of entries and stored rows for which a batch needs no excess.
func (in *Input) allowance() int64 {
	const least = 256 << 10
	return allowedGrowth*int64(len(in.Rows)) + least
}

// spend counts what a batch holds beside its rows. One that would be more than the largest tick goes alone.
func (r *router) spend(bytes, entries int) error {
	r.held += int64(bytes)
	r.out.Cost += int64(bytes + entries*entryCost)
	switch {
	case r.out.Cost > r.room(r.in.Shards):
		return errAlone
	case r.held > r.in.allowance()+r.in.Memory.excess:
		return errNeedsRoom
	}
	return nil
}
