package wire

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
)

// windows shares out the memory for bytes that have arrived and are not read yet.
type windows struct {
	memory  atomic.Int64
	streams atomic.Int64 // that are being received
}

const leastWindow, mostWindow = 32 << 10, 4 << 20

func newWindows() *windows {
	w := new(windows)
	w.memory.Store(256 << 20)
	return w
}

// first is a stream's window until it is read. A thousand peers may each start one.
func (w *windows) first() int { return int(min(max(w.memory.Load()/1024, leastWindow), 2*maxFrame)) }

// share is the window of a stream that is being read.
func (w *windows) share() int {
	return int(min(max(w.memory.Load()/max(w.streams.Load(), 1), leastWindow), mostWindow))
}

// stream is one end of a call.
type stream struct {
	// ctx ends with the call. For a caller, its cause is answered, broken, or that of the caller's own context.
	ctx    context.Context
	cancel context.CancelCauseFunc

	session            *session
	id                 uint64
	serving, receiving bool
	// message is the request or the response. The session's reader owns it until it is whole.
	message []byte

	// ending is set for a call that Start has made.
	ending atomic.Pointer[ending]

	// changed tells of data or of credit. A stream flows one way, so only one goroutine waits.
	changed chan struct{}
	mu      sync.Mutex
	credit  int
	arrived []*buffer
	ended   bool

	// Only the stream's reader uses these. It has read offset bytes of arrived[0], and owes credit for unpaid.
	offset, window, unpaid int
}

// answered is why a call ended if the handler returned.
type answered struct{ failure error }

func (answered) Error() string { return "the call was answered" }

// broken is why a call ended if its peer was lost.
type broken struct{ error }

func newStream(ctx context.Context) *stream {
	st := &stream{changed: make(chan struct{}, 1)}
	st.ctx, st.cancel = context.WithCancelCause(ctx)
	return st
}

// cut ends the call for want of its connection.
func (st *stream) cut(cause error) {
	if st.serving {
		st.cancel(ErrDisconnected)
	} else {
		st.cancel(broken{cause})
	}
}

func (st *stream) deliver(b *buffer, last bool) {
	st.mu.Lock()
	if len(b.bytes) > 0 {
		st.arrived = append(st.arrived, b)
	}
	st.ended = last
	st.mu.Unlock()
	wait.Nudge(st.changed)
}

func (st *stream) addCredit(bytes int) {
	st.mu.Lock()
	st.credit += bytes
	st.mu.Unlock()
	wait.Nudge(st.changed)
}

// awaitData reports false if no more will come.
func (st *stream) awaitData() bool {
	for {
		over := st.ctx.Err() != nil // first, since data comes before the answer that follows it
		st.mu.Lock()
		some, ended := len(st.arrived) > 0, st.ended
		st.mu.Unlock()
		if some || ended || over {
			return some
		}
		select {
		case <-st.changed:
		case <-st.ctx.Done():
		}
	}
}

// read takes what has arrived, and gives credit once half of the window is used.
func (st *stream) read(p []byte) (n int) {
	st.mu.Lock()
	for n < len(p) && len(st.arrived) > 0 {
		b := st.arrived[0]
		st.mu.Unlock()
		copied := copy(p[n:], b.bytes[st.offset:])
		n += copied
		st.mu.Lock()
		if st.offset += copied; st.offset == len(b.bytes) {
			st.arrived[0], st.arrived, st.offset = nil, st.arrived[1:], 0
			b.release()
		}
	}
	ended := st.ended
	st.mu.Unlock()
	if st.unpaid += n; st.unpaid >= st.window/2 && !ended && st.ctx.Err() == nil {
		st.queueCredit()
		st.session.socket.flush(false)
	}
	return n
}

// queueCredit opens the window to the stream's share.
func (st *stream) queueCredit() {
	left := st.window - st.unpaid
	st.window, st.unpaid = max(st.session.windows.share(), left), 0
	if st.window > left {
		st.session.queue(kindCredit, st.id, binary.BigEndian.AppendUint32(nil, uint32(st.window-left)))
	}
}

// takeCredit waits for some, and returns 0 once the call has ended.
func (st *stream) takeCredit(most int) int {
	for st.ctx.Err() == nil {
		st.mu.Lock()
		taken := min(st.credit, most)
		st.credit -= taken
		st.mu.Unlock()
		if taken > 0 {
			return taken
		}
		select {
		case <-st.changed:
		case <-st.ctx.Done():
		}
	}
	return 0
}

func errCut() error { return fault.New(fault.Unavailable, "the stream was cut") }

// uploaded is what an upload's handler reads.
type uploaded struct{ *stream }

func (u uploaded) Read(p []byte) (int, error) {
	some := u.awaitData()
	switch {
	case u.ctx.Err() != nil:
		return 0, errCut()
	case !some:
		return 0, io.EOF
	}
	return u.read(p), nil
}

// streamWriter sends a stream.
type streamWriter struct {
	*stream
	urgent bool
	// left counts down an upload whose size is known, so that its last frame can end it.
	left     int
	finished bool
	// replies is set by EndAfterNextWrite.
	replies bool
}

// EndAfterNextWrite has a download succeed with its handler's next write, so that its end needs no packet of its own.
// It does nothing to any other writer.
func EndAfterNextWrite(w io.Writer) {
	if download, ok := w.(*streamWriter); ok && download.serving {
		download.replies = true
	}
}

func (w *streamWriter) Write(p []byte) (written int, _ error) {
	for written < len(p) {
		n, k := w.takeCredit(min(len(p)-written, int(w.session.socket.burst.Load()))), kindData
		if w.left -= n; w.left == 0 {
			k = kindLastData
		}
		// An urgent stream that outruns the link would queue its whole window ahead of every call.
		bulk := !w.urgent || n > smallFrame || w.session.socket.congested()
		if n == 0 || bulk && w.session.socket.awaitTurn(w.ctx) != nil {
			return written, errCut()
		}
		w.session.queue(k, w.id, p[written:written+n])
		written, w.finished = written+n, k == kindLastData
		if w.replies && written == len(p) {
			w.session.queue(kindReply, w.id, nil)
			w.cancel(nil) // so that the server sends no other
		}
		w.session.socket.flush(bulk)
	}
	return written, nil
}

// ReadFrom keeps its buffer near the size of the reads, so that a stream that idles holds little.
func (w *streamWriter) ReadFrom(r io.Reader) (total int64, _ error) {
	for size := smallFrame; ; {
		b := borrow(size)
		n, err := r.Read(b.bytes[:size])
		written, writeErr := w.Write(b.bytes[:n])
		b.release()
		total += int64(written)
		switch {
		case writeErr != nil:
			return total, writeErr
		case errors.Is(err, io.EOF):
			return total, nil
		case err != nil:
			return total, err
		case n == size:
			size = min(4*size, maxFrame)
		case n < size/4:
			size = max(size/4, smallFrame)
		}
	}
}
