package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"

	"bulkhead/internal/app/budget"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/volatile"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/upload"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/sql/account"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/gateway"
	"bulkhead/internal/sql/statement"
	"bulkhead/internal/storage/health"
	"bulkhead/internal/storage/scrub"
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
	Zone      string
	Machine   string
	Memory    int64
	// FileRoot is what file:// may read, except for Forbidden and the node's own folders.
	FileRoot     string
	Forbidden    []string
	ForbidHidden bool
}

// node is a running node's parts. Each of its steps starts some, calls the next, and then closes its own.
type node struct {
	Config
	process
	memory       budget.Budget
	host         string
	rootPassword string

	memberPort net.Listener
	server     *wire.Server
	client     *wire.Client
	id         placement.NodeID
	catalog    *catalog.Catalog
	store      *store.Store
	scrubber   *scrub.Scrubber
	health     *health.Reporter
	bulk       *bulk.Service
	uploads    *upload.Store
}

// RunNode runs a node until ctx ends.
func RunNode(ctx context.Context, c Config) (err error) {
	n := &node{Config: c}
	if n.memory, err = budget.Divide(c.Memory); err != nil {
		return err
	}
	if !c.Host.Shared {
		defer n.memory.Apply()()
	}
	if n.host, _, err = net.SplitHostPort(c.Advertise); err != nil {
		return err
	}
	if n.rootPassword, err = c.Certs.RootPassword(); err != nil {
		return err
	}
	return c.run(ctx, "node", func(ctx context.Context, p process) error {
		if err := headroom.ForMember().Await(ctx, c.Dir); err != nil {
			return err
		}
		n.process = p
		return n.join(ctx)
	})
}

func (n *node) join(ctx context.Context) (err error) {
	if n.memberPort, err = n.Host.listen(n.Listen); err != nil {
		return err
	}
	defer n.memberPort.Close()
	n.server, n.client = wire.NewServer(n.tls), n.Host.newClient(n.tls)
	defer n.client.Close()

	joined := n.explainStart(ctx, n.client, n.Metas)
	defer joined()
	if n.catalog, err = catalog.Connect(ctx, catalog.Config{Metas: n.Metas, Client: n.client, Dir: n.Dir, Marks: n.Host.Marks, Name: n.Name}); err != nil {
		return err
	}
	defer logClose("catalog", n.catalog.Close)
	n.id, err = n.catalog.Join(ctx, placement.Node{
		Name: n.Name, Addr: n.Advertise, SQLAddr: Reachable(n.SQL, n.host), Zone: n.Zone, Machine: n.Machine,
		BootID: volatile.BootID(), Affinity: affinity(), Cores: runtime.GOMAXPROCS(0), Memory: n.Memory, Processors: processors(),
	})
	if err != nil {
		return err
	}
	joined()
	n.client.Pair(n.server, n.Advertise, n.memory.Connections)
	n.catalog.Introduce(n.server)
	n.serve(ctx, func() error { return n.catalog.AwaitReplacement(ctx) })
	n.serve(ctx, func() error { return n.catalog.FollowVersion(ctx, n.raise) })
	if err := n.awaitShards(ctx, n.catalog); err != nil {
		return err
	}
	return n.openStore(ctx)
}

func (n *node) storeDir() string { return filepath.Join(n.Dir, "store") }

func (n *node) openStore(ctx context.Context) (err error) {
	config := store.Config{
		Node: n.id, Dir: n.storeDir(), DataDir: n.Dir, Disk: n.Host.Disk, Marks: n.Host.Marks, Memory: n.memory.Store, Restart: n.Host.restart,
		Catalog: n.catalog, Server: n.server, Client: n.client,
	}
	config.PeersIndependent = scrub.Config{Node: n.id, Catalog: n.catalog, Client: n.client}.PeersIndependent
	if config.Cutoffs, err = n.catalog.Cutoffs(ctx); err != nil {
		return err
	}
	if config.Reached, err = n.catalog.Reached(ctx); err != nil {
		return err
	}
	if n.store, err = store.Open(config); errors.Is(err, store.ErrDamaged) {
		return n.repairUnopened(ctx, config, err)
	} else if err != nil {
		return err
	}
	defer logClose("store", n.store.Close)
	n.scrubber = scrub.New(scrub.Config{Node: n.id, Catalog: n.catalog, Store: n.store, Server: n.server, Client: n.client})
	n.uploads, err = upload.New(upload.Config{
		Node: n.id, Dir: filepath.Join(n.Dir, "uploads"), Catalog: n.catalog, Server: n.server, Client: n.client,
	})
	if err != nil {
		return err
	}
	n.health = health.New(health.Config{
		Node: n.id, Dir: n.Dir, Version: n.Version, SetAside: n.store.AsideFolders, HoldsFiles: n.uploads.HoldsAny,
		Catalog: n.catalog, Host: n.store.Host(), Damage: n.store.Damage, Scrub: n.scrubber.Progress, Server: n.server, Client: n.client,
	})
	sources := source.New(source.Config{
		FileRoot: n.FileRoot, Forbidden: append(n.Forbidden, n.Dir, string(n.Certs)), ForbidHidden: n.ForbidHidden,
		Memory: n.memory.Bulk, IsData: format.HasEnding, OpenHeld: n.uploads.Open, Network: n.Host.Network,
		HasOpaqueETags: func(bucket string) bool { return n.catalog.Settings().HasOpaqueETags(bucket) },
	})
	n.bulk, err = bulk.New(job.Config{
		Node: n.id, Dir: filepath.Join(n.Dir, "bulk"), Memory: n.memory.Bulk,
		Catalog: n.catalog, Store: n.store, Sources: sources, Server: n.server, Client: n.client,
	})
	if err != nil {
		return err
	}
	n.bulk.Recheck, n.bulk.Snapshots.MergeAccounts = statement.Recheck, account.Merge
	n.bulk.Tasks.Recheck = statement.Recheck
	return n.serveSQL(ctx)
}

func (n *node) serveSQL(ctx context.Context) error {
	sql, err := gateway.New(ctx, gateway.Config{
		Node: n.id, Catalog: n.catalog, Store: n.store, Bulk: n.bulk,
		Txns:   txn.NewClient(n.catalog, n.client).WithLocal(n.store),
		Server: n.server, Client: n.client, TLS: pki.Public(n.tls), MaxStatement: n.memory.Statement, MaxRestored: n.memory.Restored, Memory: n.memory.SQL,
		Observe: observeStatements(n.console.Registry),
		Admin: admin.Config{
			RootPassword: n.rootPassword, Survey: n.health.Survey, Losses: n.health.Losses, Scrubber: n.scrubber,
			Uploads: n.uploads,
		},
	})
	if err != nil {
		return err
	}
	defer sql.Close()
	observeQueues(n.console.Registry, sql.Queues())
	sqlPort, err := n.Host.listen(n.SQL)
	if err != nil {
		return err
	}

	if !n.Host.Shared {
		layout, _ := n.catalog.Map()
		addThreads(layout.OwnCores(n.id)) // last, since the parts size themselves by the cores
	}

	defer n.server.Close()
	n.serve(ctx, func() error { return n.server.Serve(n.memberPort) })
	n.serve(ctx, func() error { return sql.Serve(sqlPort) })
	n.serve(ctx, func() error { return n.repair(ctx, sql) })
	n.serve(ctx, func() error { return n.scrubber.Run(ctx, n.bulk.Checks.CheckReplicas) })
	n.serve(ctx, func() error { return n.scrubber.WatchDisputes(ctx, n.bulk.Checks.CheckReplicas) })
	n.serve(ctx, func() error { return n.uploads.Run(ctx) })
	tasksStopped := make(chan struct{})
	defer func() { <-tasksStopped }() // their owner lets go of them while the catalog is open
	n.serve(ctx, func() error {
		defer close(tasksStopped)
		return n.bulk.Tasks.Run(ctx)
	})
	n.console.Registry.MustRegister(&collector{n.catalog, n.store, n.health})
	n.console.ShowCluster(n.health.Survey, n.catalog.Jobs, n.bulk.Tasks.All)
	n.console.Started(n.health.Ready)
	slog.Info("serving", "id", n.id, "sql", n.SQL, "zone", n.Zone, "machine", n.Machine, "memory", n.Memory)
	n.bulk.Run(ctx)
	return ctx.Err()
}

// Reachable is a listening address as others must name it: at host, unless it is bound to one address.
func Reachable(listen, host string) string {
	if bound, port, err := net.SplitHostPort(listen); err == nil && (bound == "" || net.ParseIP(bound).IsUnspecified()) {
		return net.JoinHostPort(host, port)
	}
	return listen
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
