package model

import (
	"fmt"
	"slices"
	"strings"
)

// coverage counts what some games have tried.
type coverage struct {
	// Overlaps counts, by pair of operations, the statements that ran at once on one table, of which at least one succeeded.
	Overlaps map[string]int
	// Outcomes has the counts of each operation's statements that were done, refused and unknown.
	Outcomes map[string][3]int
	// JobKinds counts the jobs that succeeded, which shows that the hooks still make statements run as jobs.
	JobKinds map[string]int
}

func newCoverage() coverage { return coverage{map[string]int{}, map[string][3]int{}, map[string]int{}} }

func pairOf(x, y string) string { return min(x, y) + " with " + max(x, y) }

func (c coverage) add(steps []*step) {
	for i, s := range steps {
		c.count(s.operation, int(s.outcome), 1)
		for _, other := range steps[:i] {
			sharesTable := slices.ContainsFunc(s.tables, func(name string) bool { return slices.Contains(other.tables, name) })
			if sharesTable && s.sent < other.ended && other.sent < s.ended && (s.outcome == done || other.outcome == done) {
				c.Overlaps[pairOf(s.operation, other.operation)]++
			}
		}
	}
}

func (c coverage) count(operation string, outcome, n int) {
	counts := c.Outcomes[operation]
	counts[outcome] += n
	c.Outcomes[operation] = counts
}

func (c coverage) merge(other coverage) {
	for pair, n := range other.Overlaps {
		c.Overlaps[pair] += n
	}
	for kind, n := range other.JobKinds {
		c.JobKinds[kind] += n
	}
	for operation, counts := range other.Outcomes {
		for outcome, n := range counts {
			c.count(operation, outcome, n)
		}
	}
}

func (c coverage) missedPairs(operations []operation) (pairs [][2]operation) {
	for i, x := range operations {
		for _, y := range operations[:i+1] {
			if c.Overlaps[pairOf(x.name, y.name)] == 0 {
				pairs = append(pairs, [2]operation{x, y})
			}
		}
	}
	return pairs
}

// gaps lists the pairs that never overlapped, and the operations and kinds of job that never succeeded.
func (c coverage) gaps(operations []operation) (gaps []string) {
	for _, pair := range c.missedPairs(operations) {
		gaps = append(gaps, pairOf(pair[0].name, pair[1].name)+" never overlapped")
	}
	for _, op := range operations {
		if c.Outcomes[op.name][done] == 0 {
			gaps = append(gaps, op.name+" never succeeded")
		}
	}
	for _, kind := range strings.Fields("import delete update insert undo index_build rewrite backup restore export") {
		if c.JobKinds[kind] == 0 {
			gaps = append(gaps, "no job of the kind "+kind+" succeeded")
		}
	}
	return gaps
}

// table has a line for each operation: its outcomes, and its overlaps with each one above it and with itself.
func (c coverage) table(operations []operation) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-20s %6s %7s %7s  overlaps\n", "", "done", "refused", "unknown")
	for i, x := range operations {
		counts := c.Outcomes[x.name]
		fmt.Fprintf(&text, "%-20s %6d %7d %7d ", x.name, counts[done], counts[refused], counts[unknown])
		for _, y := range operations[:i+1] {
			fmt.Fprintf(&text, " %3d", c.Overlaps[pairOf(x.name, y.name)])
		}
		text.WriteString("\n")
	}
	fmt.Fprintln(&text, "jobs that succeeded:", c.JobKinds)
	return text.String()
}
