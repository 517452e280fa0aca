package session

import (
	"context"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
)

// Effect is what has made a write visible: a commit or a job.
type Effect struct {
	Commit mvcc.Timestamp
	Job    *catalog.Job
}

// TimeBeforeEffect returns the last time at which AS OF does not show what the latest write did, unless that cannot be learnt.
// The write's start would not do: it may have waited for the very rows that it changed, and this node's clock is not the metas'.
func (s *Session) TimeBeforeEffect(ctx context.Context) (_ time.Time, known bool) {
	const patience = 2 * time.Second
	if compat.Active() < 8 { // the metas may not know these calls
		return time.Time{}, false
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	var micros int64
	switch {
	case s.InTransaction():
		if present, err := s.catalog.Present(ctx); err == nil {
			micros = present.Time
		}
	case s.Effect.Job != nil:
		micros = s.catalog.TimeBeforeEnd(ctx, *s.Effect.Job)
	case s.Effect.Commit != 0:
		micros, _ = s.catalog.TimeBefore(ctx, s.Effect.Commit, 0) // an error gives 0
	}
	return time.UnixMicro(micros), micros > 0
}
