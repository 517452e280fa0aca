package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bulkhead/test/faults/history"
)

// Tally collects recoveries under labels. The zero value is ready.
type Tally struct{ recoveries map[string][]Recovery }

// Add counts a recovery.
func (t *Tally) Add(label string, r Recovery) {
	if t.recoveries == nil {
		t.recoveries = map[string][]Recovery{}
	}
	t.recoveries[label] = append(t.recoveries[label], r)
}

// Table is Markdown, with a line for each label and one for all.
func (t *Tally) Table(heading string) string {
	var table strings.Builder
	fmt.Fprintf(&table, "| %s | Count | Succeeded | Aborted | Median, s | Worst, s |\n|---|--:|--:|--:|--:|--:|\n", heading)
	line := func(label string, recoveries []Recovery) {
		succeeded, times := 0, []time.Duration{}
		for _, r := range recoveries {
			if times = append(times, r.Took); r.Job.State == history.Succeeded {
				succeeded++
			}
		}
		fmt.Fprintf(&table, "| %s | %d | %d | %d | %.1f | %.1f |\n",
			label, len(times), succeeded, len(times)-succeeded, Quantile(times, 0.5).Seconds(), Quantile(times, 1).Seconds())
	}
	var all []Recovery
	for _, label := range slices.Sorted(maps.Keys(t.recoveries)) {
		line(label, t.recoveries[label])
		all = append(all, t.recoveries[label]...)
	}
	line("**All**", all)
	return table.String()
}

// Quantile returns the time that a share q of times do not exceed, or 0 if there are none.
func Quantile(times []time.Duration, q float64) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[min(int(q*float64(len(times))), len(times)-1)]
}
