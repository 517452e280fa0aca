package node

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"

	"bulkhead/internal/app/budget"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/gateway"
	"bulkhead/internal/storage/health"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/txn"
)

// Config describes a node.
type Config struct {
	Member
	// Advertise is how other members address Listen.
	Advertise string
	Metas     []string
	SQL       string
	Machine   string
	Memory    int64
	// FileRoot is what file:// may read, except for Forbidden and the node's own folders.
	FileRoot  string
	Forbidden []string
}

// RunNode runs a node until ctx ends.
func RunNode(ctx context.Context, c Config) error {
	memory, err := budget.Divide(c.Memory)
	if err != nil {
		return err
	}
	defer memory.Apply()()
	host, _, err := net.SplitHostPort(c.Advertise)
	if err != nil {
		return err
	}
	rootPassword, err := c.Certs.RootPassword()
	if err != nil {
		return err
	}
	return c.run(ctx, "node", func(ctx context.Context, p process) error {
		if err := headroom.ForMember().Await(ctx, c.Dir); err != nil {
			return err
		}
		memberPort, err := net.Listen("tcp", c.Listen)
		if err != nil {
			return err
		}
		defer memberPort.Close()
		server, client := wire.NewServer(p.tls), wire.NewClient(p.tls)
		defer client.Close()

		joined := p.explainStart(ctx, client, c.Metas)
		defer joined()
		cat, err := catalog.Connect(ctx, catalog.Config{Metas: c.Metas, Client: client, Dir: c.Dir})
		if err != nil {
			return err
		}
		defer logClose("catalog", cat.Close)
		id, err := cat.Join(ctx, placement.Node{
			Name: c.Name, Addr: c.Advertise, SQLAddr: Reachable(c.SQL, host), Machine: c.Machine,
			Cores: runtime.GOMAXPROCS(0), Memory: c.Memory,
		})
		if err != nil {
			return err
		}
		joined()
		if err := awaitShards(ctx, cat); err != nil {
			return err
		}

		shards, err := store.Open(store.Config{
			Node: id, Dir: filepath.Join(c.Dir, "store"), Memory: memory.Store,
			Catalog: cat, Server: server, Client: client,
		})
		if err != nil {
			return err
		}
		defer logClose("store", shards.Close)
		doctor := health.New(health.Config{
			Node: id, Dir: c.Dir, Version: c.Version,
			Catalog: cat, Host: shards.Host(), Server: server, Client: client,
		})

		sources := source.New(source.Config{
			FileRoot: c.FileRoot, Forbidden: append(c.Forbidden, c.Dir, string(c.Certs)), Memory: memory.Bulk,
		})
		loads, err := bulk.New(bulk.Config{
			Node: id, Dir: filepath.Join(c.Dir, "bulk"), Memory: memory.Bulk,
			Catalog: cat, Store: shards, Sources: sources, Server: server, Client: client,
		})
		if err != nil {
			return err
		}

		sql, err := gateway.New(ctx, gateway.Config{
			Node: id, Catalog: cat, Txns: txn.NewClient(cat, client), Store: shards, Bulk: loads,
			Server: server, Client: client, TLS: pki.Public(p.tls), MaxStatement: memory.Statement,
			Observe: observeStatements(p.console.Registry),
			Admin: admin.Config{
				RootPassword: rootPassword,
				Survey:       doctor.Survey,
			},
		})
		if err != nil {
			return err
		}
		defer sql.Close()
		sqlPort, err := net.Listen("tcp", c.SQL)
		if err != nil {
			return err
		}

		layout, _ := cat.Map()
		addThreads(layout.OwnCores()(layout.Nodes[id])) // last, since the parts size themselves by the cores

		defer server.Close()
		p.serve(ctx, func() error { return server.Serve(memberPort) })
		p.serve(ctx, func() error { return sql.Serve(sqlPort) })
		p.console.Registry.MustRegister(&collector{cat, shards, doctor})
		p.console.ShowCluster(doctor.Survey, cat.Jobs)
		p.console.Started(doctor.Ready)
		slog.Info("serving", "id", id, "sql", c.SQL, "machine", c.Machine, "memory", c.Memory)
		loads.Run(ctx)
		return ctx.Err()
	})
}

// Reachable is a listening address as others must name it: at host, unless it is bound to one address.
func Reachable(listen, host string) string {
	if bound, port, err := net.SplitHostPort(listen); err == nil && (bound == "" || net.ParseIP(bound).IsUnspecified()) {
		return net.JoinHostPort(host, port)
	}
	return listen
}

// awaitShards waits, in a new cluster, until meta has placed the shards.
func awaitShards(ctx context.Context, cat *catalog.Catalog) error {
	m, changed := cat.Map()
	if len(m.Shards) == 0 {
		slog.Info("waiting until as many nodes have joined as the metas' --nodes says", "joined", len(m.Nodes))
	}
	for ; len(m.Shards) == 0; m, changed = cat.Map() {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// serve runs a port. Its failure ends the process, unless that is ending anyway.
func (p process) serve(ctx context.Context, port func() error) {
	p.tasks.Go(func() error {
		if err := port(); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func logClose(part string, close func() error) {
	if err := close(); err != nil {
		slog.Error("could not close", "part", part, "error", err)
	}
}
