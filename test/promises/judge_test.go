package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func during(from, to int, outcome Outcome) Request {
	return Request{Sent: time.Unix(int64(from), 0), Back: time.Unix(int64(to), 0), Outcome: outcome, Rows: 10}
}

func seeing(from, to int, ids ...int) Snapshot {
	snapshot := Snapshot{Request: during(from, to, Done), Batches: map[int]Tally{}}
	for _, id := range ids {
		snapshot.Batches[id] = Tally{10, id}
	}
	return snapshot
}

func storyOf(rivalry Rivalry, first int, steps ...Step) *Story {
	batches := []Batch{{ID: first, Tally: Tally{10, first}}, {ID: first + 1, Tally: Tally{10, first + 1}}}
	return &Story{rivalry, batches, steps}
}

// The stories of soundTable.
const (
	contested = iota
	twice
	indexed
	corrected
)

func soundTable() *Table {
	return &Table{
		Stories: []*Story{
			contested: storyOf(OneCode, 1,
				Step{Request: during(1, 5, Done), Verb: Add, Batch: 1},
				Step{Request: during(1, 6, Violation), Verb: Add, Batch: 2}),
			twice: storyOf(NoRivalry, 3,
				Step{Request: during(1, 5, Unknown), Verb: Add, Batch: 1, Once: true},
				Step{Request: during(6, 7, Attached), Verb: Add, Batch: 1, Once: true},
				Step{Request: during(6, 7, Reloaded), Verb: Add, Batch: 1}),
			indexed: storyOf(OneTag, 5,
				Step{Request: during(10, 11, Done), Verb: Add, Batch: 1},
				Step{Request: during(10, 12, Done), Verb: Constrain},
				Step{Request: during(10, 13, Violation), Verb: Add, Batch: 2}),
			corrected: storyOf(AllKeys, 7,
				Step{Request: during(20, 21, Done), Verb: Add, Batch: 1},
				Step{Request: during(22, 23, Done), Verb: Replace, Batch: 2},
				Step{Request: during(26, 27, Done), Verb: Undo, Batch: 2, Restores: 1},
				Step{Request: during(30, 31, Done), Verb: Delete}),
		},
		Snapshots: []Snapshot{
			seeing(2, 4), seeing(2, 4, 1), seeing(8, 9, 1, 3), seeing(24, 25, 1, 3, 5, 8), seeing(28, 29, 1, 3, 5, 7),
			seeing(32, 33, 1, 3, 5),
		},
	}
}

// deletionBesideLoad has a DELETE that ends after an import or a transaction, and leaves its rows.
func deletionBesideLoad(job string, writes bool) *Table {
	deletion := during(3, 9, Done)
	deletion.Job = job
	return &Table{
		Stories: []*Story{storyOf(NoRivalry, 1,
			Step{Request: during(1, 2, Done), Verb: Add, Batch: 1},
			Step{Request: during(4, 5, Done), Verb: Add, Batch: 2, Writes: writes},
			Step{Request: deletion, Verb: Delete})},
		Snapshots: []Snapshot{seeing(6, 7, 1, 2), seeing(10, 11, 2)},
	}
}

func TestTheLaterImportWins(t *testing.T) {
	step := func(verb Verb, batch Set, job string, from, to int, outcome Outcome) Step {
		request := during(from, to, outcome)
		request.Job = job
		return Step{Request: request, Verb: verb, Batch: batch}
	}
	deleting := func(job string, rows int) Step {
		deletion := step(Delete, 0, job, 3, 9, Done)
		deletion.Rows = rows
		return deletion
	}
	later := step(Add, 2, "8", 4, 5, Done)
	correction := step(Replace, 2, "6", 1, 5, Done)
	correction.Accepted = time.Unix(2, 0)
	for name, test := range map[string]struct {
		slow, quick Step // the second batch is the quick one's, and is seen before the slow one ends
		left        []int
		sound       bool
	}{
		"a DELETE job spares a later import":    {deleting("7", 0), later, []int{2}, true},
		"it takes it":                           {deleting("7", 10), later, nil, false},
		"it leaves one that had not returned":   {deleting("9", 0), step(Add, 2, "6", 1, 5, Done), []int{2}, true},
		"it leaves one that had":                {deleting("9", 0), step(Add, 2, "6", 1, 2, Done), []int{2}, false},
		"it leaves an earlier correction":       {deleting("9", 0), correction, []int{2}, false},
		"on_duplicate keeps a later import":     {step(Replace, 1, "7", 3, 9, Done), later, []int{2}, true},
		"it overwrites it":                      {step(Replace, 1, "7", 3, 9, Done), later, []int{1}, false},
		"it keeps an earlier one":               {step(Replace, 1, "9", 3, 9, Done), later, []int{2}, false},
		"replace_where fails on a later import": {step(ReplaceWhere, 1, "7", 3, 9, Violation), later, []int{2}, true},
		"it replaces it":                        {step(ReplaceWhere, 1, "7", 3, 9, Done), later, []int{1}, false},
		"it fails on an earlier one":            {step(ReplaceWhere, 1, "9", 3, 9, Violation), later, []int{2}, false},
		"it passes an earlier one":              {step(Add, 1, "7", 3, 9, Violation), step(ReplaceWhere, 2, "8", 4, 5, Done), []int{2}, false},
	} {
		record := Table{
			Stories:   []*Story{storyOf(AllKeys, 1, test.slow, test.quick)},
			Snapshots: []Snapshot{seeing(6, 7, 2), seeing(10, 11, test.left...)},
		}
		require.Equal(t, test.sound, len(record.Judge()) == 0, name)
	}
}

func requireVerdict(t *testing.T, record Record, want Verdict) {
	var verdicts []Verdict
	for _, finding := range record.Judge() {
		verdicts = append(verdicts, finding.Verdict)
	}
	require.Contains(t, verdicts, want)
}

func TestDoctoredTablesAreCaught(t *testing.T) {
	require.Empty(t, soundTable().Judge())
	require.Empty(t, deletionBesideLoad("", true).Judge())
	require.Empty(t, deletionBesideLoad("7", false).Judge())
	answer := func(story, step int, outcome Outcome) func(*Table) {
		return func(r *Table) { r.Stories[story].Steps[step].Outcome = outcome }
	}
	read := func(snapshot Snapshot) func(*Table) {
		return func(r *Table) { r.Snapshots = append(r.Snapshots, snapshot) }
	}
	for verdict, doctorings := range map[Verdict]map[string]func(*Table){
		Partial: {
			"a row is missing":      func(r *Table) { r.Snapshots[2].Batches[1] = Tally{9, 1} },
			"a value has changed":   func(r *Table) { r.Snapshots[2].Batches[1] = Tally{10, 2} },
			"rows that nobody sent": read(seeing(40, 41, 1, 3, 5, 99)),
		},
		Impossible: {
			"both rivals win":               answer(contested, 1, Done),
			"a refused import is stored":    answer(contested, 0, Retry),
			"a label loads twice":           func(r *Table) { answer(twice, 0, Done)(r); answer(twice, 1, Done)(r) },
			"an index over a duplicate":     answer(indexed, 2, Done),
			"an index fails for no cause":   answer(indexed, 1, Violation),
			"a snapshot loses an import":    read(seeing(40, 41, 3, 5)),
			"an import shows before it ran": read(seeing(8, 9, 1, 3, 5)),
			"an undo brings nothing back":   read(seeing(28, 29, 1, 3, 5)),
			"deleted rows come back":        read(seeing(40, 41, 1, 3, 5, 7)),
			"a DELETE miscounts":            func(r *Table) { r.Stories[corrected].Steps[3].Rows = 9 },
			"a DELETE job spares a new row": func(r *Table) { *r = *deletionBesideLoad("7", true) },
			"both rivals lose":              func(r *Table) { r.Snapshots = nil; answer(contested, 0, Violation)(r) },
			"a constraint over a bad row":   func(r *Table) { r.Stories[indexed].Rivalry = Heavy },
		},
		Miscounted: {
			"an import miscounts": func(r *Table) { r.Stories[contested].Steps[0].Rows = 9 },
			"COUNT(*) is off":     func(r *Table) { r.Snapshots[2].Counts = []int{20, 21} },
			"a bad file loads":    func(r *Table) { r.Stories[contested].Batches[0].Broken = true },
		},
		Forked:     {"two readers disagree on the order": read(seeing(2, 4, 3))},
		Mixed:      {"a second read differs": func(r *Table) { r.Snapshots[1].Again = r.Snapshots[2].Batches }},
		Unsound:    {"CHECK TABLE fails": func(r *Table) { r.Flaws = []string{"Corrupt"} }},
		Unexpected: {"an unknown error": answer(contested, 1, Surprise)},
		GaveUp:     {"a job is aborted": answer(contested, 1, Aborted)},
		Late:       {"starved": func(r *Table) { r.Stories[indexed].Steps[1].Request = during(10, 131, Done) }},
	} {
		for name, doctor := range doctorings {
			t.Run(name, func(t *testing.T) {
				record := soundTable()
				doctor(record)
				requireVerdict(t, record, verdict)
			})
		}
	}
}

func soundTickets() *Tickets {
	return &Tickets{
		Takes: []Take{
			{during(1, 2, Done), "a", 1, []int{0, 0}}, {during(1, 3, Unknown), "b", 2, []int{1, 1}},
			{during(1, 3, Retry), "c", 2, []int{1}},
		},
		Audits: []Audit{{during(4, 5, Done), []int{2, 2, 2}}},
		Ledger: map[string]int{"a": 1, "b": 2}, Counter: 2,
	}
}

func TestDoctoredTicketsAreCaught(t *testing.T) {
	require.Empty(t, soundTickets().Judge())
	for verdict, doctorings := range map[Verdict]map[string]func(*Tickets){
		LostUpdate: {
			"two get one number":         func(r *Tickets) { r.Takes[1].Number, r.Ledger["b"] = 1, 1 },
			"the counter lags":           func(r *Tickets) { r.Counter = 1 },
			"a confirmed commit is gone": func(r *Tickets) { r.Takes[2].Outcome = Done },
			"a refused commit is stored": func(r *Tickets) { r.Takes[1].Outcome = Retry },
		},
		Mixed: {
			"a waiter keeps an old read":  func(r *Tickets) { r.Takes[2].Reads = []int{0, 1} },
			"an audit sees half a commit": func(r *Tickets) { r.Audits[0].Reads = []int{2, 1, 2} },
		},
		Impossible: {"an audit is stale": func(r *Tickets) { r.Audits[0].Reads = []int{0, 0, 0} }},
	} {
		for name, doctor := range doctorings {
			t.Run(name, func(t *testing.T) {
				record := soundTickets()
				doctor(record)
				requireVerdict(t, record, verdict)
			})
		}
	}
}

func soundMeters() *Meters {
	return &Meters{
		Raises:   []Reading{{during(1, 2, Done), 0, 1}, {during(3, 4, Unknown), 0, 2}, {during(5, 6, Retry), 0, 3}},
		Readings: []Reading{{during(1, 2, Done), 0, 0}, {during(7, 8, Done), 0, 1}, {during(9, 10, Done), 0, 2}},
		IDs:      []Reading{{during(1, 4, Done), 0, 2}, {during(2, 3, Done), 0, 1}, {during(7, 8, Done), 0, 10}},
		Chosen:   []Reading{{during(5, 6, Done), 0, 9}},
	}
}

func TestDoctoredMetersAreCaught(t *testing.T) {
	require.Empty(t, soundMeters().Judge())
	for verdict, doctorings := range map[Verdict]map[string]func(*Meters){
		Stale: {
			"a confirmed write is missed": func(r *Meters) { r.Readings[1].Value = 0 },
			"a read goes back":            func(r *Meters) { r.Readings[1].Value, r.Readings[2].Value = 2, 1 },
			"an id is below a chosen one": func(r *Meters) { r.IDs[2].Value = 3 },
		},
		Impossible: {
			"a refused write is read":     func(r *Meters) { r.Readings[2].Value = 3 },
			"a write shows before it ran": func(r *Meters) { r.Readings[0].Value = 2 },
		},
	} {
		for name, doctor := range doctorings {
			t.Run(name, func(t *testing.T) {
				record := soundMeters()
				doctor(record)
				requireVerdict(t, record, verdict)
			})
		}
	}
}

func TestDoctoredTrailsAreCaught(t *testing.T) {
	ending := func(first, second string, others ...string) *Trails {
		return &Trails{
			Marks: []Mark{
				{during(1, 9, Done), everyGroup, "a", false}, {during(2, 3, Done), 0, "b", false},
				{during(2, 3, Done), 1, "c", true}, {during(2, 3, Retry), everyGroup, "d", false},
			},
			Looks: []Look{{during(10, 11, Done), [groups][]string{{first}, {second}, {"a"}, others}}},
		}
	}
	require.Empty(t, ending("ba", "c", "a").Judge())
	requireVerdict(t, ending("a", "ca", "a"), LostUpdate)
	requireVerdict(t, ending("ba", "a", "a"), LostUpdate)
	requireVerdict(t, ending("ba", "c", "aa"), LostUpdate)
	requireVerdict(t, ending("ba", "c", "a", ""), Partial)
}

func soundInvoices() *Invoices {
	both, second := [2]Tally{{2, 20}, {3, 30}}, [2]Tally{{}, {5, 51}}
	return &Invoices{
		Bills: map[int]*Bill{
			1: {Request: during(1, 2, Done), Tallies: [2][]Tally{{{2, 20}}, {{3, 30}}}, Reported: [2]int{2, 3}},
			2: {Request: during(1, 5, Done), Tallies: [2][]Tally{{{}}, {{5, 50}, {5, 51}}}, Reported: [2]int{0, 5}},
			3: {Request: during(1, 2, Violation), Tallies: [2][]Tally{{{2, 20}}, {{3, 30}}}, Contested: true},
		},
		Counts: []Count{
			{during(3, 4, Done), map[int][2]Tally{1: both, 2: second}},
			{during(6, 7, Done), map[int][2]Tally{1: both, 2: second}},
		},
	}
}

func TestDoctoredInvoicesAreCaught(t *testing.T) {
	require.Empty(t, soundInvoices().Judge())
	read := func(bill int, first, second Tally) func(*Invoices) {
		return func(r *Invoices) { r.Counts[1].Of[bill] = [2]Tally{first, second} }
	}
	for verdict, doctorings := range map[Verdict]map[string]func(*Invoices){
		Partial: {
			"one table lacks its rows":   read(1, Tally{2, 20}, Tally{}),
			"the tables swap their rows": read(1, Tally{3, 30}, Tally{2, 20}),
			"no version of the lake":     read(2, Tally{}, Tally{5, 52}),
			"rows that nobody sent":      read(9, Tally{1, 1}, Tally{}),
		},
		Impossible: {
			"a bill is gone":           read(1, Tally{}, Tally{}),
			"a refused bill is stored": read(3, Tally{2, 20}, Tally{3, 30}),
			"a bill changes version":   read(2, Tally{}, Tally{5, 50}),
			"an undone bill stays":     func(r *Invoices) { r.Bills[1].Undo = during(4, 5, Done) },
			"a false duplicate":        func(r *Invoices) { r.Bills[3].Contested = false },
		},
		Miscounted: {"an import miscounts": func(r *Invoices) { r.Bills[1].Reported[1]++ }},
	} {
		for name, doctor := range doctorings {
			t.Run(name, func(t *testing.T) {
				record := soundInvoices()
				doctor(record)
				requireVerdict(t, record, verdict)
			})
		}
	}
}

// requireCaught has a sound record pass, and each doctored one get its verdict.
func requireCaught[R Record](t *testing.T, sound func() R, all map[Verdict]map[string]func(R)) {
	require.Empty(t, sound().Judge())
	for verdict, doctorings := range all {
		for name, doctor := range doctorings {
			t.Run(name, func(t *testing.T) {
				record := sound()
				doctor(record)
				requireVerdict(t, record, verdict)
			})
		}
	}
}

func TestDoctoredDropsAreCaught(t *testing.T) {
	whole := Tally{2, 20}
	requireCaught(t, func() *Drops {
		return &Drops{
			Files:    map[int]Drop{1: {Tally: whole}, 2: {Tally: whole, Bad: true}, 3: {Tally: whole, Written: time.Unix(7, 0)}},
			Stocks:   []Stock{{during(5, 6, Done), map[int]Tally{1: whole}}, {during(9, 10, Done), map[int]Tally{1: whole, 3: whole}}},
			Listings: []Listing{{during(3, 4, Done), map[int]string{1: "loaded", 2: "failed"}}, {during(7, 8, Done), map[int]string{3: "waiting"}}},
		}
	}, map[Verdict]map[string]func(*Drops){
		Partial: {
			"a file loads twice":          func(r *Drops) { r.Stocks[1].Files[1] = Tally{4, 40} },
			"a bad file loads":            func(r *Drops) { r.Stocks[1].Files[2] = whole },
			"a file shows before it came": func(r *Drops) { r.Stocks[0].Files[3] = whole },
		},
		Stale: {
			"a loaded file has no rows": func(r *Drops) { delete(r.Stocks[0].Files, 1) },
			"a waiting file has rows":   func(r *Drops) { r.Listings[1].States[1] = "waiting" },
		},
		Impossible: {"a file is passed over": func(r *Drops) { delete(r.Stocks[1].Files, 3) }},
		Unexpected: {"a sound file fails": func(r *Drops) { r.Listings[1].States[3] = "failed" }},
	})
}

func TestDoctoredChimesAreCaught(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	requireCaught(t, func() *Chimes {
		return &Chimes{
			Runs: []Run{{at(1), at(1), Done}, {at(3), at(4), Retry}, {at(6), at(6), Unknown}, {at(8), at(9), Unknown}},
			Rows: []Chime{{at(1), 0}, {at(7), 1}}, Pauses: []Pause{{Before: 2, After: 2}},
		}
	}, map[Verdict]map[string]func(*Chimes){
		LostUpdate: {"two runs overlap": func(r *Chimes) { r.Rows[1].Earlier = 0 }},
		Impossible: {
			"a run acts twice":       func(r *Chimes) { r.Rows = append(r.Rows, Chime{at(8), 2}) },
			"a time runs twice":      func(r *Chimes) { r.Runs[3].Due = at(6) },
			"a failed run acts":      func(r *Chimes) { r.Rows[1].At = at(5) },
			"a confirmed run is not": func(r *Chimes) { r.Runs[3].Outcome = Done },
			"a run is not listed":    func(r *Chimes) { r.Runs = r.Runs[1:] },
			"a paused event acts":    func(r *Chimes) { r.Pauses[0].Before = 1 },
		},
	})
}

func TestDoctoredChargesAreCaught(t *testing.T) {
	requireCaught(t, func() *Charges {
		return &Charges{Meters: *soundMeters(), Fed: [][]int{{0, 0}, {1, 0}, {2, 1}}, Last: []int{2, 1}}
	}, map[Verdict]map[string]func(*Charges){
		Stale: {
			"a correction undoes another": func(r *Charges) { r.Readings[1].Value = 0 },
			"a step goes back":            func(r *Charges) { r.Fed[0][1] = 1 },
		},
		LostUpdate: {"the feed skips a change": func(r *Charges) { r.Last[1] = 2 }},
		Partial:    {"rows disagree": func(r *Charges) { r.Flaws = []string{"two states"} }},
	})
}
