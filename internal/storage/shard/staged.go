package shard

import (
	"errors"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/replica"
)

// openStaged reads a load's file. It is a run, or plain if format 1 prepared it.
func (m *Machine) openStaged(path string) (*packed.Iter, error) {
	f, err := m.fsOf(path).Open(path)
	if err != nil {
		return nil, err
	}
	return packed.OpenFile(m.options, f)
}

// openRepaired is openLoadFile for a caller that needs only this file.
func (m *Machine) openRepaired(shard int, load *Load, f LoadFile) (*packed.Iter, error) {
	if !load.Inline {
		if err := m.repair(shard, []replica.File{f.File}); err != nil {
			return nil, err
		}
	}
	return m.openLoadFile(shard, load, f)
}

// StagedRows returns this replica's copies of a prepared load's files of rows, and of their deletions. Each list ascends.
func (m *Machine) StagedRows(shard int, load *Load) (added, deleted []packed.File, _ error) {
	for i, f := range load.Files {
		if f.Index != schema.PrimaryID {
			continue
		}
		file := packed.File{Path: m.filePath(shard, f.File)}
		if load.Inline {
			file = packed.File{Content: load.inline.contents[i]}
		}
		if f.Deletes {
			deleted = append(deleted, file)
		} else {
			added = append(added, file)
		}
	}
	return added, deleted, m.repair(shard, load.Attached())
}

// staged looks keys up in a shard's prepared files, opening each when it is first needed.
type staged struct {
	m     *Machine
	shard int
	open  map[replica.File]*packed.Iter
	// unrepaired makes a lost file an error.
	unrepaired bool
}

func (m *Machine) newStaged(shard int) *staged { return &staged{m: m, shard: shard} }

func (s *staged) close() (err error) {
	for _, f := range s.open {
		err = errors.Join(err, f.Close())
	}
	return err
}

// find returns the payload of a staged unique key, which is valid until the next call.
func (s *staged) find(load *Load, key []byte) (payload []byte, found bool, err error) {
	if may, err := load.mayHave(key); !may || err != nil {
		return nil, false, err
	}
	for _, lf := range load.guarded() {
		if lf.Index != codec.IndexOf(key) || !lf.unique() {
			continue
		}
		f := s.open[lf.File]
		if f == nil {
			open := s.m.openRepaired
			if s.unrepaired {
				open = s.m.openLoadFile
			}
			if f, err = open(s.shard, load, lf); err != nil {
				return nil, false, err
			}
			if s.open == nil {
				s.open = map[replica.File]*packed.Iter{}
			}
			s.open[lf.File] = f
		}
		if seekKey(f, key) {
			v, err := versionAt(f)
			return v.payload, err == nil, err
		} else if f.Error() != nil {
			return nil, false, f.Error()
		}
	}
	return nil, false, nil
}

// misses is true only if some spans are single keys that a load lacks. A read of those need not wait for its outcome.
func (m *Machine) misses(load *Load, spans []Span) bool {
	if load.Retires != nil {
		return false
	}
	files := m.newStaged(codec.ShardOf(spans[0].Lo))
	files.unrepaired = true // the reader would wait for that too, and linking does it
	meets := func(span Span) bool {
		unguarded := func(f LoadFile) bool { return f.Index == codec.IndexOf(span.Lo) && !f.unique() }
		if !span.isKey() || slices.ContainsFunc(load.Files, unguarded) {
			return true
		}
		_, found, err := files.find(load, span.Lo)
		return found || err != nil
	}
	met := slices.ContainsFunc(spans, meets)
	return files.close() == nil && !met
}

// refuses reports whether a prepared load stands in a mutation's way. An import
// owns its keys. The entry of an index build is only the key's first version:
// its own row may release it, and once it has a successor it no longer matters.
func (s *staged) refuses(load *Load, m *Mutation, newest mvcc.Timestamp) (bool, error) {
	if m.Op == Lock || load.Table != codec.TableOf(m.Key) || load.IndexBuild && newest > load.Version {
		return false, nil
	}
	owner, found, err := s.find(load, m.Key)
	return found && (!load.IndexBuild || !m.version().mayFollow(owner)), err
}
