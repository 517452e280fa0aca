package wire

import (
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"bulkhead/internal/base/fault"
)

// ErrUnreachable marks the fault.Unavailable errors that come from the connection, not from the handler.
var ErrUnreachable = errors.New("cannot reach member")

type urgentKey struct{}

// Urgent marks the streams under ctx as carrying small messages that somebody waits for. They go ahead of bulk, and keep off its connections.
func Urgent(ctx context.Context) context.Context { return context.WithValue(ctx, urgentKey{}, true) }

type greedyKey struct{}

// Greedy marks the downloads under ctx as being read at once. They begin with a full window, which spares
// one of a few hundred KiB its credits and their round trips.
func Greedy(ctx context.Context) context.Context { return context.WithValue(ctx, greedyKey{}, true) }

// call is the caller's end of a stream.
type call struct {
	*stream
	caller  context.Context
	peer    *peer
	lane    *lane
	unwatch func()
}

func (c *Client) newCall(ctx context.Context, addr string) *call {
	st, p := newStream(ctx), c.peer(addr)
	return &call{stream: st, caller: ctx, peer: p, unwatch: p.life.WhenSilent(c.extraSilence, func(cause error) { st.cancel(broken{cause}) })}
}

func (c *call) urgent() bool { return c.caller.Value(urgentKey{}) != nil }

func encodeCall(name string, req any) ([]byte, error) {
	return Encode(encoding, append([]byte{byte(len(name))}, name...), req)
}

// connect finds the call a connection, and returns its first message.
func (c *call) connect(k kind, name string, req any) ([]byte, error) {
	message, err := encodeCall(name, req)
	if err != nil {
		return nil, err
	}
	if len(message) > maxMessage {
		return nil, fault.New(fault.BadInput, "a request of %d bytes is over the limit of %d", len(message), maxMessage)
	}
	c.lane = c.peer.takeLane(k != kindCall && !c.urgent())
	s, err := c.peer.connect(c.ctx, c.lane)
	if err != nil {
		c.cancel(broken{err})
		return nil, c.outcome()
	}
	s.add(c.stream, 0)
	sent.calls.Add(1)
	if k == kindDownload {
		s.expectData(c.stream)
	}
	return message, nil
}

func (c *call) start(k kind, name string, req any) error {
	message, err := c.connect(k, name, req)
	switch {
	case err != nil:
		return err
	case k == kindDownload && len(message) <= smallFrame && c.caller.Value(greedyKey{}) != nil:
		c.session.queue(k, c.id, message)
		c.queueCredit()
		c.session.socket.flush(false)
	case c.session.sendMessage(c.ctx, k, c.id, message) != nil:
		return c.outcome()
	}
	return nil
}

// upload returns once body is sent, or the call has ended.
func (c *call) upload(name string, req any, body io.Reader) error {
	message, err := c.connect(kindUpload, name, req)
	if err != nil {
		return err
	}
	w := &streamWriter{stream: c.stream, urgent: c.urgent()}
	if sized, ok := body.(interface{ Len() int }); ok && len(message) <= smallFrame {
		w.left = sized.Len()
		c.session.queue(kindUpload, c.id, message) // it leaves with the first bytes
	} else if c.session.sendMessage(c.ctx, kindUpload, c.id, message) != nil {
		return c.outcome()
	}
	if _, err := io.Copy(w, body); err != nil {
		c.cancel(broken{err})
	} else if !w.finished {
		c.session.send(kindLastData, c.id, nil)
	}
	return nil
}

// outcome is the error of a call that has ended.
func (c *call) outcome() error {
	cause := context.Cause(c.ctx)
	if c.caller.Err() != nil && errors.Is(cause, context.Cause(c.caller)) {
		return c.caller.Err()
	}
	if answer, ok := errors.AsType[answered](cause); ok {
		return answer.failure
	}
	if c.caller.Err() != nil {
		return c.caller.Err()
	}
	if cut, ok := errors.AsType[broken](cause); ok && errors.Is(cut.error, syscall.ECONNREFUSED) {
		return fault.New(fault.Unavailable, "%w", fmt.Errorf("%w %s: %w", ErrUnreachable, c.peer.addr, syscall.ECONNREFUSED))
	}
	// Not wrapped: a cut must never pass for io.EOF, or for the caller's own deadline.
	return fault.New(fault.Unavailable, "%w %s: %v", ErrUnreachable, c.peer.addr, cause)
}

// Read is for a download.
func (c *call) Read(p []byte) (int, error) {
	if c.caller.Err() != nil {
		return 0, c.caller.Err()
	}
	if c.awaitData() {
		return c.read(p), nil
	}
	if err := c.outcome(); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

// Close ends the call.
func (c *call) Close() error {
	c.cancel(broken{errors.New("the call was closed")})
	return nil
}

// release is called once, when the call has ended. It tells a handler that still runs.
func (c *call) release() {
	c.unwatch()
	if c.lane != nil {
		c.lane.calls.Add(-1)
	}
	if c.session != nil && c.session.remove(c.stream) {
		c.session.send(kindCancel, c.id, nil)
	}
}
