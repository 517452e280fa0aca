package staging

import (
	"cmp"
	"context"
	"io"
	"os"
	"sync"
	"time"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/cluster/placement"
)

// Writer makes one file on any node, and streams it to the shard's replicas meanwhile.
type Writer struct {
	store   *Store
	shard   int
	holds   bool // this node is one of the replicas
	ctx     context.Context
	unwatch func() bool
	// passes is set by PassCache.
	passes bool

	mu      sync.Mutex // against the end of ctx
	buffer  []byte
	partial *partialFile
	streams []*stream
	err     error

	replicas int
	copies   chan error // how each replica's copy ended
	file     File
	path     string
	// keepsPartial reports, once, that ctx has not yet discarded the completed partial file.
	keepsPartial func() bool
	// naming is closed once a held file has been given its name, or has failed. It is nil for others.
	naming  chan struct{}
	durable chan struct{}
	failure error
}

// Create starts a file. If ctx ends before Close, the file is dropped everywhere.
// After Close the replicas keep it for as long as ctx lasts, even if no entry refers to it.
func (s *Store) Create(ctx context.Context, shard int) *Writer {
	w := &Writer{store: s, shard: shard, holds: s.config.Holds(shard), ctx: ctx, buffer: pool.Get(bufferSize)[:0], durable: make(chan struct{})}
	w.unwatch = context.AfterFunc(ctx, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.abort(ctx.Err())
	})
	return w
}

// PassCache says that this node will not read the file soon, except through Held. It must come before the first Write.
func (w *Writer) PassCache() { w.passes = true }

func (w *Writer) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	rest := p
	for len(rest) > 0 && w.err == nil {
		n := min(len(rest), bufferSize-len(w.buffer))
		if w.buffer, rest = append(w.buffer, rest[:n]...), rest[n:]; len(w.buffer) < bufferSize {
			break
		}
		if err := w.flush(); err != nil {
			w.abort(err)
		}
	}
	return len(p) - len(rest), w.err
}

func (w *Writer) flush() error {
	if w.partial == nil {
		if err := w.open(); err != nil {
			return err
		}
	}
	if err := w.partial.write(w.buffer); err != nil {
		return err
	}
	w.buffer = w.buffer[:0]
	if w.partial.size%extentSize == 0 { // each burst ends in a packet that is not full, and wakes both ends
		for _, st := range w.streams {
			st.grow(w.partial.size)
		}
	}
	return nil
}

func (w *Writer) open() (err error) {
	if w.partial, err = w.store.newPartialFile(w.shard, w.holds); err != nil {
		return err
	}
	if w.passes || !w.holds {
		w.partial.held = newHeld(w.partial)
	}
	peers := w.store.config.Peers(w.shard)
	w.replicas, w.copies = len(peers), make(chan error, len(peers)+1)
	here := 0
	if w.holds {
		here = 1
	}
	w.replicas += here
	for _, peer := range peers {
		// Streams would fill a slow node's link ahead of its calls. It fetches the file later, unless a majority needs it.
		if spared := peer.Slow && here+len(w.streams) > w.replicas/2; !spared {
			if st := w.store.openStream(w.partial, peer, w.copies); st != nil {
				w.streams = append(w.streams, st)
				continue
			}
		}
		w.copies <- fault.New(fault.Unavailable, "%s takes no staged files at present", peer.Name)
	}
	return nil
}

func (w *Writer) abort(cause error) {
	if w.err != nil {
		return
	}
	w.err = cause
	pool.Put(w.buffer)
	for _, st := range w.streams {
		st.cancel()
	}
	if w.partial != nil {
		w.partial.discard()
	}
}

// Close completes the file, which can then be read through Held or at Path. It waits for no disk and no peer.
func (w *Writer) Close() error {
	w.unwatch()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return w.err
	}
	if err := w.finish(); err != nil {
		w.abort(err)
		return err
	}
	w.err = os.ErrClosed
	pool.Put(w.buffer)
	return nil
}

func (w *Writer) finish() (err error) {
	s := w.store
	if err := s.checkRoom(headroom.ForFiles()); err != nil {
		return err
	}
	if w.holds && w.partial == nil && len(w.buffer) <= smallFile { // the leader takes it from here, for the entry
		w.file, err = s.Put(w.shard, w.buffer)
		w.keepHere()
		close(w.durable)
		return err
	}
	if err := w.flush(); err != nil {
		return err
	}
	if w.file, w.path = w.partial.content(), w.partial.file.Name(); w.holds {
		if err := w.copyHere(); err != nil {
			return err
		}
	}
	for _, st := range w.streams {
		st.complete(w.file)
	}
	w.keepsPartial = context.AfterFunc(w.ctx, w.discard)
	go func() {
		w.awaitMajority()
		w.keepOnPeers()
	}()
	return nil
}

// copyHere names the file and has it synced. A held one can be named only once the disk has it, and nobody waits for that.
func (w *Writer) copyHere() error {
	s, k := w.store, key{w.shard, w.file}
	if !w.isHeld() {
		if _, err := w.partial.finish(); err != nil {
			return err
		}
		w.keepHere()
		go func() { w.copies <- s.raise(s.ctx, k, synced) }()
		return nil
	}
	w.keepHere()
	w.naming = make(chan struct{})
	s.noteLanding(k, 1)
	go func() {
		_, err := w.partial.finish()
		s.noteLanding(k, -1)
		if close(w.naming); err == nil {
			err = s.raise(s.ctx, k, synced)
		}
		w.copies <- err
	}()
	return nil
}

func (w *Writer) isHeld() bool {
	return w.partial != nil && w.partial.held != nil && w.partial.held.size > 0
}

// discard is for a completed file.
func (w *Writer) discard() {
	if w.naming == nil {
		w.partial.discard()
		return
	}
	go func() {
		<-w.naming
		w.partial.discard()
	}()
}

func (w *Writer) keepHere() {
	w.path = w.store.path(key{w.shard, w.file})
	w.store.Keep(w.ctx, w.shard, w.file)
}

// awaitMajority settles for one copy if no more can be had, since the others can fetch that.
func (w *Writer) awaitMajority() {
	defer close(w.durable)
	var failure error
	landed := 0
	for left := w.replicas; left > 0 && landed <= w.replicas/2; left-- {
		if err := <-w.copies; err == nil {
			landed++
		} else if failure == nil || fault.Is(err, fault.NoSpace) {
			failure = err
		}
	}
	if landed == 0 {
		w.failure = cmp.Or[error](failure, fault.New(fault.Unavailable, "shard %d has no replica", w.shard))
	}
}

// keepOnPeers is Keep for the other copies. Each use renews their grace.
func (w *Writer) keepOnPeers() {
	config := w.store.config
	for wait.Sleep(w.ctx, config.Grace/4) {
		for _, st := range w.streams {
			if st.landed.Load() != nil {
				_, _ = secureFiles.Call(w.ctx, config.Client, st.peer.Addr, secureRequest{w.shard, []File{w.file}}) // at worst it is built again
			}
		}
	}
}

// File names the content. It is valid after Close.
func (w *Writer) File() File { return w.file }

// FirstCopy returns the peer that was the first to have all of the file. It is valid after Durable.
func (w *Writer) FirstCopy() (peer placement.Node, found bool) {
	var first time.Time
	for _, st := range w.streams {
		if at := st.landed.Load(); at != nil && (!found || at.Before(first)) {
			peer, first, found = st.peer, *at, true
		}
	}
	return peer, found
}

// Held returns the file, unless all of it is at Path. It can be read from Close until Durable returns or the context ends.
func (w *Writer) Held() *io.SectionReader {
	if !w.isHeld() {
		return nil
	}
	return io.NewSectionReader(heldReader{w}, 0, w.file.Size)
}

type heldReader struct{ *Writer }

func (r heldReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.partial.held.ReadAt(p, offset)
	if err != nil {
		err = cmp.Or(r.ctx.Err(), err)
	}
	return n, err
}

// Path is where a file that is not Held can be read on this node, from Close until Durable returns.
func (w *Writer) Path() string { return w.path }

// Durable waits, after Close, until most of the shard's replicas have synced the file. The rest go on taking it.
func (w *Writer) Durable(ctx context.Context) error {
	defer delay.Begin(ctx, delay.Replicas)()
	if err := w.awaitDurable(ctx); err != nil {
		return err
	}
	if w.partial != nil && w.keepsPartial() {
		w.discard()
	}
	return w.failure
}

// awaitDurable counts the sending as the caller's progress. A builder never waits for its
// peers, so most of a large file may still be on its way when the build ends.
func (w *Writer) awaitDurable(ctx context.Context) error {
	const lookEvery = 250 * time.Millisecond
	for {
		before := w.sent()
		select {
		case <-w.durable:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(lookEvery):
		}
		if w.sent() > before {
			_ = yield.Pause(ctx) // the next turn finds the end of ctx
		}
	}
}

func (w *Writer) sent() (bytes int64) {
	for _, st := range w.streams {
		bytes += st.sent.Load()
	}
	return bytes
}
