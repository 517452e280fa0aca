package placement

import (
	"fmt"
	"slices"
	"strings"

	"bulkhead/internal/base/compat"
)

// Upgrade is how far the members have come towards a later release.
type Upgrade struct {
	// Active is the cluster version, and Newest the latest that any member knows. They differ during an upgrade.
	Active compat.Version `json:"active_version"`
	Newest compat.Version `json:"newest_version"`
	// Metas and Nodes name those that must run the new release before the upgrade can be finished.
	Metas []string `json:"metas_to_upgrade,omitempty"`
	Nodes []string `json:"nodes_to_upgrade,omitempty"`
	// Converting is set from when a finish has raised the version until it has converted all tables. A Map does not know that.
	Converting bool `json:"converting_tables,omitempty"`
}

// Upgrade takes the newest version of each meta, or 0 for one that does not answer. A node that is down counts
// as it last ran, unless it holds nothing: if that one returns too old, it is turned away.
func (m *Map) Upgrade(metas map[string]compat.Version) Upgrade {
	holds := map[NodeID]bool{}
	for _, shard := range m.Shards {
		for _, id := range slices.Concat(shard.Replicas, shard.Target) {
			holds[id] = true
		}
	}
	nodes := map[string]compat.Version{}
	for id, node := range m.Nodes {
		if node.Live || holds[id] && !node.GivenUp {
			nodes[node.Name] = node.Newest.Opened()
		}
	}
	u := Upgrade{Active: m.Version, Newest: m.Version}
	for _, members := range []map[string]compat.Version{metas, nodes} {
		for _, newest := range members {
			u.Newest = max(u.Newest, newest)
		}
	}
	if u.Newest > u.Active {
		u.Metas, u.Nodes = behind(metas, u.Newest), behind(nodes, u.Newest)
	}
	return u
}

func behind(members map[string]compat.Version, wanted compat.Version) (names []string) {
	for name, newest := range members {
		if newest < wanted {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Waiting names the first few members that are still to be upgraded, or is empty.
func (u Upgrade) Waiting() string {
	const named = 5
	var names []string
	for _, name := range u.Metas {
		names = append(names, "meta '"+name+"'")
	}
	for _, name := range u.Nodes {
		names = append(names, "node '"+name+"'")
	}
	if len(names) > named {
		names = append(names[:named], fmt.Sprint(len(names)-named, " more"))
	}
	return strings.Join(names, ", ")
}
