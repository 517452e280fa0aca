package txn

import (
	"context"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/store/remote"
)

const (
	// An older timestamp more likely has an old schema, which wastes a round of the log.
	spareFor   = 5 * time.Second
	mostSpares = 256
)

// BeginBlind starts a transaction that only adds keys, and that usually makes no call before Commit.
// It takes every key for vacant, and its View may be some seconds old. Commit succeeds only
// if both guesses were right. So no error of its own can be trusted, short of ErrUnknown:
// the caller runs it again after Begin.
func (c *Client) BeginBlind(ctx context.Context) (*Txn, error) {
	s, stale := c.spares.take()
	if !stale {
		var err error
		if s.at, s.view, err = c.catalog.Now(ctx); err != nil {
			return nil, err
		}
	}
	t := DrivenBlind(s.at, s.view)
	t.client, t.stale, t.pin = c, stale, c.pinLater(s.at)
	return t, nil
}

// DrivenBlind is to BeginBlind as Driven is to Begin.
func DrivenBlind(start mvcc.Timestamp, view *catalog.View) *Txn {
	t := Driven(start, view, vacancy{})
	t.blind = true
	return t
}

// vacancy is the store as a blind transaction imagines it.
type vacancy struct{}

func (vacancy) Get(_ context.Context, keys []remote.Key) ([]Item, error) {
	return make([]Item, len(keys)), nil
}

// ConfirmView must come before any effect that a rollback would not undo.
// It fails if the View was out of date when the transaction began.
func (t *Txn) ConfirmView(ctx context.Context) error {
	err := t.ConfirmDefinitions(ctx)
	if err == nil && t.stale {
		return fault.New(fault.Conflict, "a load has been published")
	}
	return err
}

// ConfirmDefinitions is ConfirmView for an effect that does not depend on the tables' loads.
func (t *Txn) ConfirmDefinitions(ctx context.Context) error {
	if !t.stale {
		return nil
	}
	_, view, err := t.client.catalog.Now(ctx)
	if err != nil {
		return err
	}
	return t.confirmBy(view)
}

// UnconfirmedView returns the Stamp of the View if ConfirmView would have to ask, and otherwise 0.
func (t *Txn) UnconfirmedView() int64 {
	if !t.stale {
		return 0
	}
	return t.view.Stamp
}

// confirmBy compares all definitions, since the statement also relied on names and grants.
// Loads need no such care, since the prewrites meet any key of theirs.
func (t *Txn) confirmBy(now *catalog.View) error {
	if t.stale && now.Defined != t.view.Defined {
		return fault.New(fault.Conflict, "the schema or the accounts have changed")
	}
	t.stale = t.stale && now.Stamp != t.view.Stamp
	return nil
}

// spares are this node's latest commit timestamps. A start has only to differ from
// all other starts, so each of them can begin one transaction.
type spares struct {
	mu     sync.Mutex
	latest []spare
}

type spare struct {
	at    mvcc.Timestamp
	view  *catalog.View
	taken time.Time
}

func (s *spares) add(at mvcc.Timestamp, view *catalog.View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.latest); n == mostSpares || n > 0 && s.latest[n-1].view != view {
		s.latest = nil
	}
	s.latest = append(s.latest, spare{at, view, time.Now()})
}

func (s *spares) take() (spare, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := len(s.latest) - 1
	if n < 0 || time.Since(s.latest[n].taken) > spareFor {
		s.latest = nil
		return spare{}, false
	}
	last := s.latest[n]
	s.latest = s.latest[:n]
	return last, true
}
