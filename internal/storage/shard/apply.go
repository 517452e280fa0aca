package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/replica"
)

// commandCopies counts a command's values as they are decoded, encoded as locks, and put in a batch.
const commandCopies = 4

// ValueBytes is the length of the values that a command writes.
func (c Command) ValueBytes() (size int) {
	if c.Prewrite != nil {
		for _, m := range c.Prewrite.Mutations {
			size += len(m.Value)
		}
	}
	return size
}

// Apply implements replica.Machine. Each result is a Result.
func (m *Machine) Apply(shard int, entries []replica.Entry) ([]any, error) {
	s := m.shard(shard)
	results := make([]any, len(entries))
	for i, entry := range entries {
		c := change{m: m, state: s, index: entry.Index, batch: m.db.NewBatch()}
		c.endTurn = memory.TakeTurn(commandCopies * len(entry.Command))
		result, err := c.run(entry.Command)
		if c.endTurn(); err == nil { // since the commit may wait for a flush, and that for its turn
			err = c.commit()
		}
		c.done()
		if err = errors.Join(err, c.batch.Close()); err != nil {
			return nil, fmt.Errorf("apply entry %d of shard %d: %w", entry.Index, shard, err)
		}
		results[i] = result
	}
	return results, nil
}

// change gathers the effects of one entry, so that they happen together or not at all.
type change struct {
	m     *Machine
	state *state
	index uint64
	batch *pebble.Batch
	// mirror repeats in memory what batch does to the store.
	mirror []func()
	// held are unlocked after the commit, or the failure.
	held []sync.Locker
	// endTurn gives up its turn at the memory.
	endTurn func()
	err     error
}

func (c *change) run(encoded []byte) (Result, error) {
	if len(encoded) == 0 {
		return Result{}, nil
	}
	var command Command
	if err := wire.UnmarshalStrict(encoded, &command); err != nil {
		return Result{}, fault.New(fault.Corrupt, "unreadable command: %w", err)
	}
	switch {
	case command.Prewrite != nil:
		return c.prewrite(command.Prewrite)
	case command.Decide != nil:
		c.turnToResolve(command.Decide.Start)
		return c.decide(command.Decide)
	case command.Resolve != nil:
		c.turnToResolve(command.Resolve.Start)
		c.resolve(*command.Resolve)
		return Result{}, nil
	case command.Prepare != nil:
		return c.prepare(command.Prepare)
	case command.End != nil:
		return Result{}, c.end(command.End)
	case command.Collect != nil:
		return Result{}, c.collect(command.Collect)
	}
	return Result{}, fault.New(fault.Unsupported, "the log holds a command that this binary doesn't know")
}

// turnToResolve takes a turn for the values of a transaction's locks, which a short command copies.
func (c *change) turnToResolve(start mvcc.Timestamp) {
	if owner := c.state.locks.owners[start]; owner != nil {
		c.endTurn()
		c.endTurn = memory.TakeTurn(commandCopies * owner.size)
	}
}

// hold takes a lock until the change is committed.
func (c *change) hold(lock sync.Locker) {
	lock.Lock()
	c.held = append(c.held, lock)
}

func (c *change) done() {
	for _, lock := range c.held {
		lock.Unlock()
	}
}

func (c *change) keepRewritesOut() { c.hold(&c.state.erasing) }

func (c *change) note(err error) { c.err = errors.Join(c.err, err) }

func (c *change) set(userKey, value []byte) { c.note(c.batch.Set(mvcc.Bare(userKey), value, nil)) }

func (c *change) delete(userKey []byte) { c.note(c.batch.Delete(mvcc.Bare(userKey), nil)) }

func (c *change) setHeader(h header) {
	c.set(stateKey(c.state.id, kindHeader), encode(h.stored()))
	c.mirror = append(c.mirror, func() {
		c.state.header = h
		c.state.lastHeader.Store(&h)
	})
}

func (c *change) commit() error {
	c.set(stateKey(c.state.id, kindApplied), binary.BigEndian.AppendUint64(nil, c.index))
	if c.err != nil {
		return c.err
	}
	c.state.mu.Lock()
	defer c.state.mu.Unlock()
	if err := c.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	c.state.applied, c.state.dropped = c.index, false
	for _, mirror := range c.mirror {
		mirror()
	}
	return nil
}
