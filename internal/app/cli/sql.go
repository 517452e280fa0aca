package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
)

var errInterrupted = errors.New("interrupted, but the statement may still take effect. " +
	"An import or index build goes on: `bulkhead jobs` lists it, and `bulkhead jobs ID --cancel` ends it")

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
		for _, statement := range statements {
			if err := c.query(session, statement); err != nil && c.Context().Err() != nil {
				return errInterrupted
			} else if err != nil {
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
