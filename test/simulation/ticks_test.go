package simulation

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
)

// firstGroupSeed begins so many schedules in which imports are loaded in groups.
const firstGroupSeed, groupSeeds = 500_000_000, 100_000_000

// grouping is a world's groups. It is empty in a schedule that has none.
type grouping struct {
	applicants []*applicant
	groups     map[fence.Hold][]*applicant
}

func (a *actor) addGroups(seed uint64) {
	if seed < firstGroupSeed || seed >= firstGroupSeed+groupSeeds {
		return
	}
	a.groups = map[fence.Hold][]*applicant{}
	a.statements[""] = new(statement) // for the groups, which have no Source
	a.spawn(func(a *actor) {
		for ; !a.calm(); a.sleep(a.rand.IntN(1000)) {
			a.someBatches()
		}
	})
}

// someBatches sends imports together. The ids of some lie among each other's.
func (a *actor) someBatches() {
	batches, mixed := make([]statement, 2+a.rand.IntN(2)), a.chance(0.3)
	for i := range 2 * len(batches) {
		s := &batches[i/2]
		if mixed {
			s = &batches[i%len(batches)]
		}
		s.rows = append(s.rows, row{a.fresh(), a.fresh(), a.someValue()})
	}
	for i := range batches {
		a.spawn(func(a *actor) { a.submit(&batches[i]) })
	}
}

func TestSchedulesWithGroups(t *testing.T) {
	totals := map[string]int{}
	seed, failed := explore(t, firstGroupSeed+*firstSeed, cmp.Or(*schedules, 64), func(w *world) {
		for what, n := range w.counts {
			totals[what] += n
		}
	})
	if failed != nil {
		t.Fatalf("%v\nFor its steps, add: -run 'TestSchedules$' -schedules 1 -seed %d", failed.failure, seed)
	}
	for _, what := range []string{
		"imports published as one", "group met a rival", "group failed: duplicate", "group failed: conflict",
		"member raced its group",
	} {
		t.Logf("%10d  %s", totals[what], what)
		require.True(t, totals[what] > 0 || *schedules > 0, what)
	}
}

// applicant is an import that waits for a group.
type applicant struct {
	fence.Member
	job      fence.Job
	rows     []row
	answered bool
}

// tryInGroup takes the steps of bulk's. Some applicants lose patience, and race their own group.
func (c *coordinator) tryInGroup() {
	if c.groups == nil || c.calm() || !c.job.SharesTable() || !c.job.MayJoinTick() || c.job.Epoch > 1 || c.chance(0.15) {
		return
	}
	own := &applicant{Member: fence.Member{Hold: c.job.Hold()}, job: c.job, rows: c.statement.rows}
	c.applicants = append(c.applicants, own)
	c.spawn((*actor).loadGroup).mortal = true
	for patience := pick(c.rand, c.rand.IntN(30), 100); patience > 0 && !own.answered; patience-- {
		c.sleep(20)
	}
	if !own.answered {
		c.count("member raced its group")
	}
}

// loadGroup takes all that wait.
func (a *actor) loadGroup() {
	a.author = &author{}
	a.sleep(a.rand.IntN(300))
	var members []*applicant
	for _, next := range a.applicants {
		defer func() { next.answered = true }()
		members = append(members, next)
	}
	a.applicants = nil
	if len(members) == 0 {
		return
	}
	var opened fence.Claimed
	sharer := members[0].job
	request := fence.TickRequest{Token: a.token(), Table: sharer.Table, Sharer: sharer.Hold()}
	revision, err := a.update("open a group", func(tx *kv.Tx) (err error) {
		opened, err = fence.OpenTick(tx, request, clock)
		return err
	})
	job := opened.Job
	if a.expect(err, fault.SchemaChanged, fault.NotFound); err == nil && job.Epoch == 1 {
		job.FillVersion(revision)
		a.groups[job.Hold()] = members
		a.drive(job, false)
	}
}

// runGroup takes the steps of bulk's.
func (c *coordinator) runGroup() error {
	dissolved := fault.New(fault.Conflict, "the group is dissolved")
	var p fence.Publication
	c.statement = new(statement)
	for _, m := range c.groups[c.job.Hold()] {
		p.Members, c.statement.rows = append(p.Members, m.Member), append(c.statement.rows, m.rows...)
	}
	table, err := c.table(c.actor)
	if err != nil || p.Members == nil || table.ID != c.job.Table {
		return dissolved
	}
	c.must(c.planOn(table))
	if err := c.stageAndVerify(); err != nil {
		return err
	} else if len(c.rivals) > 0 {
		c.count("group met a rival")
		return dissolved
	}
	_, err = c.update("publish", func(tx *kv.Tx) error { return fence.Publish(tx, c.job.Hold(), p, clock) })
	return err
}

// observeMembers tells the model of the imports that a group has published. An undo must be able to tell them apart.
func (a *actor) observeMembers(revision int64, published []fence.Job) {
	table := tableIn(a.fence.view)
	for i, job := range published {
		a.tables = append(a.tables, tableChange{at: mvcc.At(revision, 0), table: table, published: a.statements[job.Source]})
		for _, other := range published[:i] {
			a.count("imports published as one")
			if job.Ticket == other.Ticket {
				a.fail("undo: jobs %d and %d have one version and one ticket", job.ID, other.ID)
			}
		}
	}
}
