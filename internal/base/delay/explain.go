package delay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// leastShare of a job's time is worth naming. Less is mostly the processor time of the reads themselves.
	leastShare = 0.25
	// A node is named if it was busy for longer than the median by leastLead and by leastLeadShare of that median.
	leastLead, leastLeadShare = time.Second, 0.25
	mostNamedNodes            = 3
)

// Explain says which waits and which nodes have slowed a job, given its Totals by the nodes' names. It is empty if none has.
func Explain(nodes map[string]Totals) string {
	if len(nodes) == 0 {
		return ""
	}
	return strings.Join(append(longWaits(nodes), lateNodes(nodes)...), "; ")
}

func longWaits(nodes map[string]Totals) (clauses []string) {
	var all Totals
	for _, node := range nodes {
		all.Wanted += node.Wanted
		for cause, lost := range node.Lost {
			all.Lost[cause] += lost
		}
	}
	for cause, lost := range all.Lost {
		if share := lost.Seconds() / all.Wanted.Seconds(); share >= leastShare {
			clauses = append(clauses, fmt.Sprintf("it waited %.0f%% of its time for %s", 100*share, Cause(cause)))
		}
	}
	return clauses
}

func lateNodes(nodes map[string]Totals) (clauses []string) {
	names := slices.SortedFunc(maps.Keys(nodes), func(a, b string) int {
		return cmp.Or(cmp.Compare(nodes[b].Busy, nodes[a].Busy), cmp.Compare(a, b))
	})
	median := nodes[names[len(names)/2]].Busy
	for _, name := range names[:min(len(names), mostNamedNodes)] {
		node := nodes[name]
		lead := node.Busy - median
		if lead < leastLead || lead.Seconds() < leastLeadShare*median.Seconds() {
			break
		}
		clause := fmt.Sprintf("%s took %.0f s longer than most nodes", name, lead.Seconds())
		if most := slices.Max(node.Lost[:]); 2*most >= node.Wanted {
			clause += fmt.Sprintf(", mostly waiting for %s", Cause(slices.Index(node.Lost[:], most)))
		}
		clauses = append(clauses, clause)
	}
	return clauses
}
