package wire

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/testhook"
)

// Method names a call with one request and one response.
type Method[Req, Resp any] string

// Handle serves the method on s.
func (m Method[Req, Resp]) Handle(s *Server, handle func(context.Context, Req) (Resp, error)) {
	Upload[Req, Resp](m).Handle(s, whole(handle))
}

// whole is the handler of an upload that has no stream.
func whole[Req, Resp any](handle func(context.Context, Req) (Resp, error)) func(context.Context, Req, io.Reader) (Resp, error) {
	return func(ctx context.Context, req Req, rest io.Reader) (resp Resp, err error) {
		// The server only notices that a caller has gone once the body is read to its end.
		if _, err := io.Copy(io.Discard, rest); err != nil {
			return resp, err
		}
		return handle(ctx, req)
	}
}

// Call runs the method on the member at addr. After fault.Unavailable it may or may not have run.
func (m Method[Req, Resp]) Call(ctx context.Context, c *Client, addr string, req Req) (resp Resp, err error) {
	if testhook.On("repeat-calls") {
		c.repeat(addr, string(m), req)
	}
	if dealt, err := c.deputies.try(ctx, addr, string(m), req, &resp); dealt {
		return resp, err
	}
	return Upload[Req, Resp](m).Send(ctx, c, addr, req, nil)
}

// Upload names a call whose request is followed by a stream of bytes.
// Each read from the stream is sent at once, and the stream may idle for any time.
type Upload[Req, Resp any] string

// Handle serves the upload on s. A stream that was cut gives an error, never io.EOF.
func (u Upload[Req, Resp]) Handle(s *Server, handle func(context.Context, Req, io.Reader) (Resp, error)) {
	route(s, string(u), func(ctx context.Context, req Req, body io.Reader, w *responder) error {
		resp, err := handle(ctx, req, body)
		if err != nil {
			return err
		}
		return w.reply(resp)
	})
}

// Send streams body to the member at addr. It closes body if that is an io.Closer.
func (u Upload[Req, Resp]) Send(ctx context.Context, c *Client, addr string, req Req, body io.Reader) (resp Resp, err error) {
	answer, err := c.exchange(ctx, addr, string(u), req, body)
	if err != nil {
		return resp, err
	}
	err = answer.decode(&resp)
	return resp, err
}

// Download names a call whose response is a stream of bytes.
// The handler may take any time to start writing, but must then keep writing.
type Download[Req any] string

// Handle serves the download on s.
func (d Download[Req]) Handle(s *Server, handle func(context.Context, Req, io.Writer) error) {
	route(s, string(d), func(ctx context.Context, req Req, rest io.Reader, w *responder) error {
		if _, err := io.Copy(io.Discard, rest); err != nil {
			return err
		}
		return handle(ctx, req, w)
	})
}

// Open starts the download. The reader ends with io.EOF only if the handler returned nil.
func (d Download[Req]) Open(ctx context.Context, c *Client, addr string, req Req) (io.ReadCloser, error) {
	answer, err := c.exchange(ctx, addr, string(d), req, nil)
	if err != nil {
		return nil, err
	}
	return answer, nil
}

// A survey has so many calls in flight, and gives each so long.
const (
	surveyWidth = 128
	surveyLimit = 3 * time.Second
)

// Survey calls the method at every address, and returns the answers that came soon.
func Survey[Key comparable, Req, Resp any](ctx context.Context, c *Client, m Method[Req, Resp], addrs map[Key]string, req Req) map[Key]Resp {
	var (
		calls   errgroup.Group
		mu      sync.Mutex
		answers = map[Key]Resp{}
	)
	calls.SetLimit(surveyWidth)
	for key, addr := range addrs {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, surveyLimit)
			defer cancel()
			if answer, err := m.Call(ctx, c, addr, req); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[key] = answer
			}
			return nil
		})
	}
	_ = calls.Wait() // no call returns an error
	return answers
}
