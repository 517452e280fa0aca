package txn

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

const (
	// parallelProposals bounds the calls that one commit has in flight.
	parallelProposals = 32
	// A commit has up to leastInFlight bytes on their way, or its size over inFlightShare if that is more.
	leastInFlight, inFlightShare = 1 << 20, 8
	// inFlightCopies counts those as they are sent, received, decoded, logged and applied.
	inFlightCopies = 6
	// stuckAfter is how long one call may take before its commit stops defending its
	// locks. A node that is cut off from one shard or from the catalog can still reach
	// the primary, and would hold up every reader of those keys for as long as it tries.
	stuckAfter = 4 * time.Second
)

// Commit ends the transaction and makes its writes visible, all at once. It
// rides out failovers. Every error means that nothing was written, except one
// that holds ErrUnknown; after fault.Conflict or fault.TooOld it is worth running again.
func (t *Txn) Commit(ctx context.Context) error {
	defer t.pin.release()
	p, err := t.Finish()
	c := t.client
	if err != nil || p == nil && t.locked.none() {
		return err
	} else if p == nil {
		_, _, err := t.stamp(ctx, nil)
		return err
	}
	if err := t.checkWaitingRemovals(ctx, p); err != nil {
		return err
	} else if err := t.checkHalves(ctx, p); err != nil {
		return err
	}
	leaveRoom, err := t.awaitRoom(ctx, p.size)
	if err != nil {
		return err
	}
	testhook.Wait(ctx, "before-prewrite")
	fallSilent := c.keepAlive(ctx, p.Txn())
	defer fallSilent()
	// A client that leaves must neither strand locks nor turn a commit into an unknown.
	detached := context.WithoutCancel(ctx)
	cleanedUp := admission.Prolong(ctx)
	defer goroutines.Go(func() {
		defer cleanedUp()
		defer leaveRoom()
		c.cleanUp(detached, p.Cleanup())
	})

	if err := c.proposeAll(ctx, p.Prewrites(), fallSilent); err != nil {
		precedenceOf(ctx).note(p, err)
		return err
	}
	testhook.Wait(ctx, "after-prewrite")
	stuck := time.AfterFunc(stuckAfter, fallSilent)
	decision, err := t.decide(ctx, p)
	stuck.Stop()
	if err != nil {
		return err
	}
	testhook.Wait(ctx, "before-decision")
	defer testhook.Wait(ctx, "after-decision")
	if err := p.Decided(c.shards.Propose(detached, decision)); err != nil {
		return err
	}
	return unknown(c.catalog.Announce())
}

// Stamp tells a step of BeforeDecision when the writes will become visible.
func (t *Txn) Stamp() mvcc.Timestamp { return t.commitAt }

// PreferPrimary has a key's shard decide the commit, if the transaction writes that key, which may be nil.
// It is then free one round of the log sooner than the others.
func (t *Txn) PreferPrimary(key []byte) {
	if key != nil && t.WroteKey(key) {
		t.primaryKey = key
	}
}

// BeforeStamp adds a step that Commit takes once the writes are locked, and before any snapshot can see them. Its failure is the commit's.
func (t *Txn) BeforeStamp(step func(context.Context) error) {
	t.unstampedSteps = append(t.unstampedSteps, step)
}

// Note keeps one for a table until the transaction ends, and returns all that it has for that table.
func (t *Txn) Note(table schema.TableID, added ...schema.Note) []schema.Note {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(added) > 0 {
		if t.notes == nil {
			t.notes = map[schema.TableID][]schema.Note{}
		}
		t.notes[table] = append(t.notes[table], added...)
	}
	return t.notes[table]
}

// BeforeDecision adds a step that Commit takes once the writes are locked, checked and stamped. Its failure is the commit's.
func (t *Txn) BeforeDecision(step func(context.Context) error) {
	t.lastSteps = append(t.lastSteps, step)
}

// decide returns the proposal that commits the prewrites, if they may be.
func (t *Txn) decide(ctx context.Context, p *Protocol) (decision remote.Proposal, err error) {
	for _, step := range t.unstampedSteps {
		if err := step(ctx); err != nil {
			return decision, err
		}
	}
	at, view, err := t.stamp(ctx, p)
	t.commitAt = at
	testhook.Wait(ctx, "after-stamp")
	if err == nil {
		err = t.confirmBy(view)
	}
	for _, table := range p.began {
		if err == nil {
			err = view.Losses.CheckWrite(table, t.view.Losses)
		}
	}
	if err == nil {
		err = t.checkSkips(ctx, p, TablesOf(view))
	}
	if err == nil {
		decision, err = p.Decision(at, TablesOf(view))
	}
	for i := 0; err == nil && i < len(t.lastSteps); i++ {
		err = t.lastSteps[i](ctx)
	}
	return decision, err
}

// CommitInBackground is Commit for a job's own records. Imports don't make room for it at the disks, as they do for statements.
func (t *Txn) CommitInBackground(ctx context.Context) error {
	t.background = true
	return t.Commit(ctx)
}

// stamp takes the commit timestamp, at which the locking reads must hold. So must the watched ones, if a rival has locked a written row.
// p is nil if nothing is written.
func (t *Txn) stamp(ctx context.Context, p *Protocol) (mvcc.Timestamp, *catalog.View, error) {
	var locks catalog.RowLocks
	var writes []metarpc.Slot
	if p != nil {
		locks, writes = t.rowLocks(p), p.slots()
		locks.Followers = t.followers(p)
	}
	statement := precedenceOf(ctx)
	if statement != nil {
		locks.Owner = statement.owner
	}
	at, lastLocked, view, err := t.client.catalog.CommitStamp(ctx, locks, writes)
	if err != nil {
		return 0, nil, err
	} else if lastLocked == metarpc.Reserved {
		return 0, nil, errReserved
	}
	t.client.spares.add(at, view)
	validation, err := t.Validation(at, TablesOf(view))
	if err == nil && len(locks.Locked) > 0 {
		err = t.locked.checkOpen(TablesOf(view))
	}
	if err != nil {
		return 0, nil, err
	}
	if len(locks.Written) > 0 && lastLocked > t.start {
		watched, err := t.watched.validation(t.start, at, TablesOf(view))
		if err != nil {
			return 0, nil, err
		}
		// An autocommit statement goes by the very keys and ranges that were locked, as its job would.
		err = t.client.shards.Validate(ctx, watched)
		if err != nil && (statement == nil || !fault.Is(err, fault.Conflict) || !t.client.missesLocks(ctx, p, at)) {
			return 0, nil, err
		}
	}
	return at, view, t.client.shards.Validate(ctx, validation)
}

// Finish ends the transaction and plans its commit. It returns nil if there is nothing to commit.
func (t *Txn) Finish() (*Protocol, error) {
	writes, wasOpen := t.end()
	if !wasOpen {
		return nil, errEnded
	}
	mutations, readAt := writes.all()
	if len(mutations) == 0 {
		return nil, nil
	}
	p, err := NewProtocol(t.start, TablesOf(t.view), mutations, readAt...)
	if err != nil {
		return nil, err
	}
	p.blind, p.background, p.passed, p.size = t.blind, t.background, t.passed, writes.size
	if t.primaryKey != nil {
		p.txn.Primary = codec.ShardOf(t.primaryKey)
	}
	return p, nil
}

func inFlight(size int) int { return min(size, max(leastInFlight, size/inFlightShare)) }

// CommitMemory is about how much memory Commit takes to replicate the writes, beside that which holds them.
func (t *Txn) CommitMemory() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return inFlightCopies * int64(max(inFlight(t.writes.size), t.writes.longest))
}

func (c *Client) proposeAll(ctx context.Context, proposals []remote.Proposal, whenStuck func()) error {
	propose := func(proposal remote.Proposal) error {
		defer time.AfterFunc(stuckAfter, whenStuck).Stop()
		_, err := c.shards.Propose(ctx, proposal)
		return err
	}
	if len(proposals) == 1 {
		return propose(proposals[0])
	}
	// One failure doesn't cancel the calls in flight: a lock that landed after the
	// cleanup would stay until somebody met it.
	calls, failed := errgroup.WithContext(context.Background())
	size := 0
	for _, proposal := range proposals {
		if prewrite := proposal.Command.Prewrite; prewrite != nil {
			for i := range prewrite.Mutations {
				size += sizeOf(&prewrite.Mutations[i])
			}
		}
	}
	if calls.SetLimit(parallelProposals); size > leastInFlight {
		calls.SetLimit(min(max(len(proposals)*inFlight(size)/size, 1), parallelProposals))
	}
	for _, proposal := range proposals {
		if failed.Err() != nil && proposal.Command.Prewrite != nil {
			break
		}
		calls.Go(func() error { return propose(proposal) })
	}
	return calls.Wait()
}

func (c *Client) cleanUp(ctx context.Context, proposals []remote.Proposal) {
	testhook.Wait(ctx, "before-cleanup")
	if err := c.proposeAll(ctx, proposals, func() {}); err != nil {
		slog.Debug("locks are left for others to resolve", "error", err)
	}
}

// keepAlive tells the primary that a slow commit is not an abandoned one.
func (c *Client) keepAlive(ctx context.Context, txn shard.Txn) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	// In a large cluster a full node is what makes most commits slow, and these calls add to its work.
	layout, _ := c.catalog.Map()
	every := remote.KeepAlive + min(deadline.Leeway(len(layout.Nodes))/4, remote.KeepAlive)
	timer := time.AfterFunc(every, func() {
		for ticks := time.Tick(every); ctx.Err() == nil; <-ticks {
			_, _ = c.shards.Status(ctx, remote.Inquiry{Txn: txn, Own: true}) // at worst, the commit is refused
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}
