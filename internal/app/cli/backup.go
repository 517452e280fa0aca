package cli

import (
	"context"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
)

const jobHelp = "It shows the progress, and Ctrl-C cancels the job. The exit codes are those of `bulkhead import`."

// scopeOf spells * as the cluster, a name with a dot as a table, and any other as a database.
func scopeOf(name string) string {
	switch {
	case name == "*":
		return "CLUSTER"
	case strings.Contains(name, "."):
		return "TABLE " + sqlclient.QuoteName(name)
	}
	return "DATABASE " + sqlclient.QuoteName(name)
}

func backupCommand() *cobra.Command {
	return jobCommand(&cobra.Command{
		Use:     "backup NAME FOLDER",
		Short:   "Back up a table, a database or the cluster",
		Long:    "Backs up NAME, which is a database, database.table or '*' for the cluster, to a URL or a path.\n" + jobHelp,
		Example: "  bulkhead backup freight s3://backups/freight",
	}, func(name, url string) string { return "BACKUP " + scopeOf(name) + " TO " + url })
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "restore NAME FOLDER",
		Short:   "Restore a table, a database or the cluster from a backup",
		Long:    "Restores NAME, which is a database, database.table or '*' for the cluster, from the latest backup at a URL or a path.\n" + jobHelp,
		Example: "  bulkhead restore freight s3://backups/freight --as freight_then --with backup=3",
	}
	as := cmd.Flags().String("as", "", "the `name` that it gets (default: its own)")
	return jobCommand(cmd, func(name, url string) string {
		if *as == "" {
			return "RESTORE " + scopeOf(name) + " FROM " + url
		}
		return "RESTORE " + scopeOf(name) + " AS " + sqlclient.QuoteName(*as) + " FROM " + url
	})
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export TABLE FOLDER",
		Short:   "Write a table's rows as CSV, JSON Lines or Parquet",
		Long:    "Writes TABLE into an empty folder at a URL or a path.\n" + jobHelp,
		Example: `  bulkhead export freight.shipments s3://out/night-5 --where "night = '2027-01-05'" --with format=parquet`,
	}
	where := cmd.Flags().String("where", "", "a `condition` that picks the rows (default: all)")
	asOf := cmd.Flags().String("as-of", "", "an earlier `time` at which to read the table, in UTC unless it has an offset")
	return jobCommand(cmd, func(table, url string) string {
		statement := "EXPORT INTO " + url + " FROM TABLE " + sqlclient.QuoteName(table)
		if cmd.Flags().Changed("as-of") {
			statement += " AS OF TIMESTAMP " + sqlclient.QuoteText(*asOf)
		}
		if cmd.Flags().Changed("where") {
			statement += " WHERE (" + *where + "\n)"
		}
		return statement
	})
}

func undoCommand() *cobra.Command {
	return statementCommand(&cobra.Command{
		Use:     "undo JOB",
		Short:   "Take back an import, a correction or a DELETE that ran as a job",
		Long:    "Deletes the rows that JOB added, and brings back those that it removed.\n" + jobHelp,
		Example: "  bulkhead undo 7",
		Args:    cobra.ExactArgs(1),
	}, func(args []string) (string, error) {
		if _, err := strconv.ParseUint(args[0], 10, 64); err != nil {
			return "", usagef("%q is not a job's id", args[0])
		}
		return "UNDO IMPORT JOB " + args[0], nil
	})
}

// jobCommand runs a statement that spell makes of a name and a quoted URL.
func jobCommand(cmd *cobra.Command, spell func(name, url string) string) *cobra.Command {
	cmd.Args = cobra.ExactArgs(2)
	return statementCommand(cmd, func(args []string) (string, error) {
		url, err := sourceURL(args[1])
		return spell(args[0], sqlclient.QuoteText(url)), err
	})
}

// statementCommand starts the job that spell makes of its arguments, and follows it.
func statementCommand(cmd *cobra.Command, spell func(args []string) (string, error)) *cobra.Command {
	given := cmd.Flags().StringArrayP("with", "w", nil, "an option of the statement, as `name[=value]`; may be repeated")
	detach := cmd.Flags().Bool("detach", false, "print the job and leave it running")
	return clientCommand(cmd, func(c client, args []string) error {
		statement, err := spell(args)
		if err != nil {
			return err
		}
		options, err := readOptions(*given)
		if err != nil {
			return err
		}
		// Ctrl-C waits for the job's number, or it could not cancel the job.
		job, err := sqlclient.Start(context.WithoutCancel(c.Context()), c.db, statement, options)
		if err != nil {
			return err
		}
		return c.see(job, *detach || options["detached"] == "true")
	})
}
