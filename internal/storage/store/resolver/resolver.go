// Package resolver finds out what a replica cannot know alone, the outcomes of
// other shards' transactions and of loads, and logs them. All its I/O and all its
// waiting go through Peers, so a simulation can drive it.
package resolver

import (
	"context"
	"errors"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// grace is how long a lock is left to its owner before the primary is asked.
const grace = 25 * time.Millisecond

// Peers is the rest of the cluster, as one node reaches it.
type Peers interface {
	Propose(context.Context, remote.Proposal) (shard.Result, error)
	Status(context.Context, remote.Inquiry) (shard.Outcome, error)
	Sweep(context.Context, remote.Sweep) error
	// ReadBarrier returns once this node has applied all that the shard had committed.
	ReadBarrier(ctx context.Context, shard int) error
	// LoadOutcome gives fault.Conflict while the load's job runs.
	LoadOutcome(context.Context, shard.LoadID) (shard.End, error)
	// Await reports whether done is closed within the given time.
	Await(ctx context.Context, done <-chan struct{}, limit time.Duration) bool
}

// Replica is one shard on one node.
type Replica struct {
	Shard   int
	Machine *shard.Machine
	Peers   Peers
}

// Retry repeats try, and between tries settles what it was blocked on. writer is
// the start of the calling transaction if it holds locks or is taking them, or 0.
func (r Replica) Retry(ctx context.Context, writer mvcc.Timestamp, try func() error) error {
	for {
		err := try()
		blocked, ok := errors.AsType[*shard.Blocked](err)
		switch {
		case !ok:
			return err
		case blocked.Load != nil:
			err = r.awaitLoad(ctx, blocked)
		default:
			err = r.awaitLocks(ctx, writer, blocked.LockOwners)
		}
		if err != nil {
			return err
		}
	}
}

func (r Replica) awaitLoad(ctx context.Context, blocked *shard.Blocked) (err error) {
	end := shard.End{Load: *blocked.Load, Published: true}
	if !blocked.Published {
		if end, err = r.Peers.LoadOutcome(ctx, end.Load); err != nil {
			return err
		}
	}
	return r.log(ctx, shard.Command{End: &end})
}

// awaitLocks returns once the owners have no locks on this replica. A writer
// waits only for younger transactions, and gives way to older ones, so waits
// cannot form a circle.
func (r Replica) awaitLocks(ctx context.Context, writer mvcc.Timestamp, owners []shard.LockOwner) error {
	for _, h := range owners {
		pauses := wait.Backoff{First: 2 * grace, Longest: 10 * grace}
		for pause := grace; !r.Peers.Await(ctx, h.Released, pause); pause = pauses.Next() {
			outcome, err := r.Peers.Status(ctx, remote.Inquiry{Txn: h.Txn, ForReader: writer == 0})
			switch {
			case err != nil:
				return err
			case outcome.Decided:
				if err := r.resolve(ctx, h, outcome); err != nil {
					return err
				}
			case writer > h.Start:
				return fault.New(fault.Conflict, "an older transaction is committing the same key")
			}
		}
		if err := h.Err(); err != nil {
			return err
		}
	}
	return nil
}

// log returns once this replica has applied the command, wherever the leader is.
func (r Replica) log(ctx context.Context, command shard.Command) error {
	if _, err := r.Peers.Propose(ctx, remote.Proposal{Shard: r.Shard, Command: command}); err != nil {
		return err
	}
	return r.Peers.ReadBarrier(ctx, r.Shard)
}

// Validate checks a committing transaction's locking reads on this replica, which has caught up since the commit timestamp.
func (r Replica) Validate(ctx context.Context, v remote.Validation, compile func(filter []byte) (shard.Keep, error)) error {
	for _, reread := range v.On([]int{r.Shard}).Reads {
		read := shard.Read{Snapshot: reread.Now, Spans: reread.Range.On(r.Shard), Fields: reread.Range.Fields}
		if len(read.Spans) == 0 {
			continue
		}
		keep, err := compile(reread.Range.Filter)
		if err == nil {
			err = r.Retry(ctx, v.Owner, func() error { return r.Machine.Validate(read, reread.Was, v.Owner, keep) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Conflicts returns up to limit keys that forbid publishing a prepared load. The replica must have caught up.
// Since the shard guards staged keys from the prepare on, an empty answer holds for good.
func (r Replica) Conflicts(ctx context.Context, load shard.LoadID, limit int) (userKeys [][]byte, err error) {
	contenders, err := r.Machine.Contenders(r.Shard, load)
	if err == nil {
		err = r.awaitLocks(ctx, 0, contenders)
	}
	if err != nil {
		return nil, err
	}
	return r.Machine.Conflicts(ctx, r.Shard, load, limit)
}

// Rivals returns the running jobs that have prepared some of a shared load's keys too. It has the shard log the
// outcomes of those that have ended, so Conflicts then finds their keys in the store. The replica must have the load.
func (r Replica) Rivals(ctx context.Context, load shard.LoadID) (jobs []uint64, err error) {
	overlapping, err := r.Machine.Overlapping(ctx, r.Shard, load)
	if err != nil {
		return nil, err
	}
	for _, rival := range overlapping {
		err := r.awaitLoad(ctx, &shard.Blocked{Load: new(rival.ID())})
		if fault.Is(err, fault.Conflict) {
			jobs = append(jobs, rival.Job)
		} else if err != nil {
			return nil, err
		}
	}
	return jobs, nil
}

// Sweep resolves the locks that this replica has applied of transactions that
// began before a time, whether or not anybody has met them.
func (r Replica) Sweep(ctx context.Context, before mvcc.Timestamp) error {
	owners, err := r.Machine.LockOwners(r.Shard, before)
	if err != nil {
		return err
	}
	return r.awaitLocks(ctx, 0, owners)
}

// Inquire resolves a transaction's locks if it is decided. Otherwise it only has its silence timed: it may just be slow, and nobody waits.
func (r Replica) Inquire(ctx context.Context, owner shard.LockOwner) error {
	outcome, err := r.Peers.Status(ctx, remote.Inquiry{Txn: owner.Txn, Patient: true})
	if err != nil || !outcome.Decided {
		return err
	}
	return r.resolve(ctx, owner, outcome)
}

func (r Replica) resolve(ctx context.Context, owner shard.LockOwner, outcome shard.Outcome) error {
	return r.log(ctx, shard.Command{Resolve: &shard.Resolve{Start: owner.Start, Commit: outcome.Commit}})
}
