package catalog

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/durable"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/jsonfile"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/topology"
)

// A node saves at most once a second, and all nodes together 40 times, since many may share a disk.
const (
	saveEvery   = time.Second
	savePerNode = 25 * time.Millisecond
)

// witness is the newest state of the catalog that this node has seen. Every call
// carries it, and it is kept on disk for the node's next start.
type witness struct {
	path         string
	news         chan struct{}
	saving       sync.Mutex
	folderSynced bool
	// saved is the revision that this process has put on the disk.
	saved atomic.Int64

	mu   sync.Mutex
	seen topology.Witness
}

func loadWitness(dir string) (*witness, error) {
	w := &witness{path: filepath.Join(dir, "catalog.json"), news: make(chan struct{}, 1)}
	var err error
	switch w.seen, err = jsonfile.Read[topology.Witness](w.path); {
	case errors.Is(err, fs.ErrNotExist):
		err = os.MkdirAll(dir, 0o700)
	case fault.Is(err, fault.Corrupt): // the other nodes have seen as much
		slog.Warn("this node has forgotten which catalog it has seen", "error", err)
		err = nil
	}
	return w, err
}

func (w *witness) get() topology.Witness {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen
}

func (w *witness) note(seen topology.Witness) (newEra bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if seen.Revision > w.seen.Revision {
		newEra, w.seen = seen.Era != w.seen.Era, seen
		wait.Nudge(w.news)
	}
	return newEra
}

func (w *witness) keepSaved(ctx context.Context, nodes func() int) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.news:
		}
		testhook.Wait(ctx, "before-idle-note")
		if err := w.save(); err != nil {
			slog.Warn("could not note the catalog's revision", "error", err)
		}
		wait.Sleep(ctx, max(saveEvery, time.Duration(nodes())*savePerNode))
	}
}

// save outlasts a power cut.
func (w *witness) save() error {
	w.saving.Lock()
	defer w.saving.Unlock()
	seen := w.get()
	err := jsonfile.Overwrite(w.path, seen)
	if err == nil && !w.folderSynced { // whoever made the file may have failed before that
		err = durable.SyncDir(filepath.Dir(w.path))
	}
	w.folderSynced = err == nil
	if err == nil {
		w.saved.Store(seen.Revision)
	}
	return err
}

// saveDurably is a save that somebody waits for.
func (w *witness) saveDurably() error {
	testhook.Wait(context.Background(), "before-durable-note")
	return w.save()
}
