package ops

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/wire"
)

// listening asks the kernel which ports a member has, so that none is forgotten.
func listening(t *testing.T, m *local.Member) (addrs []string) {
	const listenState = 10
	process, err := procfs.NewProc(m.PID)
	require.NoError(t, err)
	targets, err := process.FileDescriptorTargets()
	require.NoError(t, err)
	owned := strings.Join(targets, " ")
	system, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	sockets, err := system.NetTCP() //nolint:staticcheck // netlink is faster, which a few sockets don't need
	require.NoError(t, err)
	sockets6, err := system.NetTCP6() //nolint:staticcheck // as above
	require.True(t, err == nil || os.IsNotExist(err), err)
	for _, socket := range append(sockets, sockets6...) {
		if socket.St == listenState && strings.Contains(owned, "socket:["+strconv.FormatUint(socket.Inode, 10)+"]") {
			require.True(t, socket.LocalAddr.IsLoopback(), "a local cluster stays on loopback")
			addrs = append(addrs, net.JoinHostPort(socket.LocalAddr.String(), strconv.FormatUint(socket.LocalPort, 10)))
		}
	}
	return addrs
}

// answer sends an HTTP request, over TLS unless config is nil, and returns what comes back.
func answer(t *testing.T, addr string, config *tls.Config) string {
	conn, err := net.Dial("tcp", addr)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(10*time.Second)))
	if config != nil {
		config = config.Clone()
		config.NextProtos = []string{wire.Protocol(compat.Newest), "http/1.1"} // or a port would hang up for the protocol alone
		conn = tls.Client(conn, config)
	}
	if _, err := io.WriteString(conn, "GET /version HTTP/1.0\r\n\r\n"); err != nil {
		return ""
	}
	reply, _ := io.ReadAll(conn) // a refusal arrives as an error
	return string(reply)
}

func TestNoPortAnswersWithoutCredentials(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("finds the members' ports in /proc")
	}
	c := shared.Get(t)
	anonymous, err := pki.Client(c.Local.Certs().CAFile())
	require.NoError(t, err)
	other := pki.Dir(t.TempDir())
	require.NoError(t, other.Create(nil))
	stranger, err := other.Member()
	require.NoError(t, err)
	// A client shows no certificate that the server's list of authorities leaves out, unless made to.
	stranger.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &stranger.Certificates[0], nil }
	stranger.RootCAs = anonymous.RootCAs
	member, err := c.Local.Certs().Member()
	require.NoError(t, err)

	for _, m := range c.Local.Members {
		addrs := listening(t, m)
		require.Subset(t, addrs, []string{m.Listen, m.HTTPAddr})
		for _, addr := range addrs {
			switch addr {
			case m.HTTPAddr:
				for _, path := range []string{"/", "/page.js", "/status.json", "/metrics", "/metrics/cluster", "/healthz", "/readyz", "/usage", "/debug/pprof/heap"} {
					for _, password := range []string{"", "wrong"} {
						status, _ := get(t, m, path, password)
						require.Equal(t, http.StatusUnauthorized, status, "%s %s", m.Name, path)
					}
				}
			case m.SQLAddr:
				for _, login := range [][2]string{{"root", ""}, {"root", "wrong"}, {"", ""}, {"monitor", c.Local.MonitorPassword}} {
					target := c.Local.Target(m)
					target.User, target.Password = login[0], login[1]
					db, err := target.Open()
					require.NoError(t, err)
					require.ErrorContains(t, db.Ping(), "1045", "%s as %q", m.Name, login[0])
					require.NoError(t, db.Close())
				}
			default:
				require.NotEmpty(t, answer(t, addr, member), "%s at %s: the probe can see an answer", m.Name, addr)
				require.Empty(t, answer(t, addr, anonymous), "%s at %s, with no certificate", m.Name, addr)
				require.Empty(t, answer(t, addr, stranger), "%s at %s, with another cluster's", m.Name, addr)
				require.Regexp(t, `^$|^HTTP/1.0 400 `, answer(t, addr, nil), "%s at %s, without TLS", m.Name, addr)
			}
		}
	}
}

func TestMetricsHealthAndLogs(t *testing.T) {
	s := newSession(t, shared.Get(t))
	s.run("status", "--wait", "1m").exits(0)
	s.run("import", "t", s.URL("missing.csv")).exits(75)
	hold := s.Hook(holdClaimed)
	running := s.run("import", "t", s.file(1, 10))
	_, metrics := get(t, s.Member(hold.Reached()), "/metrics", s.Local.MonitorPassword)
	_, cluster := get(t, s.Node(3), "/metrics/cluster", s.Local.MonitorPassword)
	for _, want := range []string{
		`(?m)^bulkhead_statement_seconds_count{outcome="ok"} [1-9]`, `(?m)^bulkhead_replicas 12$`, `(?m)^bulkhead_nodes_down 0$`,
		`(?m)^bulkhead_cluster_shards{state="whole"} 12$`, `(?m)^bulkhead_cluster_members{role="meta",state="up"} 3$`,
		`(?m)^bulkhead_job_age_seconds{.*table="` + s.database + `.t"}`,
		`(?m)^bulkhead_job_last_ended_timestamp_seconds{kind="import",state="failed",table="` + s.database + `.t"} [1-9]`,
	} {
		require.Regexp(t, want, metrics+cluster)
	}
	hold.Release()
	running.exits(0)

	for _, m := range s.Local.Members {
		for _, path := range []string{"/healthz", "/readyz", "/metrics", "/debug/pprof/heap"} {
			status, body := get(t, m, path, s.Local.MonitorPassword)
			require.Equal(t, http.StatusOK, status, "%s %s: %s", m.Name, path, body)
		}
		_, own := get(t, m, "/metrics", s.Local.MonitorPassword)
		require.Contains(t, own, `bulkhead_build_info{version="(devel)"} 1`)
		require.Regexp(t, `(?m)^bulkhead_disk_free_bytes [1-9]`, own)
		log := s.Log(m.Name)
		require.NotContains(t, log, s.Local.Password)
		require.NotContains(t, log, s.Local.MonitorPassword)
		for line := range strings.Lines(log) {
			var record struct{ Level, Msg, Member string }
			require.NoError(t, json.Unmarshal([]byte(line), &record), line)
			require.Equal(t, m.Name, record.Member, line)
		}
	}
}

func TestAnotherClustersAuthorityIsAFinalFailure(t *testing.T) {
	c := shared.Get(t)
	other := pki.Dir(t.TempDir())
	require.NoError(t, other.Create(nil))
	// Spelt this way, the name doesn't count as loopback, so the client uses TLS.
	addr := strings.Replace(c.Node(1).SQLAddr, "127.0.0.1", "LOCALHOST", 1)
	require.Contains(t, start(t, "status", "--wait", "1m", "--addr", addr, "--ca", other.CAFile()).exits(1).stderr.String(), "unknown authority")
}
