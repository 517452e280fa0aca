package node

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/meta"
)

// MetaConfig describes a meta.
type MetaConfig struct {
	Member
	// Peers has every meta's advertised address by name, this one's too.
	Peers map[string]string
	// Nodes and Shards matter only until the shards are first placed.
	Nodes, Shards int
	// Existing says that the cluster was made before, so that empty disks are a loss and not a start.
	Existing bool
}

// RunMeta runs a meta until ctx ends.
func RunMeta(ctx context.Context, c MetaConfig) error {
	return c.run(ctx, "meta", func(ctx context.Context, p process) error {
		client := c.Host.newClient(p.tls)
		defer client.Close()
		p.console.Started(func(ctx context.Context) error {
			if status := metarpc.Ask(ctx, client, []string{c.Listen})[0]; !status.Quorate {
				metas := metarpc.Ask(ctx, client, slices.Sorted(maps.Values(c.Peers)))
				return errors.New("not part of a majority of metas\n" + strings.Join(metarpc.Explain(metas), "\n"))
			}
			return nil
		})
		return meta.Run(ctx, meta.Config{
			Name: c.Name, Home: c.Dir, Dir: filepath.Join(c.Dir, "catalog"), Certs: c.Certs, Version: c.Version,
			Listen: c.Listen, Peers: c.Peers,
			Shards: c.Shards, ExpectNodes: c.Nodes, MustExist: c.Existing,
			Raised: p.raise, Network: c.Host.Network, Marks: c.Host.Marks,
		})
	})
}
