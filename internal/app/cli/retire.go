package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/local"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/health"
)

// confirm makes cmd refuse to run, and say its risk, unless it is given --yes.
func confirm(cmd *cobra.Command, risk string) *cobra.Command {
	cmd.Long = cmd.Short + ".\n" + risk
	sure := cmd.Flags().Bool("yes", false, "accept the risk")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !*sure {
			return usagef("%s Add --yes to go on.", risk)
		}
		return nil
	}
	return cmd
}

func giveUpCommand() *cobra.Command {
	cmd := confirm(&cobra.Command{
		Use:   "give-up NODE",
		Short: "Declare a node lost for good",
		Args:  cobra.ExactArgs(1),
	}, "The node's shards stop waiting for it. Once they have all gone on, --undo no longer brings it back. "+
		"If another replica of those shards is lost too, so may be the writes that were confirmed in its last seconds.")
	undo := cmd.Flags().Bool("undo", false, "let a node that was given up join again, if a shard still needs its disk")
	needsYes := cmd.PreRunE
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if *undo {
			return nil
		}
		return needsYes(cmd, args)
	}
	return clientCommand(cmd, func(c client, args []string) error {
		statement, outcome := "GIVE UP NODE ?", "is given up"
		if *undo {
			statement, outcome = "TAKE BACK NODE ?", "may be started again"
		}
		if _, err := sqlclient.Repeat(c.Context(), c.db, statement, args[0]); err != nil {
			return err
		}
		c.PrintErrf("%s %s.\n", plain(args[0]), outcome)
		if c.cluster != nil {
			if err := local.SetRetired(c.Context(), c.cluster.Dir(), args[0], !*undo); err != nil {
				return err
			}
		}
		if *undo {
			return nil
		}
		return c.warnOfLosses(args[0])
	})
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move a node's replicas elsewhere, so that it can be switched off for good",
		Args:  cobra.ExactArgs(1),
	}
	wait := cmd.Flags().Duration("wait", 24*time.Hour, "how long to wait for the replicas to move; they go on moving afterwards")
	return clientCommand(cmd, func(c client, args []string) error {
		if _, err := sqlclient.Repeat(c.Context(), c.db, "DRAIN NODE ?", args[0]); err != nil {
			return err
		}
		var node health.Node
		var began, takenBack bool // the first reports may be older than the statement
		_, err := c.awaitStatus(*wait, func(r health.Report) bool {
			for _, now := range r.Nodes {
				if now.Name == args[0] {
					if now.Draining && (now.Replicas != node.Replicas || !node.Draining) && now.Replicas > 0 {
						c.PrintErrf("%d replicas to go\n", now.Replicas)
					}
					node = now
				}
			}
			began = began || node.Draining
			takenBack = node.State == health.GivenUp || began && !node.Draining
			return node.State == health.Drained || takenBack
		})
		switch {
		case err != nil:
			return err
		case takenBack:
			return fault.New(fault.BadInput, "%s is no longer draining: it was undrained or given up", args[0])
		case node.State != health.Drained && node.Replicas == 0:
			return fault.New(fault.Unavailable, "%s may still hold files that running jobs need, and goes on draining", args[0])
		case node.State != health.Drained:
			return fault.New(fault.Unavailable, "%s still has %d replicas, and goes on draining", args[0], node.Replicas)
		case c.json:
			return printJSON(c.Command, node)
		}
		fmt.Fprintf(c.OutOrStdout(), "%s holds nothing, and may be switched off.\n", plain(node.Name))
		return nil
	})
}
