package staging

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
)

const (
	// streamsPerPeer bounds the buffers that a slow peer's backlog takes at both ends. Other streams queue.
	streamsPerPeer = 64
	// A peer that failed gets no new streams for a while, and for longer if its link is slow, since even a refused stream fills that.
	shunFor, shunSlowLinkFor = 3 * time.Second, 15 * time.Second
)

// route is the way to one peer.
type route struct {
	slots        *semaphore.Weighted
	shunnedUntil time.Time
}

// stream carries a file to one peer. It reads the partial file as that grows, so the writer never waits for
// a peer, nor one peer for another. Failing is harmless: the peer fetches the file when it meets the entry.
type stream struct {
	peer   placement.Node
	shard  int
	ctx    context.Context
	cancel context.CancelFunc

	partial *partialFile
	sent    atomic.Int64
	written atomic.Int64
	whole   atomic.Pointer[File] // once all is written
	grown   chan struct{}
	landed  atomic.Pointer[time.Time] // when the peer had synced the file
}

// openStream starts to send the partial file, and later gives done the result. It returns nil if the peer is not worth trying.
func (s *Store) openStream(d *partialFile, peer placement.Node, done chan<- error) *stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	way := s.routes[peer.ID]
	if way == nil {
		way = &route{slots: semaphore.NewWeighted(streamsPerPeer)}
		s.routes[peer.ID] = way
	}
	if !peer.Live || time.Now().Before(way.shunnedUntil) {
		return nil
	}
	st := &stream{peer: peer, shard: d.shard, partial: d, grown: make(chan struct{}, 1)}
	st.ctx, st.cancel = context.WithCancel(s.ctx)
	s.streams[st] = true
	d.readers.Go(func() {
		defer st.cancel()
		err := s.upload(st, way)
		if err == nil {
			st.landed.Store(new(time.Now()))
		}
		done <- err
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.streams, st)
	})
	return st
}

func (s *Store) upload(st *stream, way *route) error {
	if err := way.slots.Acquire(st.ctx, 1); err != nil {
		return err
	}
	defer way.slots.Release(1)
	_, err := putFile.Send(st.ctx, s.config.Client, st.peer.Addr, putRequest{st.shard, s.config.Node}, st)
	if fault.Is(err, fault.Unavailable, fault.NoSpace) {
		s.shun(st.peer, way, err)
	}
	return err
}

func (s *Store) shun(peer placement.Node, way *route, cause error) {
	pause := shunFor
	if fault.Has(cause, fault.SlowLink) {
		pause = shunSlowLinkFor
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); now.After(way.shunnedUntil) {
		slog.Warn("a replica must fetch staged files later", "node", peer.Name, "error", cause)
		way.shunnedUntil = now.Add(pause)
	}
}

// grow lets the stream read up to size.
func (st *stream) grow(size int64) {
	st.written.Store(size)
	wait.Nudge(st.grown)
}

// complete says that the partial file will grow no more.
func (st *stream) complete(f File) {
	st.written.Store(f.Size)
	st.whole.Store(&f)
	wait.Nudge(st.grown)
}

// next waits for more bytes, and returns them in buffer or where they are held.
func (st *stream) next(buffer []byte) ([]byte, error) {
	for {
		whole := st.whole.Load() != nil
		if ready := st.written.Load() - st.sent.Load(); ready > 0 {
			b, err := st.partial.view(buffer[:min(int64(len(buffer)), ready)], st.sent.Load())
			if err != nil {
				return nil, fault.New(fault.Corrupt, "cannot read a staged file back: %v", err)
			}
			st.sent.Add(int64(len(b)))
			return b, nil
		} else if whole {
			return nil, io.EOF
		}
		select {
		case <-st.grown:
		case <-st.ctx.Done():
			return nil, st.ctx.Err()
		}
	}
}

func (st *stream) Read(p []byte) (int, error) {
	b, err := st.next(p)
	return copy(p, b), err
}

// WriteTo sends in larger pieces than io.Copy would, and copies none that is held.
func (st *stream) WriteTo(w io.Writer) (total int64, _ error) {
	buffer := pool.Get(bufferSize)
	defer pool.Put(buffer)
	for {
		b, err := st.next(buffer)
		if errors.Is(err, io.EOF) {
			return total, nil
		} else if err != nil {
			return total, err
		}
		n, err := w.Write(b)
		if total += int64(n); err != nil {
			return total, err
		}
	}
}

// Close is called when the upload ends, and unblocks a waiting read.
func (st *stream) Close() error {
	st.cancel()
	return nil
}

func copyLarge(w io.Writer, r io.Reader) (int64, error) {
	buffer := pool.Get(bufferSize)
	defer pool.Put(buffer)
	// Hiding WriteTo and ReadFrom makes CopyBuffer use the buffer.
	return io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{r}, buffer)
}
