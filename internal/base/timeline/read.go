package timeline

import (
	"bufio"
	"encoding/json"
	"io"
	"slices"
)

// Record is a timeline as a member logged it.
type Record struct {
	Log    string             `json:"log"`
	Member string             `json:"member"`
	Job    uint64             `json:"job"`
	Role   string             `json:"role"`
	Began  int64              `json:"began_unix_ms"`
	Steps  map[string]step    `json:"steps"`
	Load   map[string][]int64 `json:"load"`
}

// longestLine is far more than any line of a member's log has.
const longestLine = 16 << 20

// Read returns one job's timelines from a log. It passes over all other lines.
func Read(log io.Reader, job uint64) (records []Record, err error) {
	lines := bufio.NewScanner(log)
	lines.Buffer(nil, longestLine)
	for lines.Scan() {
		var r Record
		if json.Unmarshal(lines.Bytes(), &r) == nil && r.Log == "timeline" && r.Job == job {
			records = append(records, r)
		}
	}
	return records, lines.Err()
}

// end returns when the last of some steps ended, or of all if none is named. It is 0 if the member took none of them.
func (r Record) end(names ...string) (at int64) {
	for name, s := range r.Steps {
		if len(names) == 0 || slices.Contains(names, name) {
			at = max(at, r.Began+s.Last)
		}
	}
	return at
}

// start can be before Began, since a step may be under way when the recording starts.
func (r Record) start() int64 {
	at := r.Began
	for _, s := range r.Steps {
		for _, span := range s.Spans {
			at = min(at, r.Began+span[0])
		}
	}
	return at
}

// samples calls visit for each that began before a moment, with the share of it that lies before that.
func (r Record) samples(until int64, visit func(share float64, column func(name string) float64)) {
	from := r.Began
	for i, at := range r.Load["at_ms"] {
		to := r.Began + at
		if from < until && from < to {
			visit(float64(min(to, until)-from)/float64(to-from), func(name string) float64 {
				if i >= len(r.Load[name]) {
					return 0
				}
				return float64(r.Load[name][i])
			})
		}
		from = to
	}
}
