package cli

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/data/sqltext"
)

var errInterrupted = errors.New("interrupted, but the statement may still take effect. " +
	"An import or index build goes on: `bulkhead jobs` lists it, and `bulkhead jobs ID --cancel` ends it")

// readsDiagnostics finds a statement that asks about the one before it, so that no SHOW WARNINGS may come between them.
var readsDiagnostics = regexp.MustCompile(`(?i)\b(row_count|found_rows)\s*\(|` + showsWarnings.String())

var showsWarnings = regexp.MustCompile(`(?i)^\s*show\s+warnings`)

func sqlCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "sql STATEMENT...",
		Short: "Run statements in order, where no MySQL client is at hand",
		Args:  cobra.MinimumNArgs(1),
	}, func(c client, statements []string) error {
		// Not the pool, which would reconnect and run the rest of a transaction outside it.
		session, err := c.db.Conn(c.Context())
		if err != nil {
			return err
		}
		defer session.Close()
		for i, statement := range statements {
			var result sqlclient.Result
			ctx := c.Context()
			if sqltext.MayOverwrite(statement) {
				ctx = sqlclient.OnlyOnce(ctx)
			}
			if showsWarnings.MatchString(statement) || i+1 < len(statements) && readsDiagnostics.MatchString(statements[i+1]) {
				result, err = sqlclient.Query(ctx, session, statement)
			} else {
				result, err = sqlclient.QueryWithWarnings(ctx, session, statement)
			}
			if err != nil && c.Context().Err() != nil {
				return errInterrupted
			} else if err != nil {
				return err
			} else if err := c.printResult(result); err != nil {
				return err
			}
		}
		return nil
	})
}

func checkCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "check TABLE",
		Short: "Compare a table's rows with its indexes; exits with 0 only if they agree",
		Args:  cobra.ExactArgs(1),
	}, func(c client, args []string) error {
		result, err := sqlclient.Check(c.Context(), c.db, args[0])
		if len(result.Rows) == 0 {
			return err
		}
		return errors.Join(err, c.printResult(result))
	})
}
