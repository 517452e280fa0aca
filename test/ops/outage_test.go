package ops

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/internal/base/pki"
	"bulkhead/test/testcluster"
)

func TestCheckOutlastsTheLossOfItsNode(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*testcluster.Cluster, ...string){"killed": (*testcluster.Cluster).Kill, "paused": (*testcluster.Cluster).Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSession(t, testcluster.Start(t, testcluster.Options{Hooks: true}))
			held := s.Hook("after-own-statement", "node-1")
			check := s.run("check", "t")
			held.Reached()
			strike(s.Cluster, "node-1")
			select {
			case <-check.exited:
				check.exits(0)
			case <-time.After(2 * time.Minute):
				t.Fatal("the command still waits")
			}
		})
	}
}

func TestCommandPassesOverANodeThatIsStopping(t *testing.T) {
	s := newSession(t, shared.Get(t))
	stopping, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer stopping.Close()
	go func() {
		const refusal = "\xff\x1d\x04Server shutdown in progress" // 1053
		for conn, err := stopping.Accept(); err == nil; conn, err = stopping.Accept() {
			_, _ = fmt.Fprintf(conn, "%c\x00\x00\x00%s", len(refusal), refusal)
			_ = conn.Close()
		}
	}()
	password := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(password, []byte(s.Local.Password), 0o600))
	start(t, "import", s.database+".t", s.file(1, 3), "--addr", stopping.Addr().String()+","+s.Node(1).SQLAddr, "--password-file", password).exits(0)
	require.Equal(t, 3, s.count())
}

func TestImportThatCannotFollowAnothersJobIsWorthRunningAgain(t *testing.T) {
	s := newSession(t, shared.Get(t))
	user, password := s.database+"_nightly", filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(password, []byte("secret"), 0o600))
	s.run("sql", "CREATE USER "+user+" IDENTIFIED BY 'secret'", "GRANT FILE ON *.* TO "+user, "GRANT SELECT, INSERT, LOCK TABLES ON "+s.database+".* TO "+user).exits(0)
	night := []string{"import", "t", s.file(1, 3), "--label", "night"}
	held := s.Hook(holdClaimed)
	first := s.run(night...)
	held.Reached()
	scheduled := append(night, "--user", user, "--password-file", password)
	s.run(scheduled...).exits(75)
	held.Release()
	first.exits(0)
	s.run(scheduled...).exits(0)
}

func TestUpStartsAMetaThatEndsWhileItWaits(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { require.NoError(t, local.Down(context.Background(), dir)) })
	start(t, "up", "--dir", dir, "--port", "0", "--meta", "1", "--nodes", "1", "--memory", "256MiB", "--shards", "2").exits(0)
	c, err := local.Load(dir)
	require.NoError(t, err)
	require.NoError(t, c.Kill(c.Nodes()...))
	require.NoError(t, c.Signal(c.Metas(), syscall.SIGSTOP))

	up := start(t, "up", "--dir", dir)
	require.Eventually(t, func() bool { pid, _ := c.Running(c.Nodes()[0]); return pid != 0 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, c.Kill(c.Metas()...))
	up.exits(0)
}

func TestRenewalKeepsTheCertificatesHosts(t *testing.T) {
	dir := pki.Dir(filepath.Join(t.TempDir(), "certs"))
	hasHost := func(host string) bool {
		member, err := tls.LoadX509KeyPair(dir.CertFile(), dir.KeyFile())
		require.NoError(t, err)
		return member.Leaf.VerifyHostname(host) == nil
	}
	start(t, "certs", string(dir), "--hosts", "db1,192.0.2.1").exits(0)
	start(t, "certs", string(dir), "--renew").exits(0)
	require.True(t, hasHost("db1") && hasHost("192.0.2.1"))
	start(t, "certs", string(dir), "--renew", "--hosts", "db2").exits(0)
	require.True(t, hasHost("db2") && !hasHost("db1"))
}

func TestMemberOfAnotherVersionIsNamedInTheLog(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.Kill("node-3")
	certs := pki.Dir(filepath.Join(c.Local.Dir(), "certs"))
	member, err := tls.LoadX509KeyPair(certs.CertFile(), certs.KeyFile())
	require.NoError(t, err)
	old, err := tls.Listen("tcp", c.Node(3).Advertise, &tls.Config{Certificates: []tls.Certificate{member}})
	require.NoError(t, err)
	defer old.Close()
	go func() {
		for conn, err := old.Accept(); err == nil; conn, err = old.Accept() {
			_ = conn.(*tls.Conn).HandshakeContext(t.Context())
			_ = conn.Close()
		}
	}()
	c.Kill("node-1")
	c.Launch("node-1")
	require.Eventually(t, func() bool {
		return strings.Contains(c.Log("node-1"), `runs another version","member":"node-1","address":"`+c.Node(3).Advertise)
	}, time.Minute, 50*time.Millisecond)
}
