package virtual

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/wait"
)

// Config describes a cluster. Every field has a default.
type Config struct {
	Nodes, Shards int
	// Zones, if set, get the nodes in turn.
	Zones int
	// Memory is each node's. It sizes their parts, but the process has no limit.
	Memory int64
	// Seed fixes the delays of packets, and what a power loss takes. Go's scheduler still varies from run to run.
	Seed uint64
	// Limit is the virtual time after which the test counts as hung.
	Limit time.Duration
}

func (c *Config) complete() {
	c.Nodes, c.Shards, c.Memory, c.Limit = cmp.Or(c.Nodes, 3), cmp.Or(c.Shards, 6), cmp.Or(c.Memory, 1<<30), cmp.Or(c.Limit, 20*time.Minute)
}

// Cluster is nodes and one meta. It has no more, since etcd's peers open their own sockets.
type Cluster struct {
	Meta  *Member
	Nodes []*Member
	// Files is the folder that file:// and s3://files/ read and write, on every node.
	Files string

	t        *testing.T
	config   Config
	folder   string
	certs    pki.Dir
	password string
	fabric   *fabric
	clients  *endpoint
	objects  objectStore
	stilling wait.Mutex
}

func start(t *testing.T, folder string, config Config) *Cluster {
	c := &Cluster{
		Files: filepath.Join(folder, "files"), t: t, config: config, folder: folder,
		certs: pki.Dir(filepath.Join(folder, "certs")), fabric: newFabric(config.Seed),
	}
	require.NoError(t, os.Mkdir(c.Files, 0o700))
	require.NoError(t, c.certs.Create(nil))
	var err error
	c.password, err = c.certs.RootPassword()
	require.NoError(t, err)

	ip := netip.MustParseAddr("10.0.0.0")
	c.clients = &endpoint{fabric: c.fabric, ip: netip.MustParseAddr("10.1.0.1")}
	add := func(name string) *Member {
		ip = ip.Next()
		return &Member{Name: name, cluster: c, ip: ip, random: rand.New(rand.NewPCG(config.Seed, uint64(len(c.Nodes))))}
	}
	for i := range config.Nodes {
		c.Nodes = append(c.Nodes, add(fmt.Sprint("node-", i+1)))
		if config.Zones > 0 {
			c.Nodes[i].Zone = fmt.Sprint("zone-", i%config.Zones+1)
		}
	}
	c.Meta = add("meta-1")
	c.startObjectStore()
	c.Heal()
	c.AwaitServing()
	return c
}

// Members returns the nodes and the meta.
func (c *Cluster) Members() []*Member { return append([]*Member{c.Meta}, c.Nodes...) }

// AwaitServing waits until every node that is up answers a query.
func (c *Cluster) AwaitServing() {
	for _, m := range c.Nodes {
		db := m.DB("")
		for m.Up() {
			if _, err := db.Exec("SHOW DATABASES"); err == nil {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
		assert.NoError(c.t, db.Close())
	}
}

// awaitStill returns once every other goroutine waits. They go on only when the caller wakes one, or waits too.
func (c *Cluster) awaitStill() {
	c.stilling.Lock()
	defer c.stilling.Unlock()
	synctest.Wait()
}

// DB returns a pool of root's connections to a node, with a default database unless that is empty.
// To bound a statement, give it a context. It is never sent twice.
func (m *Member) DB(database string) *sql.DB { return m.DBAs("root", m.cluster.password, database) }

// DBAs is DB for any user.
func (m *Member) DBAs(user, password, database string) *sql.DB {
	return sql.OpenDB(m.connector(user, password, database))
}

func (m *Member) clientConfig(user, password, database string) *mysql.Config {
	config := mysql.NewConfig()
	config.User, config.Passwd, config.Addr, config.DBName = user, password, m.addr(sqlPort), database
	config.TLSConfig, config.Logger = "skip-verify", new(mysql.NopLogger)
	config.DialFunc = func(ctx context.Context, _, addr string) (net.Conn, error) {
		return m.cluster.clients.Dial(ctx, &net.Dialer{Timeout: 3 * time.Second}, addr)
	}
	return config
}

func (m *Member) connector(user, password, database string) driver.Connector {
	connector, err := mysql.NewConnector(m.clientConfig(user, password, database))
	assert.NoError(m.cluster.t, err)
	return connector
}

// WriteFile makes a file that file://name reads.
func (c *Cluster) WriteFile(name, content string) {
	path := filepath.Join(c.Files, name)
	assert.NoError(c.t, os.MkdirAll(filepath.Dir(path), 0o700))
	assert.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
}

// KeepIfFailed saves a file beside the members' log.
func (c *Cluster) KeepIfFailed(name string, content []byte) {
	assert.NoError(c.t, os.WriteFile(filepath.Join(c.folder, name), content, 0o600))
}

// Logged counts how often the members' log has a text.
func (c *Cluster) Logged(text string) int {
	log, err := os.ReadFile(filepath.Join(c.folder, logFile))
	assert.NoError(c.t, err)
	return strings.Count(string(log), text)
}
