package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/replica"
)

const (
	testShard                = 3
	testTable schema.TableID = 7
	unique    schema.IndexID = 2
)

// rig drives one shard, playing its log and the catalog's clock.
type rig struct {
	// keepsApart lets nights stay unmerged. Most tests want merges, and have only a unique index.
	keepsApart bool
	// likeRows says that no two runs have one key with nothing between them, as in a primary index.
	likeRows bool
	logger   pebble.Logger
	*Machine
	t        require.TestingT
	fs       vfs.FS
	dir      string
	log      []replica.Entry
	revision int64
	lastLoad mvcc.Timestamp
	files    int64
	// published has the first snapshot that sees each load.
	published []mvcc.Snapshot
	// index is the one that staged files belong to.
	index schema.IndexID
	// still keeps Pebble from reading in the background, for compactions and statistics.
	still bool
	// small has staged files claim to be so.
	small bool
	// unfiltered has staged files lack filters, as those of an index that is not unique do.
	unfiltered bool
	// masksFrom, unless 0, replaces leastMasked.
	masksFrom int64
	// keyLayout and payloadLayout are those of staged files.
	keyLayout, payloadLayout []columns.Field
	// damage counts the reports of damaged files.
	damage atomic.Int32
	// onDisk, if set, comes before each operation of the store's, and may fail it.
	onDisk atomic.Pointer[func(errorfs.Op) error]
	// cloning is held to clone the disk while the store runs.
	cloning sync.Mutex
}

// linkAlone keeps Link apart from CrashClone: MemFS takes its read lock twice there, and the two would deadlock.
type linkAlone struct {
	vfs.FS
	cloning *sync.Mutex
}

func (fs linkAlone) Link(oldname, newname string) error {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return fs.FS.Link(oldname, newname)
}

func newRig(t testing.TB) *rig {
	r := openRig(t, vfs.NewCrashableMem(), "")
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	return r
}

func openRig(t require.TestingT, fs vfs.FS, dir string) *rig {
	r := &rig{t: t, fs: fs, dir: dir, index: unique, keyLayout: []columns.Field{columns.Terminated}}
	r.open()
	return r
}

func (r *rig) open() {
	options := mvcc.StoreOptions(32 << 20)
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) { r.damage.Add(1) }}
	if r.still {
		options.DisableAutomaticCompactions, options.DisableTableStats = true, true
	}
	if r.logger != nil {
		options.Logger = r.logger
	}
	if options.FS = r.fs; r.fs != vfs.Default {
		options.FS = errorfs.Wrap(linkAlone{r.fs, &r.cloning}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if hook := r.onDisk.Load(); hook != nil {
				return (*hook)(op)
			}
			return nil
		}))
	}
	var err error
	r.Machine, err = Open(Config{Dir: r.dir, Options: options, FilePath: r.path})
	require.NoError(r.t, err)
	r.leastMasked = cmp.Or(r.masksFrom, r.leastMasked)
	if !r.keepsApart {
		r.mostApart = 0
	}
}

func (r *rig) path(_ int, f replica.File) string {
	return r.fs.PathJoin(r.dir, fmt.Sprint("staged-", f.Size%smallCorrection))
}

// crash loses what was not synced, and applies the log again from where the store says.
func (r *rig) crash() {
	survivor := r.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	require.NoError(r.t, r.Close())
	r.fs = survivor
	r.open()
	r.replay()
}

func (r *rig) replay() {
	applied, err := r.Applied(testShard)
	require.NoError(r.t, err)
	_, err = r.Apply(testShard, r.log[applied:])
	require.NoError(r.t, err)
}

func (r *rig) now() mvcc.Timestamp {
	r.revision++
	return mvcc.At(r.revision, 1)
}

func (r *rig) snapshot() mvcc.Snapshot { return mvcc.Snapshot{At: r.now(), LastLoad: r.lastLoad} }

func (r *rig) do(c Command) Result {
	entry := replica.Entry{Index: uint64(len(r.log) + 1), Command: c.Encode()}
	r.log = append(r.log, entry)
	results, err := r.Apply(testShard, []replica.Entry{entry})
	require.NoError(r.t, err)
	return results[0].(Result)
}

func key(name string) []byte {
	return append(codec.AppendPrefix(nil, testShard, testTable, unique), name...)
}

func put(name, owner string) Mutation {
	return Mutation{Op: Put, Key: key(name), Value: []byte(owner)}
}

func del(name, owner string) Mutation {
	return Mutation{Op: Delete, Key: key(name), Releases: []byte(owner)}
}

func handOver(name, from, to string) Mutation {
	return Mutation{Op: Put, Key: key(name), Value: []byte(to), Releases: []byte(from)}
}

func (r *rig) prewrite(s mvcc.Snapshot, mutations ...Mutation) error {
	lastLoad := map[schema.TableID]mvcc.Timestamp{testTable: s.LastLoad}
	return r.do(Command{Prewrite: &Prewrite{Txn: Txn{s.At, testShard}, LastLoad: lastLoad, Mutations: mutations}}).Err
}

func (r *rig) decide(s mvcc.Snapshot, commit mvcc.Timestamp) Result {
	return r.do(Command{Decide: &Decide{Start: s.At, Commit: commit}})
}

// try runs a whole transaction.
func (r *rig) try(mutations ...Mutation) error {
	s := r.snapshot()
	if err := r.prewrite(s, mutations...); err != nil {
		return err
	}
	return r.decide(s, r.now()).Err
}

func (r *rig) write(mutations ...Mutation) { require.NoError(r.t, r.try(mutations...)) }

// claim gives a load its version.
func (r *rig) claim(indexBuild bool) *Load {
	r.revision++
	load := &Load{Job: 1, Epoch: 1, Table: testTable, Version: mvcc.At(r.revision, 0), IndexBuild: indexBuild}
	if indexBuild {
		load.Job, load.Version = 2, mvcc.Before(r.revision)
	}
	return load
}

// stage writes one file of the load.
func (r *rig) stage(load *Load, entries map[string]string) {
	r.stageWith(load, func(add func(name, payload string)) {
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			add(name, entries[name])
		}
	})
}

// stageDeletions writes a file that deletes the entries.
func (r *rig) stageDeletions(load *Load, names ...string) {
	r.stageFile(load, packed.Deletions, func(add func(name, payload string)) {
		for _, name := range slices.Sorted(slices.Values(names)) {
			add(name, "removed")
		}
	})
}

func (r *rig) stageWith(load *Load, fill func(add func(name, payload string))) {
	r.stageFile(load, 0, fill)
}

func (r *rig) stageFile(load *Load, kind int, fill func(add func(name, payload string))) {
	r.files++
	file := LoadFile{Index: r.index, Unique: true, Deletes: kind != 0, File: replica.File{Size: r.files}}
	if !r.small {
		file.Size += smallCorrection
	}
	f, err := r.fs.Create(r.path(testShard, file.File), vfs.WriteCategoryUnspecified)
	require.NoError(r.t, err)
	w := packed.NewWriter(synced{f}, packed.Target{
		Prefix: codec.AppendPrefix(nil, testShard, testTable, r.index), Version: load.Version,
		File: kind + len(load.Files), Filtered: !r.unfiltered,
		Layout: columns.Layout{Key: r.keyLayout, Payload: r.payloadLayout},
	})
	fill(func(name, payload string) { err = errors.Join(err, w.Add([]byte(name), []byte(payload))) })
	dir, dirErr := r.fs.OpenDir(r.dir)
	require.NoError(r.t, errors.Join(err, w.Close(), dirErr, dir.Sync(), dir.Close()))
	load.Files = append(load.Files, file)
}

// layout is one that every entry fits.
func (r *rig) layout() columns.Layout {
	return columns.Layout{Key: r.keyLayout, Payload: r.payloadLayout}.WithRest()
}

type synced struct{ vfs.File }

func (f synced) Close() error { return errors.Join(f.Sync(), f.File.Close()) }

func (r *rig) prepare(load *Load) { require.NoError(r.t, r.do(Command{Prepare: load}).Err) }

func (r *rig) conflicts(load *Load) (names []string) {
	keys, err := r.Conflicts(context.Background(), testShard, load.ID(), 1000)
	require.NoError(r.t, err)
	for _, k := range keys {
		names = append(names, string(k[codec.PrefixLen:]))
	}
	slices.Sort(names)
	return names
}

// publish is the catalog's write: the shard has yet to hear of it.
func (r *rig) publish(load *Load) {
	r.revision++
	r.lastLoad = load.Version
	r.published = append(r.published, mvcc.Snapshot{At: mvcc.At(r.revision, 0), LastLoad: load.Version})
}

func (r *rig) end(load *Load, published bool) {
	r.do(Command{End: &End{Load: load.ID(), Published: published}})
}

func wholeIndex() []Span { return []Span{IndexSpan(testShard, testTable, unique)} }

// scan returns "name=payload" in the order visited.
func (r *rig) scan(read Read) (entries []string, err error) {
	c, err := r.Open(read)
	if err != nil {
		return nil, err
	}
	for c.Next() {
		entries = append(entries, string(c.Key()[codec.PrefixLen:])+"="+string(c.Payload()))
	}
	return entries, c.Close()
}

func (r *rig) sees(s mvcc.Snapshot, want ...string) {
	got, err := r.scan(Read{Snapshot: s, Spans: wholeIndex()})
	require.NoError(r.t, err)
	require.Equal(r.t, want, got)
}

func (r *rig) blocked(err error) *Blocked {
	blocked, ok := errors.AsType[*Blocked](err)
	require.True(r.t, ok, "got %v", err)
	return blocked
}

func (r *rig) count(span Span) (n int) {
	require.NoError(r.t, walk(r.db, span, func(_, _ []byte) (bool, error) {
		n++
		return true, nil
	}))
	return n
}
