package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"bulkhead/internal/app/console"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/storage/health"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show members, shards and held tables, and whether the next member may be restarted",
		Long:  "Shows members, shards and held tables. Exits with 0 if it is safe to restart one member, and with 75 if not.",
		Args:  cobra.NoArgs,
	}
	wait := cmd.Flags().Duration("wait", 0, "wait up to this long for it to be safe")
	return clientCommand(cmd, func(c client, _ []string) error {
		report, err := c.awaitStatus(*wait, func(r health.Report) bool { return r.SafeToRestart })
		if sqlclient.Retryable(err) {
			advice := append(c.explainMetas(), "A member that runs says what it waits for in its log, and at /readyz on its HTTP port")
			return fmt.Errorf("%w\n%s", err, strings.Join(advice, "\n"))
		}
		if err != nil {
			return err
		}
		if err := c.printStatus(report); err != nil || report.SafeToRestart {
			return err
		}
		return fault.New(fault.Unavailable, "it is not safe to restart a member: %s", report.Unsafe)
	})
}

// explainMetas asks the metas themselves, if the cluster's folder gives the credentials for that.
func (c client) explainMetas() []string {
	if c.cluster == nil {
		return nil
	}
	config, err := c.cluster.Certs().Member()
	if err != nil {
		return nil
	}
	member := wire.NewClient(config)
	defer member.Close()
	return metarpc.Explain(metarpc.Ask(c.Context(), member, c.cluster.MetaAddrs()))
}

// awaitStatus returns the first report that is good, or the last within the limit.
func (c client) awaitStatus(limit time.Duration, good func(health.Report) bool) (health.Report, error) {
	for start := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
		report, err := sqlclient.Status(ctx, c.db)
		cancel()
		if err == nil && good(report) || err != nil && !sqlclient.Retryable(err) || time.Since(start) >= limit {
			return report, err
		}
	}
}

// listedNodes is how many nodes status lists before it leaves out those that are up.
const listedNodes = 20

// rebuildShown is how long status tells of a repair.
const rebuildShown = 7 * 24 * time.Hour

func (c client) printStatus(r health.Report) error {
	if c.json {
		return printJSON(c.Command, r)
	}
	out := newTable(c.OutOrStdout(), "MEMBER", "ROLE", "STATE", "ADDRESS", "MACHINE", "REPLICAS", "LEADS", "DISK FREE", "VERSION")
	for _, meta := range r.Metas {
		state := meta.State
		if meta.Elected {
			state += ", elected"
		}
		out.row(meta.Name, "meta", state, meta.Addr, "", "", "", "", meta.Version)
	}
	hidden := 0
	for _, node := range r.Nodes {
		if len(r.Nodes) > listedNodes && node.State == health.Up {
			hidden++
			continue
		}
		free := humanize.Bytes(node.DiskFree)
		if node.Version == "" { // it did not answer
			free = ""
		}
		out.row(node.Name, "node", node.State, node.SQLAddr, node.Place(), node.Replicas, node.Leads, free, node.Version)
	}
	if hidden > 0 {
		out.row(fmt.Sprintf("%d more", hidden), "node", health.Up)
	}
	fmt.Fprintf(out, "\nShards: %d whole, %d moving, %d degraded, %d unavailable.\n",
		r.Count(health.Whole), r.Count(health.Moving), r.Count(health.Degraded), r.Count(health.Unavailable))
	if r.CatalogQuota != 0 {
		out.row(fmt.Sprintf("Catalog: %s of %s.", humanize.IBytes(uint64(r.CatalogBytes)), humanize.IBytes(uint64(r.CatalogQuota))))
	}
	if versions := countReleases(nil, r.Nodes); len(versions) > 1 {
		out.row("Nodes by version: " + strings.Join(versions, ", ") + ".")
	}
	if r.Upgrade.Newest > r.Upgrade.Active {
		out.row(upgradeLine(r.Upgrade))
	}
	out.row(scrubLine(r.Nodes))
	for _, fence := range r.Fences {
		line := fence.Table + " is free"
		if fence.Holder != 0 {
			line = fmt.Sprintf("%s is held by job %d", fence.Table, fence.Holder)
		} else if fence.Upload {
			line = fence.Table + " is held by a client's upload"
		}
		var waiters []string
		for _, waiter := range fence.Waiters {
			waiters = append(waiters, waiter.String())
		}
		const mostShown = 10
		if more := len(waiters) - mostShown; more > 0 {
			waiters = append(waiters[:mostShown], fmt.Sprint(more, " more"))
		}
		if len(waiters) > 0 {
			line += "; waiting: " + strings.Join(waiters, ", then ")
		}
		out.row(line + ".")
	}
	for _, node := range r.Nodes {
		if time.Since(node.RebuiltAt) < rebuildShown {
			out.row(fmt.Sprintf("%s found damage, and began to rebuild its store at %s. Check its disk.", node.Name, node.RebuiltAt.Format(time.RFC3339)))
		}
		for _, folder := range node.SetAside {
			out.row(fmt.Sprintf("%s has set a store aside in %s. Delete it once you are sure that no data is missing.", node.Name, folder))
		}
	}
	for _, table := range r.StoppedTables {
		out.row(table + " fails its statements until CHECK TABLE or bulkhead accept-loss has mended it.")
	}
	for _, problem := range r.Problems {
		out.row("Problem: " + problem + ".")
	}
	if r.SafeToRestart {
		out.row("It is safe to restart one member.")
	}
	return out.Flush()
}

// scrubLine sums up the scrubs of the nodes that answered.
func scrubLine(nodes []health.Node) string {
	var finished []time.Time
	var running, paused, done float64
	for _, node := range nodes {
		if node.Version != "" {
			finished = append(finished, node.Scrub.FinishedAt)
			running, paused, done = running+console.Count(node.Scrub.Running), paused+console.Count(node.Scrub.Paused), done+node.Scrub.Done
		}
	}
	line := "Scrub: not every node has been read through yet"
	if slices.SortFunc(finished, time.Time.Compare); len(finished) > 0 && !finished[0].IsZero() {
		line = "Scrub: every node has been found whole since " + finished[0].Format(time.RFC3339)
	}
	if running > 0 {
		line += fmt.Sprintf("; a pass is %.0f%% done on %.0f of the nodes", 100*done/running, running)
	}
	if paused > 0 {
		line += ", and waits for the running jobs"
	}
	return line + "."
}
