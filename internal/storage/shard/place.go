package shard

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/storage/replica"
)

// Ingesting files takes several syncs, and a shard that did it while applying an entry would hold up all its writes.
// So a load's runs are first placed: they are in the store, but the shard does not list them and nothing reads them.
// Linking then only lists them. Each has a marker until then, by which a restart or a snapshot's receiver knows it.

// placedRun is the run of one file of a prepared load.
type placedRun struct {
	*packed.Run
	load mvcc.Timestamp
	file replica.File
}

func (p placedRun) marker(shard int) []byte {
	return append(stateKey(shard, kindPlaced, uint64(p.load)), p.Records().Start...)
}

// Place does the slow part of linking a load that has been published. It changes no answer, and may run beside Apply.
func (m *Machine) Place(shard int, id LoadID) error {
	if load := m.PreparedAs(shard, id); load == nil || load.Inline {
		return nil
	} else if small, err := m.isSmallCorrection(shard, load); err != nil {
		return err
	} else if small {
		return m.repair(shard, load.Attached())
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
	inputs := scratchFiles{m: m}
	defer func() { err = errors.Join(err, inputs.remove()) }()
	repair := sync.OnceValue(func() error { return m.repair(s.id, load.Attached()) })
	var missing []placedRun
	for _, f := range load.Files {
		run, err := m.placedFrom(s, preparedAt, f.File)
		if run != nil {
			runs = append(runs, run)
			continue
		}
		if err := errors.Join(err, repair()); err != nil {
			return nil, err
		}
		if run, err = m.runOf(s.id, load, f); err != nil {
			return nil, err
		}
		runs = append(runs, run)
		if run == nil {
			continue
		}
		if err := m.fs.Link(m.filePath(s.id, f.File), inputs.newPath()); err != nil {
			return nil, err
		}
		missing = append(missing, placedRun{run, preparedAt, f.File})
	}
	if len(missing) == 0 {
		return runs, nil
	}
	if err := m.reserve(s, missing); err != nil {
		return nil, err
	}
	_, err = m.links.Do(context.Background(), inputs.paths) // which first syncs the markers
	return runs, err
}

// placedFrom returns the run of a staged file, or nil unless that is in the store.
func (m *Machine) placedFrom(s *state, load mvcc.Timestamp, file replica.File) (*packed.Run, error) {
	placed := s.placedBy(load)
	i := slices.IndexFunc(placed, func(p placedRun) bool { return p.file == file })
	if i < 0 {
		return nil, nil
	}
	// Its ingest may have failed, or its index may have been dropped since.
	if head, err := m.get(placed[i].HeadKey()); head == nil || err != nil {
		return nil, err
	}
	return placed[i].Run, nil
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
func (m *Machine) reserve(s *state, runs []placedRun) (err error) {
	batch := m.db.NewBatch()
	for _, run := range runs {
		err = errors.Join(err, batch.Set(mvcc.Bare(run.marker(s.id)), encode(run.file), nil))
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	s.erasing.Lock() // an excise that is under way may span their keys
	defer s.erasing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.placed = append(s.placed, runs...)
	return errors.Join(err, batch.Close())
}

func (s *state) placedBy(load mvcc.Timestamp) []placedRun {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(s.placed), func(p placedRun) bool { return p.load != load })
}

// occupied has all runs whose keys a deletion of a range must spare. The caller holds mu.
func (s *state) occupied() packed.Runs {
	var placed []*packed.Run
	for _, p := range s.placed {
		placed = append(placed, p.Run)
	}
	return s.runs.With(placed...)
}

// withoutPlaced sets those aside from the runs that were found in the store. The caller holds mu.
func (m *Machine) withoutPlaced(s *state, runs []*packed.Run) ([]*packed.Run, error) {
	err := walk(m.db, kindSpan(s.id, kindPlaced), func(stored, value []byte) (bool, error) {
		key, _ := mvcc.Decode(stored)
		i := slices.IndexFunc(runs, func(run *packed.Run) bool { return bytes.HasSuffix(key, run.Records().Start) })
		if i < 0 {
			return true, nil
		}
		placed := placedRun{Run: runs[i], load: mvcc.Timestamp(binary.BigEndian.Uint64(key[stateKeyLen:]))}
		err := wire.Unmarshal(value, &placed.file)
		s.placed, runs = append(s.placed, placed), slices.Delete(runs, i, i+1)
		return true, err
	})
	return runs, err
}

// endPlacing removes the markers of a load that ends. If it was not published after all, its runs go too.
func (c *change) endPlacing(load mvcc.Timestamp, published bool) {
	s := c.state
	markers := Span{stateKey(s.id, kindPlaced, uint64(load)), stateKey(s.id, kindPlaced, uint64(load)+1)}
	c.note(walk(c.m.db, markers, func(stored, _ []byte) (bool, error) { return true, c.batch.Delete(stored, nil) }))
	var dead []pebble.KeyRange
	if !published {
		for _, run := range s.placedBy(load) {
			dead = append(dead, run.Records())
			c.note(c.batch.DeleteRange(run.Records().Start, run.Records().End, nil))
		}
	}
	c.mirror = append(c.mirror, func() {
		s.placed = slices.DeleteFunc(s.placed, func(p placedRun) bool { return p.load == load })
		s.dead = append(s.dead, dead...)
	})
}
