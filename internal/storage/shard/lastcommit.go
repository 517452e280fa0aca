package shard

import (
	"encoding/binary"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A shard remembers when a transaction last changed each table's rows. The rows' own versions
// cannot tell, since a deleted row leaves no trace once it has been collected.

func lastCommitKey(shard int, table schema.TableID) []byte {
	return stateKey(shard, kindCommit, uint64(table))
}

func (m *Machine) lastCommitTo(shard int, table schema.TableID) (mvcc.Timestamp, error) {
	stored, err := m.get(lastCommitKey(shard, table))
	if stored == nil || err != nil {
		return 0, err
	}
	return mvcc.Timestamp(binary.BigEndian.Uint64(stored)), nil
}

// noteCommit raises the last commit of each table whose rows the owner writes. Commits reach a shard in any order.
func (c *change) noteCommit(owner *lockOwner, commit mvcc.Timestamp) {
	var noted []schema.TableID
	for _, set := range owner.sets {
		for _, m := range set.Mutations {
			table := codec.TableOf(m.Key)
			if m.Op == Lock || codec.IndexOf(m.Key) != schema.PrimaryID || slices.Contains(noted, table) {
				continue
			}
			noted = append(noted, table)
			c.raiseLastCommit(table, commit)
		}
	}
}

func (c *change) raiseLastCommit(table schema.TableID, commit mvcc.Timestamp) {
	s := c.state
	last, cached := s.lastCommits[table]
	if !cached {
		var err error
		last, err = c.m.lastCommitTo(s.id, table)
		c.note(err)
	}
	if commit <= last {
		return
	}
	c.set(lastCommitKey(s.id, table), binary.BigEndian.AppendUint64(nil, uint64(commit)))
	if s.lastCommits == nil {
		s.lastCommits = map[schema.TableID]mvcc.Timestamp{}
	}
	c.mirror = append(c.mirror, func() { s.lastCommits[table] = commit })
}

// dropLastCommit forgets a table together with its rows.
func (c *change) dropLastCommit(dropped Index) {
	if dropped.Index == schema.PrimaryID {
		c.delete(lastCommitKey(c.state.id, dropped.Table))
		delete(c.state.lastCommits, dropped.Table)
	}
}

// LastCommit returns when a transaction last changed the rows of the cursor's table on its shard, or 0.
// It misses no commit that the cursor's snapshot sees, and may be a later one.
func (c *Cursor) LastCommit() (mvcc.Timestamp, error) {
	c.state.mu.RLock()
	defer c.state.mu.RUnlock()
	if err := c.state.present(); err != nil {
		return 0, err
	}
	return c.m.lastCommitTo(c.state.id, codec.TableOf(c.read.Spans[0].Lo))
}
