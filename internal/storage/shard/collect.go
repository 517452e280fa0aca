package shard

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// collectBatch bounds the keys and the records that one Collect handles, and so
// the time for which it holds up the shard's writes.
const collectBatch = 512

// collectBytes is what a Collect may hold for each key: its page, as it was and as it will be.
const collectBytes = 128 << 10

// Garbage is what a shard could collect.
type Garbage struct {
	// Floor is as far as the shard can follow the cluster's floor, and Reachable how far each table of Indexes can
	// follow its safe point. HeldBack is set if one of them falls short.
	Floor     mvcc.Timestamp
	Reachable map[schema.TableID]mvcc.Timestamp
	HeldBack  bool
	// Due has the tables that have old versions, or runs that the safe point would pass so that they can be merged.
	// It gives each the safe point that it needs for that.
	Due map[schema.TableID]mvcc.Timestamp
	// Deletions are the loads that have deleted entries, and that some reader may not yet see.
	Deletions []LoadID
	// Records are some of the outcomes of old transactions.
	Records []Decide
	// Indexes are all that have keys on the shard, in use or not.
	Indexes []Index
}

// Garbage looks for work for a Collect at the given safe points.
func (m *Machine) Garbage(shard int, points past.SafePoints) (g Garbage, err error) {
	s := m.shard(shard)
	s.mu.RLock()
	runs, retired := s.runs, s.retired
	s.mu.RUnlock()
	g.Indexes, err = m.indexes(shard, runs, retired)

	s.mu.RLock()
	g.Floor, g.Reachable = s.reachableFloor(points.Floor), map[schema.TableID]mvcc.Timestamp{}
	g.HeldBack = g.Floor < points.Floor
	reach := func(table schema.TableID) mvcc.Timestamp {
		g.Reachable[table] = s.reachable(table, points.Of(table))
		g.HeldBack = g.HeldBack || g.Reachable[table] < points.Of(table)
		return g.Reachable[table]
	}
	for _, index := range g.Indexes {
		reach(index.Table)
	}
	heads, current := s.dueHeads(reach), s.safe
	retiring := s.retiringLoads()
	g.Deletions = s.header.unseen(runs, retiring)
	s.mu.RUnlock()

	g.Due = map[schema.TableID]mvcc.Timestamp{}
	for _, head := range heads {
		last, failure := m.lastCommit(shard, head, g.Reachable[head.table()])
		g.Due[head.table()], err = last+1, errors.Join(err, failure)
	}
	pass := func(table schema.TableID, v mvcc.Timestamp) {
		if current.of(table) <= v && v < g.Reachable[table] {
			g.Due[table] = max(g.Due[table], v+1)
		}
	}
	for prefix, lanes := range runs {
		table := codec.TableOf([]byte(prefix))
		for _, run := range slices.Concat(lanes...) {
			pass(table, run.Oldest())
			pass(table, run.Version())
		}
	}
	for _, load := range retiring {
		pass(load.Table, load.Version)
	}
	records := Span{stateKey(shard, kindRecord), stateKey(shard, kindRecord, uint64(g.Floor))}
	recordsErr := walk(m.db, records, func(_, value []byte) (bool, error) {
		var record Decide
		err := wire.Unmarshal(value, &record)
		g.Records = append(g.Records, record)
		return len(g.Records) < collectBatch, err
	})
	return g, errors.Join(err, recordsErr)
}

// lastCommit returns the newest commit below safe in the queue that begins with head.
func (m *Machine) lastCommit(shard int, head queueEntry, safe mvcc.Timestamp) (mvcc.Timestamp, error) {
	iter, err := m.db.NewIter(Span{head, queueFrom(shard, head.table(), safe).Lo}.options())
	if err != nil {
		return 0, err
	}
	if iter.Last() {
		head = queueEntryOf(iter.Key())
	}
	return head.commit(), iter.Close()
}

func (m *Machine) indexes(shard int, runs packed.Runs, retired packed.Retirements) ([]Index, error) {
	indexes, err := m.plainIndexes(shard, (*pebble.Iterator).First, func(iter *pebble.Iterator, past Span) bool { return iter.SeekGE(mvcc.Bare(past.Hi)) })
	if pebble.IsCorruptionError(err) {
		// Dropping an index is the way to be rid of its damage, so those past the block are sought from the end.
		var later []Index
		later, err = m.plainIndexes(shard, (*pebble.Iterator).Last, func(iter *pebble.Iterator, past Span) bool { return iter.SeekLT(mvcc.Bare(past.Lo)) })
		hidden, failure := m.hiddenIndexes(m.shard(shard))
		if indexes = slices.Concat(indexes, later, hidden); failure != nil {
			err = failure
		}
	}
	if pebble.IsCorruptionError(err) {
		err = nil // it has been reported, and must not stop the collection of other tables
	}
	for prefix := range runs {
		indexes = append(indexes, indexOf([]byte(prefix)))
	}
	for prefix := range retired {
		indexes = append(indexes, indexOf([]byte(prefix)))
	}
	slices.SortFunc(indexes, func(a, b Index) int { return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Index, b.Index)) })
	return slices.Compact(indexes), err
}

// plainIndexes lists the indexes that have entries outside runs, as far as it can read.
func (m *Machine) plainIndexes(shard int, start func(*pebble.Iterator) bool, skip func(*pebble.Iterator, Span) bool) (indexes []Index, _ error) {
	iter, err := m.db.NewIter(dataSpan(shard).options())
	if err != nil {
		return nil, err
	}
	for valid := start(iter); valid; {
		index := indexOf(iter.Key())
		indexes = append(indexes, index)
		valid = skip(iter, index.span(shard))
	}
	return indexes, iter.Close()
}

func indexOf(key []byte) Index { return Index{codec.TableOf(key), codec.IndexOf(key)} }

func (i Index) span(shard int) Span { return IndexSpan(shard, i.Table, i.Index) }

func (c *change) collect(command *Collect) error {
	s, h := c.state, c.state.header
	safe := c.raiseSafePoints(&h, command)
	h.Ended = slices.DeleteFunc(slices.Clone(h.Ended), func(id LoadID) bool { return id.Version < h.Safe })
	c.forgetEnded(h.Safe)
	for _, start := range command.Forget {
		if start < h.Safe { // otherwise a late prewrite could bring it back to life
			c.delete(stateKey(s.id, kindRecord, uint64(start)))
		}
	}
	behind := func(table schema.TableID) bool { return safe.of(table) < command.safeFor(table) }
	dropped := slices.DeleteFunc(slices.Clone(command.Drop), func(index Index) bool { return behind(index.Table) })
	seen := slices.DeleteFunc(slices.Clone(command.Seen), func(load LoadID) bool { return behind(load.Table) })
	h.Seen = h.seeing(seen, dropped)
	dropped, err := c.withOtherIndexes(dropped)
	if err != nil {
		return err
	}
	due, err := c.m.readQueues(s.id, s.dueHeads(safe.of), safe.of)
	if err != nil {
		return err
	}
	if len(s.runs) > 0 {
		c.endTurn()
		c.endTurn = memory.TakeTurn(collectBytes * len(due.entries))
	}
	c.keepRewritesOut()
	iter, err := c.data()
	if err != nil {
		return err
	}
	iter.EveryCopy()
	iter.Retire(nil, nil) // an earlier reader may still need a retired entry
	eraser := packed.Eraser{MaskFrom: c.m.leastMasked, Now: c.m.now().Unix()}
	freed := c.pruneAll(iter, &eraser, due.entries, safe, command.Drop)
	erased, eraseErr := eraser.Write(c.batch)
	c.setHeader(h)
	c.mirror = append(c.mirror, func() {
		s.runs = s.runs.With(erased...)
		maps.Copy(s.queueHeads, due.heads)
		maps.DeleteFunc(s.queueHeads, func(_ schema.TableID, head queueEntry) bool { return head == nil })
		for index, size := range freed {
			s.freed[index] += size
		}
	})
	for _, index := range dropped { // last, so that no rewritten page outlives its run
		c.drop(index)
	}
	return errors.Join(eraseErr, iter.Close())
}

// withOtherIndexes adds those that this replica has of the tables whose rows are dropped. The leader does not list an
// index that it has purged of all entries, and nothing would let the others do so once the table is gone.
func (c *change) withOtherIndexes(dropped []Index) ([]Index, error) {
	if len(dropped) == 0 {
		return nil, nil
	}
	c.state.mu.RLock()
	runs, retired := c.state.runs, c.state.retired
	c.state.mu.RUnlock()
	stored, err := c.m.indexes(c.state.id, runs, retired)
	for _, index := range stored {
		if slices.Contains(dropped, Index{index.Table, schema.PrimaryID}) && !slices.Contains(dropped, index) {
			dropped = append(dropped, index)
		}
	}
	return dropped, err
}

// pruneAll takes entries off their queues, and prunes their keys. It reads nothing of a dead index, which may be damaged.
func (c *change) pruneAll(iter *packed.Iter, eraser *packed.Eraser, entries []queueEntry, safe safePoints, dead []Index) (freed map[Index]uint64) {
	freed = map[Index]uint64{}
	pruned := map[string]bool{}
	for _, entry := range entries {
		c.delete(entry)
		if key := entry.key(); c.err == nil && !pruned[string(key)] && !slices.Contains(dead, indexOf(key)) {
			pruned[string(key)] = true
			freed[indexOf(key)] += c.prune(iter, eraser, key, safe.of(entry.table()))
		}
	}
	return freed
}

func (c *change) drop(index Index) {
	s := c.state
	span := index.span(s.id)
	plain := span
	if index.Index == schema.PrimaryID { // damage may hide the table's other indexes, and allows no cut between them
		plain = Span{IndexSpan(s.id, index.Table, 0).Lo, IndexSpan(s.id, index.Table+1, 0).Lo}
	}
	ranges := []pebble.KeyRange{plain.stored(), span.packed().stored()}
	for _, r := range ranges {
		c.note(c.batch.DeleteRange(r.Start, r.End, nil))
	}
	c.dropLastCommit(index)
	c.dropRetirements(index)
	c.mirror = append(c.mirror, func() {
		s.runs = s.runs.Without(slices.Concat(s.runs.Of(span.Lo)...)...)
		s.dead = append(s.dead, ranges...)
		delete(s.freed, index)
		s.guesses.noteDrop(index)
		s.purgedAt.Delete(purgeOf{index, ofDeletions})
		s.purgedAt.Delete(purgeOf{index, ofRetirements})
	})
}

// prune deletes the versions of a key that no reader at or above safe can see,
// and returns their size. It passes over loads until it meets a commit, since they may be published after safe.
func (c *change) prune(iter *packed.Iter, eraser *packed.Eraser, key []byte, safe mvcc.Timestamp) (size uint64) {
	var kept mvcc.Timestamp
	for valid, newest := seekKey(iter, key), true; valid; valid = iter.Next() {
		if iter.Version() > safe || newest && iter.Version().IsLoad() || iter.Version() == kept {
			continue
		}
		v, err := versionAt(iter)
		c.note(err)
		if newest && v.live {
			newest, kept = false, iter.Version()
			continue
		}
		if newest = false; iter.Packed() {
			eraser.Erase(iter)
		}
		stored := mvcc.AppendVersion(bytes.Clone(key), iter.Version())
		c.note(c.batch.Delete(stored, nil))
		size += uint64(len(stored) + len(v.payload) + len(v.releases))
	}
	c.note(iter.Error())
	return size
}
