package fence

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
)

func loadOf(table string, shared bool) Job {
	return Job{Kind: Import, Database: "db", TableName: table, Coordinator: 1, Shared: shared}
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
	var p Publication
	if table.Removing != nil {
		p.Spares = table.Removing.Job
	}
	switch {
	case job.Ended():
	case !job.Claimed:
		claim := Claim{Table: table.ID, Generation: table.Generation}
		if job.Kind == Delete {
			claim.Removes = new(schema.Condition)
		}
		_, err := w.tryClaim(job.Hold(), claim)
		require.NoError(w, err)
	case len(job.Rivals) > 0:
		w.outwait(job.Hold())
	case job.IsJoint():
		if job.hasOffered() {
			p = get(w, func(tx *kv.Tx) (same Publication) { tx.Get(offerKey(job.ID), &same); return same })
		}
		w.must(func(tx *kv.Tx) error { _, err := Offer(tx, job.Hold(), p, now); return err })
	default:
		require.NoError(w, w.publish(job.Hold(), p))
	}
	return w.job(of.Hold())
}

func TestAnOfferLapsesWithItsEpochAndAtADelete(t *testing.T) {
	for name, interfere := range map[string]func(*world, Job){
		"a takeover": func(w *world, job Job) {
			w.must(func(tx *kv.Tx) error { _, err := Adopt(tx, job.Hold(), 2); return err })
		},
		"a DELETE": func(w *world, _ Job) {
			w.step(w.submitAlone(Job{Kind: Delete, Database: "db", TableName: "t", Shared: true}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.create("u")
			jobs := w.submitJoint(loadOf("t", true), loadOf("u", true))
			for _, i := range []int{0, 1, 0, 0} {
				jobs[i] = w.step(jobs[i])
			}
			require.Equal(t, &Blocker{Job: jobs[1].ID}, w.state().Blocker(jobs[0].ID))
			w.refused(w.publish(jobs[1].Hold(), Publication{}), fault.Internal)
			interfere(w, jobs[0])
			require.Equal(t, Running, w.step(jobs[1]).State)
			w.step(w.step(jobs[0]))
			require.Equal(t, Succeeded, w.job(jobs[1].Hold()).State)
		})
	}
}

// Side by side, each could wait for the other's key in another table.
func TestJointLoadsOfOneTableRunInTurn(t *testing.T) {
	w := newWorld(t)
	w.create("u")
	first := w.submitJoint(loadOf("t", true), loadOf("u", true))
	second := w.submitJoint(loadOf("u", true), loadOf("t", true))
	for _, job := range slices.Concat(first, first[:1], second, second) {
		w.step(job)
	}
	for _, job := range second {
		require.False(t, w.job(job.Hold()).Claimed)
		require.NotNil(t, w.state().Blocker(job.ID))
	}
	w.mustOnce(func(tx *kv.Tx) error { return GiveWay(tx, first[1].Hold()) })
	for _, job := range second {
		require.True(t, w.step(job).Claimed, "a job that gives way frees its partners' tables too")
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
	var names []Name
	for _, table := range rapid.SliceOfNDistinct(rapid.SampledFrom(crowdTables), 1, 3, rapid.ID).Draw(t, "tables") {
		jobs = append(jobs, loadOf(table, rapid.IntRange(0, 3).Draw(t, "alone") < 3))
		names = append(names, Name{"db", table})
	}
	switch kind := rapid.IntRange(0, 4).Draw(t, "kind"); {
	case kind == 4:
		c.migrations = append(c.migrations, Migration{what: c.token(), names: names, apply: func(tx *kv.Tx) error {
			for _, name := range names {
				table, _ := tableNamed(tx, name)
				require.Empty(t, holdersOf(tx, table.ID))
				nextGeneration(tx, table, table.Clone())
			}
			return nil
		}})
	case kind == 3:
		jobs[0].Kind, jobs[0].Shared = Delete, true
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
		c.must(func(tx *kv.Tx) error { _, _, err := Contend(tx, hold, sharersExcept(tx, job)); return err })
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

// outwait reports whether the job has no more to wait for.
func (w *world) outwait(hold Hold) bool {
	var blocker *Blocker
	_, err := kv.Update(w.Context(), w.store, func(tx *kv.Tx) (err error) { blocker, err = Outwait(tx, hold); return err })
	require.NoError(w, err)
	return blocker == nil
}
