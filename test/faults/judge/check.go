package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"bulkhead/test/faults/check"
	"bulkhead/test/faults/history"
)

func checkCommand() *cobra.Command {
	var faultsFile string
	cmd := &cobra.Command{
		Use: "check DIR", Short: "Check the histories of a run again, and hold their jobs to what the faults allow", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			faults, err := readFaults(faultsFile)
			if err != nil {
				return err
			}
			return checkRun(args[0], faults)
		},
	}
	cmd.Flags().StringVar(&faultsFile, "faults", os.DevNull, "a file with a line for each fault: its start and end in Unix seconds, its kind, and `one` or `many` members lost")
	return cmd
}

func checkRun(dir string, faults []history.Fault) error {
	paths, err := filepath.Glob(filepath.Join(dir, "*", history.File))
	if err != nil || len(paths) == 0 {
		return fmt.Errorf("no history below %s", dir)
	}
	violations, worst := 0, map[int]check.Recovery{} // a fault counts once, by the job that it hit hardest
	for _, path := range paths {
		h, err := history.Load(path)
		if err != nil {
			return err
		}
		h.Faults = nil
		for i, f := range faults {
			f.Job = check.Hit(h, f.Start)
			h.Faults = append(h.Faults, f)
			if r, ok := check.Recover(h, f); ok && r.Took > worst[i].Took {
				worst[i] = r
			}
		}
		broken, err := check.History(h, os.DirFS(filepath.Dir(path)))
		if err != nil {
			return err
		}
		violations += len(broken)
		report(h, broken)
	}
	var tally check.Tally
	for i, r := range worst {
		tally.Add(faults[i].Kind, r)
	}
	fmt.Printf("\n%s\n%d of %d faults hit a job\n", tally.Table("Fault"), len(worst), len(faults))
	if violations > 0 {
		return fmt.Errorf("%d violations", violations)
	}
	return nil
}

func readFaults(path string) (faults []history.Fault, err error) {
	text, err := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		var (
			start, end float64
			kind, lost string
		)
		if _, err := fmt.Sscan(line, &start, &end, &kind, &lost); err != nil || lost != "one" && lost != "many" {
			return nil, fmt.Errorf("%s: %q is not `START END KIND one|many`", path, line)
		}
		faults = append(faults, history.Fault{Kind: kind, Start: history.Time(start * 1e9), End: history.Time(end * 1e9), Bearable: lost == "one"})
	}
	return faults, err
}

func report(h *history.History, broken []check.Violation) {
	outcomes, states := map[history.Outcome]int{}, map[string]int{}
	for _, op := range h.Ops {
		outcomes[op.Outcome]++
	}
	for _, job := range h.Audit.Jobs {
		states[job.State]++
	}
	fmt.Printf("%v %s: statements %v, jobs %v, %d rows, %d violations\n", history.Now(), h.Database, outcomes, states, len(h.Audit.Rows), len(broken))
	for _, violation := range broken {
		fmt.Println("  ", violation)
	}
}
