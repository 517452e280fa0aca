package imports

import (
	"context"
	"errors"
	"time"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

// A refusal for overload says that nothing has happened. So a statement that has committed a transaction, or has had
// its client's file, gets none. It waits for room, and in the end becomes a job.

// longestForRoom bounds that wait.
const longestForRoom = 30 * time.Second

// CheckRoom is for a statement that is about to ask its client for a batch.
func (s *Service) CheckRoom(ctx context.Context, table *schema.Table) error {
	if s.isFull(table) && admission.MayRefuse(ctx) {
		return admission.ErrOverloaded
	}
	return nil
}

func (s *Service) isFull(table *schema.Table) bool {
	return s.loader.WasFull(table.ID) || testhook.On("loader-is-full")
}

// insistOnUnrecorded is tryUnrecorded, with no refusal for a statement that has begun.
func (s *Service) insistOnUnrecorded(ctx context.Context, i Import, record *catalog.Job, spec *plan.Spec) (published *catalog.Job, err error) {
	pauses := wait.Backoff{First: 100 * time.Millisecond, Longest: 2 * time.Second}
	for began := time.Now(); ; {
		if published, err = s.tryUnrecorded(ctx, i, record, spec); !errors.Is(err, admission.ErrOverloaded) || admission.MayRefuse(ctx) {
			return published, err
		} else if time.Since(began) > longestForRoom || !pauses.Sleep(ctx) {
			return nil, nil
		}
	}
}
