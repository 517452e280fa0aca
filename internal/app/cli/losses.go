package cli

import (
	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
)

func acceptLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-loss",
		Short: "List the shards, tables and jobs that have lost data, and with --yes go on without it",
		Long: "Lists the shards, tables and jobs that have lost data, or whose replicas are in dispute.\n" +
			"With --yes, each such shard goes on from the best copy that is left, or empty, and indexes are rebuilt " +
			"to match the remaining rows. A constraint that those break is dropped, and listed. That cannot be undone.",
		Args: cobra.NoArgs,
	}
	sure := cmd.Flags().Bool("yes", false, "go on without the lost data")
	return clientCommand(cmd, func(c client, _ []string) error {
		statement, advice := "SHOW LOSSES", "Nothing was changed. Add --yes to go on without this data."
		if *sure {
			statement = "ACCEPT LOSS"
			advice = "The loss is accepted. Any of these tables may lack recent writes, and the lost jobs must be run again."
		}
		// It is sent only once, since a repeat could accept a loss that came later.
		losses, err := sqlclient.Query(c.Context(), c.db, statement)
		if err != nil {
			return err
		}
		if len(losses.Rows) == 0 {
			advice = "No data is known to be lost."
		}
		if len(losses.Rows) > 0 || c.json {
			err = c.printResult(losses)
		}
		c.PrintErrln(advice)
		return err
	})
}

// warnOfLosses follows a give-up, which has been made whatever this finds.
func (c client) warnOfLosses(node string) error {
	losses, err := sqlclient.Repeat(c.Context(), c.db, "SHOW LOSSES")
	if err != nil || len(losses.Rows) == 0 {
		return err
	}
	c.PrintErrf("These tables lack confirmed data, or may. If %[1]s still has its disk, run bulkhead give-up %[1]s --undo, "+
		"and start it. Otherwise see bulkhead accept-loss.\n", plain(node))
	return c.printResult(losses)
}
