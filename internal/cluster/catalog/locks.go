package catalog

import (
	"cmp"
	"context"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

// LockHolder is the connection that holds a named lock, or the zero value.
type LockHolder = access.LockHolder

// LockRequest is one GET_LOCK.
type LockRequest = access.LockRequest

// HeldLocks are the named locks of one connection.
type HeldLocks = access.HeldLocks

type heldKey struct{}

// Holding returns a context in which databases, tables, accounts, settings, tasks, jobs and nodes are changed only while the locks are held.
func Holding(ctx context.Context, locks HeldLocks) context.Context {
	return context.WithValue(ctx, heldKey{}, locks)
}

func heldIn(ctx context.Context) HeldLocks {
	locks, _ := ctx.Value(heldKey{}).(HeldLocks)
	return locks
}

// onceHeld is once, if the locks that ctx is Holding are still held.
func onceHeld(ctx context.Context, transition func(*kv.Tx) error) func(*kv.Tx) error {
	return once(func(tx *kv.Tx) error { return cmp.Or(heldIn(ctx).Check(tx), transition(tx)) })
}

// A connection that waits for a named lock asks for it again after lockPoll. Those in its queue ask sooner
// while that moves, since a free lock is kept for them.
const lockPoll, quickLockPoll = 200 * time.Millisecond, 5 * time.Millisecond

// TakeLock takes a named lock for one of this node's connections. It waits for some seconds, or for ever if they are negative.
func (c *Catalog) TakeLock(ctx context.Context, r LockRequest, connection uint32, seconds float64) (bool, error) {
	me := LockHolder{Lease: c.lease(), Connection: connection, Token: r.Token}
	r.Waits = seconds != 0
	withdraw := func(tx *kv.Tx) error {
		access.EndWait(tx, r)
		return releaseLock(r.Name, r.Token)(tx) // after an error, only the reply may have been lost
	}
	var last access.LockAttempt
	// A write that has lost may still arrive again, and then win.
	wrote := r.Waits && len(r.Holding) > 0
	for started, moved := time.Now(), time.Now(); ; {
		turn, err := result(ctx, c, func(tx *kv.Tx) (access.LockAttempt, error) {
			attempt, err := fence.AwaitLock(tx, r, me, time.Now())
			wrote = wrote || attempt.Taken || attempt.Queued
			return attempt, err
		})
		if turn != last {
			last, moved = turn, time.Now()
		}
		if err == nil && !turn.Taken && r.Waits && (seconds < 0 || time.Since(started).Seconds() < seconds) {
			poll := lockPoll
			if turn.Queued {
				poll = min(poll, quickLockPoll*time.Duration(turn.Ahead+1)+time.Since(moved)/4)
			}
			if wait.Sleep(ctx, poll) {
				continue
			}
			err = ctx.Err()
		}
		if err != nil || !turn.Taken && wrote {
			c.withdraw(err, withdraw)
		}
		return turn.Taken, err
	}
}

// ReleaseLock frees a named lock.
func (c *Catalog) ReleaseLock(name, token string) { c.soon(releaseLock(name, token)) }

// soon makes a transition now or, if the metas are away, once they are back.
func (c *Catalog) soon(transition func(*kv.Tx) error) {
	if c.update(c.life, transition) != nil {
		c.eventually(transition)
	}
}

func releaseLock(name, token string) func(*kv.Tx) error {
	return func(tx *kv.Tx) error {
		access.ReleaseLock(tx, name, token)
		return nil
	}
}

// CheckLocks is fault.Fenced if one of the locks has been lost.
func (c *Catalog) CheckLocks(ctx context.Context, locks HeldLocks) error {
	return c.update(ctx, locks.Check)
}

// HolderOf returns who holds a named lock.
func (c *Catalog) HolderOf(ctx context.Context, name string) (LockHolder, error) {
	return result(ctx, c, func(tx *kv.Tx) (LockHolder, error) { return access.HolderOf(tx, name), nil })
}
