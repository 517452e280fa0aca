package worker

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/shard"
)

// A dry run stages nothing, so each shard's draft stays with the node that built it: its keeper. The keeper may be
// cut off from the shard's leader, or may no longer hold the shard. Another replica then fetches the draft and compares it.

func (w *Worker) createScratch(dir string) (*os.File, error) {
	if err := cmp.Or(os.MkdirAll(dir, 0o700), headroom.ForFiles().Check(w.Dir)); err != nil {
		return nil, err
	}
	return os.CreateTemp(dir, "*.sst")
}

// dryDraft returns files that last until release is called, which must be even after an error.
func (s *session) dryDraft(ctx context.Context, keeper placement.NodeID, req draftRequest) (draft shard.Draft, release func(), err error) {
	dir := filepath.Join(s.dir, fmt.Sprintf("draft-%d-%x", req.Shard, rand.Uint64()))
	var paths []string
	if keeper == s.Node {
		paths, err = s.keptDraft(req)
	} else {
		paths, err = s.fetchDraft(ctx, keeper, req, dir)
	}
	for _, path := range paths {
		draft.Rows = append(draft.Rows, shard.DraftFile{Path: path})
	}
	return draft, func() { _ = os.RemoveAll(dir) }, err // or else it goes with the session's folder
}

func (w *Worker) keptDraft(req draftRequest) (paths []string, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.sessions {
		if kept, ok := s.dryDrafts.Load(req.Shard); ok && s.job == req.Job && s.recipe.Snapshot == req.Snapshot {
			return kept.([]string), nil
		}
	}
	return nil, fault.New(fault.NotFound, "a node restarted, and no longer has the sorted input of the dry run")
}

// serveDraft sends the number of files, and then each after its length.
func (w *Worker) serveDraft(_ context.Context, req draftRequest, out io.Writer) error {
	paths, err := w.keptDraft(req)
	if err == nil {
		err = binary.Write(out, binary.BigEndian, int64(len(paths)))
	}
	for i := 0; i < len(paths) && err == nil; i++ {
		err = sendFile(out, paths[i])
	}
	return err
}

func sendFile(out io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err = binary.Write(out, binary.BigEndian, info.Size()); err == nil {
		_, err = io.CopyN(out, file, info.Size())
	}
	return err
}

func (s *session) fetchDraft(ctx context.Context, keeper placement.NodeID, req draftRequest, dir string) (paths []string, err error) {
	layout, _ := s.Catalog.Map()
	stream, err := pullDraft.Open(ctx, s.Client, layout.Nodes[keeper].Addr, req)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var files, size int64
	if err := binary.Read(stream, binary.BigEndian, &files); err != nil {
		return nil, err
	}
	for range files {
		if err := binary.Read(stream, binary.BigEndian, &size); err != nil {
			return nil, err
		}
		file, err := s.createScratch(dir)
		if err != nil {
			return nil, err
		}
		_, err = io.CopyN(pacedFile{file, func(n int) error { return s.pace(ctx, n) }}, stream, size)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		paths = append(paths, file.Name())
	}
	return paths, nil
}
