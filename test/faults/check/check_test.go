package check_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/check"
	h "bulkhead/test/faults/history"
)

var sources = fstest.MapFS{
	"night-1/a.csv": {Data: []byte("id,night,code,tag,customer,note\n10,1,c10,t10,7,\"two\nlines\"\n")},
	"night-2/a.csv": {Data: []byte("id,night,code,tag,customer,note\n20,2,c20,t20,7,n\n")},
	"night-2/b.csv": {Data: []byte("id,night,code,tag,customer,note\n21,2,c21,t21,8,n\n")},
	"night-4/a.csv": {Data: []byte(editedNight())},
	"night-5/a.csv": {Data: []byte("id,night,code,tag,customer,note\n50,5,c5,t50,7,n\n")},
	"night-3/a.csv": {Data: []byte("id,night,code,tag,customer,note\n30,3,c10,t30,7,n\n")},
}

// editedRow is a row of the edited night, whose ids begin at 1000.
func editedRow(i int) string { return fmt.Sprintf("%d,4,c%[1]d,t%[1]d,7,n", 1000+i) }

func editedNight() string {
	text := "id,night,code,tag,customer,note\n"
	for i := range h.KeptRows + 1 {
		text += editedRow(i) + "\n"
	}
	return text
}

// withEdits adds the edited night. Its first row is deleted, put back and updated.
func withEdits(s *h.History) *h.History {
	for i := range h.KeptRows {
		stored := row(editedRow(i))
		if i == 0 {
			stored[h.Tag] = "moved"
		}
		s.Audit.Rows = append(s.Audit.Rows, stored)
		s.Audit.Indexes[0].Entries = append(s.Audit.Indexes[0].Entries, []string{stored[h.Tag], stored[h.ID]})
	}
	with(
		at(30, h.Op{Kind: h.LookUp, Key: 1000, Row: row(editedRow(0))}),
		at(32, taken("c1000", h.Op{Kind: h.Restore, Key: 1000, Value: "never"})),
		at(34, h.Op{Kind: h.Delete, Key: 1000, Changed: 1}),
		at(36, h.Op{Kind: h.Retag, Key: 1000, Value: "nobody"}),
		at(38, h.Op{Kind: h.Restore, Key: 1000, Value: "back"}),
		at(40, h.Op{Kind: h.Retag, Key: 1000, Value: "moved", Outcome: h.Unknown}),
		at(42, taken("c10", h.Op{Kind: h.Clash, Value: "c10"})),
		at(44, taken("c10", h.Op{Kind: h.Import, Night: 3})),
		at(19, share("")),
		at(46, share(tagTaken)),
	)(s)
	return s
}

func duplicateOf(code string) string {
	return "Duplicate entry '" + code + "' for key 'parcels.by_code'"
}

func taken(code string, op h.Op) h.Op {
	op.Outcome, op.Code, op.Error = h.Refused, 1062, "Error 1062 (23000): "+duplicateOf(code)
	return op
}

const tagTaken = "Duplicate entry 't10' for key 'parcels.by_tag'"

// share gives a new row the tag t10. It succeeds unless there is a refusal.
func share(refusal string) h.Op {
	op := h.Op{Kind: h.Share, Row: row("8,0,c8,t10,1,n")}
	if refusal != "" {
		op.Outcome, op.Code, op.Error = h.Refused, 1062, "not sent\nError 1062 (23000): "+refusal
	}
	return op
}

// without takes a row out of the table.
func without(id string) func(*h.History) {
	return func(s *h.History) {
		s.Audit.Rows = slices.DeleteFunc(s.Audit.Rows, func(row []string) bool { return row[h.ID] == id })
	}
}

func row(text string) []string { return strings.Split(text, ",") }

func second(n int) h.Time { return h.Time(0).Add(time.Duration(n) * time.Second) }

// at is a successful operation that takes half a second.
func at(start int, op h.Op) h.Op {
	op.Start, op.End = second(start), second(start).Add(time.Second/2)
	if op.Outcome == "" {
		op.Outcome = h.OK
	}
	return op
}

var (
	base      = h.Job{ID: 1, Night: 1, State: h.Succeeded, Rows: 1}
	running   = h.Job{ID: 2, Night: 2, State: h.Running, Phase: "build"}
	raced     = h.Job{ID: 2, Night: 2, State: h.Succeeded, Rows: 2}
	waiting   = h.Job{ID: 3, State: h.Running, Phase: "claim"}
	built     = h.Job{ID: 3, State: h.Succeeded}
	doomed    = h.Job{ID: 4, Night: 3, State: "failed", Error: duplicateOf("c10")}
	contested = h.Job{ID: 6, Night: 5, State: "failed", Error: duplicateOf("c5")}
)

func poll(start int, jobs ...h.Job) h.Op { return at(start, h.Op{Kind: h.Poll, Jobs: jobs}) }

func count(start int, counts map[int]int) h.Op {
	counts[h.EditedNight] += h.KeptRows
	return at(start, h.Op{Kind: h.Count, Counts: counts})
}

// sound is a history that keeps every promise: night 2 is hit at second 12 and appears at about second 20.
func sound() *h.History {
	return withEdits(&h.History{
		Faults: []h.Fault{{Kind: "kill", Start: second(12), Job: 2, Bearable: true}},
		Ops: []h.Op{
			at(1, h.Op{Kind: h.Write, Key: 1, Value: "first"}),
			at(2, h.Op{Kind: h.Import, Night: 1}),
			at(3, h.Op{Kind: h.Insert, Row: row("5,0,c5,t5,1,n")}),
			at(3, h.Op{Kind: h.Insert, Row: row("6,0,c6,t6,1,n"), Outcome: h.Unknown}),
			at(4, h.Op{Kind: h.Transfer, Row: row("1,0,1,50")}),
			at(5, h.Op{Kind: h.Write, Key: 1, Value: "late", Outcome: h.Unknown}),
			at(6, h.Op{Kind: h.Write, Key: 1, Value: "second"}),
			at(7, h.Op{Kind: h.Read, Key: 1, Value: "second"}),
			poll(10, base, running),
			count(11, map[int]int{0: 1, 1: 1}),
			at(14, h.Op{Kind: h.Migrate, Value: "spare", Drops: true, Outcome: h.Refused, Code: 1205}),
			poll(18, base, running, waiting),
			poll(21, base, raced, waiting),
			count(22, map[int]int{0: 1, 1: 1, 2: 2}),
			at(23, h.Op{Kind: h.Migrate, Value: "extra"}),
			at(24, h.Op{Kind: h.Total, Value: "0"}),
		},
		Audit: h.Audit{
			Jobs: []h.Job{base, raced, built, doomed, contested}, Schema: "`extra` int, KEY `spare`", Check: "OK",
			Rows: [][]string{
				row("1,-1,r,late,0,"), row("5,0,c5,t5,1,n"), row("10,1,c10,t10,7,two\nlines"), row("20,2,c20,t20,7,n"), row("21,2,c21,t21,8,n"),
			},
			Indexes: []h.Index{{
				Name: h.BuiltIndex, Column: h.Tag, Unique: true, Duplicates: []int{1062},
				Entries: [][]string{row("late,1"), row("t5,5"), row("t10,10"), row("t20,20"), row("t21,21")},
			}},
			Transfers: [][]string{row("1,0,1,50")},
			Balances:  [][]string{row("0,-50"), row("1,50"), row("2,0"), row("3,0"), row("4,0"), row("5,0"), row("6,0"), row("7,0")},
		},
	})
}

func TestSoundHistoryPasses(t *testing.T) {
	broken, err := check.History(sound(), sources)
	require.NoError(t, err)
	require.Empty(t, broken)

	recovery, ok := check.Recover(sound(), sound().Faults[0])
	require.True(t, ok)
	require.Equal(t, check.Recovery{Job: raced, Took: 10500 * time.Millisecond}, recovery)
}

func TestOnlyAFaultInsideAJobHitsIt(t *testing.T) {
	for when, job := range map[int]int64{9: 0, 12: 2, 19: 0, 30: 0} {
		require.Equal(t, job, check.Hit(sound(), second(when)), "second %d", when)
	}
}

func with(ops ...h.Op) func(*h.History) {
	return func(s *h.History) { s.Ops = append(s.Ops, ops...) }
}

// delayed moves everything from second 21 on.
func delayed(s *h.History, kind h.Kind, by time.Duration) {
	for i, op := range s.Ops {
		if op.Start >= second(21) && (kind == "" || op.Kind == kind) {
			s.Ops[i].Start, s.Ops[i].End = op.Start.Add(by), op.End.Add(by)
		}
	}
}

// lateFailure adds a job that began after second 21, and had failed by second 26.
func lateFailure(s *h.History) {
	failed := h.Job{ID: 7, Night: 3, State: h.Failed, Error: "the object store answered 403"}
	s.Audit.Jobs = append(s.Audit.Jobs, failed)
	with(poll(25, base, raced, failed))(s)
}

// lost adds the loss of a majority.
func lost(s *h.History, from, to int, shardsKept bool) {
	s.Faults = append(s.Faults, h.Fault{Start: second(from), End: second(to), ShardsKept: shardsKept})
}

func stuck(op h.Op) h.Op {
	op.Start, op.End, op.Outcome = second(13), second(58), h.Unknown
	return op
}

func TestALostMajorityExcusesAnAbortAndAnOutage(t *testing.T) {
	s := sound()
	lateFailure(s)
	with(stuck(h.Op{Kind: h.Probe, Night: 1}))(s)
	lost(s, 24, 27, false)
	broken, err := check.History(s, sources)
	require.NoError(t, err)
	require.Empty(t, broken)
}

func TestDoctoredHistoriesFail(t *testing.T) {
	index := func(s *h.History) *h.Index { return &s.Audit.Indexes[0] }
	requireCaught(t, sound, sources, map[check.Promise]map[string]func(*h.History){
		check.AllOrNothing: {
			"an imported row is missing":       without("21"),
			"a row that nobody edited is gone": without("1100"),
			"an imported row differs":          func(s *h.History) { s.Audit.Rows[2][h.Note] = "two lines" },
			"a row is stored twice":            func(s *h.History) { s.Audit.Rows = append(s.Audit.Rows, s.Audit.Rows[3]) },
			"a failed import left a row":       func(s *h.History) { s.Audit.Rows = append(s.Audit.Rows, row("30,3,c10,t30,7,n")) },
			"the job miscounts":                func(s *h.History) { s.Audit.Jobs[1].Rows = 3 },
			"half a night was visible":         with(count(20, map[int]int{0: 1, 1: 1, 2: 1})),
			"rows showed before the publish":   with(count(15, map[int]int{0: 1, 1: 1, 2: 2})),
			"rows were missed after it":        with(at(25, h.Op{Kind: h.Probe, Night: 2})),
			"a failed night was seen":          with(at(25, h.Op{Kind: h.Probe, Night: 3, Row: row("30,3,c10,t30,7,n")})),
			"a failed import returned OK":      with(at(25, h.Op{Kind: h.Import, Night: 3})),
			"a look-up gave a wrong row":       with(at(25, h.Op{Kind: h.Probe, Night: 2, Row: row("20,2,c20,t20,9,n")})),
		},
		check.IndexesMatch: {
			"an entry is missing though CHECK TABLE is content": func(s *h.History) { index(s).Entries = index(s).Entries[:4] },
			"an entry is stale":            func(s *h.History) { index(s).Entries = append(index(s).Entries, row("first,1")) },
			"an entry names the wrong row": func(s *h.History) { index(s).Entries[3], index(s).Entries[4] = row("t20,21"), row("t21,20") },
			"two rows share a value":       func(s *h.History) { s.Audit.Rows[1][h.Tag], index(s).Entries[1][0] = "t10", "t10" },
			"a duplicate was let in":       func(s *h.History) { index(s).Duplicates = []int{1062, 0} },
			"no duplicate was tried":       func(s *h.History) { index(s).Duplicates = nil },
			"the built index is gone":      func(s *h.History) { s.Audit.Indexes = nil },
			"a failed build left an index": func(s *h.History) { s.Audit.Jobs[2].State = "failed" },
			"CHECK TABLE objects":          func(s *h.History) { s.Audit.Check = "Corrupt" },
		},
		check.OneWins: {
			"a job names another key than the planted":  func(s *h.History) { s.Audit.Jobs[3].Error = duplicateOf("c20") },
			"a job names another index":                 func(s *h.History) { s.Audit.Jobs[3].Error = "Duplicate entry 'c10' for key 'parcels.PRIMARY'" },
			"a client is told another key":              with(at(50, taken("c20", h.Op{Kind: h.Import, Night: 3}))),
			"a sound night is called a duplicate":       with(at(50, taken("c20", h.Op{Kind: h.Import, Night: 2}))),
			"a build finds a duplicate":                 with(at(50, taken("c20", h.Op{Kind: h.Build}))),
			"a clash was let in":                        with(at(50, h.Op{Kind: h.Clash, Value: "c10"})),
			"a clash names another value":               with(at(50, taken("c20", h.Op{Kind: h.Clash, Value: "c10"}))),
			"a share names another value":               with(at(50, share("Duplicate entry 't20' for key 'parcels.by_tag'"))),
			"a share names another index":               with(at(50, share("Duplicate entry 't10' for key 'parcels.by_code'"))),
			"a share is refused before the build":       with(at(9, share(tagTaken))),
			"a share is refused during the build":       with(at(19, share(tagTaken))),
			"a failed build refuses a share":            func(s *h.History) { s.Audit.Jobs[2].State = h.Failed },
			"a share passes an index that a poll saw":   with(poll(25, base, raced, built), at(26, share(""))),
			"a share passes an index that a client got": with(at(25, h.Op{Kind: h.Build}), at(26, share(""))),
			"the import lost to no insert":              without("5"),
			"the insert lost to no import":              with(at(50, taken("c5", h.Op{Kind: h.Insert, Night: 5, Row: row("7,0,c5,t7,1,n")}))),
			"both won":                                  func(s *h.History) { s.Audit.Jobs[4] = h.Job{ID: 6, Night: 5, State: h.Succeeded, Rows: 1} },
		},
		check.ChangesWait: {
			"a migration passed the holder": with(at(15, h.Op{Kind: h.Migrate, Value: "extra"})),
			"two builds held the table": with(
				poll(12, base, h.Job{ID: 3, State: h.Running, Phase: "encode"}),
				poll(13, base, h.Job{ID: 3, State: h.Running, Phase: "encode"}, h.Job{ID: 4, State: h.Running, Phase: "encode"}),
				poll(16, base, h.Job{ID: 3, State: h.Running, Phase: "encode"}, h.Job{ID: 4, State: h.Running, Phase: "encode"})),
			"an index was published under an import": with(
				poll(12, base, running, h.Job{ID: 3, State: h.Running, Phase: "verify"}),
				poll(13, base, running, h.Job{ID: 3, State: h.Succeeded}), poll(16, base, running)),
		},
		check.JobsEnd: {
			"one lost member cost over 30 s":       func(s *h.History) { delayed(s, "", 21*time.Second) },
			"the job took over 2 minutes":          func(s *h.History) { s.Faults[0].Bearable = false; delayed(s, "", 2*time.Minute) },
			"the table stayed held":                func(s *h.History) { delayed(s, h.Migrate, 2*time.Minute) },
			"one lost member aborted it":           func(s *h.History) { s.Ops[12].Jobs[1].State = "failed" },
			"nobody saw it end":                    func(s *h.History) { s.Ops = slices.Delete(s.Ops, 12, 13) },
			"a job that began later failed":        lateFailure,
			"it failed after a majority was back":  func(s *h.History) { lateFailure(s); lost(s, 13, 19, false) },
			"it failed while only metas were away": func(s *h.History) { lateFailure(s); lost(s, 24, 27, true) },
			"a job that began later was slow":      with(poll(55, base, raced, waiting)),
			"a job still runs":                     func(s *h.History) { s.Audit.Jobs[3].State = h.Running },
		},
		check.ServiceGoesOn: {
			"no insert got through for 30 s": with(stuck(h.Op{Kind: h.Insert, Row: row("7,0,c7,t7,1,n")})),
			"no look-up did":                 with(stuck(h.Op{Kind: h.Probe, Night: 1})),
		},
		check.WritesLast: {
			"a confirmed insert is gone":       with(at(30, h.Op{Kind: h.Insert, Row: row("7,0,c7,t7,1,n")})),
			"a refused insert is stored":       func(s *h.History) { s.Ops[2].Outcome = h.Refused },
			"an interrupted commit is stored":  func(s *h.History) { s.Ops[4].Outcome, s.Ops[4].Code, s.Ops[4].Killed = h.Refused, 1317, true },
			"an insert is stored altered":      func(s *h.History) { s.Audit.Rows[1][h.Note] = "m" },
			"a row came from nowhere":          func(s *h.History) { s.Audit.Rows = append(s.Audit.Rows, row("9,0,c9,t9,1,n")) },
			"a purged row is back":             func(s *h.History) { s.Audit.Rows = append(s.Audit.Rows, row(editedRow(h.KeptRows))) },
			"an update changed another column": with(at(39, h.Op{Kind: h.LookUp, Key: 1000, Row: row("1000,4,c1000,back,8,n")})),
			"a confirmed transfer is gone":     with(at(30, h.Op{Kind: h.Transfer, Row: row("2,3,4,5")})),
			"a confirmed migration is undone":  func(s *h.History) { s.Audit.Schema = "KEY `spare`" },
			"a refused migration is done":      func(s *h.History) { s.Audit.Schema = "`extra` int" },
		},
		check.Linearizable: {
			"a stale read":                   with(at(8, h.Op{Kind: h.Read, Key: 1, Value: "first"})),
			"a read of a refused write":      with(at(8, h.Op{Kind: h.Write, Key: 1, Value: "no", Outcome: h.Refused}), at(9, h.Op{Kind: h.Read, Key: 1, Value: "no"})),
			"the last update is lost":        func(s *h.History) { s.Audit.Rows[0][h.Tag] = "first" },
			"a deleted row is read":          with(at(35, h.Op{Kind: h.LookUp, Key: 1000, Row: row(editedRow(0))})),
			"a deleted row is updated":       with(at(35, h.Op{Kind: h.Retag, Key: 1000, Value: "ghost", Changed: 1})),
			"a deleted row blocks an insert": with(at(35, taken("c1000", h.Op{Kind: h.Restore, Key: 1000, Value: "blocked"}))),
			"an insert overwrites a row":     with(at(31, h.Op{Kind: h.Restore, Key: 1000, Value: "over"})),
			"a delete misses its row":        with(at(31, h.Op{Kind: h.Delete, Key: 1000})),
			"an update misses its row":       with(at(31, h.Op{Kind: h.Retag, Key: 1000, Value: "missed"})),
			"an imported version is back":    func(s *h.History) { s.Audit.Rows[5] = row(editedRow(0)) },
			"a count has a purged row":       with(count(9, map[int]int{0: 1, 1: 1, 4: 1})),
			"a count misses an insert":       with(count(9, map[int]int{1: 1})),
			"a count has rows never sent":    with(count(9, map[int]int{0: 3, 1: 1})),
		},
		check.Atomic: {
			"a snapshot saw half a transfer": with(at(9, h.Op{Kind: h.Total, Value: "-50"})),
			"half a transfer is stored":      func(s *h.History) { s.Audit.Balances[1][1] = "0" },
		},
		check.OneOutcome: {
			"a job was cancelled unasked": func(s *h.History) { s.Audit.Jobs[3].State = h.Cancelled },
			"a refused import succeeded":  with(at(15, h.Op{Kind: h.Import, Night: 2, Outcome: h.Refused, Code: 1297})),
			"a cancelled job succeeded":   with(at(19, h.Op{Kind: h.Cancel, Key: 2})),
			"a failed job succeeded":      with(poll(25, base, raced, h.Job{ID: 3, State: "failed"})),
			"an ended job ran again":      with(poll(25, base, raced, built), poll(26, base, raced, waiting)),
			"a label loaded twice": func(s *h.History) {
				s.Audit.Jobs = append(s.Audit.Jobs, h.Job{ID: 5, Night: 2, State: h.Succeeded, Rows: 2})
			},
			"a failed build returned OK": func(s *h.History) { s.Audit.Jobs[2].State = "failed"; with(at(25, h.Op{Kind: h.Build}))(s) },
		},
		check.DocumentedErrors: {
			"a new key is called a duplicate":                 with(at(9, taken("c7", h.Op{Kind: h.Insert, Row: row("7,0,c7,t7,1,n")}))),
			"an outage before any fault":                      with(at(9, h.Op{Kind: h.Read, Key: 1, Outcome: h.Refused, Code: 1297})),
			"one full disk refuses rows":                      with(at(15, h.Op{Kind: h.Write, Key: 1, Outcome: h.Refused, Code: 1021})),
			"a write waits for the job":                       with(at(15, h.Op{Kind: h.Write, Key: 1, Outcome: h.Refused, Code: 1205})),
			"a statement is interrupted unasked":              with(at(15, h.Op{Kind: h.Write, Key: 1, Outcome: h.Refused, Code: 1317})),
			"an import that succeeds gives an internal error": with(at(15, h.Op{Kind: h.Import, Night: 2, Outcome: h.Refused, Code: 1105})),
			"an internal error":                               with(at(9, h.Op{Kind: h.Read, Key: 1, Outcome: h.Refused, Code: 1105})),
		},
	})
}

// requireCaught doctors a sound history in each way, and wants the promise broken that the way is listed under.
func requireCaught(t *testing.T, sound func() *h.History, sources fstest.MapFS, ways map[check.Promise]map[string]func(*h.History)) {
	for promise, cases := range ways {
		for name, doctor := range cases {
			t.Run(name, func(t *testing.T) {
				doctored := sound()
				doctor(doctored)
				broken, err := check.History(doctored, sources)
				require.NoError(t, err)
				require.True(t, slices.ContainsFunc(broken, func(v check.Violation) bool { return v.Promise == promise }), "want %q, got %v", promise, broken)
			})
		}
	}
}

func TestCheckerImportsNothingOfTheSystem(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".", "../workload").Output()
	require.NoError(t, err)
	require.NotContains(t, string(out), "bulkhead/internal")
	require.NotContains(t, string(out), "bulkhead/test/testcluster")
}
