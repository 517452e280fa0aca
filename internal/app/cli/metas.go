package cli

import (
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/local"
	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// metasClient talks to the metas with the members' certificate, since SQL may be down when it is needed.
type metasClient struct {
	*cobra.Command
	wire  *wire.Client
	addrs []string
	// dir is the folder of a cluster that up started, or empty.
	dir string
}

func metasCommand(cmd *cobra.Command, run func(c metasClient, arg string) error) *cobra.Command {
	dir := cmd.Flags().String("dir", "", "the folder of a cluster that up started")
	metas := cmd.Flags().StringSlice("metas", nil, "the metas' addresses")
	certs := cmd.Flags().String("certs", "", "the folder of the members' credentials")
	cmd.MarkFlagsOneRequired("dir", "metas")
	cmd.MarkFlagsMutuallyExclusive("dir", "metas")
	cmd.MarkFlagsRequiredTogether("metas", "certs")
	cmd.Args = cobra.ExactArgs(len(strings.Fields(cmd.Use)) - 1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *dir != "" {
			c, err := local.Load(*dir)
			if err != nil {
				return err
			}
			*metas, *certs = c.MetaAddrs(), string(c.Certs())
		}
		config, err := pki.Dir(*certs).Member()
		if err != nil {
			return err
		}
		client := wire.NewClient(config)
		defer client.Close()
		return run(metasClient{cmd, client, *metas, *dir}, strings.Join(args, ""))
	}
	return cmd
}

func giveUpMetaCommand() *cobra.Command {
	cmd := confirm(&cobra.Command{Use: "give-up-meta META", Short: "Declare a meta lost for good"},
		"The other metas stop waiting for it. "+
			"If they go on without a majority, they lose the catalog changes that only it had.")
	nodesOff := cmd.Flags().Bool(metarpc.SilentNodesFlag, false, "you have made sure that no node runs which the remaining metas cannot reach")
	return metasCommand(cmd, func(c metasClient, name string) error {
		if err := metarpc.Abandon(c.Context(), c.wire, c.addrs, name, *nodesOff); err != nil {
			return err
		}
		c.PrintErrf("%s is given up.\n", plain(name))
		return nil
	})
}

func acceptCatalogCommand() *cobra.Command {
	cmd := confirm(&cobra.Command{Use: "accept-catalog", Short: "Let restarted metas serve without the nodes that they wait for"},
		"If the metas' disks are old copies, the changes to the catalog since then are lost, imports too.")
	return metasCommand(cmd, func(c metasClient, _ string) error {
		if err := catalog.Accept(c.Context(), c.wire, c.addrs); err != nil {
			return err
		}
		c.PrintErrln("The catalog is accepted as it is.")
		return nil
	})
}

func addMetaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add-meta NAME=ADDRESS",
		Short: "Add a meta while the cluster serves",
		Long: "Adds a meta while the cluster serves.\n" +
			"Start it, before or afterwards, with an empty folder. It counts once it has joined.",
	}
	return metasCommand(cmd, func(c metasClient, peer string) error {
		name, addr, _ := strings.Cut(peer, "=")
		if name == "" || addr == "" {
			return usagef("give the meta as NAME=HOST:PORT, not %q", peer)
		}
		return c.change(metarpc.Change{Name: name, Addr: addr}, "is added, and counts once it runs")
	})
}

func removeMetaCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove-meta NAME", Short: "Remove a meta, running or lost, while the cluster serves"}
	return metasCommand(cmd, func(c metasClient, name string) error {
		return c.change(metarpc.Change{Name: name}, "is removed, and may be switched off")
	})
}

func (c metasClient) change(change metarpc.Change, outcome string) error {
	roster, err := change.Apply(c.Context(), c.wire, c.addrs)
	if err != nil {
		return err
	}
	c.PrintErrf("%s %s.\n", plain(change.Name), outcome)
	var peers, addrs []string
	for _, name := range slices.Sorted(maps.Keys(roster.Peers)) {
		peers, addrs = append(peers, name+"="+roster.Peers[name]), append(addrs, roster.Peers[name])
	}
	c.PrintErrf("From now on, start metas with --peers %s and nodes with --metas %s\n",
		plain(strings.Join(peers, ",")), plain(strings.Join(addrs, ",")))
	if c.dir == "" {
		return nil
	}
	return local.SetPeers(c.Context(), c.dir, roster.Peers)
}
