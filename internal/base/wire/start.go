package wire

import (
	"context"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
)

// Start is Call for a caller that waits for several things. It returns at once, and done gets the outcome. That must not
// block, since it may run on the connection's reader. A small call then needs no goroutine of its own, which would cost
// two more threads a wake-up.
func (m Method[Req, Resp]) Start(ctx context.Context, c *Client, addr string, req Req, done func(Resp, error)) {
	s := c.peer(addr).mainSession()
	message, err := encodeCall(string(m), req)
	if s == nil || err != nil || len(message) > smallFrame || ctx.Err() != nil || testhook.On("repeat-calls") {
		goroutines.Go(func() { done(m.Call(ctx, c, addr, req)) })
		return
	}
	call := c.newCall(ctx, addr)
	s.add(call.stream, 0)
	sent.calls.Add(1)
	s.send(kindCall, call.id, message)
	call.whenEnded(func() {
		var resp Resp
		err := call.outcome()
		if err == nil {
			err = Unmarshal(call.message, &resp)
		}
		call.release()
		done(resp, err)
	})
}

// ending is what is to follow a call. Whoever succeeds in stopping it must run it.
type ending struct {
	run  func()
	stop func() bool
}

func (st *stream) whenEnded(run func()) {
	st.ending.Store(&ending{run, context.AfterFunc(st.ctx, run)})
}

// takeReply ends a call. It runs the ending itself, unless a long reply would hold up the connection.
func (st *stream) takeReply() {
	e := st.ending.Load()
	isOurs := e != nil && len(st.message) <= smallFrame && e.stop()
	if st.cancel(answered{}); isOurs {
		e.run()
	}
}
