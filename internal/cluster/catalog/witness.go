package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/ledger"
)

// A node saves at most once a second, and all nodes together 40 times, since many may share a disk.
const (
	saveEvery   = time.Second
	savePerNode = 25 * time.Millisecond
)

// witness is the newest state of the catalog that this node has seen. Every call
// carries it, and it is kept on disk for the node's next start.
type witness struct {
	path string
	news chan struct{}

	mu   sync.Mutex
	seen ledger.Witness
}

func loadWitness(dir string) (*witness, error) {
	w := &witness{path: filepath.Join(dir, "catalog.json"), news: make(chan struct{}, 1)}
	text, err := os.ReadFile(w.path)
	if errors.Is(err, fs.ErrNotExist) {
		return w, os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &w.seen); err != nil {
		return nil, fault.New(fault.Corrupt, "%s: %w", w.path, err)
	}
	return w, nil
}

func (w *witness) get() ledger.Witness {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen
}

func (w *witness) note(seen ledger.Witness) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if seen.Revision > w.seen.Revision {
		w.seen = seen
		wait.Nudge(w.news)
	}
}

func (w *witness) keepSaved(ctx context.Context, nodes func() int) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.news:
		}
		if err := w.save(); err != nil {
			slog.Warn("could not note the catalog's revision", "error", err)
		}
		wait.Sleep(ctx, max(saveEvery, time.Duration(nodes())*savePerNode))
	}
}

func (w *witness) save() error {
	text, err := json.Marshal(w.get())
	if err != nil {
		return err
	}
	return renameio.WriteFile(w.path, text, 0o600)
}
