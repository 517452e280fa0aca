package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/history"
)

func TestWhoMayHaveTheTable(t *testing.T) {
	const (
		build, plain, first, second                 = 0, 2, history.FirstTwin, history.SecondTwin
		replace, replaceWhere, deleteWhere, copying = history.FirstCorrection, history.FirstCorrection + 1, history.FirstCorrection + 2, history.FirstCorrection + 3
		migration, erase                            = -1, -2
	)
	// Each line has a letter for each poll: the job is unknown (.), waits (w), has its claim (H) or has succeeded (s).
	// A statement runs during its x. Jobs are sent just before their first poll, and numbered in the order of the lines.
	type line struct {
		night int
		polls string
	}
	for name, test := range map[string]struct {
		lines []line
		sound bool
	}{
		"an import passes a replace_where":             {[]line{{replaceWhere, "HHHHHH"}, {plain, ".HHsss"}}, true},
		"a replacing import passes a DELETE":           {[]line{{deleteWhere, "HHHHHH"}, {replace, ".HHsss"}}, true},
		"a DELETE passes a plain import":               {[]line{{plain, "HHHHHH"}, {deleteWhere, "..HHss"}}, true},
		"an import runs beside a copy":                 {[]line{{copying, "HHHHHH"}, {plain, ".HHsss"}}, true},
		"an index is published while a twin waits":     {[]line{{build, "HHHHHsss"}, {first, "HHHHssss"}, {second, "HHwwwwHH"}}, true},
		"a migration passes while a twin waits":        {[]line{{first, "HHHsssss"}, {second, "HHwwwwHH"}, {migration, "....x"}}, true},
		"or an import that waits for a DELETE's place": {[]line{{erase, "xxxx"}, {replace, ".HwwwwHH"}, {migration, "....x"}}, true},

		"a replace_where passes a waiting import":       {[]line{{plain, "wwwwww"}, {replaceWhere, ".HHHHH"}}, false},
		"it publishes unseen before an earlier import":  {[]line{{plain, "HHHHHH"}, {replaceWhere, ".wssss"}}, false},
		"a DELETE passes a replacing import":            {[]line{{replace, "HHHHHH"}, {deleteWhere, "..HHHH"}}, false},
		"two removals have the table":                   {[]line{{deleteWhere, "HHHHHH"}, {deleteWhere, "HHHHHH"}}, false},
		"an index is published under a DELETE":          {[]line{{build, "HHHsss"}, {deleteWhere, "HHwwww"}}, false},
		"under an import that has no rival":             {[]line{{build, "HHHHHsss"}, {plain, "HHHHssss"}, {second, "HHwwwwHH"}}, false},
		"under the earlier twin":                        {[]line{{build, "HHHHHsss"}, {first, "HHwwwwHH"}, {second, "HHHHssss"}}, false},
		"under the later twin before it waits":          {[]line{{build, "HHHsssss"}, {first, "wwwwwwws"}, {second, "HHHHHwww"}}, false},
		"under the later twin once it has claimed anew": {[]line{{build, "HHHHHHss"}, {first, "HHssssss"}, {second, "HwwHHwww"}}, false},
		"a migration passes the later twin's claim":     {[]line{{first, "HHssssss"}, {second, "HwwHHHHH"}, {migration, ".....x"}}, false},
		"or an import that a later DELETE cannot hold":  {[]line{{erase, "...x"}, {replace, ".HwwwwHH"}, {migration, "....x"}}, false},
	} {
		c := checker{History: &history.History{}, counts: map[Promise]int{}}
		c.Corrections.Jobs = []history.Correction{
			{OnDuplicate: "replace"}, {Removes: &history.Condition{}}, {Removes: &history.Condition{}, Delete: true}, {FromTable: true},
		}
		polls := make([]history.Op, max(len(test.lines[0].polls), len(test.lines[1].polls)))
		for id, l := range test.lines {
			statement := history.Op{Kind: history.Import, Night: l.night, Outcome: history.OK}
			switch l.night {
			case migration:
				statement.Kind = history.Migrate
			case erase:
				statement.Kind = history.Erase
			}
			for i, letter := range l.polls {
				if letter == '.' {
					continue
				}
				if statement.End = history.Time(10*i + 13); statement.Start == 0 {
					statement.Start = history.Time(10*i + 8)
				}
				job := history.Job{ID: int64(id + 1), Night: l.night, State: history.Running, Phase: map[rune]string{'H': "build", 'w': "claim"}[letter]}
				if letter == 's' {
					job.State = history.Succeeded
				}
				if letter != 'x' {
					polls[i].Jobs = append(polls[i].Jobs, job)
				}
			}
			c.Ops = append(c.Ops, statement)
		}
		for i, poll := range polls {
			poll.Kind, poll.Outcome, poll.Start, poll.End = history.Poll, history.OK, history.Time(10*i+10), history.Time(10*i+11)
			c.Ops = append(c.Ops, poll)
		}
		c.changesWait()
		require.Equal(t, test.sound, len(c.found) == 0, "%s: %v", name, c.found)
	}
}

func TestAnUnansweredDeleteIsARivalOnlyUntilItsFaultIsOver(t *testing.T) {
	at := func(seconds int) history.Time { return history.Time(0).Add(time.Duration(seconds) * time.Second) }
	erase := history.Op{Kind: history.Erase, Start: at(10), End: at(20), Outcome: history.Unknown}
	leftBy := func(faults ...history.Fault) history.Time {
		return (&checker{History: &history.History{Faults: faults}}).placeLeftBy(erase)
	}
	require.Equal(t, at(50), leftBy(history.Fault{Start: at(25), End: at(90), Bearable: true}))
	require.Equal(t, at(70), leftBy(history.Fault{Start: at(15), End: at(40), Bearable: true}))
	require.Equal(t, at(120), leftBy(history.Fault{Start: at(25), End: at(90)}))
	require.Equal(t, never, leftBy(history.Fault{Start: at(15), Bearable: true}))
}
