package metarpc

import (
	"context"
	"errors"
	"time"

	"bulkhead/internal/base/wire"
)

const (
	// Echo sends its bytes back. Every member answers it.
	Echo = wire.Method[[]byte, Echoed]("meta.echo")
	// TimeEcho has a node time an Echo from a meta.
	TimeEcho = wire.Method[EchoProbe, time.Duration]("meta.timeecho")
)

// Echoed is the answer to Echo.
type Echoed struct {
	Bytes []byte
	// Accused is the address of the leader, if this meta finds it slow.
	Accused string
}

// EchoProbe is an Echo of so many bytes.
type EchoProbe struct {
	Addr  string
	Size  uint16
	Limit time.Duration
}

// Time counts an echo that is overdue or lost as having taken all the time that it had.
func (p EchoProbe) Time(ctx context.Context, client *wire.Client) (took time.Duration, accused string, _ error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, p.Limit)
	defer cancel()
	reply, err := Echo.Call(ctx, client, p.Addr, make([]byte, p.Size))
	if errors.Is(err, wire.ErrUnreachable) {
		return p.Limit, "", nil
	} else if ctx.Err() != nil {
		err = nil
	}
	return time.Since(began), reply.Accused, err
}

// AnswerEchoes has a node answer both.
func AnswerEchoes(server *wire.Server, client *wire.Client) {
	Echo.Handle(server, func(_ context.Context, bytes []byte) (Echoed, error) { return Echoed{Bytes: bytes}, nil })
	TimeEcho.Handle(server, func(ctx context.Context, probe EchoProbe) (time.Duration, error) {
		took, _, err := probe.Time(ctx, client)
		return took, err
	})
}
