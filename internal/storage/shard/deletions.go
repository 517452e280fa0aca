package shard

import (
	"bytes"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// A load may delete what it has read at its version. Its job keeps writers off those rows from that
// version on, so the deletions are still right when it publishes, and their keys are the load's to use again.

// keySet tells whether the iterator of one index has a key. It is quick for keys that ascend.
type keySet struct {
	iter *packed.Iter
	last []byte
}

func (s *keySet) has(key []byte) bool {
	if s.last == nil || bytes.Compare(key, s.last) < 0 {
		index := indexOf(key).span(codec.ShardOf(key))
		s.iter.Within(index.Lo, index.Hi)
		s.iter.SeekGE(key)
	}
	s.last = append(s.last[:0], key...)
	for steps := 0; s.iter.Valid(); steps++ {
		if order := bytes.Compare(s.iter.Key(), key); order >= 0 {
			return order == 0
		} else if steps < stepsBeforeSeek {
			s.iter.NextKey()
		} else {
			s.iter.SeekGE(key)
		}
	}
	return false
}

// deletedKeys are a load's files of deletions. Only close reports a failure to read them.
type deletedKeys []*keySet

func openDeletions(files []opener) (deleted deletedKeys, err error) {
	for _, open := range files {
		f, err := open()
		if err != nil {
			return deleted, err
		}
		deleted = append(deleted, &keySet{iter: f})
	}
	return deleted, nil
}

// of returns those of the index that key belongs to.
func (d deletedKeys) of(key []byte) deletedKeys {
	return slices.DeleteFunc(slices.Clone(d), func(s *keySet) bool { return s.iter.Runs().Of(key) == nil })
}

func (d deletedKeys) has(key []byte) bool {
	return slices.ContainsFunc(d, func(s *keySet) bool { return s.has(key) })
}

func (d deletedKeys) close() (err error) {
	for _, s := range d {
		err = errors.Join(err, s.iter.Close())
	}
	return err
}

// CodeRowChanged is MySQL's error for a record that has changed since it was read.
const CodeRowChanged = 1020

// deletesRows is enough to tell all that a load removes, since an entry changes only with its row.
func (f LoadFile) deletesRows() bool { return f.Deletes && f.Index == schema.PrimaryID }

// checkUntouched does not take the job's word that nobody has changed the rows that it removes, by whatever means.
// The garbage queue has each key that a transaction has overwritten. Other loads leave nothing there. They matter to
// a retirement too, since one that replaces a row may leave that its old unique entries.
func (v *storeView) checkUntouched(load *Load, deleted deletedKeys) error {
	read, touched := max(load.Version, load.ReadAt), false
	err := walk(v.m.db, queueFrom(v.state.id, load.Table, read), func(stored, _ []byte) (_ bool, err error) {
		key := queueEntryOf(stored).key()
		touched, err = v.hadRetired(load, key)
		touched = touched || deleted.of(key).has(key)
		return !touched, err
	})
	for _, f := range load.Files {
		if f.deletesRows() && !touched && err == nil {
			touched, err = v.m.deletesChanged(v.state.id, load, f, read)
		}
	}
	if !touched && err == nil {
		touched, err = v.retiresChanged(load, read)
	}
	if !touched || err != nil {
		return err
	}
	v.state.mu.RLock()
	defer v.state.mu.RUnlock()
	if _, err := v.state.preparedLoad(load.ID()); err != nil { // then the write came after it
		return err
	}
	const message = "verification failed on shard %d: a row was written after the job had read it to remove it"
	return fault.New(fault.Corrupt, message, v.state.id).WithCode(CodeRowChanged)
}

// deletesChanged reports whether a file of deletions has a row that a write or a load has changed since it was read.
func (m *Machine) deletesChanged(shard int, load *Load, f LoadFile, read mvcc.Timestamp) (_ bool, err error) {
	deletions, err := m.openLoadFile(shard, load, f)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, deletions.Close()) }()
	v, err := m.viewOf(shard)
	if err != nil {
		return false, err
	}
	rows, seen := IndexSpan(shard, load.Table, f.Index), mvcc.Snapshot{At: read, LastLoad: read}
	v.iter.Since(rows.Lo, seen, read)
	v.iter.Within(rows.Lo, rows.Hi)
	found := &findings{limit: 1}
	err = merge(deletions, v.iter, found, func(iter *packed.Iter) (bool, error) { return !seen.Sees(iter.ChangedAt()), nil })
	return found.full(), errors.Join(err, v.iter.Close())
}

// retiresChanged is deletesChanged for the rows that a load retires.
func (v *storeView) retiresChanged(load *Load, read mvcc.Timestamp) (changed bool, err error) {
	retired := load.Retires.in(schema.PrimaryID, unpublished)
	if retired == nil {
		return false, nil
	}
	later, err := v.m.viewOf(v.state.id)
	if err != nil {
		return false, err
	}
	rows, seen, iter := IndexSpan(v.state.id, load.Table, schema.PrimaryID), mvcc.Snapshot{At: read, LastLoad: read}, later.iter
	iter.Since(rows.Lo, seen, read)
	iter.Where([]columns.Constraint{{InKey: true, Interval: retired.Ranks.Hull()}}) // which spares it a new night
	iter.Within(rows.Lo, rows.Hi)
	for valid := iter.First(); valid && !changed && err == nil; valid = iter.NextKey() {
		if !seen.Sees(iter.Version()) && retired.HasRow(iter.Key()) {
			changed, err = v.hadRetired(load, iter.Key())
		}
	}
	return changed, errors.Join(err, iter.Close())
}
