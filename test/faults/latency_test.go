//go:build linux

package faults

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/check"
	"bulkhead/test/faults/history"
	"bulkhead/test/faults/workload"
	"bulkhead/test/testcluster"
)

var peakRows = flag.Int("peak-rows", 0, "also time ordinary statements while a node dies in an import of this many rows")

// The times are reported, not asserted. The promises are checked as in any trial.
func TestStatementsWhileANodeDies(t *testing.T) {
	if *peakRows == 0 {
		t.Skip("a measurement: ask for it with -peak-rows")
	}
	const (
		interval    = 2 * time.Millisecond
		connections = 64
		after       = 15 * time.Second // past the lease
	)
	c := testcluster.Start(t, testcluster.Options{Nodes: 3, Metas: 3, Shards: 48, Memory: "2GiB"})
	nodes := pools(c)
	for _, db := range nodes { // as an application's pool; the wait for a connection counts
		db.SetMaxOpenConns(connections)
		db.SetMaxIdleConns(connections)
	}
	round, err := workload.Begin(t.Context(), workload.Config{
		Nodes: nodes, Database: "peak", Seed: *firstSeed, Rows: *peakRows, NoteSize: narrowNote,
		Dir: filepath.Join(c.Local.FileRoot, "peak"), Publish: workload.InPlace,
	})
	require.NoError(t, err)
	stopWatching, stopStatements := round.Watch(t.Context(), 1, 20*time.Millisecond), round.Steady(t.Context(), interval, 1, 2)
	calm := history.Now()
	time.Sleep(5 * time.Second)

	submitted, imported := history.Now(), make(chan history.Op)
	go func() { imported <- round.Submit(t.Context(), 1, workload.RacedNight) }()
	require.Eventually(t, func() bool { return round.Job(workload.RacedNight).Phase == "build" }, time.Minute, time.Millisecond)
	killed := history.Now()
	round.Fault(history.Fault{Kind: "kill", Start: killed, Bearable: true})
	c.Kill("node-3")
	job := <-imported
	require.Equal(t, history.OK, job.Outcome, job.Error)
	time.Sleep(after - history.Now().Sub(killed))
	stopStatements()
	stopWatching()

	h := round.History()
	fmt.Print("\n| Statements that began | Count | Failed | Median, ms | p99, ms | Worst, ms |\n|---|--:|--:|--:|--:|--:|\n")
	printTimes(h, "before the import", calm, submitted)
	printTimes(h, "in the import, before the kill", submitted, killed)
	printTimes(h, fmt.Sprintf("from the kill to the import's end, %.1f s", job.End.Sub(killed).Seconds()), killed, job.End)
	printTimes(h, fmt.Sprintf("in the %.0f s after the kill", after.Seconds()), killed, killed.Add(after))
	fmt.Println()

	c.Restart("node-3")
	require.NoError(t, round.Finish(t.Context()))
	judge(t, round)
}

func printTimes(h *history.History, label string, from, to history.Time) {
	var times []time.Duration
	failed := 0
	for _, op := range h.Ops {
		if (op.Kind == history.Probe || op.Kind == history.Insert) && from <= op.Start && op.Start < to {
			if times = append(times, op.End.Sub(op.Start)); op.Outcome != history.OK {
				failed++
			}
		}
	}
	ms := func(q float64) float64 { return check.Quantile(times, q).Seconds() * 1000 }
	fmt.Printf("| %s | %d | %d | %.1f | %.0f | %.0f |\n", label, len(times), failed, ms(0.5), ms(0.99), ms(1))
}
