package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bulkhead/internal/app/budget"
	"bulkhead/internal/app/console"
	"bulkhead/internal/app/local"
)

// shapeFlags are the flags of every command that starts a local cluster.
func shapeFlags(flags *pflag.FlagSet, config *local.Config) {
	flags.IntVar(&config.Nodes, "nodes", 0, "number of nodes (default 3)")
	flags.IntVar(&config.Metas, "meta", 0, "number of metas: 1, 3 or 5 (default 3)")
	flags.IntVar(&config.Zones, "zones", 0, "deal the members out to this many zones (default none)")
	flags.IntVar(&config.Shards, "shards", 0, "a new cluster's shards (default 2 to 8 per node, by its cores; at least 48)")
	flags.Var((*size)(&config.Memory), "memory", "memory of each node (default: the nodes share 60% of the machine's)")
}

func checkShape(flags *pflag.FlagSet, config local.Config) error {
	for name, value := range map[string]int{"nodes": config.Nodes, "meta": config.Metas, "shards": config.Shards, "zones": config.Zones} {
		if flags.Changed(name) && value < 1 {
			return usagef("--%s must be at least 1", name)
		}
	}
	if config.Memory != 0 {
		if _, err := budget.Divide(config.Memory); err != nil {
			return usageError{err}
		}
	}
	return nil
}

func upCommand() *cobra.Command {
	var config local.Config
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start a cluster on this machine, or its members that are not running",
		Long: "Starts a cluster on loopback, one process per member, and returns once SQL answers.\n" +
			"On a folder that has a cluster, it starts the members that are not running, and a higher --nodes adds nodes.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkShape(cmd.Flags(), config); err != nil {
				return err
			}
			if config.Port < 0 {
				return usagef("--port must not be negative")
			}
			if cmd.Flags().Changed("port") && config.Port == 0 {
				config.Port = local.FreePorts
			}
			c, err := local.Up(cmd.Context(), config)
			if err != nil {
				return err
			}
			first := c.Nodes()[0]
			fmt.Fprintf(cmd.OutOrStdout(), "%d nodes and %d metas are up.\n  SQL          %s, user %s\n  Status page  %s, user %s\n  Passwords    %s\n",
				len(c.Nodes()), len(c.Metas()), first.SQLAddr, c.User, console.URL(first.HTTPAddr), console.User, filepath.Join(config.Dir, "cluster.json"))
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "", "the cluster's folder")
	flags.IntVar(&config.Port, "port", 0, "the first node's SQL port; 0 picks free ports (default 4000)")
	flags.StringVar(&config.FileRoot, "file-root", "", "the folder that file:// may read (default: the current one, without names that begin with a dot)")
	shapeFlags(flags, &config)
	require(cmd, "dir")
	return cmd
}

func downCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "down --dir DIR",
		Short: "Stop a cluster that up started; its data stays",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return local.Down(cmd.Context(), dir) },
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the cluster's folder")
	require(cmd, "dir")
	return cmd
}

// withScratchCluster runs use on a cluster below work, which ends with the call.
func withScratchCluster(ctx context.Context, work string, config local.Config, use func(*local.Cluster) error) (err error) {
	config.Dir, config.Port, config.Tethered = filepath.Join(work, "cluster"), local.FreePorts, true
	c, err := local.Up(ctx, config)
	if c != nil {
		defer func() { err = errors.Join(err, c.Kill(c.Members...)) }()
	}
	if err != nil {
		return err
	}
	return use(c)
}

// withWorkFolder runs use in a new folder below parent. It removes the folder
// afterwards, except for the members' logs if use failed.
func withWorkFolder(ctx context.Context, parent string, use func(work string) error) error {
	work, err := os.MkdirTemp(parent, "bulkhead-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	if work, err = filepath.Abs(work); err != nil {
		return err
	}
	err = use(work)
	if err != nil && ctx.Err() == nil && os.Rename(filepath.Join(work, "cluster", "logs"), work+"-logs") == nil {
		return fmt.Errorf("%w\nThe members' logs are in %s-logs", err, work)
	}
	return err
}
