package shard

import (
	"errors"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// NeedsRehearsal reports whether applying the command reads a table's data.
func (c Command) NeedsRehearsal() bool { return c.Prewrite != nil || c.Collect != nil }

// Rehearse reads the data that applying a command would, and changes nothing. An entry that
// meets damage can never be passed, and a shard with no whole replica would stop there for good.
func (m *Machine) Rehearse(shard int, command Command) (err error) {
	if !command.NeedsRehearsal() {
		return nil
	}
	c := change{m: m, state: m.shard(shard)}
	iter, err := c.data()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iter.Close()) }()
	if command.Collect != nil {
		return c.rehearseCollect(iter, command.Collect)
	}
	for _, mutation := range command.Prewrite.Mutations {
		if _, _, err := newestVersion(iter, mutation.Key, mvcc.Snapshot{}); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) rehearseCollect(iter *packed.Iter, command *Collect) error {
	c.state.mu.RLock()
	safe := c.state.safe.raised(command.lowest(), command.Tables) // a lock that holds them back may be gone by then
	heads := c.state.dueHeads(safe.of)
	c.state.mu.RUnlock()
	due, err := c.m.readQueues(c.state.id, heads, safe.of)
	if err != nil {
		return err
	}
	defer memory.TakeTurn(collectBytes * len(due.entries))()
	c.batch = c.m.db.NewBatch()
	c.pruneAll(iter, new(packed.Eraser), due.entries, safe, command.Drop)
	return errors.Join(c.err, c.batch.Close())
}
