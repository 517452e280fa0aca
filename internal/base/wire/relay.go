package wire

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/testhook"
)

// A member with one core needs most of a second to call 400 others, and a whole fleet may be waiting for that. So a few
// of them make the calls, and send the answers back together. Only answers come that way. A call that fails there, or is
// late, is made again by its caller, so a relay that is lost or slow causes no error.

const (
	// leastRelayed is how many calls are worth a second hop.
	leastRelayed = 64
	// A relay holds an answer back for up to relayLinger, and its caller waits for relayPatience.
	relayLinger, relayPatience = 100 * time.Millisecond, time.Second
)

const relay = Download[relayRequest]("wire.relay")

// Addressed is a request, and the member that is to get it.
type Addressed[Req any] struct {
	Addr    string
	Request Req
}

type relayRequest struct {
	Method string
	Calls  []Addressed[cbor.RawMessage]
}

// relayedAnswer has no Response if the call failed.
type relayedAnswer struct {
	_        struct{} `cbor:",toarray"`
	Place    int
	Response []byte
}

// CallMany begins a call for each request, of a method that may be repeated. The function that it returns
// gives the outcome of one of them, as Call would, and may be used once for each.
func (m Method[Req, Resp]) CallMany(ctx context.Context, c *Client, calls []Addressed[Req]) (outcome func(ctx context.Context, place int) (Resp, error)) {
	var relayed []chan []byte
	if len(calls) >= leastRelayed || testhook.On("always-relay") {
		relayed = m.askRelays(ctx, c, calls)
	}
	return func(ctx context.Context, place int) (resp Resp, _ error) {
		if relayed != nil {
			select {
			case response := <-relayed[place]:
				if response != nil {
					err := Unmarshal(response, &resp)
					return resp, err
				}
			case <-ctx.Done():
			}
		}
		return m.Call(ctx, c, calls[place].Addr, calls[place].Request)
	}
}

// askRelays returns a channel for each call. It gives the response, or nil once none will come.
func (m Method[Req, Resp]) askRelays(ctx context.Context, c *Client, calls []Addressed[Req]) []chan []byte {
	relayed := make([]chan []byte, len(calls))
	for i := range relayed {
		relayed[i] = make(chan []byte, 1)
	}
	for places := range slices.Chunk(rand.Perm(len(calls)), 1+int(math.Sqrt(float64(len(calls))))) {
		req, answers := relayRequest{Method: string(m)}, []chan []byte{}
		for _, place := range places {
			if request, err := Marshal(calls[place].Request); err != nil { // Call will say so
				close(relayed[place])
			} else {
				req.Calls, answers = append(req.Calls, Addressed[cbor.RawMessage]{calls[place].Addr, request}), append(answers, relayed[place])
			}
		}
		go c.askRelay(ctx, calls[places[0]].Addr, req, answers)
	}
	return relayed
}

func (c *Client) askRelay(ctx context.Context, addr string, req relayRequest, answers []chan []byte) {
	defer func() {
		for _, answer := range answers {
			close(answer)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, relayPatience)
	defer cancel()
	stream, err := relay.Open(Urgent(ctx), c, addr, req)
	if err != nil {
		return
	}
	defer stream.Close()
	for in := decoding.NewDecoder(stream); ; {
		var some []relayedAnswer
		if in.Decode(&some) != nil {
			return
		}
		for _, answer := range some {
			answers[answer.Place] <- answer.Response
		}
	}
}

func (c *Client) serveRelay(ctx context.Context, req relayRequest, out io.Writer) error {
	answers := make(chan relayedAnswer, len(req.Calls))
	for place, call := range req.Calls {
		Method[cbor.RawMessage, cbor.RawMessage](req.Method).Start(ctx, c, call.Addr, call.Request, func(response cbor.RawMessage, err error) {
			if err != nil {
				response = nil
			}
			answers <- relayedAnswer{Place: place, Response: response}
		})
	}
	for left := len(req.Calls); left > 0; {
		some := takeSome(answers, left)
		if left -= len(some); left == 0 {
			EndAfterNextWrite(out)
		}
		if _, err := out.Write(must(Marshal(some))); err != nil {
			return err
		}
	}
	return nil
}

// takeSome waits for one answer, and then for up to relayLinger for the rest.
func takeSome(answers <-chan relayedAnswer, left int) []relayedAnswer {
	some := []relayedAnswer{<-answers}
	for due := time.After(relayLinger); len(some) < left; {
		select {
		case answer := <-answers:
			some = append(some, answer)
		case <-due:
			return some
		}
	}
	return some
}
