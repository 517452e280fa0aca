package shard

import (
	"errors"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// An inline load of several batches must know whose key is in its way. It has also read the rows that it replaces or
// skips before it guarded them.

// eachKey visits those of the files that it picks, in an inline load.
func (l *Load) eachKey(picks func(LoadFile) bool, visit func(key []byte) error) (err error) {
	keys := keyChunks.Get().(*packed.Keys)
	defer keyChunks.Put(keys)
	visitChunk := func() (_ bool, err error) {
		for i := 0; i < len(keys.Bare) && err == nil; i++ {
			err = visit(keys.Bare[i][:len(keys.Bare[i])-1])
		}
		return err == nil, err
	}
	for i := 0; i < len(l.Files) && err == nil; i++ {
		if picks(l.Files[i]) {
			err = packed.Inline(l.inline.contents[i]).ReadKeys(keys, probeChunk, visitChunk)
		}
	}
	return err
}

// reliesOnRows reports whether a file has the keys of stored rows that its load replaces or skips.
func reliesOnRows(f LoadFile) bool { return f.Index == schema.PrimaryID && (f.Deletes || f.Aside) }

// Outdated returns the keys of the rows that an inline load replaces or skips, and that are no longer as their snapshots
// saw them. That is unknown, and so taken for true, once the shard has collected versions past a snapshot.
func (m *Machine) Outdated(shard int, id LoadID, readOf func(key []byte) mvcc.Snapshot) (_ [][]byte, err error) {
	s := m.shard(shard)
	s.mu.RLock()
	var v storeView
	load, err := s.preparedLoad(id)
	if err == nil {
		v, err = m.view(s)
	}
	safe := s.safe.of(id.Table)
	s.mu.RUnlock()
	if err != nil {
		return nil, err
	}
	var found findings
	err = load.eachKey(reliesOnRows, func(key []byte) (err error) {
		read := readOf(key)
		stands := read.At >= safe && seekKey(v.iter, key) && read.Sees(v.iter.Version())
		if stands {
			stands, err = isLive(v.iter)
		}
		if !stands {
			found.add(key)
		}
		return errors.Join(err, v.iter.Error())
	})
	return found.keys, errors.Join(err, v.iter.Close())
}

// Contested returns the unique keys of a prepared inline load that a job's prepared loads guard too, or would retire.
func (m *Machine) Contested(shard int, own *Load, job uint64) ([][]byte, error) {
	var found findings
	v, err := m.viewOf(shard)
	if err != nil {
		return nil, err
	}
	files := m.newStaged(shard)
	for _, other := range m.Prepared(shard) {
		if other.Job != job || err != nil {
			continue
		}
		err = own.eachKey(LoadFile.unique, func(key []byte) error {
			_, has, err := files.find(&other, key)
			if !has && err == nil && other.Retires != nil && seekKey(v.iter, key) {
				has, err = other.wouldEnd(v.iter)
			}
			if has {
				found.add(key)
			}
			return err
		})
	}
	return found.keys, errors.Join(err, files.close(), v.iter.Close())
}
