package shard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/unionfilter"
)

// A conflict check would ask a filter of every night that is not merged. So a replica keeps union filters of its unique
// indexes, in files beside the store. They are its own and can be made again: one that is lost or damaged only costs time.

// unions has the files in one folder. Its lists are replaced, never modified.
type unions struct {
	fs  vfs.FS
	dir string
	// last numbers the newest file.
	last int

	mu  sync.Mutex
	all map[string][]*packed.Union // by prefix
}

func (u *unions) open(fs vfs.FS, dir string) error {
	u.fs, u.dir, u.all = fs, dir, map[string][]*packed.Union{}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	names, err := fs.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		number, _ := strconv.Atoi(name) // a builder's own files have none
		u.last = max(u.last, number)
		if union, failure := packed.OpenUnion(fs, fs.PathJoin(dir, name)); failure == nil && number > 0 {
			u.add(union)
		} else {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(dir, name)))
		}
	}
	return err
}

// Of implements packed.Unions.
func (u *unions) Of(key []byte) []*packed.Union {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.all[string(key[:codec.PrefixLen])]
}

// cover reports whether one of them covers a run.
func (u *unions) cover(run *packed.Run) bool {
	return slices.ContainsFunc(u.Of(run.Prefix()), func(union *packed.Union) bool { return union.Covers(run) })
}

func (u *unions) prefixes() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Sorted(maps.Keys(u.all))
}

// add puts the newest first, since a run is asked through the first that covers it.
func (u *unions) add(union *packed.Union) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.all[union.Prefix] = append([]*packed.Union{union}, u.all[union.Prefix]...)
}

func (u *unions) remove(gone ...*packed.Union) (err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, union := range gone {
		left := slices.DeleteFunc(slices.Clone(u.all[union.Prefix]), func(other *packed.Union) bool { return other == union })
		if u.all[union.Prefix] = left; len(left) == 0 {
			delete(u.all, union.Prefix)
		}
		err = errors.Join(err, u.fs.RemoveAll(union.Path()))
	}
	return err
}

// discard removes one that could not be read.
func (u *unions) discard(union *packed.Union, cause error) {
	if err := u.remove(union); err != nil || !errors.Is(cause, fs.ErrNotExist) { // or a larger one has replaced it
		slog.Warn("a filter is unusable, and will be made again", "error", errors.Join(cause, err))
	}
}

// UniteFilters makes the union filters that are due, for each index of each shard that has at least so
// many packed entries, and removes those that cover nothing. It must not run beside itself.
// It leaves out the slices of the tables that an index build is at work on, or each slice would make it all again.
func (m *Machine) UniteFilters(ctx context.Context, least int64, building ...schema.TableID) (err error) {
	for _, prefix := range m.unions.prefixes() {
		s := m.shard(codec.ShardOf([]byte(prefix)))
		runs := s.runsOf(prefix)
		for _, union := range m.unions.Of([]byte(prefix)) {
			if covered, _ := union.Split(runs); len(covered) == 0 {
				err = errors.Join(err, m.unions.remove(union))
			} else if union.QuotesKeys {
				err = errors.Join(err, m.replaceUnions(ctx, s, nil, []cover{{union, union.Keys(), covered}}))
			}
		}
	}
	for _, s := range m.held() {
		s.mu.RLock()
		runs := s.runs
		s.mu.RUnlock()
		for _, prefix := range slices.Sorted(maps.Keys(runs)) {
			if (len(runs[prefix]) >= leastUnited || m.unions.Of([]byte(prefix)) != nil) && ctx.Err() == nil {
				err = errors.Join(err, m.unite(ctx, s, prefix, least, slices.Contains(building, indexOf([]byte(prefix)).Table)))
			}
		}
	}
	return err
}

func (s *state) runsOf(prefix string) []*packed.Run {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Concat(s.runs[prefix]...)
}

// isSlice reports whether a run is an index build's, and has not been merged.
func isSlice(run *packed.Run) bool {
	period := run.Loaded()
	return period.Oldest == period.Newest && !period.Oldest.IsLoad()
}

// hasLostEntries reports whether it is too late to make a union filter that covers a run.
func hasLostEntries(run *packed.Run) bool { return run.Erased > 0 }

func (m *Machine) unite(ctx context.Context, s *state, prefix string, least int64, building bool) error {
	rest := m.tending.withoutUnfinished(prefix, slices.DeleteFunc(s.runsOf(prefix), (*packed.Run).Deletes))
	// The runs of batches are soon merged, and their own filters are in memory.
	rest = slices.DeleteFunc(rest, func(run *packed.Run) bool { return run.Entries < min(least, smallLoad/2) })
	loads := slices.DeleteFunc(slices.Clone(rest), isSlice)
	if building {
		rest = loads
	}
	// A build's slices count as one load. Uniting them costs each replica more than asking their filters does a few nights.
	if entries(rest) < least || len(loads) < len(rest) && depth(loads)+1 < leastUnited &&
		len(m.unions.Of([]byte(prefix))) == 0 {
		return nil
	}
	var covers []cover
	for _, union := range m.unions.Of([]byte(prefix)) {
		c := cover{union: union, keys: union.Keys()}
		c.runs, rest = union.Split(rest)
		covers = append(covers, c)
	}
	due, absorbed := pickUnion(slices.DeleteFunc(rest, hasLostEntries), covers)
	if keysOf(due, absorbed) > unionfilter.MostKeys {
		absorbed = nil
	}
	if keysOf(due, absorbed) == 0 {
		return nil
	}
	if len(covers) == 0 {
		if filtered, err := packed.Filtered(m.db, due[0]); !filtered { // the index is not unique
			return err
		}
	}
	return m.replaceUnions(ctx, s, due, absorbed)
}

func keysOf(due []*packed.Run, absorbed []cover) int64 {
	keys := entries(due)
	for _, c := range absorbed {
		keys += c.keys
	}
	return keys
}

// replaceUnions puts one filter in the place of some, which also covers the runs that are due.
func (m *Machine) replaceUnions(ctx context.Context, s *state, due []*packed.Run, absorbed []cover) error {
	const bytesPerKey = 4
	if err := checkRoom(m.room, s.id, bytesPerKey*uint64(keysOf(due, absorbed)+entries(due))); err != nil {
		return err
	}
	m.unions.last++
	path := m.fs.PathJoin(m.unions.dir, fmt.Sprintf("%010d", m.unions.last))
	union, err := m.writeUnion(ctx, s, due, absorbed, path)
	if unreadable, found := errors.AsType[*unionfilter.UnreadableError](err); found {
		if i := slices.IndexFunc(absorbed, func(c cover) bool { return c.union.Filter == unreadable.Filter }); i >= 0 {
			m.unions.discard(absorbed[i].union, err)
			return m.fs.RemoveAll(path)
		}
	}
	if err != nil {
		return errors.Join(err, m.fs.RemoveAll(path))
	}
	if union != nil {
		m.unions.add(union)
	}
	for _, c := range absorbed {
		err = errors.Join(err, m.unions.remove(c.union))
	}
	return err
}

// writeUnion covers the runs of some others, and those of some more that are still there and whole. If that is none, it returns nil.
func (m *Machine) writeUnion(ctx context.Context, s *state, due []*packed.Run, absorbed []cover, path string) (_ *packed.Union, err error) {
	builder := packed.NewUnionBuilder(m.fs, path, entries(due))
	defer func() { err = errors.Join(err, builder.Close()) }()
	if err := m.addRuns(ctx, s, due, builder); err != nil {
		return nil, err
	}
	for _, c := range absorbed {
		builder.Absorb(c.union, c.runs)
	}
	if builder.IsEmpty() {
		return nil, nil
	}
	file, err := m.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 8 << 20}) // or the log's next sync would wait for all of it
	if err := errors.Join(builder.Write(ctx, file), file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	dir, err := m.fs.OpenDir(m.unions.dir)
	if err != nil {
		return nil, err
	}
	union, err := packed.OpenUnion(m.fs, path)
	if err := errors.Join(err, dir.Sync(), dir.Close()); err != nil {
		return nil, err
	}
	return union, builder.CheckEdges(union)
}

func (m *Machine) addRuns(ctx context.Context, s *state, runs []*packed.Run, to *packed.UnionBuilder) error {
	s.mu.RLock()
	runs = slices.DeleteFunc(s.runs.Current(runs), hasLostEntries)
	iter, err := m.readRuns(s, runs...)
	s.mu.RUnlock()
	if err == nil && len(runs) > 0 {
		index := indexOf(runs[0].Prefix()).span(s.id)
		iter.Within(index.Lo, index.Hi)
		err = to.AddRuns(ctx, iter)
	}
	return errors.Join(err, iter.Close())
}

// askUnions has a scan by column tell Denied of each union filter that would hide one of its keys, and remove that.
func (c *Cursor) askUnions() {
	c.iter.AskUnions(c.m.unions.Of(c.spans[0].Lo), func(union *packed.Union, err error) {
		if errors.Is(err, packed.ErrFilter) {
			c.read.Denied(err)
		}
		c.m.unions.discard(union, err)
	})
}
