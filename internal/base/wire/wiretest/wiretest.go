// Package wiretest gives tests a member's credentials and a listening server.
package wiretest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
)

// TLS returns a configuration, for both ends, that trusts only itself.
func TLS(t testing.TB) *tls.Config {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"member"}, NotAfter: time.Now().Add(24 * time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(der)
	require.NoError(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(leaf)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ServerName:   "member",
		MinVersion:   tls.VersionTLS13,
	}
}

// Serve starts a server on a free loopback port until the test ends, and returns its address.
func Serve(t testing.TB, config *tls.Config) (*wire.Server, string) {
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := wire.NewServer(config)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Close)
	return server, l.Addr().String()
}
