// Package local runs a whole cluster on one machine, one process per member.
// It is `bulkhead up` and `down`, and what tests and benchmarks start.
package local

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/durable"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pki"
)

const (
	stateFile   = "cluster.json"
	stateFormat = 1

	// MaxNodes is the largest cluster that `up` starts.
	MaxNodes = 1000
	// FreePorts as Config.Port lets the cluster pick its SQL ports.
	FreePorts = -1

	// RoleMeta and RoleNode are the values of Member.Role.
	RoleMeta = "meta"
	RoleNode = "node"
)

// Config describes a cluster. A zero field means what the folder's cluster
// already has, or the default if the folder is new.
type Config struct {
	Dir      string
	Nodes    int
	Metas    int
	Shards   int
	Zones    int
	Port     int    // the first node's SQL port, or FreePorts
	FileRoot string // default: the current folder
	Memory   int64  // per node

	Binary   string   // default: this program
	Env      []string // added to the members' environment, and not stored
	Tethered bool     // members die with this process
	// Arrange may change a new member before it first starts, for instance to
	// put a proxy at its advertised address or to run it in a network namespace.
	Arrange func(*Member)
}

// Cluster is the content of cluster.json.
type Cluster struct {
	Format          int    `json:"format"`
	User            string `json:"user"`
	Password        string `json:"password"`
	MonitorPassword string `json:"monitor_password"`
	Port            int    `json:"port"`
	Shards          int    `json:"shards,omitempty"`
	Zones           int    `json:"zones,omitempty"`
	FirstNodes      int    `json:"first_nodes"`
	Founded         bool   `json:"founded"` // SQL has answered once
	FileRoot        string `json:"file_root"`
	// DefaultRoot is set if nobody chose the FileRoot. It may well be a home folder, so its hidden names are not read.
	DefaultRoot bool      `json:"default_root,omitempty"`
	Memory      int64     `json:"memory,omitempty"`
	Members     []*Member `json:"processes"`
	// Peers is set once metas have been added or removed. Those that are no Members are started by hand.
	Peers map[string]string `json:"peers,omitempty"`

	config Config
}

// Member is one process.
type Member struct {
	Name     string `json:"name"`
	Role     string `json:"role"`
	PID      int    `json:"pid"` // of its latest start
	DataDir  string `json:"data_dir"`
	SQLAddr  string `json:"sql_addr,omitempty"`
	HTTPAddr string `json:"http_addr"`
	// Listen is for other members. A meta also takes the next port.
	Listen    string   `json:"listen"`
	Advertise string   `json:"advertise"`
	Zone      string   `json:"zone,omitempty"`
	Machine   string   `json:"machine,omitempty"`
	Prefix    []string `json:"prefix,omitempty"` // a command that must exec the rest
	Env       []string `json:"env,omitempty"`
	Retired   bool     `json:"retired,omitempty"` // it is never started again

	// Binary, if set, takes the place of the cluster's.
	Binary string `json:"-"`

	exited <-chan struct{} // nil unless this process started it
}

// Load reads the cluster in dir.
func Load(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, stateFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fault.New(fault.NotFound, "no cluster in %s: `bulkhead up` makes one", dir)
	}
	if err != nil {
		return nil, err
	}
	c := &Cluster{config: Config{Dir: dir}}
	if err := json.Unmarshal(text, c); err != nil {
		return nil, fault.New(fault.Corrupt, "%s: %w", path, err)
	}
	if c.Format != stateFormat {
		return nil, fault.New(fault.Unsupported, "%s has format %d, and this binary knows only format %d", path, c.Format, stateFormat)
	}
	for _, m := range c.Members {
		m.DataDir = filepath.Join(dir, m.Name) // the folder may have moved
	}
	return c, nil
}

func (c *Cluster) save() error {
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return durable.Replace(filepath.Join(c.Dir(), stateFile), append(text, '\n'), 0o600)
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// Dir is the cluster's folder.
func (c *Cluster) Dir() string { return c.config.Dir }

// Certs is the folder of the cluster's credentials.
func (c *Cluster) Certs() pki.Dir { return pki.Dir(filepath.Join(c.Dir(), "certs")) }

// LogFile is where a member's log goes. It lies outside the member's data folder.
func (c *Cluster) LogFile(m *Member) string { return filepath.Join(c.Dir(), "logs", m.Name+".log") }

// Nodes lists the nodes in order.
func (c *Cluster) Nodes() []*Member { return c.withRole(RoleNode) }

// Metas lists the metas in order.
func (c *Cluster) Metas() []*Member { return c.withRole(RoleMeta) }

// MetaAddrs lists the metas' advertised addresses.
func (c *Cluster) MetaAddrs() (addrs []string) {
	peers := c.peers()
	for _, name := range slices.Sorted(maps.Keys(peers)) {
		addrs = append(addrs, peers[name])
	}
	return addrs
}

func (c *Cluster) peers() map[string]string {
	if c.Peers != nil {
		return c.Peers
	}
	peers := map[string]string{}
	for _, meta := range c.Metas() {
		peers[meta.Name] = meta.Advertise
	}
	return peers
}

func (c *Cluster) withRole(role string) (members []*Member) {
	for _, m := range c.Members {
		if m.Role == role {
			members = append(members, m)
		}
	}
	return members
}

// Target says how to reach SQL as root on the given nodes.
func (c *Cluster) Target(nodes ...*Member) sqlclient.Target {
	target := sqlclient.Target{User: c.User, Password: c.Password, CAFile: c.Certs().CAFile()}
	for _, m := range nodes {
		target.Addrs = append(target.Addrs, m.SQLAddr)
	}
	return target
}
