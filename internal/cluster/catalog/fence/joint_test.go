package fence

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

func loadOf(table string) Job {
	return Job{Kind: Import, Database: "db", TableName: table, Coordinator: 1}
}

func (w *world) submitJoint(jobs ...Job) (stored []Job) {
	token := w.token()
	w.must(func(tx *kv.Tx) (err error) { stored, err = SubmitJoint(tx, token, jobs, now); return err })
	return stored
}

func (w *world) submitAlone(job Job) (stored Job) {
	token := w.token()
	w.must(func(tx *kv.Tx) (err error) { stored, _, err = Submit(tx, token, job, now); return err })
	return stored
}

// step does what a job's coordinator would do next, and returns the job as it is then.
func (w *world) step(of Job) Job {
	job := w.job(of.Hold())
	table, _ := w.view().Table(job.Database, job.TableName)
	switch {
	case job.Ended():
	case !job.Claimed:
		claim := Claim{Table: table.ID, Generation: table.Generation}
		if job.Kind == Delete || job.Replaces {
			claim.Removes = new(schema.Condition)
		}
		_, err := w.tryClaim(job.Hold(), claim)
		require.NoError(w, err)
	case len(w.ticket(job.Hold()).Rivals) > 0:
		w.outwait(job.Hold())
	case job.IsJoint():
		w.must(func(tx *kv.Tx) error { _, err := Offer(tx, job.Hold(), Publication{}, now); return err })
	default:
		require.NoError(w, w.publish(job.Hold(), Publication{}))
	}
	return w.job(of.Hold())
}

func TestAnOfferLapsesWithItsEpochAndAtAnEarlierRival(t *testing.T) {
	for name, interfere := range map[string]func(w *world, job Job, earlier Hold){
		"a takeover": func(w *world, job Job, _ Hold) {
			w.must(func(tx *kv.Tx) error { _, err := Adopt(tx, job.Hold(), 2); return err })
		},
		"a rival": func(w *world, job Job, earlier Hold) {
			require.False(w, w.contend(earlier, job.Hold()))
			require.NoError(w, w.cancel(earlier))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.create("u")
			earlier := w.share()
			jobs := w.submitJoint(loadOf("t"), loadOf("u"))
			for _, i := range []int{0, 1, 0, 0} {
				jobs[i] = w.step(jobs[i])
			}
			require.Equal(t, &order.Blocker{Job: jobs[1].ID}, w.state().Blocker(jobs[0].ID))
			w.refused(w.publish(jobs[1].Hold(), Publication{}), fault.Internal)
			interfere(w, jobs[0], earlier)
			require.Equal(t, Running, w.step(jobs[1]).State)
			w.step(w.step(jobs[0]))
			require.Equal(t, Succeeded, w.job(jobs[1].Hold()).State)
		})
	}
}

func TestJointLoadsThatAreRivalsInTwoTablesGoByTheirTickets(t *testing.T) {
	w := newWorld(t)
	w.create("u")
	first, second := w.submitJoint(loadOf("t"), loadOf("u")), w.submitJoint(loadOf("t"), loadOf("u"))
	for _, job := range slices.Concat(second, second[:1], first, first[:1]) {
		w.step(job)
	}
	require.False(t, w.contend(first[0].Hold(), second[0].Hold()))
	require.True(t, w.contend(second[1].Hold(), first[1].Hold()))

	w.giveWay(first[1])
	w.step(second[1])
	for _, job := range slices.Concat(first, second) {
		require.False(t, w.job(job.Hold()).Claimed, "partners give up their claims together")
	}
}

// crowd is loads and migrations of any of a few tables, in any order.
type crowd struct {
	*world
	jobs       []Job
	migrations []Migration
}

var crowdTables = []string{"t", "u", "v"}

func (c *crowd) arrive(t *rapid.T) {
	var jobs []Job
	var names []order.Name
	for _, table := range rapid.SliceOfNDistinct(rapid.SampledFrom(crowdTables), 1, 3, rapid.ID).Draw(t, "tables") {
		job, kind := loadOf(table), rapid.IntRange(0, 3).Draw(t, "kind of import")
		job.Corrects, job.Replaces = kind == 2, kind == 3
		jobs = append(jobs, job)
		names = append(names, order.Name{Database: "db", Table: table})
	}
	switch kind := rapid.IntRange(0, 4).Draw(t, "kind"); {
	case kind == 4:
		c.migrations = append(c.migrations, Migration{what: c.token(), role: order.Alter, names: names, apply: func(tx *kv.Tx) error {
			for _, name := range names {
				table, _ := tables.Named(tx, name)
				require.Empty(t, holdersOf(tx, table.ID))
				tables.NextGeneration(tx, table, table.Clone())
			}
			return nil
		}})
	case kind == 3:
		jobs[0].Kind, jobs[0].Replaces = Delete, false
		fallthrough
	case len(jobs) == 1:
		c.jobs = append(c.jobs, c.submitAlone(jobs[0]))
	default:
		c.jobs = append(c.jobs, c.submitJoint(jobs...)...)
	}
}

func (c *crowd) disturb(t *rapid.T, job Job) {
	hold := job.Hold()
	switch event := rapid.IntRange(0, 12).Draw(t, "event"); {
	case job.Ended():
	case event < 5 && job.SharesTable() && job.Kind == Import && !job.hasOffered():
		c.must(func(tx *kv.Tx) error {
			met := Met{Jobs: sharersExcept(tx, job)}
			for _, removal := range peekQueue(tx).RemovalsAhead(job.Name(), job.Ticket) {
				met.Removals = append(met.Removals, removal.Ticket)
			}
			_, err := Contend(tx, hold, met)
			return err
		})
	case event == 9:
		c.mustOnce(func(tx *kv.Tx) error { return GiveWay(tx, hold) })
	case event == 10:
		c.mustOnce(func(tx *kv.Tx) error { return Restart(tx, hold) })
	case event == 11:
		c.must(func(tx *kv.Tx) error { _, err := Adopt(tx, hold, 2); return err })
	case event == 12:
		require.NoError(t, c.cancel(hold))
	}
}

// advance lets some of the migrations and jobs take a step, and checks that partners share their fate.
func (c *crowd) advance(t *rapid.T, picks func() bool, then func(Job)) {
	applied := func(m Migration) bool { return picks() && c.migrate(m.what, m) == nil }
	c.migrations = slices.DeleteFunc(c.migrations, applied)
	for _, job := range c.jobs {
		if !picks() {
			continue
		}
		then(c.step(job))
		for _, partner := range job.Joint.Jobs {
			require.Equal(t, c.job(job.Hold()).State, c.job(Hold{Job: partner}).State)
		}
	}
	c.jobs = slices.DeleteFunc(c.jobs, func(job Job) bool { return c.job(job.Hold()).Ended() })
}

func TestJointLoadsEndTogetherAndNeverDeadlock(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		c := &crowd{world: newWorld(t)}
		c.create("u")
		c.create("v")
		for range 8 {
			c.arrive(rt)
			c.advance(rt, func() bool { return rapid.Bool().Draw(rt, "steps") }, func(job Job) { c.disturb(rt, job) })
		}
		for round := 0; len(c.jobs)+len(c.migrations) > 0; round++ {
			require.Less(rt, round, 60, "these wait for ever: %+v", c.jobs)
			c.advance(rt, func() bool { return true }, func(Job) {})
		}
		require.Empty(rt, c.state().Queue)
		require.Empty(rt, get(c.world, func(tx *kv.Tx) []kv.Entry { return tx.Peek("offer/") }))
		for _, job := range c.state().Jobs {
			outcome := get(c.world, func(tx *kv.Tx) Outcome { return OutcomeOf(tx, job.Table, job.StagedVersion()) })
			require.Equal(rt, job.State == Succeeded, outcome == Committed)
		}
	})
}

// outwait reports whether the job has no more to wait for under its claim.
func (w *world) outwait(hold Hold) bool { return w.outwaitAs(hold, false).Blocker == nil }

func (w *world) outwaitAs(hold Hold, overdue bool) (got Outwaited) {
	_, err := kv.Update(w.Context(), w.store, func(tx *kv.Tx) (err error) { got, err = Outwait(tx, hold, overdue); return err })
	require.NoError(w, err)
	return got
}

// contend reports whether the job must check again.
func (w *world) contend(hold, rival Hold) (again bool) {
	w.must(func(tx *kv.Tx) (err error) {
		again, err = Contend(tx, hold, Met{Jobs: []uint64{rival.Job}})
		return err
	})
	return again
}

func (w *world) share() Hold {
	hold := w.submit(Import)
	require.True(w, w.claim(hold).Job.Claimed)
	return hold
}

// night submits a long import, and asks for its table once.
func (w *world) night() Hold {
	hold := w.submit(Import)
	_, err := w.tryClaim(hold, Claim{Table: w.id, Generation: w.table().Generation, Bytes: 1 << 30})
	require.NoError(w, err)
	return hold
}

func (w *world) giveWay(job Job) {
	w.mustOnce(func(tx *kv.Tx) error { return GiveWay(tx, job.Hold()) })
}
