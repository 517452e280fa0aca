package timeline

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Report says where a job's time went, as tables in Markdown. The members' clocks must agree.
func Report(records []Record) (string, error) {
	r := report{start: math.MaxInt64}
	for _, record := range records {
		r.start, r.end = min(r.start, record.start()), max(r.end, record.end())
		if record.Role == "worker" {
			r.workers = append(r.workers, record)
		} else {
			r.leaders = append(r.leaders, record)
		}
	}
	if len(r.workers) == 0 {
		return "", errors.New("no worker logged a timeline for that job: each does so once a job that took it over a second has ended")
	}
	slices.SortFunc(r.workers, func(a, b Record) int { return cmp.Compare(a.end(), b.end()) })
	r.printf("The job took %.1f s, on %d workers.", seconds(r.end-r.start), len(r.workers))
	r.phases()
	r.uses()
	r.tail()
	return r.text.String(), nil
}

type report struct {
	start, end int64
	// workers are in the order in which they finished.
	workers, leaders []Record
	text             strings.Builder
}

func (r *report) printf(format string, args ...any) { fmt.Fprintf(&r.text, format+"\n", args...) }

func seconds[T int64 | float64](ms T) float64 { return float64(ms) / 1000 }

// reached counts the first of n that make up a percentage.
func reached(n, percent int) int { return (n*percent + 99) / 100 }

// phases lists steps by when half of the members that took them were done.
func (r *report) phases() {
	ends := map[string][]int64{}
	for _, record := range slices.Concat(r.workers, r.leaders) {
		for name := range record.Steps {
			phase := record.Role + ": " + name
			ends[phase] = append(ends[phase], record.end(name)-r.start)
		}
	}
	at := func(phase string, percent int) float64 {
		return seconds(slices.Sorted(slices.Values(ends[phase]))[reached(len(ends[phase]), percent)-1])
	}
	r.printf("\n| Finished, s from the start | Machines | Half | 90%% | Last | Tail |\n|---|--:|--:|--:|--:|--:|")
	for _, phase := range slices.SortedFunc(maps.Keys(ends), func(a, b string) int { return cmp.Or(cmp.Compare(at(a, 50), at(b, 50)), cmp.Compare(a, b)) }) {
		r.printf("| %s | %d | %.1f | %.1f | %.1f | %.1f |", phase, len(ends[phase]), at(phase, 50), at(phase, 90), at(phase, 100), at(phase, 100)-at(phase, 90))
	}
}

func (r *report) uses() {
	until := r.workers[reached(len(r.workers), 90)-1].end()
	total := map[string]float64{}
	for _, w := range r.workers {
		for use, ms := range w.uses(r.start, until) {
			total[use] += ms / float64(len(r.workers))
		}
	}
	r.printf("\n| A worker's mean, until 90%% had finished at %.1f s | s | Share |\n|---|--:|--:|", seconds(until-r.start))
	for _, use := range allUses() {
		if total[use] >= 1 {
			r.printf("| %s | %.1f | %.0f%% |", use, seconds(total[use]), 100*total[use]/float64(until-r.start))
		}
	}
}

// tail sets the last workers beside the others. More steps mean more work, and longer ones a slower machine or a wait.
func (r *report) tail() {
	most := min(reached(len(r.workers), 90), len(r.workers)-1)
	if most == 0 {
		return
	}
	groups := [][]Record{r.workers[:most], r.workers[most:], r.workers[len(r.workers)-1:]}
	row := func(title string, cell func(group []Record) string) {
		r.printf("| %s | %s | %s | %s |", title, cell(groups[0]), cell(groups[1]), cell(groups[2]))
	}
	r.printf("\n| Until each had finished | The first 90%% | The last 10%% | The last, %s |\n|---|--:|--:|--:|", groups[2][0].Member)
	names := map[string]bool{}
	for _, w := range r.workers {
		for name := range w.Steps {
			names[name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		row(name+": how many, and s for each", func(group []Record) string {
			var count, total float64
			for _, w := range group {
				count, total = count+float64(w.Steps[name].Count), total+float64(w.Steps[name].Total)
			}
			return fmt.Sprintf("%.1f × %.2f", count/float64(len(group)), seconds(total/max(count, 1)))
		})
	}
	useRow := func(title string, uses ...string) {
		row(title+", s", func(group []Record) string {
			var total float64
			for _, w := range group {
				spent := w.uses(r.start, w.end())
				for _, use := range uses {
					total += spent[use]
				}
			}
			return fmt.Sprintf("%.1f", seconds(total/float64(len(group))))
		})
	}
	useRow("In its process", useComputing, useSyscalls)
	useRow("In the rest of the machine", useOthers)
	useRow("Stolen", useStolen)
	useRow("Waiting", allUses()[slices.Index(allUses(), useDisk):]...)
}
