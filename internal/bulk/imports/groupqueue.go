package imports

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// joinGroup reports whether a group has published the applicant. If not, it is its turn to stage its own rows.
// After an error it should apply again, and a group may yet publish it.
const joinGroup = wire.Method[applicant, bool]("bulk.joingroup")

// applicant is a batch that has only its staging and its publication left.
type applicant struct {
	fence.Member
	Table   schema.TableID
	Shards  int
	Encoded worker.Encoded
	// These are as in plan.Totals.
	Rows    verify.Digest
	Bytes   int64
	Longest int
}

// waiter is an applicant in a queue. published and alone are final once answered is closed.
type waiter struct {
	applicant
	published, alone bool
	answered         chan struct{}
}

// groupQueues has the waiters of each table for which this node is forming groups.
type groupQueues struct {
	// staging has a token for each group that the shards are working on.
	staging chan struct{}
	// alone has one for each batch that has been sent away to stage its own rows.
	alone chan struct{}

	mu      sync.Mutex
	waiting map[schema.TableID][]*waiter
}

// groupsAtOnce makes the next group larger whenever staging is slow. With one, a slow node would double each wait.
const groupsAtOnce = 2

// aloneAtOnce bounds the batches that each cost the shards as much as a group does.
const aloneAtOnce = 8

func newGroupQueues() *groupQueues {
	return &groupQueues{staging: make(chan struct{}, groupsAtOnce), alone: make(chan struct{}, aloneAtOnce), waiting: map[schema.TableID][]*waiter{}}
}

// add turns a waiter away if it could not be in one group with the others. It tells the first to serve the queue.
func (q *groupQueues) add(w *waiter) (added, first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	others, served := q.waiting[w.Table]
	if slices.ContainsFunc(others, func(other *waiter) bool { return other.Keys().Overlaps(w.Keys()) }) {
		return false, false
	}
	q.waiting[w.Table] = append(others, w)
	return true, !served
}

func (q *groupQueues) remove(w *waiter) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.Index(q.waiting[w.Table], w); i >= 0 {
		q.waiting[w.Table] = slices.Delete(q.waiting[w.Table], i, i+1)
	}
}

// fills reports whether the waiters are so many, or have so many bytes.
func (q *groupQueues) fills(table schema.TableID, members int, room int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, w := range q.waiting[table] {
		room -= w.Bytes
	}
	return len(q.waiting[table]) >= members || room <= 0
}

// firstOrClose gives nil if nobody waits. The queue is then no longer served.
func (q *groupQueues) firstOrClose(table schema.TableID) *waiter {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting[table]) == 0 {
		delete(q.waiting, table)
		return nil
	}
	return q.waiting[table][0]
}

// take removes the first waiter, and as many more as fit.
func (q *groupQueues) take(table schema.TableID, room int64) []*waiter {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting, n := q.waiting[table], 0
	for ; n < len(waiting) && (n == 0 || waiting[n].Bytes <= room); n++ {
		room -= waiting[n].Bytes
	}
	q.waiting[table] = waiting[n:]
	return waiting[:n]
}

func (s *Service) joinGroup(ctx context.Context, a applicant) (published bool, _ error) {
	w := &waiter{applicant: a, answered: make(chan struct{})}
	added, first := s.queues.add(w)
	if !added {
		return false, s.awaitTurnAlone(ctx, a.Hold)
	} else if first {
		go s.formGroups(a.Table, a.Shards)
	}
	slog.Info("waiting for a group", "job", a.Hold.Job)
	select {
	case <-w.answered:
		if w.published {
			return true, nil
		} else if w.alone {
			return false, s.awaitTurnAlone(ctx, a.Hold)
		}
		return false, errRegroup
	case <-ctx.Done():
		s.queues.remove(w)
		return false, ctx.Err()
	}
}

// awaitTurnAlone returns once a batch may stage its own rows. Its turn lasts until it has ended or begins again,
// but not so long that one which is stuck would stall the others.
func (s *Service) awaitTurnAlone(ctx context.Context, hold fence.Hold) error {
	select {
	case s.queues.alone <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	go func() {
		defer func() { <-s.queues.alone }()
		turn, cancel := context.WithTimeout(s.Life, s.StallLimit()/3)
		defer cancel()
		_, _ = s.Catalog.AwaitThat(turn, hold.Job, func(job fence.Job) bool { return job.Epoch > hold.Epoch })
	}()
	return nil
}

// formGroups serves a queue until it is empty.
func (s *Service) formGroups(table schema.TableID, shards int) {
	const memoryShare = 32
	room := min(worker.InlineLimit(shards), s.Memory/memoryShare)
	var began time.Time
	take := func() (members []*waiter, staged func()) {
		s.queues.staging <- struct{}{}
		began = time.Now()
		members = s.queues.take(table, room)
		return members, sync.OnceFunc(func() { <-s.queues.staging })
	}
	for since := time.Now(); ; {
		testhook.Wait(s.Life, "before-group")
		first := s.queues.firstOrClose(table)
		if first == nil {
			return
		}
		if time.Since(since) < min(longestFilling, s.StallLimit()/8) && s.mayGrow(first, room) && wait.Sleep(s.Life, fillingLook) {
			continue
		}
		s.startGroup(first, take)
		since = time.Now()
		wait.Sleep(s.Life, s.groupEvery(shards)-time.Since(began))
	}
}

const longestFilling, fillingLook = 3 * time.Second, 20 * time.Millisecond

// mayGrow reports whether the next group should wait for more of a backlog. Its batches claim one by one, and the more
// slowly the busier the nodes are. A group for every few would keep the nodes busy, and so the groups small, for good.
// It takes half of the seats, so that the next one fills while it is loaded.
func (s *Service) mayGrow(first *waiter, room int64) bool {
	job, known := s.Catalog.UnsettledJob(first.Hold.Job)
	return known && s.Catalog.BacklogMoves(job.Name()) && !s.queues.fills(first.Table, s.Catalog.Seats()/2, room)
}

// groupEvery is the least time between the starts of two groups. Beside a long job it trades some of the batches'
// wait for that job's pace.
func (s *Service) groupEvery(shards int) time.Duration {
	const perShard, longest, long, whenQuiet = 6 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second, 2
	every := min(time.Duration(shards)*perShard, longest)
	if slices.ContainsFunc(s.Catalog.Claimed(), func(job *fence.Job) bool { return isAtWork(job) && time.Since(job.Created) > long }) {
		return every
	}
	return every / whenQuiet
}
