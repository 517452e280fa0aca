package wire_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func TestAStartedCallEndsOnceHoweverItEnds(t *testing.T) {
	server, client, addr := start(t)
	waiting, left := make(chan struct{}), make(chan struct{})
	echo.Handle(server, func(ctx context.Context, s string) (string, error) {
		switch s {
		case "long":
			return strings.Repeat("x", 1<<20), nil
		case "fail":
			return "", fault.New(fault.Duplicate, "failed")
		case "wait":
			waiting <- struct{}{}
			<-ctx.Done()
			left <- struct{}{}
		}
		return s, nil
	})
	type outcome struct {
		length int
		err    error
	}
	outcomes := make(chan outcome, 2)
	send := func(ctx context.Context, s string) {
		echo.Start(ctx, client, addr, s, func(answer string, err error) { outcomes <- outcome{len(answer), err} })
	}
	for _, s := range []string{"unconnected", "short", strings.Repeat("y", 1<<20)} {
		send(t.Context(), s)
		require.Equal(t, outcome{length: len(s)}, <-outcomes)
	}
	send(t.Context(), "long")
	require.Equal(t, outcome{length: 1 << 20}, <-outcomes)
	send(t.Context(), "fail")
	require.True(t, fault.Is((<-outcomes).err, fault.Duplicate))

	ctx, cancel := context.WithCancel(t.Context())
	send(ctx, "wait")
	<-waiting
	cancel()
	require.ErrorIs(t, (<-outcomes).err, context.Canceled)
	<-left

	send(t.Context(), "wait")
	<-waiting
	server.Close()
	require.True(t, fault.Is((<-outcomes).err, fault.Unavailable))
	<-left
	require.Empty(t, outcomes)
}
