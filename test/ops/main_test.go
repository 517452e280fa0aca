// Package ops tests Bulkhead as an operator meets it: through the binary, the HTTP ports and a browser.
package ops

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/console"
	"bulkhead/internal/app/local"
	"bulkhead/test/testcluster"
)

var shared = testcluster.Shared{Options: testcluster.Options{Metas: 3, Hooks: true}}

func TestMain(m *testing.M) { shared.Main(m) }

// holdClaimed holds a job that has its table, and has not yet published.
const holdClaimed = "before-publish"

// command is one run of the binary.
type command struct {
	*exec.Cmd
	t              *testing.T
	exited         <-chan struct{}
	stdout, stderr output
}

// output can be read while the command writes to it.
type output struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

// start runs bulkhead in an empty folder, with none of the developer's settings.
func start(t *testing.T, args ...string) *command {
	t.Helper()
	c := &command{Cmd: exec.Command(testcluster.Binary(t), args...), t: t}
	c.Dir, c.Env, c.Stdout, c.Stderr = t.TempDir(), []string{"TMPDIR=" + os.TempDir()}, &c.stdout, &c.stderr
	var err error
	c.exited, err = local.Launch{Tethered: true}.Start(c.Cmd)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = c.Process.Kill() // it has usually ended
		<-c.exited
	})
	return c
}

// exits waits for the command, and requires its exit code.
func (c *command) exits(code int) *command {
	c.t.Helper()
	<-c.exited
	require.Equal(c.t, code, c.ProcessState.ExitCode(), "%s\n%s%s", strings.Join(c.Args[1:], " "), &c.stdout, &c.stderr)
	return c
}

func decode[T any](c *command) (value T) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.stdout.String()), &value), c.stdout.String())
	return value
}

// session is a database with one table, t, and the flags that reach it.
type session struct {
	*testcluster.Cluster
	t        *testing.T
	database string
}

func newSession(t *testing.T, c *testcluster.Cluster) session {
	s := session{c, t, c.NewDatabase()}
	s.run("sql", "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20) NOT NULL)").exits(0)
	return s
}

func (s session) run(args ...string) *command {
	s.t.Helper()
	return start(s.t, append(args, "--dir", s.Local.Dir(), "--database", s.database)...)
}

// file writes rows with ids from first to last.
func (s session) file(first, last int) string {
	text := []byte("id,name\n")
	for id := first; id <= last; id++ {
		text = fmt.Appendf(text, "%d,name %d\n", id, id)
	}
	return s.WriteFile(fmt.Sprintf("%s/%d-%d.csv", s.database, first, last), text)
}

func (s session) count() int {
	s.t.Helper()
	return decode[[]struct{ N int }](s.run("sql", "--json", "SELECT COUNT(*) AS n FROM t").exits(0))[0].N
}

func get(t *testing.T, m *local.Member, path, password string) (status int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, console.URL(m.HTTPAddr)+path, nil)
	require.NoError(t, err)
	if password != "" {
		request.SetBasicAuth(console.User, password)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}
