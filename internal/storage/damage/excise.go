package damage

import (
	"bytes"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// When Pebble cuts a file, it seeks the new bounds. It takes a failed read there for the file's end, and drops the rest
// for good. So those reads are rehearsed, where a failure is only an error, and the cut gets the same bytes from memory.

// Rehearsal keeps what is read through it, and serves every read of the store that asks for those bytes until Close.
// That is always right, since an SST never changes and its name is never used again.
type Rehearsal struct {
	fs  vfs.FS
	all *rehearsals
}

// rehearsals has what those of one store keep. The list is replaced, never modified.
type rehearsals struct {
	mu   sync.Mutex
	kept atomic.Pointer[[]keptRead]
}

type keptRead struct {
	by     *Rehearsal
	path   string
	offset int64
	bytes  []byte
}

// Rehearse takes the options that OpenPebble was given.
func Rehearse(options *pebble.Options) *Rehearsal {
	return &Rehearsal{options.FS, options.FS.(watermarkFS).FS.(tableFS).rehearsals}
}

// Open opens one of the store's SSTs.
func (r *Rehearsal) Open(path string) (vfs.File, error) {
	file, err := r.fs.Open(path)
	return rehearsedFile{file, path, r}, err
}

// Close forgets what it has kept.
func (r *Rehearsal) Close() {
	r.all.change(func(kept []keptRead) []keptRead {
		return slices.DeleteFunc(kept, func(k keptRead) bool { return k.by == r })
	})
}

type rehearsedFile struct {
	vfs.File
	path string
	by   *Rehearsal
}

func (f rehearsedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if err == nil {
		f.by.all.change(func(kept []keptRead) []keptRead { return append(kept, keptRead{f.by, f.path, offset, bytes.Clone(p)}) })
	}
	return n, err
}

func (r *rehearsals) list() []keptRead {
	if kept := r.kept.Load(); kept != nil {
		return *kept
	}
	return nil
}

func (r *rehearsals) change(edit func([]keptRead) []keptRead) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept.Store(new(edit(slices.Clone(r.list()))))
}

// serve fills p, and reports whether it could.
func (r *rehearsals) serve(path string, p []byte, offset int64) bool {
	for _, k := range r.list() {
		if from := offset - k.offset; k.path == path && from >= 0 && from+int64(len(p)) <= int64(len(k.bytes)) {
			copy(p, k.bytes[from:])
			return true
		}
	}
	return false
}

// isCutting reports whether its caller is within that seek. Nothing but the stack tells such a read from another.
func isCutting() bool {
	stack := debug.Stack()
	return bytes.Contains(stack, []byte("/v2.determineLeftTableBounds(")) || bytes.Contains(stack, []byte("/v2.determineRightTableBounds("))
}

// cutTries is how often a cut tries to read a file that was written after its rehearsal.
const cutTries = 4

// stopExcise is for a disk that cannot give back such a file at all. Nothing but the end of the process then keeps
// the cut out of the MANIFEST.
func stopExcise(log pebble.Logger, failure error) {
	if isCutting() {
		go log.Fatalf("a read failed while a file was being cut: %v", failure) // where no caller can recover
		select {}
	}
}
