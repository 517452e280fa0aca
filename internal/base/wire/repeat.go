package wire

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// repeat is for a test hook. It sends a call once before its caller does, and once more up to
// 3 s later, and drops both replies: what retries do when replies are lost and requests are late.
func (c *Client) repeat(addr, name string, req any) {
	repeat(req, func(ctx context.Context, encoded cbor.RawMessage) {
		_, _ = Upload[cbor.RawMessage, cbor.RawMessage](name).Send(ctx, c, addr, encoded, nil)
	})
}

// Repeat is the same for a download that starts work.
func (d Download[Req]) Repeat(c *Client, addr string, req Req) {
	repeat(req, func(ctx context.Context, encoded cbor.RawMessage) {
		if stream, err := Download[cbor.RawMessage](d).Open(ctx, c, addr, encoded); err == nil {
			defer stream.Close()
			_, _ = io.Copy(io.Discard, stream)
		}
	})
}

func repeat(req any, call func(context.Context, cbor.RawMessage)) {
	encoded := cbor.RawMessage(must(Marshal(req))) // the caller may change req later
	send := func() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		call(ctx, encoded)
	}
	answered := make(chan struct{})
	go func() {
		send()
		close(answered)
		time.AfterFunc(rand.N(3*time.Second), send)
	}()
	select {
	case <-answered:
	case <-time.After(100 * time.Millisecond): // a long call overlaps its copy
	}
}
