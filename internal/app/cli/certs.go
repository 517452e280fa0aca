package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"bulkhead/internal/base/pki"
)

func certsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certs DIR",
		Short: "Make a new cluster's certificates and passwords",
		Long: "Writes a new cluster's credentials to DIR. Copy all but ca.key to every member, and give clients ca.crt.\n" +
			"Members don't check each other's host names, so the same files serve every machine.",
		Args: cobra.ExactArgs(1),
	}
	hosts := cmd.Flags().StringSlice("hosts", nil, "names and addresses that browsers and MySQL clients will check, such as '*.db.example.com'")
	renew := cmd.Flags().Bool("renew", false, "issue a new member certificate from the authority in DIR")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir := pki.Dir(args[0])
		if *renew {
			return dir.Renew(*hosts)
		}
		if err := dir.Create(*hosts); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote the credentials to %s. Copy all but ca.key to every member.\n", dir)
		return nil
	}
	return cmd
}
