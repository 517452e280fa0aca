package check_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/check"
	h "bulkhead/test/faults/history"
)

// Row 700 is hot. The names end in the job that brings them.
const (
	hot0, first0, second0       = "700,7,h,h0,1,n", "701,7,a,a0,1,n", "702,7,b,b0,1,n"
	hot1, superseded1, first1   = "700,7,h,h1,2,n", "701,7,a,early,2,n", "701,7,a,a1,2,n"
	skipped2, third2, repeated2 = "702,7,b,b2,3,n", "703,7,c,c2,3,n", "703,7,c,late,3,n"
	amended, escaped            = "700,7,h,amended,1,n", "700,7,h,escaped,9,n"
)

func rows(lines ...string) (all [][]string) {
	for _, line := range lines {
		all = append(all, row(line))
	}
	return all
}

func file(lines ...string) *fstest.MapFile {
	return &fstest.MapFile{Data: []byte("id,night,code,tag,customer,note\n" + strings.Join(lines, "\n"))}
}

func correctedSources() fstest.MapFS {
	all := fstest.MapFS{
		"correction-0/a.csv": file(hot0, first0, second0),
		"correction-1/a.csv": file(superseded1, hot1), "correction-1/b.csv": file(first1),
		"correction-2/a.csv": file(skipped2, third2, repeated2),
	}
	maps.Copy(all, sources)
	return all
}

func survey(start int, hot string, cold ...string) h.Op {
	return at(start, h.Op{Kind: h.Survey, Rows: rows(hot), Value: h.Digest(rows(cold...))})
}

func amend(start int, to string) h.Op {
	return at(start, h.Op{Kind: h.Amend, Key: 700, Row: row(to), Changed: 1})
}

func fetch(start int, found string) h.Op {
	return at(start, h.Op{Kind: h.Fetch, Key: 700, Row: row(found)})
}

func lasting(end int, op h.Op) h.Op {
	op.End = second(end)
	return op
}

func peek(start int, table string, batches ...int) h.Op {
	op := h.Op{Kind: h.Peek, Table: table, Counts: map[int]int{}}
	for _, batch := range batches {
		op.Counts[batch] = h.BatchRows
	}
	return at(start, op)
}

// corrected adds a load, a replace from second 110 to 118, a skip, and a DELETE of customer 2 that the hot row escapes.
// A swap follows, with statements behind it.
func corrected() *h.History {
	s := sound()
	s.Corrections = h.Corrections{HotEvery: 100, Jobs: []h.Correction{
		{}, {OnDuplicate: "replace"}, {OnDuplicate: "skip"}, {Delete: true, Removes: &h.Condition{First: 700, Last: 799, Customer: 2}},
	}}
	s.Faults[0].End, s.Faults[0].Node = second(25), 1
	s.Audit.Jobs = append(s.Audit.Jobs,
		h.Job{ID: 10, Night: 100, State: h.Succeeded, Rows: 3},
		h.Job{ID: 11, Night: 101, State: h.Succeeded, Rows: 2, Replaced: 2, Duplicates: 1},
		h.Job{ID: 12, Night: 102, State: h.Succeeded, Rows: 1, Duplicates: 2},
		h.Job{ID: 13, Night: 103, State: h.Succeeded, Deleted: 1})
	for _, stored := range rows(escaped, second0, third2) {
		s.Audit.Rows = append(s.Audit.Rows, stored)
		s.Audit.Indexes[0].Entries = append(s.Audit.Indexes[0].Entries, []string{stored[h.Tag], stored[h.ID]})
	}
	with(
		at(100, h.Op{Kind: h.Import, Night: 100}),
		lasting(118, at(110, h.Op{Kind: h.Import, Night: 101})),
		amend(111, amended),
		survey(113, amended, first0, second0),
		survey(115, hot1, first1, second0),
		at(120, h.Op{Kind: h.Import, Night: 102}),
		amend(122, escaped),
		at(130, h.Op{Kind: h.Import, Night: 103, Changed: 1}),

		lasting(205, at(200, h.Op{Kind: h.AddBatch, Table: h.Live, Key: 3})),
		lasting(206, at(201, h.Op{Kind: h.Swap, Node: 2})),
		lasting(207, at(202, h.Op{Kind: h.AddBatch, Table: h.Live, Key: 4, Behind: true})),
		lasting(208, at(203, h.Op{Kind: h.AddIndex, Table: h.Live, Behind: true})),
		lasting(207, at(204, h.Op{Kind: h.Truncate, Table: h.Staging, Behind: true})),
		at(210, h.Op{Kind: h.PeekIndex, Table: h.Live, Changed: 1}),
		peek(210, h.Live, 2, 4),
		peek(210, h.Staging),
	)(s)
	return s
}

func storing(line string) func(*h.History) {
	return func(s *h.History) {
		without(row(line)[h.ID])(s)
		s.Audit.Rows = append(s.Audit.Rows, row(line))
	}
}

// ending replaces what the two tables hold in the end.
func ending(live, staging h.Op) func(*h.History) {
	return func(s *h.History) { copy(s.Ops[len(s.Ops)-2:], []h.Op{live, staging}) }
}

func job(s *h.History, night int) *h.Job {
	return &s.Audit.Jobs[slices.IndexFunc(s.Audit.Jobs, func(j h.Job) bool { return j.Night == night })]
}

// missing is an UPDATE or DELETE of the hot row that changes nothing.
func missing(kind h.Kind, start, end int) h.Op {
	return lasting(end, at(start, h.Op{Kind: kind, Key: 700, Row: row(amended)}))
}

func TestSoundCorrectionsPass(t *testing.T) {
	for name, vary := range map[string]func(*h.History){
		"as they are": with(),
		"statements that waited left a later import's row": with(missing(h.Amend, 109, 116), missing(h.Erase, 109, 116)),
		"a DELETE that was sent twice ran twice": func(s *h.History) {
			s.Audit.Jobs = append(s.Audit.Jobs, h.Job{ID: 14, Night: 103, State: h.Succeeded})
			with(at(129, h.Op{Kind: h.Import, Night: 103, Outcome: h.Unknown}))(s)
		},
		"a swap whose node was struck lost its place": func(s *h.History) {
			s.Faults = append(s.Faults, h.Fault{Start: second(204), End: second(209), Node: 2, Bearable: true})
			ending(peek(210, h.Live, 4), peek(210, h.Staging, 1, 3))(s)
		},
	} {
		s := corrected()
		vary(s)
		broken, err := check.History(s, correctedSources())
		require.NoError(t, err)
		require.Empty(t, broken, name)
	}
}

func TestDoctoredCorrectionsFail(t *testing.T) {
	requireCaught(t, corrected, correctedSources(), map[check.Promise]map[string]func(*h.History){
		check.Corrects: {
			"a deleted row is back":                      storing(first1),
			"a replaced version is back":                 storing(first0),
			"skip replaced a row":                        storing(skipped2),
			"skip took the last of its input":            storing(repeated2),
			"replace took the first of its input":        with(survey(119, hot1, superseded1, second0)),
			"a DELETE took a row too many":               without("702"),
			"it took a row that had left its condition":  without("700"),
			"a job undid a later write":                  storing(hot1),
			"a job left a row that was written before":   with(fetch(119, amended)),
			"a write before the job was lost for a time": with(fetch(112, hot0)),
			"a job's row showed before its others":       with(fetch(112, hot1)),
			"a job's row showed after its others":        with(fetch(116, amended)),
			"one snapshot had both":                      with(survey(114, hot1, first0, second0)),
			"a snapshot had the removal alone":           with(survey(114, amended, second0)),
			"a reader went back":                         with(survey(117, amended, first0, second0)),
			"a job showed before it was sent":            with(survey(105, hot1, first1, second0)),
			"a job's record lagged":                      with(poll(117, base, raced, h.Job{ID: 10, Night: 100, State: h.Succeeded}, h.Job{ID: 11, Night: 101, State: h.Running})),
			"a failed job took effect":                   func(s *h.History) { job(s, 103).State = h.Failed },
			"a job miscounts":                            func(s *h.History) { job(s, 101).Replaced = 3 },
			"a DELETE returns another count":             func(s *h.History) { job(s, 103).Deleted = 2 },
			"an insert overwrote a row":                  with(at(105, h.Op{Kind: h.Put, Key: 700, Row: row(hot0)})),
			"an update left an earlier import's row":     with(missing(h.Amend, 119, 120)),
			"a delete left the row of an import that a poll had shown": with(
				poll(111, base, raced, h.Job{ID: 10, Night: 100, State: h.Succeeded}, h.Job{ID: 11, Night: 101, State: h.Running}), missing(h.Erase, 112, 116)),
			"it left a row before the later import had brought one": with(missing(h.Erase, 109, 112)),
			"a delete missed its row":                               with(at(105, h.Op{Kind: h.Erase, Key: 700})),
		},
		check.OneOutcome: {
			"one DELETE ran twice": func(s *h.History) { s.Audit.Jobs = append(s.Audit.Jobs, h.Job{ID: 14, Night: 103, State: h.Succeeded}) },
		},
		check.ByName: {
			"the import followed the old table":   ending(peek(210, h.Live, 2), peek(210, h.Staging, 4)),
			"the TRUNCATE emptied the live table": ending(peek(210, h.Live, 4), peek(210, h.Staging, 1, 3)),
			"the index followed the old table":    with(at(211, h.Op{Kind: h.PeekIndex, Table: h.Staging, Changed: 1})),
			"half a batch was visible":            with(at(200, h.Op{Kind: h.Peek, Table: h.Live, Counts: map[int]int{1: h.BatchRows, 3: 1}})),
			"the swap was undone":                 with(peek(211, h.Live, 1, 3)),
			"a refused swap was done":             func(s *h.History) { s.Ops[len(s.Ops)-7].Outcome = h.Refused },
		},
		check.JobsEnd: {
			"a job on another table failed": func(s *h.History) { s.Audit.OtherJobs = []h.Job{{ID: 20, State: h.Failed}} },
			"a swap waited for minutes":     func(s *h.History) { s.Ops[len(s.Ops)-7].End = second(400) },
		},
		check.ServiceGoesOn:    {"readers of the job's rows waited": with(stuck(h.Op{Kind: h.Fetch, Key: 700}))},
		check.DocumentedErrors: {"a name was missing in the swap": with(at(205, h.Op{Kind: h.Peek, Outcome: h.Refused, Code: 1146}))},
	})
}
