package local

import (
	"cmp"
	"fmt"
	"path/filepath"

	"bulkhead/internal/base/fault"
)

// plan brings the folder's cluster, or a new one, in line with config.
func plan(config Config) (*Cluster, error) {
	c, err := Load(config.Dir)
	if fault.Is(err, fault.NotFound) {
		c, err = create(&config)
	}
	if err != nil {
		return nil, err
	}
	c.config = config
	nodes, metas := len(c.Nodes()), len(c.Metas())
	switch {
	case metas > 0 && cmp.Or(config.Metas, metas) != metas:
		return nil, fault.New(fault.BadInput, "`up` cannot change its %d metas: use add-meta and remove-meta", metas)
	case cmp.Or(config.Nodes, nodes) < nodes:
		return nil, fault.New(fault.BadInput, "this cluster has %d nodes, and `up` only adds nodes", nodes)
	case cmp.Or(config.Shards, c.Shards) != c.Shards:
		return nil, fault.New(fault.BadInput, "--shards is only for a new cluster: raise their number with SET GLOBAL shards")
	case cmp.Or(config.Zones, c.Zones) != c.Zones:
		return nil, fault.New(fault.BadInput, "the number of zones is fixed when `up` makes a cluster")
	case config.Port > 0 && config.Port != c.Port && (nodes == 0 || c.Nodes()[0].SQLAddr != loopback(config.Port)):
		return nil, fault.New(fault.BadInput, "this cluster keeps the SQL ports that it was made with")
	}
	c.DefaultRoot = config.FileRoot == "" && (c.FileRoot == "" || c.DefaultRoot)
	c.FileRoot = cmp.Or(config.FileRoot, c.FileRoot)
	c.Memory = cmp.Or(config.Memory, c.Memory)
	if c.FileRoot, err = filepath.Abs(c.FileRoot); err != nil {
		return nil, err
	}
	return c, c.grow(max(config.Metas, metas), max(config.Nodes, nodes))
}

func create(config *Config) (*Cluster, error) {
	config.Nodes, config.Metas = cmp.Or(config.Nodes, 3), cmp.Or(config.Metas, 3)
	c := &Cluster{
		Format: stateFormat, User: "root", config: *config,
		Port: cmp.Or(config.Port, 4000), Shards: config.Shards, Zones: config.Zones, FirstNodes: config.Nodes,
	}
	err := c.Certs().Create(nil)
	if err != nil && !fault.Is(err, fault.Exists) {
		return nil, err
	}
	if c.Password, err = c.Certs().RootPassword(); err != nil {
		return nil, err
	}
	c.MonitorPassword, err = c.Certs().MonitorPassword()
	return c, err
}

func (config Config) validate() error {
	switch {
	case config.Nodes < 0 || config.Nodes > MaxNodes:
		return fault.New(fault.BadInput, "a cluster has 1 to %d nodes", MaxNodes)
	case config.Metas != 0 && config.Metas != 1 && config.Metas != 3 && config.Metas != 5:
		return fault.New(fault.BadInput, "a cluster has 1, 3 or 5 metas")
	case config.Shards < 0:
		return fault.New(fault.BadInput, "a cluster has at least one shard")
	case config.Port < FreePorts || config.Port+max(config.Nodes, 3) > 1<<16:
		return fault.New(fault.BadInput, "the SQL ports must lie between 1 and 65535")
	}
	return nil
}

// zoneOf deals the members of one role out to the zones, in turn.
func (c *Cluster) zoneOf(index int) string {
	if c.Zones < 1 {
		return ""
	}
	return fmt.Sprintf("zone-%d", index%c.Zones+1)
}

// grow adds members, with their ports, up to the given numbers.
func (c *Cluster) grow(metas, nodes int) error {
	var added []*Member
	for i := len(c.Metas()); i < metas; i++ {
		added = append(added, &Member{Name: fmt.Sprintf("meta-%d", i+1), Role: RoleMeta, Zone: c.zoneOf(i)})
	}
	for i := len(c.Nodes()); i < nodes; i++ {
		m := &Member{Name: fmt.Sprintf("node-%d", i+1), Role: RoleNode, Zone: c.zoneOf(i)}
		if c.Port != FreePorts {
			m.SQLAddr = loopback(c.Port + i)
			if !portsFree(c.Port+i, 1) {
				return fault.New(fault.Exists, "%s is in use: choose other SQL ports with --port (0 picks free ones)", m.SQLAddr)
			}
		}
		added = append(added, m)
	}
	firsts, err := reservePorts(c.Dir(), len(added), func(port int) bool {
		return c.Port != FreePorts && port >= c.Port && port < c.Port+MaxNodes
	})
	if err != nil {
		return err
	}
	for i, m := range added {
		m.DataDir = filepath.Join(c.Dir(), m.Name)
		m.Listen, m.HTTPAddr = loopback(firsts[i]), loopback(firsts[i]+portsPerMember-1)
		m.Advertise = m.Listen
		if m.Role == RoleNode {
			m.SQLAddr = cmp.Or(m.SQLAddr, loopback(firsts[i]+1))
		}
		if c.config.Arrange != nil {
			c.config.Arrange(m)
		}
	}
	c.Members = append(c.Members, added...)
	return nil
}
