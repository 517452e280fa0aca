// Command judge runs the fault suite's workload and checker against a running
// cluster, while someone else breaks it. Package faults describes its use.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "judge", Short: "Check a running cluster's promises from outside", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(runCommand(), checkCommand())
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "judge:", err)
		os.Exit(1)
	}
}
