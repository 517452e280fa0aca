package wire_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
)

// crowd is a hundred members, whose echo adds their place, and a request for each.
type crowd struct {
	client  *wire.Client
	calls   []wire.Addressed[string]
	servers []*wire.Server
}

func newCrowd(t *testing.T) *crowd {
	config := wiretest.TLS(t)
	c := &crowd{client: wire.NewClient(config)}
	t.Cleanup(c.client.Close)
	for place := range 100 {
		l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server, client := wire.NewServer(config), wire.NewClient(config)
		client.Pair(server, l.Addr().String(), 1<<20)
		echo.Handle(server, func(_ context.Context, s string) (string, error) {
			if s == "refuse" {
				return "", fault.New(fault.Corrupt, "refused")
			}
			return fmt.Sprint(s, " at ", place), nil
		})
		go func() { _ = server.Serve(l) }()
		t.Cleanup(server.Close)
		t.Cleanup(client.Close)
		c.calls, c.servers = append(c.calls, wire.Addressed[string]{Addr: l.Addr().String(), Request: fmt.Sprint("call ", place)}), append(c.servers, server)
	}
	return c
}

// requireAnswers checks those from a place on.
func (c *crowd) requireAnswers(t *testing.T, outcome func(context.Context, int) (string, error), from int) {
	for place := from; place < len(c.calls); place++ {
		got, err := outcome(t.Context(), place)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint("call ", place, " at ", place), got)
	}
}

func TestManyCallsEndAsIfEachWereMadeAlone(t *testing.T) {
	c := newCrowd(t)
	const gone = 30 // so that some relays are too
	for _, server := range c.servers[:gone] {
		server.Close()
	}
	c.calls[gone].Request = "refuse"
	outcome := echo.CallMany(t.Context(), c.client, c.calls)
	for place := range gone {
		_, err := outcome(t.Context(), place)
		require.True(t, fault.Is(err, fault.Unavailable), err)
	}
	_, err := outcome(t.Context(), gone)
	require.True(t, fault.Is(err, fault.Corrupt), err)
	c.requireAnswers(t, outcome, gone+1)
}

func TestRelaysThatStandStillLoseNoAnswer(t *testing.T) {
	c := newCrowd(t)
	var releases []func()
	for i := range c.calls {
		link := wiretest.NewLink(t, c.calls[i].Addr)
		c.calls[i].Addr, releases = link.Addr, append(releases, link.Hold())
	}
	outcome := echo.CallMany(t.Context(), c.client, c.calls)
	time.AfterFunc(1200*time.Millisecond, func() {
		for _, release := range releases {
			release()
		}
	})
	c.requireAnswers(t, outcome, 0)
}
