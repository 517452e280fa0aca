package wire

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/liveness"
	"bulkhead/internal/base/network"
)

const (
	handshakeLimit = 15 * time.Second
	// A connection with calls on it is closed once mostMissed checks in a row have heard nothing, which frees the
	// handlers of a caller that is gone. If its peer is heard on another meanwhile, this one alone is cut, and
	// package liveness will not end its calls. Then mostStuck are enough.
	checkEvery, mostMissed, mostStuck = time.Second, 30, 4
	// A member that receives a long stream says so this often, since a ping would wait behind the stream.
	acknowledgeEvery = 500 * time.Millisecond
)

var (
	errHungUp  = errors.New("it closed the connection")
	errClosed  = errors.New("this member closed the connection")
	errVersion = errors.New("it runs another version")
)

// session is one connection, and the calls on it in both directions.
type session struct {
	socket  *socket
	tls     *tls.Conn
	windows *windows
	// server answers the other end's calls. It is nil if this end takes none.
	server   *Server
	dialled  bool
	theirs   hello
	replaces bool
	born     time.Time
	// ctx ends with the connection.
	ctx    context.Context
	cancel context.CancelCauseFunc

	peer    atomic.Pointer[liveness.Peer]
	reads   atomic.Int64
	wroteAt atomic.Int64 // since born

	writing sync.Mutex
	scratch [256]byte

	mu            sync.Mutex
	streams       map[uint64]*stream
	lastCall      uint64
	checking      bool
	missed, stuck int
	checkedReads  int64
	retired       bool
}

var otherVersions sync.Map

// noteVersion logs such a member once a minute. Most callers just take it for one that is down.
func noteVersion(addr string, dialled bool) {
	if !dialled { // a caller's port says nothing
		addr, _, _ = net.SplitHostPort(addr)
	}
	pace, _ := otherVersions.LoadOrStore(addr, &rate.Sometimes{Interval: time.Minute})
	pace.(*rate.Sometimes).Do(func() { slog.Warn("a member runs another version", "address", addr) })
}

// handshake sets up a connection, which it closes on failure. The session reads nothing more until run.
func handshake(ctx context.Context, conn net.Conn, config *tls.Config, dialled bool, ours hello, windows *windows, roster *roster) (_ *session, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	defer func() {
		if err == nil && !stop() || err != nil && ctx.Err() != nil {
			err = fmt.Errorf("no handshake: %w", ctx.Err())
		}
	}()
	s := &session{windows: windows, dialled: dialled, born: time.Now(), streams: map[uint64]*stream{}}
	if s.socket, err = newSocket(conn); err != nil {
		return nil, err
	}
	if dialled {
		s.tls, s.lastCall = tls.Client(s.socket, config), 1
	} else {
		s.tls = tls.Server(s.socket, config)
	}
	if err := s.tls.Handshake(); err != nil { //nolint:noctx // ctx closes the connection
		return nil, err
	}
	if !slices.Contains(spoken, s.tls.ConnectionState().NegotiatedProtocol) {
		noteVersion(conn.RemoteAddr().String(), dialled)
		return nil, errVersion
	}
	s.socket.open = true
	ours.Window, ours.Identity = windows.first(), roster.identity()
	s.send(kindHello, 0, must(Marshal(ours)))
	_, greeting, err := s.readFrame(new([headerSize]byte))
	if err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.socket.onRead = s.noteHeard
	if err := Unmarshal(greeting.bytes, &s.theirs); err != nil {
		return nil, err
	}
	s.replaces = ours.Replaces || s.theirs.Replaces
	return s, roster.admit(s)
}

func (s *session) noteHeard() {
	s.reads.Add(1)
	if peer := s.peer.Load(); peer != nil {
		peer.Heard()
	}
}

// close skips TLS's goodbye, which would wait on a paused peer. The frames already show a cut.
func (s *session) close(cause error) {
	s.cancel(cause)
	_ = s.socket.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, st := range s.streams {
		st.cut(context.Cause(s.ctx))
	}
}

// queue encrypts a frame, to go with the next flush.
func (s *session) queue(k kind, call uint64, payload []byte) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.wroteAt.Store(int64(time.Since(s.born)))
	sent.messages.Add(1)
	sent.bytes.Add(int64(headerSize + len(payload)))
	head := header{k, call, len(payload)}.appendTo(s.scratch[:0])
	// The socket takes every write, and a broken connection shows in the reader.
	if len(head)+len(payload) <= len(s.scratch) {
		_, _ = s.tls.Write(append(head, payload...))
		return
	}
	s.socket.reserve(len(payload))
	_, _ = s.tls.Write(head)
	_, _ = s.tls.Write(payload)
}

// send never blocks. It is for small frames.
func (s *session) send(k kind, call uint64, payload []byte) {
	s.queue(k, call, payload)
	s.socket.flush(false)
}

// sendInTurn is send for a frame that may be bulk.
func (s *session) sendInTurn(ctx context.Context, k kind, call uint64, payload []byte, bulk bool) error {
	bulk = bulk || len(payload) > smallFrame
	if bulk && s.socket.awaitTurn(ctx) != nil {
		return ctx.Err()
	}
	s.queue(k, call, payload)
	s.socket.flush(bulk)
	return nil
}

// sendMessage needs no credit, since a message is of no use until all of it has arrived.
func (s *session) sendMessage(ctx context.Context, k kind, call uint64, message []byte) error {
	for len(message) > smallFrame {
		n := int(s.socket.burst.Load())
		if n >= len(message) {
			break
		}
		if err := s.sendInTurn(ctx, kindPart, call, message[:n], true); err != nil {
			return err
		}
		message = message[n:]
	}
	return s.sendInTurn(ctx, k, call, message, false)
}

// run reads frames until the connection ends. It never waits for a handler or a caller.
func (s *session) run() {
	var scratch [headerSize]byte
	for {
		h, payload, err := s.readFrame(&scratch)
		if err == nil {
			err = s.receive(h, payload)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = errHungUp
		}
		if err != nil {
			s.close(err)
			return
		}
	}
}

func (s *session) readFrame(scratch *[headerSize]byte) (header, *buffer, error) {
	h, err := readHeader(s.tls, scratch)
	if err != nil {
		return h, nil, err
	}
	if h.size > maxFrame {
		return h, nil, fmt.Errorf("it sent a frame of %d bytes", h.size)
	}
	b := borrow(h.size)
	for len(b.bytes) < h.size {
		n, err := s.tls.Read(b.bytes[len(b.bytes):h.size])
		if b.bytes = b.bytes[:len(b.bytes)+n]; err != nil && len(b.bytes) < h.size {
			return h, nil, err
		}
		if h.size >= leastBurst && len(s.socket.unread) == 0 && time.Since(s.born)-time.Duration(s.wroteAt.Load()) > acknowledgeEvery {
			s.send(kindPong, 0, nil)
		}
	}
	return h, b, nil
}

func (s *session) receive(h header, payload *buffer) error {
	ours := (h.call%2 == 1) == s.dialled
	s.mu.Lock()
	st, calls := s.streams[h.call], len(s.streams)
	s.mu.Unlock()
	if st != nil && (h.kind == kindData || h.kind == kindLastData) {
		st.deliver(payload, h.kind == kindLastData)
		return nil
	}
	defer payload.release()
	if st == nil && !ours && (h.kind == kindPart || h.kind == kindCall || h.kind == kindUpload || h.kind == kindDownload) {
		st = newStream(context.Background())
		s.add(st, h.call)
	}
	switch {
	case h.kind == kindPing:
		s.send(kindPong, 0, nil)
	case st == nil: // a pong, or the rest of a call that has ended
	case h.kind == kindCredit && h.size == 4:
		st.addCredit(int(binary.BigEndian.Uint32(payload.bytes)))
	case h.kind == kindCancel:
		st.cancel(nil)
		s.remove(st)
	case len(st.message)+h.size > maxMessage:
		return fmt.Errorf("it sent a message of over %d bytes", maxMessage)
	default:
		if len(st.message)+h.size > cap(st.message) { // append alone would copy a long message five times over
			st.message = slices.Grow(st.message, len(st.message)+h.size)
		}
		st.message = append(st.message, payload.bytes...)
		return s.receiveMessage(st, h.kind, calls)
	}
	return nil
}

func (s *session) receiveMessage(st *stream, k kind, calls int) error {
	switch k {
	case kindPart:
	case kindCall, kindUpload, kindDownload:
		if k == kindUpload {
			s.expectData(st)
		}
		st.ended = k != kindUpload
		goroutines.Go(func() { s.server.answer(st, calls) })
	case kindReply:
		s.remove(st)
		st.takeReply()
	case kindFailure:
		failure := new(fault.Error)
		if err := Unmarshal(st.message, failure); err != nil {
			return err
		}
		s.remove(st)
		st.cancel(answered{failure})
	default:
		return fmt.Errorf("it sent a frame of kind %d", k)
	}
	return nil
}

// add gives the stream its place. An id of 0 asks for a new one, for a call of this end's.
func (s *session) add(st *stream, id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if st.serving = id != 0; !st.serving {
		s.lastCall += 2
		id = s.lastCall
	}
	st.session, st.id, st.credit, st.window = s, id, s.theirs.Window, s.windows.first()
	s.streams[id] = st
	if s.ctx.Err() != nil {
		st.cut(context.Cause(s.ctx))
	}
	s.keepChecking()
}

func (s *session) expectData(st *stream) {
	network.DelayAcks(s.socket.raw)
	s.mu.Lock()
	defer s.mu.Unlock()
	st.receiving = true
	s.windows.streams.Add(1)
}

// remove reports whether the stream was still there.
func (s *session) remove(st *stream) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams[st.id] != st {
		return false
	}
	delete(s.streams, st.id)
	if st.receiving {
		s.windows.streams.Add(-1)
	}
	return true
}

// closeUnlessHeard is for a connection that has been replaced. It may be cut, or its peer may only have been paused.
func (s *session) closeUnlessHeard() {
	reads := s.reads.Load()
	s.send(kindPing, 0, nil)
	time.AfterFunc(checkEvery, func() {
		if s.reads.Load() == reads {
			s.close(errors.New("its connection was cut"))
		}
	})
}

// retire closes the connection once the other end has surely left it too, and its calls have ended.
func (s *session) retire() {
	time.AfterFunc(connectLimit, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.retired = true
		s.keepChecking()
	})
}

func (s *session) keepChecking() {
	if !s.checking {
		s.checking = true
		time.AfterFunc(checkEvery, s.check)
	}
}

func (s *session) check() {
	unsent := s.socket.unstick()    // a reply may wait there after its call has ended here
	network.DelayAcks(s.socket.raw) // for the next request
	s.mu.Lock()
	s.missed++
	if peer := s.peer.Load(); peer != nil && peer.HeardWithin(2*checkEvery) && s.missed > 1 {
		s.stuck++
	}
	if reads := s.reads.Load(); reads != s.checkedReads || len(s.streams) == 0 {
		s.checkedReads, s.missed, s.stuck = reads, 0, 0
	}
	missed, stuck, unwanted := s.missed, s.stuck, s.retired && len(s.streams) == 0
	if s.checking = false; (len(s.streams) > 0 || unsent) && s.ctx.Err() == nil {
		s.keepChecking()
	}
	s.mu.Unlock()
	switch {
	case unwanted:
		s.close(errClosed)
	case missed >= mostMissed, stuck >= mostStuck:
		s.close(fmt.Errorf("its connection has been quiet for %s", time.Duration(missed)*checkEvery))
	case stuck == 1, missed == mostMissed/3:
		s.send(kindPing, 0, nil)
	}
}
