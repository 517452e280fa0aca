package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func newMember(t *testing.T) (Dir, *tls.Config) {
	dir := Dir(t.TempDir())
	require.NoError(t, dir.Create(nil))
	config, err := dir.Member()
	require.NoError(t, err)
	return dir, config
}

func handshake(t *testing.T, server, client *tls.Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	accepted := make(chan error)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			defer conn.Close()
			err = tls.Server(conn, server).Handshake()
		}
		accepted <- err
	}()
	conn, err := tls.Dial("tcp", listener.Addr().String(), client)
	if err == nil {
		defer conn.Close()
	}
	return errors.Join(err, <-accepted)
}

func TestOnlyMembersOfOneAuthorityConnect(t *testing.T) {
	dir, member := newMember(t)
	_, stranger := newMember(t)
	client, err := Client(dir.CAFile())
	require.NoError(t, err)

	require.NoError(t, handshake(t, member, member))
	require.NoError(t, handshake(t, Public(member), client))
	require.Error(t, handshake(t, member, client), "no certificate")
	require.Error(t, handshake(t, stranger, member), "another cluster's server")
	stranger.RootCAs = member.RootCAs
	require.Error(t, handshake(t, member, stranger), "another cluster's client")
}

func TestRenewedCertificateWorksBesideTheOld(t *testing.T) {
	dir, old := newMember(t)
	require.NoError(t, dir.Renew([]string{"db.example.com"}))
	renewed, err := dir.Member()
	require.NoError(t, err)
	require.NoError(t, handshake(t, old, renewed))
	require.NoError(t, renewed.Certificates[0].Leaf.VerifyHostname("db.example.com"))
}

func TestCreateKeepsSecrets(t *testing.T) {
	dir, _ := newMember(t)
	require.True(t, fault.Is(dir.Create(nil), fault.Exists))
	for _, path := range []string{dir.KeyFile(), dir.caKeyFile(), dir.rootPasswordFile(), dir.monitorPasswordFile()} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Zero(t, info.Mode()&0o077, path)
	}
}
