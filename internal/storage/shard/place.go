package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// Ingesting files takes several syncs, and a shard that did it while applying an entry would hold up all its writes.
// So a load's runs are first placed: they are in the store, but the shard does not list them and nothing reads them.
// Linking then only lists them. Each has a marker until then, by which a restart or a snapshot's receiver knows it.

func placedKey(shard int, load mvcc.Timestamp, run *packed.Run) []byte {
	return append(stateKey(shard, kindPlaced, uint64(load)), run.Records().Start...)
}

// Place does the slow part of linking a load that has been published. It changes no answer, and may run beside Apply.
func (m *Machine) Place(shard int, id LoadID) error {
	if load := m.PreparedAs(shard, id); load == nil || load.Inline {
		return nil
	} else if small, err := m.isSmallCorrection(shard, load); small || err != nil {
		return err
	}
	s := m.shard(shard)
	s.placing.Lock()
	defer s.placing.Unlock()
	load := m.PreparedAs(shard, id)
	if load == nil {
		return nil
	}
	_, err := m.place(s, id.Version, load)
	return err
}

// place returns the run of each of a load's Files, or nil for a plain file. The caller holds placing.
func (m *Machine) place(s *state, preparedAt mvcc.Timestamp, load *Load) (runs []*packed.Run, err error) {
	if err := m.repair(s.id, load.Attached()); err != nil {
		return nil, err
	}
	inputs := scratchFiles{m: m}
	defer func() { err = errors.Join(err, inputs.remove()) }()
	var missing []*packed.Run
	for _, f := range load.Files {
		run, err := m.runOf(s.id, load, f)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
		if run == nil {
			continue
		}
		if placed, err := m.isPlaced(s, preparedAt, run); err != nil {
			return nil, err
		} else if placed {
			continue
		}
		if err := m.fs.Link(m.filePath(s.id, f.File), inputs.newPath()); err != nil {
			return nil, err
		}
		missing = append(missing, run)
	}
	if len(missing) == 0 {
		return runs, nil
	}
	if err := m.reserve(s, preparedAt, missing); err != nil {
		return nil, err
	}
	_, err = m.links.Do(context.Background(), inputs.paths) // which first syncs the markers
	return runs, err
}

// isPlaced asks the store too, since an ingest may have failed, or the index may have been dropped since.
func (m *Machine) isPlaced(s *state, load mvcc.Timestamp, run *packed.Run) (bool, error) {
	s.mu.RLock()
	reserved := slices.ContainsFunc(s.placed[load], run.Is)
	s.mu.RUnlock()
	if !reserved {
		return false, nil
	}
	head, err := m.get(run.HeadKey())
	return head != nil, err
}

// runOf returns nil for a plain file, which format 1 prepared.
func (m *Machine) runOf(shard int, load *Load, f LoadFile) (*packed.Run, error) {
	file, err := m.openLoadFile(shard, load, f)
	if err != nil {
		return nil, err
	}
	if lanes := file.Runs().Of(IndexSpan(shard, load.Table, f.Index).Lo); len(lanes) > 0 {
		return lanes[0][0], file.Close()
	}
	return nil, file.Close()
}

// reserve marks runs that are about to be ingested.
func (m *Machine) reserve(s *state, load mvcc.Timestamp, runs []*packed.Run) (err error) {
	batch := m.db.NewBatch()
	for _, run := range runs {
		err = errors.Join(err, batch.Set(mvcc.Bare(placedKey(s.id, load, run)), nil, nil))
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	s.erasing.Lock() // an excise that is under way may span their keys
	defer s.erasing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.placed[load] = append(s.placed[load], runs...)
	return errors.Join(err, batch.Close())
}

// occupied has all runs whose keys a deletion of a range must spare. The caller holds mu.
func (s *state) occupied() packed.Runs {
	return s.runs.With(slices.Concat(slices.Collect(maps.Values(s.placed))...)...)
}

// withoutPlaced sets those aside from the runs that were found in the store. The caller holds mu.
func (m *Machine) withoutPlaced(s *state, runs []*packed.Run) ([]*packed.Run, error) {
	loads := map[string]mvcc.Timestamp{}
	err := walk(m.db, kindSpan(s.id, kindPlaced), func(stored, _ []byte) (bool, error) {
		key, _ := mvcc.Decode(stored)
		loads[string(key[stateKeyLen+8:])] = mvcc.Timestamp(binary.BigEndian.Uint64(key[stateKeyLen:]))
		return true, nil
	})
	return slices.DeleteFunc(runs, func(run *packed.Run) bool {
		load, placed := loads[string(run.Records().Start)]
		if placed {
			s.placed[load] = append(s.placed[load], run)
		}
		return placed
	}), err
}

// endPlacing removes the markers of a load that ends. If it was not published after all, its runs go too.
func (c *change) endPlacing(load mvcc.Timestamp, published bool) {
	s := c.state
	markers := Span{stateKey(s.id, kindPlaced, uint64(load)), stateKey(s.id, kindPlaced, uint64(load)+1)}
	c.note(walk(c.m.db, markers, func(stored, _ []byte) (bool, error) { return true, c.batch.Delete(stored, nil) }))
	var dead []pebble.KeyRange
	if !published {
		s.mu.RLock()
		defer s.mu.RUnlock()
		for _, run := range s.placed[load] {
			dead = append(dead, run.Records())
			c.note(c.batch.DeleteRange(run.Records().Start, run.Records().End, nil))
		}
	}
	c.mirror = append(c.mirror, func() {
		delete(s.placed, load)
		s.dead = append(s.dead, dead...)
	})
}
