package upload

import (
	"context"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/cluster/placement"
)

// peersTried bounds the nodes that are asked to take the second copy.
const peersTried = 3

// copyAway prefers a node that would not fail with this one. It returns 0 if no other is up. If some are and none
// takes the copy, this node may be cut off, and no job could read the file.
func (s *Store) copyAway(ctx context.Context, id string, stored *growing) (peer placement.NodeID, failure error) {
	layout, _ := s.Catalog.Map()
	self := layout.Nodes[s.Node]
	peers := slices.DeleteFunc(slices.Clone(layout.SortedNodes()), func(n placement.Node) bool { return !n.Live || n.ID == s.Node })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	drawbacks := func(n placement.Node) (count int) {
		if n.Draining { // it may have been called empty, and be switched off at any moment
			return math.MaxInt32
		}
		for _, has := range []bool{n.Slow, n.SameMachine(self), n.SameZone(self)} {
			if has {
				count++
			}
		}
		return count
	}
	slices.SortStableFunc(peers, func(a, b placement.Node) int { return drawbacks(a) - drawbacks(b) })
	for _, node := range peers[:min(len(peers), peersTried)] {
		err := s.copyTo(ctx, node, id, stored)
		if err == nil {
			return node.ID, nil
		}
		kind := fault.Unavailable
		if fault.Is(err, fault.NoSpace) {
			kind = fault.NoSpace
		}
		if failure = fault.New(kind, "no other node took a copy of the file: %v", err); ctx.Err() != nil || stored.failed() {
			break
		}
		slog.Warn("a node did not take a copy of a client's file", "node", node.Name, "error", err)
	}
	return 0, failure
}

func (s *Store) copyTo(ctx context.Context, node placement.Node, id string, stored *growing) error {
	file, err := os.Open(s.path(id))
	if err != nil {
		return err
	}
	defer file.Close()
	from, to := io.Pipe()
	defer from.Close()
	go func() {
		var err error
		defer func() { to.CloseWithError(err) }()
		defer goroutines.Recover("copying a file", &err)
		err = stored.follow(to, file)
	}()
	_, err = keep.Send(ctx, s.Client, node.Addr, id, from)
	return err
}

// growing counts what has been written to a file, so that it can be copied meanwhile, at the copy's own pace.
type growing struct {
	changed *sync.Cond
	size    int64
	done    bool
	err     error
}

func newGrowing() *growing { return &growing{changed: sync.NewCond(new(sync.Mutex))} }

func (g *growing) update(change func()) {
	g.changed.L.Lock()
	defer g.changed.L.Unlock()
	change()
	g.changed.Broadcast()
}

func (g *growing) Write(p []byte) (int, error) {
	g.update(func() { g.size += int64(len(p)) })
	return len(p), nil
}

func (g *growing) finish(err error) { g.update(func() { g.done, g.err = true, err }) }

func (g *growing) failed() bool { return g.beyond(-1).err != nil }

// beyond waits until the file is longer than offset, or finished.
func (g *growing) beyond(offset int64) growing {
	g.changed.L.Lock()
	defer g.changed.L.Unlock()
	for g.size <= offset && !g.done {
		g.changed.Wait()
	}
	return *g
}

// follow copies all of the file.
func (g *growing) follow(out io.Writer, file io.ReaderAt) error {
	buffer := make([]byte, blockLen)
	for offset := int64(0); ; {
		now := g.beyond(offset)
		if now.err != nil || now.size == offset {
			return now.err
		} else if _, err := io.CopyBuffer(out, io.NewSectionReader(file, offset, now.size-offset), buffer); err != nil {
			return err
		}
		offset = now.size
	}
}
