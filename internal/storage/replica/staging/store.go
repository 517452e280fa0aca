// Package staging keeps the files that Raft entries refer to. A file is named by
// its content, so any peer's copy will do and a damaged one is recognised.
package staging

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// File names some bytes.
type File struct {
	Hash [16]byte // xxh3-128
	Size int64
}

// smallFile is the size up to which a copy inside the entry costs less than a stream and its fsyncs.
const smallFile = 64 << 10

// Small reports whether the file travels inside its entry.
func (f File) Small() bool { return f.Size <= smallFile }

// Large lists the files that travel on their own.
func Large(files []File) []File { return slices.DeleteFunc(slices.Clone(files), File.Small) }

func fileOf(data []byte) File { return File{xxh3.Hash128(data).Bytes(), int64(len(data))} }

// folder is a shard's own, since creating a file locks its folder and an import creates some on every shard at once.
func folder(dir string, shard int) string { return filepath.Join(dir, strconv.Itoa(shard)) }

// Path is where a store in dir keeps a shard's file.
func Path(dir string, shard int, f File) string {
	return filepath.Join(folder(dir, shard), fmt.Sprintf("%x-%d", f.Hash, f.Size))
}

func parsePath(path string) (k key, ok bool) {
	var hash string
	if _, err := fmt.Sscanf(path, "%d/%32s-%d", &k.Shard, &hash, &k.File.Size); err != nil {
		return k, false
	}
	n, err := hex.Decode(k.File.Hash[:], []byte(hash))
	return k, err == nil && n == len(k.File.Hash)
}

// Config sets up a Store.
type Config struct {
	Node   placement.NodeID
	Dir    string
	Memory int64 // the replicas' budget, of which incoming files take an eighth. Held ones take up to half as much again.
	// Grace is how long a file that nothing refers to is kept after its last use.
	Grace time.Duration
	// Peers lists a shard's other members, the prompt ones first.
	Peers func(shard int) []placement.Node
	// Holds reports whether this node has a replica of a shard.
	Holds func(shard int) bool
	// Peer returns a node as the map has it now.
	Peer func(placement.NodeID) placement.Node
	// Reserve, if set, says what a shard's large files leave free.
	Reserve func(shard int) headroom.Reserve
	// Slow reports that the node's link is slow. Files then come one at a time, so that calls still get through.
	Slow   func() bool
	Server *wire.Server
	Client *wire.Client
}

// Store is a node's folder of staged files.
type Store struct {
	config Config
	ctx    context.Context // ends with the node
	// direct is for incoming files, and held for those that are built here.
	direct, held *directBuffers
	// creating lets one thread at a time look for a free inode. On ext4 more only spin on its locks.
	creating  sync.Mutex
	folders   sync.Map // of *folderState, by shard
	disk      *disk
	slowFetch *semaphore.Weighted
	behindAt  atomic.Pointer[time.Time]

	mu      sync.Mutex
	records map[key]*record
	routes  map[placement.NodeID]*route
	streams map[*stream]bool               // those that are being sent, or queue
	senders map[placement.NodeID]time.Time // when each one's bytes last came
}

type folderState struct {
	made    atomic.Bool // and durable
	syncing sync.Mutex
}

type key struct {
	Shard int
	File  File
}

type condition int

const (
	unchecked condition = iota
	hashed
	synced  // its bytes are on the disk
	durable // and its name
)

type record struct {
	// work admits one check, sync or fetch at a time, and naming one partial file to take the name.
	work, naming wait.Mutex
	arrived      chan struct{} // a partial file has taken the name

	// Store.mu guards the rest.
	condition condition
	writeback *writeback // nil for a file from before the start
	usedAt    time.Time
	released  bool
	// landing counts this node's own builds of the file that wait for the disk, before they can name it.
	landing int
	keepers []context.Context
}

// Open adopts the files in config.Dir, unchecked, and serves them to peers until ctx ends.
func Open(ctx context.Context, config Config) (*Store, error) {
	if config.Reserve == nil {
		config.Reserve = func(int) headroom.Reserve { return headroom.ForFiles() }
	}
	s := &Store{
		config: config, ctx: ctx, slowFetch: semaphore.NewWeighted(1),
		records: map[key]*record{}, routes: map[placement.NodeID]*route{}, streams: map[*stream]bool{}, senders: map[placement.NodeID]time.Time{},
	}
	var err error
	if s.direct, err = newDirectBuffers(min(config.Memory/8, 256<<20)); err != nil {
		return nil, err
	}
	if s.held, err = newDirectBuffers(heldBytes(config.Memory)); err != nil {
		return nil, err
	}
	s.disk = newDisk(int(min(config.Memory/4, 2<<30) / extentSize))
	if err := os.MkdirAll(filepath.Join(config.Dir, scratchFolder), 0o700); err != nil {
		return nil, err
	}
	paths, err := fs.Glob(os.DirFS(config.Dir), "*/*")
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		if k, ok := parsePath(path); ok {
			s.use(k)
		} else if err := os.Remove(filepath.Join(config.Dir, path)); err != nil {
			return nil, err
		}
	}
	s.serve()
	return s, errors.Join(syncPath(config.Dir), syncPath(filepath.Dir(config.Dir)))
}

func (s *Store) folderState(shard int) *folderState {
	state, _ := s.folders.LoadOrStore(shard, new(folderState))
	return state.(*folderState)
}

func (s *Store) makeFolder(shard int) error {
	made := &s.folderState(shard).made
	if made.Load() {
		return nil
	}
	if err := errors.Join(os.MkdirAll(folder(s.config.Dir, shard), 0o700), syncPath(s.config.Dir)); err != nil {
		return headroom.Classify(err)
	}
	made.Store(true)
	return nil
}

func (s *Store) path(k key) string { return Path(s.config.Dir, k.Shard, k.File) }

// use returns a file's record, which Sweep then leaves alone for the grace period.
func (s *Store) use(k key) (*record, condition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.records[k]
	if r == nil {
		r = &record{arrived: make(chan struct{}, 1)}
		s.records[k] = r
	}
	r.usedAt = time.Now()
	return r, r.condition
}

func (s *Store) mark(k key, c condition) {
	r, _ := s.use(k)
	s.mu.Lock()
	defer s.mu.Unlock()
	r.condition = c
}

// Keep protects files from Sweep until ctx ends.
func (s *Store) Keep(ctx context.Context, shard int, files ...File) {
	for _, f := range files {
		r, _ := s.use(key{shard, f})
		s.mu.Lock()
		r.keepers = append(r.keepers, ctx)
		s.mu.Unlock()
	}
}

// Release shortens the grace period of files that no longer wait for an entry.
func (s *Store) Release(shard int, files []File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		if r := s.records[key{shard, f}]; r != nil {
			r.released = true
		}
	}
}

// Sweep deletes the files that are past their grace, not kept and not needed.
// If there are any, it first calls persist, once, to make needed's answers outlast a crash.
func (s *Store) Sweep(needed func(shard int) ([]File, error), persist func() error) error {
	var failures error
	var doomed []key
	for shard, files := range s.expired() {
		wanted, err := needed(shard)
		failures = errors.Join(failures, err)
		for _, f := range files {
			if err == nil && !slices.Contains(wanted, f) {
				doomed = append(doomed, key{shard, f})
			}
		}
	}
	if len(doomed) == 0 {
		return failures
	}
	if err := persist(); err != nil {
		return errors.Join(failures, err)
	}
	for _, k := range doomed {
		failures = errors.Join(failures, s.remove(k))
	}
	return failures
}

func (s *Store) pastGrace(r *record) bool {
	grace := s.config.Grace
	if r.released {
		grace /= 20
	}
	return time.Since(r.usedAt) > grace
}

func (s *Store) expired() map[int][]File {
	s.mu.Lock()
	defer s.mu.Unlock()
	expired := map[int][]File{}
	for k, r := range s.records {
		r.keepers = slices.DeleteFunc(r.keepers, func(ctx context.Context) bool { return ctx.Err() != nil })
		if len(r.keepers) > 0 {
			r.usedAt = time.Now()
		} else if s.pastGrace(r) {
			expired[k.Shard] = append(expired[k.Shard], k.File)
		}
	}
	return expired
}

// remove holds only the file's own locks while it waits for the disk, since Raft needs the store's.
func (s *Store) remove(k key) error {
	unused := func(r *record) bool { return s.pastGrace(r) && len(r.keepers) == 0 }
	s.mu.Lock()
	r := s.records[k]
	s.mu.Unlock()
	if !r.work.TryLock() {
		return nil
	}
	defer r.work.Unlock()
	r.naming.Lock()
	defer r.naming.Unlock()

	s.mu.Lock()
	if !unused(r) { // used since it expired
		s.mu.Unlock()
		return nil
	}
	r.condition = unchecked
	s.mu.Unlock()
	err := os.Remove(s.path(k))
	s.mu.Lock()
	defer s.mu.Unlock()
	if unused(r) {
		delete(s.records, k)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
