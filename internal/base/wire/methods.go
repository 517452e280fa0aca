package wire

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/testhook"
)

// Method names a call with one request and one response.
type Method[Req, Resp any] string

// Handle serves the method on s. The handler's context ends when the caller leaves.
func (m Method[Req, Resp]) Handle(s *Server, handle func(context.Context, Req) (Resp, error)) {
	route(s, string(m), func(st *stream, req Req) (any, error) {
		return handle(context.WithValue(st.ctx, callerKey{}, st.session), req)
	})
}

type callerKey struct{}

// CallerAddr tells a Method's handler where its call has come from.
func CallerAddr(ctx context.Context) string {
	return ctx.Value(callerKey{}).(*session).tls.RemoteAddr().String()
}

// Call runs the method on the member at addr. After fault.Unavailable it may or may not have run.
func (m Method[Req, Resp]) Call(ctx context.Context, c *Client, addr string, req Req) (resp Resp, err error) {
	if testhook.On("repeat-calls") {
		c.repeat(addr, string(m), req)
	}
	return Upload[Req, Resp](m).Send(ctx, c, addr, req, nil)
}

// Upload names a call whose request is followed by a stream of bytes.
// Each read from the stream is sent at once, and the stream may idle for any time.
type Upload[Req, Resp any] string

// Handle serves the upload on s. A stream that was cut gives an error, never io.EOF.
func (u Upload[Req, Resp]) Handle(s *Server, handle func(context.Context, Req, io.Reader) (Resp, error)) {
	route(s, string(u), func(st *stream, req Req) (any, error) { return handle(st.ctx, req, uploaded{st}) })
}

// Send streams body to the member at addr, and does not read it after returning. A body that can block
// must be an io.Closer: it is closed when the call ends. One that is an io.WriterTo is not copied, and
// each of its writes, up to 256 KiB, is one system call. A Len method, as bytes.Reader has, saves two more.
func (u Upload[Req, Resp]) Send(ctx context.Context, c *Client, addr string, req Req, body io.Reader) (resp Resp, err error) {
	call := c.newCall(ctx, addr)
	defer call.release()
	defer call.Close()
	if closer, ok := body.(io.Closer); ok {
		context.AfterFunc(call.ctx, func() { _ = closer.Close() })
	}
	if body == nil {
		err = call.start(kindCall, string(u), req)
	} else {
		err = call.upload(string(u), req, body)
	}
	if err != nil {
		return resp, err
	}
	<-call.ctx.Done()
	if err := call.outcome(); err != nil {
		return resp, err
	}
	err = Unmarshal(call.message, &resp)
	return resp, err
}

// Download names a call whose response is a stream of bytes.
// Each write is sent at once, and the stream may idle for any time.
type Download[Req any] string

// Handle serves the download on s.
func (d Download[Req]) Handle(s *Server, handle func(context.Context, Req, io.Writer) error) {
	route(s, string(d), func(st *stream, req Req) (any, error) { return nil, handle(st.ctx, req, &streamWriter{stream: st}) })
}

// Open starts the download, and waits for its first bytes. The reader ends with io.EOF only if the handler returned nil.
func (d Download[Req]) Open(ctx context.Context, c *Client, addr string, req Req) (io.ReadCloser, error) {
	call := c.newCall(ctx, addr)
	err := call.start(kindDownload, string(d), req)
	if err == nil && !call.awaitData() {
		err = call.outcome()
	}
	context.AfterFunc(call.ctx, call.release)
	if err != nil {
		_ = call.Close()
		return nil, err
	}
	return call, nil
}

// A survey has so many calls in flight, and gives each so long.
const (
	surveyWidth = 128
	surveyLimit = 3 * time.Second
)

// Survey calls the method at every address, and returns the answers that came soon.
func Survey[Key comparable, Req, Resp any](ctx context.Context, c *Client, m Method[Req, Resp], addrs map[Key]string, req Req) map[Key]Resp {
	keys := slices.Collect(maps.Keys(addrs))
	return survey(ctx, keys, func(ctx context.Context, place int) (Resp, error) { return m.Call(ctx, c, addrs[keys[place]], req) })
}

// SurveyMany is Survey by way of CallMany. An answer does not show that this member can reach the one that gave it.
func SurveyMany[Key comparable, Req, Resp any](ctx context.Context, c *Client, m Method[Req, Resp], addrs map[Key]string, req Req) map[Key]Resp {
	var keys []Key
	var calls []Addressed[Req]
	for key, addr := range addrs {
		keys, calls = append(keys, key), append(calls, Addressed[Req]{addr, req})
	}
	return survey(ctx, keys, m.CallMany(ctx, c, calls))
}

func survey[Key comparable, Resp any](ctx context.Context, keys []Key, ask func(ctx context.Context, place int) (Resp, error)) map[Key]Resp {
	var (
		calls   errgroup.Group
		mu      sync.Mutex
		answers = map[Key]Resp{}
	)
	calls.SetLimit(surveyWidth)
	for place, key := range keys {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, surveyLimit)
			defer cancel()
			if answer, err := ask(ctx, place); err == nil {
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
