package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/health"
)

func upgradeCommand() *cobra.Command {
	status := &cobra.Command{Use: "status", Short: "Show how far an upgrade has come", Args: cobra.NoArgs}
	finish := &cobra.Command{
		Use:   "finish",
		Short: "Begin to use the new release's formats, once every member runs it",
		Long:  "Begins to use the new release's formats, once every member runs it. After that no member can go back.",
		Args:  cobra.NoArgs,
	}
	cmd := &cobra.Command{Use: "upgrade", Short: "Follow and finish an upgrade of one member at a time"}
	cmd.AddCommand(
		clientCommand(status, func(c client, _ []string) error { return c.printUpgrade() }),
		clientCommand(finish, func(c client, _ []string) error {
			if _, err := sqlclient.Repeat(c.Context(), c.db, "FINISH UPGRADE"); err != nil {
				return err
			}
			return c.printUpgrade()
		}),
	)
	return cmd
}

func (c client) printUpgrade() error {
	report, err := sqlclient.Status(c.Context(), c.db)
	if err != nil {
		return err
	}
	u := report.Upgrade
	if c.json {
		return printJSON(c.Command, u)
	}
	releases := strings.Join(countReleases(report.Metas, report.Nodes), ", ")
	fmt.Fprintf(c.OutOrStdout(), "Members by release: %s.\n%s\n", plain(releases), plain(upgradeLine(u)))
	return nil
}

// countReleases leaves out the members that did not answer.
func countReleases(metas []health.Meta, nodes []health.Node) (counted []string) {
	counts := map[string]int{}
	for _, meta := range metas {
		counts[meta.Version]++
	}
	for _, node := range nodes {
		counts[node.Version]++
	}
	for _, release := range slices.Sorted(maps.Keys(counts)) {
		if release != "" {
			counted = append(counted, fmt.Sprintf("%d on %s", counts[release], release))
		}
	}
	return counted
}

func upgradeLine(u placement.Upgrade) string {
	if u.Converting {
		return fmt.Sprintf("The upgrade to version %d has yet to convert some tables. Run bulkhead upgrade finish, unless that is still running.", u.Active)
	} else if u.Newest == u.Active {
		return fmt.Sprintf("The cluster is at version %d, and no upgrade is under way.", u.Active)
	}
	next := "Every member runs the new release, so bulkhead upgrade finish can end it"
	if waiting := u.Waiting(); waiting != "" {
		next = "Still to upgrade: " + waiting
	}
	return fmt.Sprintf("An upgrade from version %d to %d is under way, and any member may still go back. %s.",
		u.Active, u.Newest, next)
}
