package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
)

// taskCommand lists or controls the standing tasks of one kind.
type taskCommand struct {
	kind, short string
	// columns are those of the list, unless that is JSON, which has all.
	columns []string
	// history, if set, is a query for what one task has done. It is given the task's name and its database's.
	history string
}

func taskCommands() []*cobra.Command {
	pipelines := taskCommand{
		kind: "pipeline", short: "List pipelines, or show one's failed files, or pause, resume, retry or drop it",
		columns: []string{"database_name", "name", "state", "files_loaded", "files_failed", "files_waiting", "lag_seconds", "error"},
		history: "SELECT url, seen_at, error FROM information_schema.pipeline_files WHERE pipeline_name = ? AND database_name = ? AND state = 'failed'",
	}
	events := taskCommand{
		kind: "event", short: "List events, or show one's latest runs, or pause, resume or drop it",
		columns: []string{"Db", "Name", "Status", "Execute at", "Interval value", "Interval field", "lag_seconds", "error"},
		history: "SELECT due_at, state, started_at, ended_at, error FROM information_schema.event_runs " +
			"WHERE event_name = ? AND event_schema = ? ORDER BY due_at DESC LIMIT 20",
	}
	changefeeds := taskCommand{
		kind: "changefeed", short: "List changefeeds, or show, pause, resume or drop one",
		columns: []string{"database_name", "name", "state", "last_step", "snapshot_at", "lag_seconds", "error"},
	}
	return []*cobra.Command{pipelines.command("pause", "resume", "retry", "drop"), events.command("pause", "resume", "drop"), changefeeds.command("pause", "resume", "drop")}
}

func (k taskCommand) command(verbs ...string) *cobra.Command {
	cmd := &cobra.Command{Use: k.kind + "s [[DATABASE.]NAME]", Short: k.short, Args: cobra.MaximumNArgs(1)}
	for _, verb := range verbs {
		cmd.Flags().Bool(verb, false, strings.Replace(verb+" the "+k.kind, "retry the", "retry the failed files of the", 1))
	}
	cmd.MarkFlagsMutuallyExclusive(verbs...)
	return clientCommand(cmd, func(c client, args []string) error {
		for _, verb := range verbs {
			if on, _ := cmd.Flags().GetBool(verb); on && len(args) == 0 {
				return usagef("name the %s", k.kind)
			} else if on {
				return sqlclient.Exec(c.Context(), c.db, strings.ToUpper(verb+" "+k.kind)+" "+sqlclient.QuoteName(args[0]))
			}
		}
		if len(args) > 0 {
			return k.showOne(c, args[0])
		}
		list, err := sqlclient.Repeat(c.Context(), c.db, "SHOW "+k.kind+"s")
		if err != nil {
			return err
		}
		if list.Columns = k.columns; list.Rows == nil {
			list.Rows = []sqlclient.Row{}
		}
		return c.printResult(list)
	})
}

func (k taskCommand) showOne(c client, named string) error {
	// This gives the error if there is no such task.
	if _, err := sqlclient.Repeat(c.Context(), c.db, "SHOW CREATE "+k.kind+" "+sqlclient.QuoteName(named)); err != nil {
		return err
	}
	show, name := "SHOW "+k.kind+"s", named
	if database, rest, qualified := strings.Cut(named, "."); qualified {
		show, name = show+" FROM "+sqlclient.QuoteName(database), rest
	}
	list, err := sqlclient.Repeat(c.Context(), c.db, show)
	if err != nil {
		return err
	}
	for _, row := range list.Rows {
		if !strings.EqualFold(fmt.Sprint(row[k.columns[1]]), name) {
			continue
		}
		var history sqlclient.Result
		if k.history != "" {
			if history, err = sqlclient.Repeat(c.Context(), c.db, k.history, row[k.columns[1]], row[k.columns[0]]); err != nil {
				return err
			}
			if c.json {
				row["history"] = append([]sqlclient.Row{}, history.Rows...)
			}
		}
		if err := c.printRecord(row); err != nil || c.json || len(history.Rows) == 0 {
			return err
		}
		fmt.Fprintln(c.OutOrStdout())
		return c.printResult(history)
	}
	return fmt.Errorf("the %s has been dropped", k.kind)
}
