// Package upload holds the files that clients send, which cannot be asked for again, until their imports have ended.
// The node that receives one keeps it and gives a copy to another. Any node reads it from either.
package upload

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/txn"
)

// keep gives a node the stored form of the file with an id.
const keep wire.Upload[string, struct{}] = "upload.keep"

// Use says who will read a file. It ends the file's id, and so reaches the node that takes the copy.
type Use string

const (
	// ForJob stops where a job's other files do.
	ForJob Use = ""
	// ForWrite may go to a transaction. As much as one can hold may take the room that is kept for rows.
	ForWrite Use = "-write"
)

// Config is what a Store needs of its node.
type Config struct {
	Node placement.NodeID
	// Dir outlasts a restart, so that a job need not fail for one.
	Dir     string
	Catalog *catalog.Catalog
	Server  *wire.Server
	Client  *wire.Client
}

// Store is one node's part in holding files. It is safe for concurrent use.
type Store struct {
	Config
	// open has the ids of the files that this node's connections may still give to a job.
	open sync.Map
}

// New registers the store's calls on its node's server.
func New(config Config) (*Store, error) {
	s := &Store{Config: config}
	keep.Handle(s.Server, func(_ context.Context, id string, stored io.Reader) (struct{}, error) {
		return struct{}{}, s.create(id, func(file io.Writer) error {
			_, err := io.CopyBuffer(file, stored, make([]byte, blockLen))
			return err
		})
	})
	fetch.Handle(s.Server, s.serve)
	openFiles.Handle(s.Server, func(context.Context, struct{}) ([]string, error) { return s.openIDs(), nil })
	return s, os.MkdirAll(s.Dir, 0o700)
}

// Receive stores all that write writes, and returns it as a file of the given name. The caller must Release it.
func (s *Store) Receive(ctx context.Context, name string, use Use, write func(io.Writer) error) (source.Object, error) {
	id := fmt.Sprintf("%d-%s%s", s.Node, rand.Text(), use)
	s.open.Store(id, true)
	var blocks *blockWriter
	var copying sync.WaitGroup
	var uncopied error
	held, stored := id, newGrowing()
	err := s.create(id, func(file io.Writer) error {
		copying.Go(func() {
			defer goroutines.Recover("copying a file", &uncopied)
			var peer placement.NodeID
			if peer, uncopied = s.copyAway(ctx, id, stored); peer != 0 {
				held += fmt.Sprint(" ", peer)
			}
		})
		blocks = newBlockWriter(io.MultiWriter(file, stored))
		if err := write(blocks); err != nil {
			return err
		}
		return blocks.flush()
	})
	if stored.finish(err); err != nil {
		s.open.Delete(id)
		return source.Object{}, err
	}
	if copying.Wait(); uncopied != nil {
		s.open.Delete(id)
		return source.Object{}, uncopied
	}
	version := source.SentVersion(blocks.whole.Sum128())
	return source.Object{URL: source.LocalScheme + name, Size: blocks.size, Version: version, Held: held}, nil
}

// HoldsAny reports whether the node has a file that is yet to be swept, or cannot tell.
func (s *Store) HoldsAny() bool {
	entries, err := os.ReadDir(s.Dir)
	return len(entries) > 0 || err != nil
}

// Release lets a file go once no job needs it.
func (s *Store) Release(o source.Object) { s.open.Delete(idOf(o)) }

// An Object's Held is the file's id, which begins with the node that received it, and then any other node that has it.
func idOf(o source.Object) string {
	id, _, _ := strings.Cut(o.Held, " ")
	return id
}

func holdersOf(held string) (nodes []placement.NodeID) {
	for word := range strings.FieldsSeq(held) {
		number, _, _ := strings.Cut(word, "-")
		if node, err := strconv.ParseUint(number, 10, 32); err == nil {
			nodes = append(nodes, placement.NodeID(node))
		}
	}
	return nodes
}

func (s *Store) path(id string) string { return filepath.Join(s.Dir, filepath.Base(id)) }

// create does not sync the file: its blocks have sums, and a job that finds no sound copy fails.
func (s *Store) create(id string, fill func(io.Writer) error) error {
	file, err := os.OpenFile(s.path(id), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return headroom.Classify(err)
	}
	to := &sparing{forJobs: headroom.ForFiles().Writer(file, s.Dir), forRows: headroom.ForRows().Writer(file, s.Dir)}
	if strings.HasSuffix(id, string(ForWrite)) {
		to.asRows = txn.UsualSize
	}
	err = fill(to)
	if closing := file.Close(); err == nil {
		err = closing
	}
	if err != nil {
		_ = os.Remove(s.path(id)) // or else a sweep does
	}
	return headroom.Classify(err)
}

// sparing writes a file under either of two reserves.
type sparing struct {
	forJobs, forRows io.Writer
	// asRows is how many more bytes go to forRows.
	asRows int
}

func (s *sparing) Write(p []byte) (int, error) {
	if s.asRows -= len(p); s.asRows < 0 {
		return s.forJobs.Write(p)
	}
	return s.forRows.Write(p)
}
