package simulation

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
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
	rows     []row
	answered bool
}

// tryInGroup takes the steps of bulk's. Some applicants lose patience, and race their own group.
func (c *coordinator) tryInGroup() {
	if c.groups == nil || c.calm() || !c.job.MayJoinGroup() || c.job.Epoch > 1 || c.chance(0.15) {
		return
	}
	own := &applicant{Member: fence.Member{Hold: c.job.Hold()}, rows: c.statement.rows}
	own.Publication.Provenance.Keys = keysOf(c.plan.Table, own.rows)
	c.applicants = append(c.applicants, own)
	c.spawn((*actor).loadGroup).mortal = true
	for patience := pick(c.rand, c.rand.IntN(30), 100); patience > 0 && !own.answered; patience-- {
		c.sleep(20)
	}
	if !own.answered {
		c.count("member raced its group")
	}
}

func keysOf(table *schema.Table, rows []row) schema.KeySpan {
	var keys []string
	for _, r := range rows {
		key, _ := codec.New(table).AppendRow(nil, nil, r.values())
		keys = append(keys, string(key[codec.PrefixLen:]))
	}
	return schema.KeySpan{Lo: []byte(slices.Min(keys)), Hi: codec.After([]byte(slices.Max(keys)))}
}

// loadGroup mostly leaves out those whose keys overlap, and otherwise leaves that to the catalog.
func (a *actor) loadGroup() {
	a.author = &author{}
	a.sleep(a.rand.IntN(300))
	var members []*applicant
	for _, next := range a.applicants {
		defer func() { next.answered = true }()
		overlaps := func(m *applicant) bool { return m.Keys().Overlaps(next.Keys()) }
		if !slices.ContainsFunc(members, overlaps) || a.chance(0.3) {
			members = append(members, next)
		}
	}
	a.applicants = nil
	if len(members) == 0 {
		return
	}
	var job fence.Job
	token := a.token()
	revision, err := a.update("open a group", func(tx *kv.Tx) (err error) {
		job, err = fence.OpenGroup(tx, token, members[0].Hold, 0, clock)
		return err
	})
	if a.expect(err, fault.Fenced, fault.Conflict, fault.NotFound); err == nil && job.Epoch == 1 {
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
func (a *actor) observeMembers(revision int64, published []*statement) {
	table := tableIn(a.fence.view)
	for i, s := range published {
		a.tables = append(a.tables, tableChange{at: mvcc.At(revision, 0), table: table, published: s})
		for _, other := range published[:i] {
			a.count("imports published as one")
			ours, theirs := keysOf(table, s.rows), keysOf(table, other.rows)
			if string(ours.Lo) < string(theirs.Hi) && string(theirs.Lo) < string(ours.Hi) {
				a.fail("undo: %v and %v have one version", s.rows, other.rows)
			}
		}
	}
}
