package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// prepared is a load whose files are staged, and whose outcome is not yet logged.
type prepared struct {
	Load Load
	// Epoch is the highest that has tried to prepare it.
	Epoch uint64
}

// series is a table's loads, or else the slices of its index builds. A shard takes each series in the order of
// its versions, and has at most one of it prepared. So a slice and a load can be prepared side by side.
// Shared loads are the exception: see shared.go.
type series struct {
	table  schema.TableID
	slices bool
}

func (id LoadID) series() series { return series{id.Table, !id.Version.IsLoad()} }

func (h *header) find(match func(*Load) bool) *prepared {
	for i := range h.Prepared {
		if match(&h.Prepared[i].Load) {
			return &h.Prepared[i]
		}
	}
	return nil
}

func (h *header) preparedAs(id LoadID) *prepared {
	return h.find(func(l *Load) bool { return l.ID() == id })
}

// inPlaceOf returns the load itself if it is prepared, or else one that it cannot be prepared beside.
func (h *header) inPlaceOf(load *Load) *prepared {
	return cmp.Or(h.preparedAs(load.ID()), h.find(func(l *Load) bool {
		return l.ID().series() == load.ID().series() && (!l.Shared || !load.Shared || l.Job == load.Job)
	}))
}

func (h *header) preparedExcept(gone *prepared) []prepared {
	return slices.DeleteFunc(slices.Clone(h.Prepared), func(p prepared) bool { return gone != nil && p.Load.ID() == gone.Load.ID() })
}

func (h *header) hasEnded(id LoadID) bool {
	return id.Version < h.Safe || slices.ContainsFunc(h.Ended, func(ended LoadID) bool {
		return ended.series() == id.series() && ended.Version >= id.Version
	})
}

// unlinked returns a prepared load that must end before the snapshot can be served, unless the read misses it.
// A newer load needs no such care: it was not published when the snapshot was taken. Nor was one that was overtaken.
// Nor does a slice, since its index becomes readable only after all shards have linked it.
func (h *header) unlinked(table schema.TableID, snapshot mvcc.Snapshot, misses func(*Load) bool) *Blocked {
	return h.unlinkedExcept(table, snapshot, func(l *Load) bool {
		return snapshot.Overtaken.Has(l.Job) || misses(l)
	})
}

// unlinkedExcept is unlinked, where the caller says which shared loads it can do without.
func (h *header) unlinkedExcept(table schema.TableID, snapshot mvcc.Snapshot, passes func(*Load) bool) *Blocked {
	p := h.find(func(l *Load) bool {
		return l.ID().series() == series{table: table} && l.Version <= snapshot.LastLoad && (!l.Shared || !passes(l))
	})
	if p == nil {
		return nil
	}
	// A tick may have claimed its table at the version under which the one before it was published.
	return &Blocked{Load: new(p.Load.ID()), Published: p.Load.Version == snapshot.LastLoad && !p.Load.Shared}
}

// Prepared returns the shard's prepared loads.
func (m *Machine) Prepared(shard int) []Load {
	s := m.shard(shard)
	s.mu.RLock()
	defer s.mu.RUnlock()
	var loads []Load
	for _, p := range s.header.Prepared {
		loads = append(loads, p.Load)
	}
	return loads
}

// PreparedAs returns one of them, or nil, and waits for nothing. It must not be modified.
func (m *Machine) PreparedAs(shard int, id LoadID) *Load {
	if p := m.shard(shard).lastHeader.Load().preparedAs(id); p != nil {
		return &p.Load
	}
	return nil
}

// prepare stages a load. The first prepare wins and never changes.
func (c *change) prepare(load *Load) (Result, error) {
	h := c.state.header
	first := h.inPlaceOf(load)
	ended, err := c.m.hasEnded(c.state.id, &h, load.ID(), load.Shared)
	if err != nil {
		return Result{}, err
	}
	stale := ended || first != nil &&
		(first.Load.Version > load.Version || first.Load.Version == load.Version && first.Epoch > load.Epoch)
	if stale {
		return Result{Err: fault.New(fault.Fenced, "epoch %d of job %d is over on shard %d", load.Epoch, load.Job, c.state.id)}, nil
	}
	winner := prepared{Load: *load, Epoch: load.Epoch}
	switch {
	case first == nil:
	case first.Load.Version == load.Version:
		winner.Load = first.Load
	case first.Load.Draft && first.Load.Job == load.Job:
		winner.Load.follow(&first.Load)
	default:
		return Result{Err: &Blocked{Load: new(first.Load.ID())}}, nil
	}
	if winner.Load.Inline {
		c.keepInline(&winner)
	}
	h.Prepared = byVersion(append(h.preparedExcept(first), winner))
	c.setHeader(h)
	return Result{Load: &winner.Load}, nil
}

// end logs a load's outcome. Only this entry lets go of prepared files.
func (c *change) end(e *End) error {
	h := c.state.header
	if p := h.preparedAs(e.Load); p != nil {
		load := &p.Load
		if load.Inline {
			c.delete(inlineKey(c.state.id, load.Version))
		} else {
			c.hold(&c.state.placing)
		}
		if load.Shared {
			c.set(endedKey(c.state.id, load.Version), nil)
			load = load.publishedAs(e.Version)
		}
		if e.Published {
			c.linkRetirement(load)
		}
		if e.Published && len(load.Files) > 0 {
			if err := c.link(e.Load.Version, load); err != nil {
				return err
			}
		}
		if !load.Inline {
			c.endPlacing(e.Load.Version, e.Published)
		}
		h.Prepared = h.preparedExcept(p)
	}
	if e.DeadBy != 0 { // or a reader whose pin has lapsed would miss the rows
		c.setSafePoints(c.state.safe.raised(0, map[schema.TableID]mvcc.Timestamp{e.Load.Table: e.DeadBy}))
	}
	if last := (LoadID{e.Load.Table, cmp.Or(e.Version, e.Load.Version)}); !h.hasEnded(last) {
		others := slices.DeleteFunc(slices.Clone(h.Ended), func(ended LoadID) bool { return ended.series() == last.series() })
		h.Ended = append(others, last)
	}
	c.setHeader(h)
	return nil
}

// link lists a load's runs, after placing those that are not yet in the store.
func (c *change) link(preparedAt mvcc.Timestamp, load *Load) error {
	if small, err := c.m.isSmallCorrection(c.state.id, load); err != nil {
		return err
	} else if small {
		c.keepRewritesOut()
		return c.linkUnpacked(load, func(LoadFile) bool { return true })
	}
	if load.Inline {
		return c.linkInline(load)
	}
	runs, err := c.m.place(c.state, preparedAt, load)
	if err != nil {
		return err
	}
	c.keepRewritesOut()
	var plain []LoadFile
	for i, run := range runs {
		if run == nil {
			plain = append(plain, load.Files[i])
			continue
		}
		if load.Files[i].Kept {
			key, value := run.Restamp(load.Version)
			c.note(c.batch.Set(key, value, nil))
		}
		c.mirror = append(c.mirror, func() { c.state.runs = c.state.runs.With(run) })
	}
	return c.linkPlain(load.Version, plain)
}

// linkPlain ingests files that readers see at once. Ingest is not atomic with the applied
// index, so a marker goes in with the files and tells a replay of this entry that they are there.
func (c *change) linkPlain(version mvcc.Timestamp, files []LoadFile) (err error) {
	m, marker := c.m, stateKey(c.state.id, kindLinked, uint64(version))
	c.delete(marker) // releases before 0.6 wrote it for runs too
	if linked, err := m.get(marker); linked != nil || err != nil || len(files) == 0 {
		return err
	}
	inputs := scratchFiles{m: m}
	defer func() { err = errors.Join(err, inputs.remove()) }()
	for _, f := range files {
		if err := m.fs.Link(m.filePath(c.state.id, f.File), inputs.newPath()); err != nil {
			return err
		}
	}
	if err := inputs.addRecord(mvcc.Bare(marker), nil); err != nil {
		return err
	}
	_, err = m.links.Do(context.Background(), inputs.paths)
	return err
}

// ingestLinks gives the shards that link at one time one Ingest, and so one set of syncs.
// It deletes its inputs, so it gets hard links.
func (m *Machine) ingestLinks(inputs [][]string) ([]struct{}, error) {
	// Ingest is durable at once. Were earlier entries not, a crash would replay
	// them against rows from their future.
	if err := m.Sync(); err != nil {
		return nil, err
	}
	listed, err := m.ingest(slices.Concat(inputs...))
	return make([]struct{}, len(inputs)), errors.Join(err, listed())
}

// scratchFiles are the inputs of one Ingest.
type scratchFiles struct {
	m     *Machine
	paths []string
	// inMemory is set if they will probably not be ingested.
	inMemory bool
}

func (s *scratchFiles) newPath() string {
	name := strconv.FormatUint(s.m.scratchFiles.Add(1), 10)
	path := s.m.fs.PathJoin(s.m.scratch, name)
	if s.inMemory {
		path = inMemory + name
	}
	s.paths = append(s.paths, path)
	return path
}

// createFile starts a file, which finishing syncs.
func (s *scratchFiles) createFile() (objstorage.Writable, error) {
	path := s.newPath()
	f, err := s.m.fsOf(path).Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return objstorageprovider.NewFileWritable(f), nil
}

// create starts an SST of plain entries.
func (s *scratchFiles) create() (*sstable.Writer, error) {
	f, err := s.createFile()
	if err != nil {
		return nil, err
	}
	return sstable.NewWriter(f, mvcc.WriterOptions()), nil
}

// addRecord makes an SST of one stored key.
func (s *scratchFiles) addRecord(key, value []byte) error {
	w, err := s.create()
	if err != nil {
		return err
	}
	return errors.Join(w.Set(key, value), w.Close())
}

// remove deletes those that Ingest has not.
func (s *scratchFiles) remove() (err error) {
	for _, path := range s.paths {
		err = errors.Join(err, s.m.fsOf(path).RemoveAll(path))
	}
	return err
}
