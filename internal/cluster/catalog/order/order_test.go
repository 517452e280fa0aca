package order

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bulkhead/internal/data/mvcc"
)

var (
	t1, t2 = Name{"db", "t"}, Name{"db", "u"}
	loads  = []Role{Append, Correct, Amend, Remove, Replace}
)

func ticket(role Role, stage Stage) Ticket { return Ticket{Role: role, Stage: stage} }

func batch(role Role) Ticket { return Ticket{Role: role, Stage: Waiting, Batch: true} }

// queueOf issues tickets in turn. Each has been at its stage since then.
func queueOf(tickets ...Ticket) (q Queue) {
	for i, t := range tickets {
		t.ID, t.Job, t.Number, t.Entered = fmt.Sprint(i), uint64(i+1), mvcc.Timestamp(i+1), mvcc.Timestamp(i+1)
		if t.Names == nil {
			t.Names = []Name{t1}
		}
		q = append(q, &t)
	}
	return q
}

func lastWaits(tickets ...Ticket) bool {
	q := queueOf(tickets...)
	return q.Blocker(q[len(q)-1]) != nil
}

func TestWhichLoadsWaitForWhich(t *testing.T) {
	awaited := map[Role][]Role{Amend: loads[1:], Remove: loads[1:], Replace: loads}
	for _, later := range loads {
		for _, earlier := range loads {
			for _, stage := range []Stage{Listing, Planning, Waiting, Claimed} {
				want := slices.Contains(awaited[later], earlier)
				require.Equal(t, want, lastWaits(ticket(earlier, stage), ticket(later, Waiting)), "%s behind %s %s", later, stage, earlier)
			}
			q := queueOf(ticket(earlier, Waiting), ticket(later, Claimed))
			require.Nil(t, q.Blocker(q[0]), "%s before %s", earlier, later)
		}
	}
}

func TestAJobThatWasPassedWaitsOnlyForTheCorrectionsThatClaimedBeforeItAsked(t *testing.T) {
	q := queueOf(Ticket{Role: Remove, Stage: Planning, Passed: true}, ticket(Correct, Claimed))
	require.NotNil(t, q.Blocker(q[0]))
	q[0].Stage = Waiting
	require.Nil(t, q.Blocker(q[0]))
	q[0].Entered = q[1].Entered
	require.NotNil(t, q.Blocker(q[0]))
	q[1].Stage = Waiting
	require.Nil(t, q.Blocker(q[0]))
}

func TestWhoWaitsForAMigration(t *testing.T) {
	night, building := ticket(Append, Claimed), ticket(Build, Reserved)
	for name, test := range map[string]struct {
		ahead             []Ticket
		batch, longImport bool
	}{
		"a change of columns":          {[]Ticket{night, ticket(Alter, Waiting)}, true, true},
		"that behind a build":          {[]Ticket{building, ticket(Alter, Waiting)}, false, false},
		"that behind a paused build":   {[]Ticket{ticket(Build, Paused), ticket(Alter, Waiting)}, false, false},
		"a TRUNCATE behind a build":    {[]Ticket{building, ticket(Drop, Waiting)}, true, true},
		"a build that plans":           {[]Ticket{ticket(Build, Planning)}, false, false},
		"a build at its turn":          {[]Ticket{ticket(Build, Waiting)}, true, true},
		"a build behind the night":     {[]Ticket{night, ticket(Build, Waiting)}, false, true},
		"a build behind a waiter":      {[]Ticket{ticket(Append, Listing), ticket(Replace, Waiting), ticket(Build, Waiting)}, false, true},
		"a build behind later batches": {[]Ticket{ticket(Build, Waiting), {Role: Append, Stage: Claimed, Batch: true}}, true, true},
		"a step behind the night":      {[]Ticket{building, night, ticket(Step, Waiting)}, false, true},
		"a step at its turn":           {[]Ticket{building, ticket(Step, Waiting)}, true, true},
		"a DROP of another table":      {[]Ticket{{Role: Drop, Stage: Waiting, Names: []Name{t2}}}, false, false},
		"a DROP of its database":       {[]Ticket{{Role: Drop, Stage: Waiting, Names: []Name{{Database: "DB"}}}}, true, true},
	} {
		for _, role := range []Role{Append, Correct} {
			require.Equal(t, test.batch, lastWaits(append(test.ahead, batch(role))...), name)
			require.Equal(t, test.longImport, lastWaits(append(test.ahead, ticket(role, Waiting))...), name)
		}
	}
}

func TestAMigrationWaitsForEveryClaimAndForAllEarlierTicketsButListings(t *testing.T) {
	for _, role := range []Role{Build, Alter, Drop} {
		require.False(t, lastWaits(ticket(Replace, Listing), ticket(role, Waiting)))
		require.True(t, lastWaits(ticket(Remove, Planning), ticket(role, Waiting)))
		q := queueOf(ticket(role, Waiting), ticket(Append, Waiting), ticket(Append, Claimed))
		require.Equal(t, &Blocker{Job: 3}, q.Blocker(q[0]))
	}
}

func TestNeitherLongLoadsNorWaitersForRivalsTakeTheBatchesSeats(t *testing.T) {
	ahead := slices.Repeat([]Ticket{ticket(Append, Claimed)}, Seats(1))
	require.True(t, lastWaits(append(ahead, ticket(Append, Waiting))...))
	require.False(t, lastWaits(append(ahead, ticket(Remove, Waiting))...))
	for range 100 {
		ahead = append(ahead, Ticket{Role: Correct, Stage: Waiting, Batch: true, Rivals: []mvcc.Timestamp{1}})
	}
	require.False(t, lastWaits(append(ahead, batch(Append))...))
}

func TestOnlyThoseNearTheFrontOfABacklogStayAwake(t *testing.T) {
	q := queueOf(slices.Repeat([]Ticket{batch(Append)}, 3*FarBack)...)
	for i, waiter := range q {
		_, sleeps := q.Pacemaker(waiter.ID)
		require.Equal(t, i >= FarBack, sleeps)
		require.Equal(t, sleeps, q.Blocker(waiter) != nil)
	}
}

// Whatever the state, its tickets can end one after another, each while it waits for nothing.
func TestNoCircleOfWaitsForms(t *testing.T) {
	stages := map[Role][]Stage{Build: {Listing, Planning, Waiting, Paused, Reserved}, Step: {Waiting, Claimed}, Alter: {Waiting, Claimed}, Drop: {Waiting}}
	rapid.Check(t, func(t *rapid.T) {
		var tickets []Ticket
		for i := range rapid.IntRange(1, 12).Draw(t, "tickets") {
			next := Ticket{Role: rapid.SampledFrom(append(loads, Build, Alter, Drop, Step)).Draw(t, "role")}
			next.Names = rapid.SampledFrom([][]Name{{t1}, {t1}, {t2}, {t1, t2}}).Draw(t, "names")
			if next.Role.IsLoad() {
				next.Stage = rapid.SampledFrom([]Stage{Listing, Waiting, Claimed}).Draw(t, "stage")
				next.Batch, next.AwaitsBuild = rapid.Bool().Draw(t, "batch"), rapid.Bool().Draw(t, "gave way")
				next.Rivals = rapid.SliceOfN(rapid.Map(rapid.IntRange(0, i), func(n int) mvcc.Timestamp { return mvcc.Timestamp(n) }), 0, 2).Draw(t, "rivals")
			} else {
				next.Stage = rapid.SampledFrom(stages[next.Role]).Draw(t, "stage")
			}
			tickets = append(tickets, next)
		}
		for q := queueOf(tickets...); len(q) > 0; {
			if i := slices.IndexFunc(q, func(t *Ticket) bool { return t.Stage == Claimed && q.MustLeave(t) }); i >= 0 {
				q[i].Stage = Waiting
				continue
			}
			mayEnd := func(t *Ticket) bool {
				hasStep := slices.ContainsFunc(q, func(step *Ticket) bool { return step.Role == Step && step.meets(t) })
				return q.Blocker(t) == nil && (t.Stage != Reserved || !hasStep)
			}
			i := slices.IndexFunc(q, mayEnd)
			require.GreaterOrEqual(t, i, 0, "all %d wait", len(q))
			q = slices.Delete(q, i, i+1)
		}
	})
}
