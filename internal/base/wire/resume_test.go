package wire_test

import (
	"context"
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
)

func TestSessionResumesWithMembersOnly(t *testing.T) {
	const ping = wire.Method[struct{}, struct{}]("ping")
	member, stranger := wiretest.TLS(t), wiretest.TLS(t)
	stranger.ClientCAs = member.ClientCAs // it would let the caller in
	resumed := make(chan bool, 3)
	caller := member.Clone()
	caller.VerifyConnection = func(state tls.ConnectionState) error {
		resumed <- state.DidResume
		return nil
	}
	client := wire.NewClient(caller)
	defer client.Close()
	call := func(config *tls.Config) error {
		server, addr := wiretest.Serve(t, config)
		ping.Handle(server, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil })
		_, err := ping.Call(t.Context(), client, addr, struct{}{})
		return err
	}
	for _, want := range []bool{false, true} {
		require.NoError(t, call(member))
		require.Equal(t, want, <-resumed)
	}
	require.ErrorContains(t, call(stranger), "certificate")
}
