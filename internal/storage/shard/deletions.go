package shard

import (
	"bytes"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/packed"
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

// checkUntouched does not take the job's word that nobody wrote what it deletes. The garbage queue has each key that was overwritten since.
func (v *storeView) checkUntouched(load *Load, deleted deletedKeys) error {
	return walk(v.m.db, queueFrom(v.state.id, load.Table, max(load.Version, load.ReadAt)), func(stored, _ []byte) (bool, error) {
		key := queueEntryOf(stored).key()
		if retired, err := v.overwritesRetired(load, key); err != nil || !retired && !deleted.of(key).has(key) {
			return true, err
		}
		v.state.mu.RLock()
		defer v.state.mu.RUnlock()
		if _, err := v.state.preparedLoad(load.ID()); err != nil { // then the write came after it
			return false, err
		}
		const message = "verification failed on shard %d: a row was written after the job had read it to remove it"
		return false, fault.New(fault.Corrupt, message, v.state.id).WithCode(CodeRowChanged)
	})
}
