package store

import (
	"context"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/yield"
)

// followPressure gives upkeep more of the node as it falls behind.
func (s *Store) followPressure() {
	for wait.Sleep(s.life, upkeepEvery) {
		s.gate.SetPressure(s.machine.Pressure())
	}
}

// compacting is what Pebble calls the files of a compaction.
const compacting vfs.DiskWriteCategory = "pebble-compaction"

// budgetedFS has Pebble's compactions pay from the budget of upkeep, as they write. Flushes don't, since writes wait for them.
type budgetedFS struct {
	vfs.FS
	life context.Context
	gate *yield.Gate
}

func (fs budgetedFS) Unwrap() vfs.FS { return fs.FS }

func (fs budgetedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != compacting || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return budgetedFile{file, fs.gate.EnterUpkeep(fs.life)}, nil
}

type budgetedFile struct {
	vfs.File
	work context.Context
}

func (f budgetedFile) Write(p []byte) (int, error) {
	_ = yield.Pause(f.work) // a store that closes only stops waiting
	return f.File.Write(p)
}
