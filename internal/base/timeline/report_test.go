package timeline

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReportDividesTheTimeAndNamesTheLastWorker(t *testing.T) {
	log := "a line that is no JSON\n"
	add := func(r Record) {
		r.Log = "timeline"
		line, err := json.Marshal(r)
		require.NoError(t, err)
		log += string(line) + "\n"
	}
	add(Record{Job: 7, Role: "coordinator", Began: 500, Steps: map[string]step{"builds": {1, 6000, 5500, [][2]int64{{-500, 5500}}}}})
	add(Record{Job: 8, Role: "worker", Steps: map[string]step{"build": {Last: 99_000}}})
	for i := range 10 {
		// On two cores: a busy second, one that waits for input, and one with no call.
		r := Record{Job: 7, Role: "worker", Member: fmt.Sprint("n", i), Began: 1000, Steps: map[string]step{"build": {2, 2000, 3000, nil}}, Load: map[string][]int64{
			"at_ms": {1000, 2000, 3000}, "user_ms": {1600, 0, 0}, "stolen_ms": {400, 0, 0}, "idle_ms": {0, 2000, 2000},
			"process_user_ms": {1000, 0, 0}, "called_ms": {1000, 1000, 0}, "wait_for_input_ms": {0, 1500, 0},
		}}
		if i == 3 {
			r.Steps["build"] = step{3, 4500, 4500, nil}
		}
		add(r)
	}
	records, err := Read(strings.NewReader(log), 7)
	require.NoError(t, err)
	text, err := Report(records)
	require.NoError(t, err)
	for _, line := range []string{
		"The job took 6.0 s, on 10 workers.", "| worker: build | 10 | 4.0 | 4.0 | 5.5 | 1.5 |", "had finished at 4.0 s",
		useComputing + " | 0.5 |", useOthers + " | 0.3 |", useStolen + " | 0.2 |",
		useUnordered + " | 1.0 | 25% |", "Waiting for its input files | 1.0 | 25% |", useNoWork + " | 1.0 | 25% |",
		"The last, n3 |", "| 2.0 × 1.00 | 3.0 × 1.50 | 3.0 × 1.50 |",
	} {
		require.Contains(t, text, line)
	}
	_, err = Report(records[:1])
	require.ErrorContains(t, err, "no worker")
}
