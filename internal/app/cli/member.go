package cli

import (
	"cmp"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/budget"
	"bulkhead/internal/app/node"
	"bulkhead/internal/cluster/catalog/topology"
)

// memberCommand gives cmd the flags of both roles. It sets up logging, and then calls run.
func memberCommand(cmd *cobra.Command, m *node.Member, listen, http string, run func(*cobra.Command) error) *cobra.Command {
	host, _ := os.Hostname() // without one, the flags have to be given
	var level slog.Level
	flags := cmd.Flags()
	flags.StringVar(&m.Name, "name", host, "this member's name, which it keeps for good")
	flags.StringVar(&m.Dir, "dir", "", "its data folder")
	flags.StringVar((*string)(&m.Certs), "certs", "", "the folder that bulkhead certs wrote")
	flags.StringVar(&m.Listen, "listen", listen, "where it listens for other members")
	flags.StringVar(&m.HTTP, "http", http, "where it serves metrics, health and profiles")
	flags.TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")
	require(cmd, "dir", "certs")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		debug.SetTraceback("crash") // or a panic exits with 2, like a wrong flag, which no unit restarts
		m.Version = cmd.Root().Version
		if m.Dir, err = filepath.Abs(m.Dir); err != nil {
			return err
		}
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("member", m.Name))
		return run(cmd)
	}
	return cmd
}

func metaCommand() *cobra.Command {
	var config node.MetaConfig
	cmd := &cobra.Command{
		Use:     "meta",
		Short:   "Run one member of the catalog in the foreground",
		Long:    "Runs one member of the catalog. It takes two ports: that of --listen, and the next.",
		Example: "  bulkhead meta --name a --dir /var/lib/bulkhead-meta --certs /etc/bulkhead/certs --peers a=a:4100,b=b:4100,c=c:4100 --nodes 3",
	}
	flags := cmd.Flags()
	flags.StringToStringVar(&config.Peers, "peers", nil, "every meta's name=address as others reach it, this one's too")
	flags.IntVar(&config.Nodes, "nodes", 3, "a new cluster places its shards once this many nodes have joined")
	flags.IntVar(&config.Shards, "shards", 0, "a new cluster's number of shards (default 2 to 8 per node, by its cores; at least 48)")
	flags.BoolVar(&config.Existing, "existing", false, "the cluster was made before: if every meta's disk is empty, fail rather than make a new one")
	require(cmd, "peers")
	return memberCommand(cmd, &config.Member, ":4100", ":4102", func(cmd *cobra.Command) error {
		_, listed := config.Peers[config.Name]
		switch n := len(config.Peers); {
		case !listed:
			return usagef("--peers does not list this meta, %q", config.Name)
		case n == 2 && !config.Existing || n > topology.MostMetas: // even numbers occur while metas are added or removed
			return usagef("a cluster has 1, 3 or 5 metas, and --peers lists %d; a second that joins a lone one needs --existing", n)
		case config.Nodes < 1 || config.Shards < 0:
			return usagef("--nodes and --shards must be at least 1")
		}
		return node.RunMeta(cmd.Context(), config)
	})
}

func nodeCommand() *cobra.Command {
	var config node.Config
	cmd := &cobra.Command{
		Use:     "node",
		Short:   "Run one storage and SQL node in the foreground",
		Example: "  bulkhead node --dir /var/lib/bulkhead-node --certs /etc/bulkhead/certs --metas a:4100,b:4100,c:4100",
	}
	host, _ := os.Hostname()
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Metas, "metas", nil, "the metas' addresses")
	flags.StringVar(&config.Advertise, "advertise", "", "the address at which other members reach it (default: --listen, at this host's name)")
	flags.StringVar(&config.SQL, "sql", ":4000", "where it serves the MySQL protocol")
	flags.StringVar(&config.Zone, "zone", "", "its availability zone: a shard's replicas spread over zones first")
	flags.StringVar(&config.Machine, "machine", host, "its machine or rack: within zones, a shard's replicas spread over these")
	flags.Var((*size)(&config.Memory), "memory", "the most memory that it uses, besides an eighth more in socket buffers (default 60% of the machine's)")
	flags.StringVar(&config.FileRoot, "file-root", "", "the folder that file:// may read, the same on every node (default none)")
	flags.StringArrayVar(&config.Forbidden, "forbid", nil, "a folder that file:// never reads, besides --dir and --certs; may be repeated")
	flags.BoolVar(&config.ForbidHidden, "forbid-hidden", false, "keep file:// from every name below --file-root that begins with a dot")
	require(cmd, "metas")
	return memberCommand(cmd, &config.Member, ":4200", ":4201", func(cmd *cobra.Command) error {
		config.Advertise = cmp.Or(config.Advertise, node.Reachable(config.Listen, host))
		config.Memory = cmp.Or(config.Memory, budget.Default(1))
		return node.RunNode(cmd.Context(), config)
	})
}
