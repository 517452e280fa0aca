package simulation

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// The catalog's transitions only record the time.
var clock time.Time

// statement is an IMPORT of some rows, or a change that adds indexes.
type statement struct {
	rows   []row
	change *schema.Change
	// A build cuts the ids at these bounds. An exclusive one holds its table, as one that also adds a column does.
	bounds    []int64
	exclusive bool
	// A correction has one or both of these. Drafted is the version of its latest staged draft.
	removes     *between
	onDuplicate plan.OnDuplicate
	drafted     mvcc.Timestamp
	// rewrites marks a rewrite, which has bounds too, and pass one of its passes.
	rewrites bool
	pass     *pass
	isPart   bool
	// twins are the rows from which this import and some others have each taken a few.
	twins []row
	// ticket is its job's. The other revisions are those at which that was accepted, last claimed the table, and ended.
	ticket                         mvcc.Timestamp
	acceptedAt, claimedAt, endedAt int64
	// publishedIn is the table that got its rows.
	publishedIn schema.TableID
	// metOthers is set once it has been found to want another job's key, or to collide with an unfinished index.
	metOthers bool
	// metPrimaryKeyAt has the versions at which a shard has refused one, in spite of on_duplicate.
	metPrimaryKeyAt []mvcc.Timestamp
	// claimedWith stands in for the plan that the catalog keeps.
	claimedWith *plan.Plan
	// damaged is set once a builder has lost an entry, which verification must notice if those files won.
	damaged bool
}

func (a *actor) someImport() {
	rows := make([]row, 1+a.rand.IntN(4))
	for i := range rows {
		rows[i] = row{a.importedID(), a.someValue(), a.someValue()}
	}
	a.submit(&statement{rows: rows})
}

func (a *actor) someIndexBuild() {
	var change schema.Change
	for _, i := range a.rand.Perm(len(addIndex))[:1+a.rand.IntN(2)] {
		if _, exists := tableIn(a.fence.view).IndexNamed(addIndex[i].Name); !exists {
			change.Clauses = append(change.Clauses, addIndex[i])
		}
	}
	if len(change.Clauses) > 0 {
		a.submit(&statement{change: &change, bounds: a.someBounds(), exclusive: a.chance(0.15)})
	}
}

// submit coordinates a new job, and returns its id.
func (a *actor) submit(s *statement) uint64 {
	a.mortal = true
	token := a.token()
	a.statements[token] = s
	asked := fence.Job{Kind: fence.Import, Database: theName.Database, TableName: theName.Table, Source: token}
	if s.change != nil {
		asked.Kind, asked.AdmitsLoads = fence.IndexBuild, !s.exclusive
	} else if s.rewrites {
		asked.Kind, asked.AdmitsLoads = fence.Rewrite, true
	}
	if s.isDelete() {
		asked.Kind = fence.Delete
	}
	// Some hold the table alone, at the version of their claim, as the parts of a restore or a rewrite do with a hidden one.
	onlyAdds := asked.Kind == fence.Import && s.removes == nil && s.onDuplicate == ""
	s.isPart = (onlyAdds || s.isDelete()) && a.chance(0.15)
	if s.isPart {
		asked.Parent = math.MaxUint32
	}
	asked.Corrects, asked.Replaces = s.onDuplicate != "", s.removes != nil && !s.isDelete()
	var job fence.Job
	var attached bool
	_, err := a.update("submit", func(tx *kv.Tx) (err error) {
		job, attached, err = fence.Submit(tx, token, asked, clock)
		return err
	})
	if a.expect(err, fault.NotFound); err == nil && !attached {
		a.drive(job, false)
	}
	return job.ID
}

// drive takes a job as far as it can, like job.Service. Unlike there, nothing tells
// a coordinator that it is stale: it goes on until something refuses it.
func (a *actor) drive(job fence.Job, adopt bool) {
	id := job.ID
	a.drivers[id]++
	defer func() { a.drivers[id]-- }()
	if adopt && !job.Ended() {
		seen, heir := job.Hold(), placement.NodeID(a.fresh())
		_, err := a.update("adopt", func(tx *kv.Tx) (err error) { job, err = fence.Adopt(tx, seen, heir); return err })
		if a.expect(err, fault.Fenced, fault.NotFound); err != nil {
			return
		}
		a.count("takeover")
	}
	if !job.Ended() {
		if a.epochs[job.Hold()] {
			a.fail("stale actor: job %d has two coordinators in epoch %d", id, job.Epoch)
		}
		a.epochs[job.Hold()], a.author = true, &author{hold: job.Hold()}
		c := &coordinator{actor: a, job: job, statement: a.statements[job.Source]}
		if cause := c.outwaitAfter(c.run()); fault.Is(cause, fault.Fenced) {
			a.count("coordinator fenced")
		} else if errors.Is(cause, errUnfinishedIndex) {
			c.statement.metOthers = true
			_, err := a.update("give way", func(tx *kv.Tx) error { return fence.GiveWay(tx, job.Hold()) })
			a.expect(err, fault.Fenced)
		} else if cause != nil {
			_, err := a.update("abort", func(tx *kv.Tx) error { return fence.Abort(tx, job.Hold(), cause, clock) })
			a.expect(err, fault.Fenced, fault.NotFound)
		}
		a.author = &author{}
	}
	a.settle(id)
}

func (a *actor) settle(id uint64) {
	var job fence.Job
	_, err := a.update("find job", func(tx *kv.Tx) (err error) { job, err = fence.FindJob(tx, id); return err })
	if a.expect(err, fault.NotFound); err != nil || !job.Ended() || !job.Claimed {
		return
	}
	a.must(a.parallel(shards, func(a *actor, i int) error {
		return a.link(i, shard.LoadID{Table: job.Table, Version: job.StagedVersion()})
	}))
	_, err = a.update("settle", func(tx *kv.Tx) error { return fence.Settle(tx, id) })
	a.must(err)
}

// coordinator takes the steps of bulk's runImport and runIndexBuild.
type coordinator struct {
	*actor
	job       fence.Job
	statement *statement
	plan      *plan.Plan
	// rivals are those of the latest check of keys.
	rivals []uint64
}

func (c *coordinator) run() error {
	if c.job.Kind == fence.Tick {
		return c.runGroup()
	}
	if err := c.claim(); err != nil {
		return err
	}
	if c.statement.rewrites {
		return c.rewrite()
	}
	if err := c.stageDraft(); err != nil {
		return err
	}
	c.tryInGroup()
	work := c.stageAndVerify
	if c.statement.change != nil {
		work = c.buildIndexes
	}
	if err := work(); err != nil {
		return err
	}
	return c.publishAmongRivals()
}

func (c *coordinator) stageAndVerify() error {
	c.sleep(c.rand.IntN(200)) // encoding takes a while
	encoded, err := c.encode()
	if err != nil {
		return err
	}
	all := built{report: encoded.scanned}
	c.rivals = nil
	err = c.parallel(shards, func(a *actor, id int) error {
		one, err := onNode(a, "build", func(s server) (built, error) { return c.build(s, id, &encoded) })
		c.rivals = append(c.rivals, one.rivals...)
		if all.report.Merge(one.report); err == nil && one.duplicates > 0 {
			err = fault.New(fault.Duplicate, "%d duplicates on shard %d", one.duplicates, id)
		}
		return err
	})
	if err != nil {
		return err
	}
	table, err := c.table(c.actor)
	if err != nil {
		return err
	}
	if all.report.Have[schema.PrimaryID] != encoded.rows {
		return fault.New(fault.Corrupt, "the stored rows differ from those that were read")
	} else if c.plan.Pass == plan.DraftPass { // its unique entries are yet to come
		return nil
	}
	deleted := cmp.Or(all.report.Deleted, new(verify.Report))
	if deleted.Have[schema.PrimaryID] != encoded.removed.Have[schema.PrimaryID] {
		return fault.New(fault.Corrupt, "the deletions differ from the rows that were found")
	}
	return cmp.Or(all.report.Compare(table, c.plan.Fills(table)), deleted.Compare(table, nil))
}

func (c *coordinator) table(a *actor) (*schema.Table, error) {
	_, view := a.timestamp("read the table")
	return view.Find(c.job.Name())
}

func (c *coordinator) planOn(t *schema.Table) (err error) {
	c.plan = &plan.Plan{Recipe: plan.Recipe{Table: t, Input: plan.AnyKind{Kind: plan.ReadFiles{}}, Removes: c.statement.condition()}, Generation: t.Generation}
	c.plan.Options.OnDuplicate = c.statement.onDuplicate
	if change := c.statement.change; change != nil {
		c.plan, err = plan.IndexBuild(t, *change, 0)
	}
	c.author = &author{hold: c.job.Hold(), plan: c.plan}
	return err
}

func (c *coordinator) claim() error {
	if c.job.Claimed {
		c.plan = c.statement.claimedWith
		return nil
	}
	table, err := c.table(c.actor)
	if err == nil {
		err = c.planOn(table)
		c.sleep(c.rand.IntN(150)) // the listing
	}
	for err == nil && !c.job.Claimed {
		claim := fence.Claim{Table: c.plan.Table.ID, Generation: c.plan.Generation, Removes: c.plan.Removes}
		claim.Bytes = c.statement.bytes()
		if !c.plan.WritesRows() {
			claim.During, claim.Ranges = c.plan.Table, len(c.statement.bounds)+1
		}
		var got fence.Claimed
		var revision, snapshot int64
		revision, err = c.update("claim", func(tx *kv.Tx) (err error) {
			got, err = fence.ClaimTable(tx, c.job.Hold(), claim, clock)
			snapshot = tx.Revision()
			return err
		})
		switch got.Job.FillVersion(revision); {
		case err != nil:
		case got.Stale:
			c.count("re-plan")
			if got.Table.ID != claim.Table {
				c.count("re-plan on another table")
			}
			err = c.planOn(got.Table)
		case got.Blocker != nil:
			c.checkWait(got.Blocker, snapshot)
			c.sleep(pollEvery)
		default:
			c.job = got.Job
		}
	}
	return err
}

var errStalled = fault.New(fault.Unavailable, "the job made no progress")

// interrupt ends a running job as a user or the elected meta would, without its epoch.
func (a *actor) interrupt() {
	if len(a.fence.unsettled) == 0 {
		return
	}
	job := pick(a.rand, a.fence.unsettled...)
	a.sleep(a.rand.IntN(200))
	if (job.Kind == fence.IndexBuild || job.Kind == fence.Rewrite) && a.chance(0.5) {
		a.pauseBuild(job.ID)
		return
	}
	if a.chance(0.3) {
		_, err := a.update("abort stalled", func(tx *kv.Tx) error { return fence.AbortStalled(tx, job, errStalled, clock) })
		a.expect(err, fault.NotFound)
		return
	}
	_, err := a.update("cancel", func(tx *kv.Tx) error { return fence.Cancel(tx, job.ID, clock) })
	if a.expect(err, fault.BadInput, fault.NotFound); err == nil && a.fence.jobs[job.ID].State != fence.Cancelled {
		a.must(errors.New("a job was reported cancelled, and is not"))
	}
}

// supervise plays the leases. They lapse for the dead and, while there are faults, for some of the living.
func (a *actor) supervise() {
	for _, job := range slices.Concat(a.fence.unsettled, a.fence.passes) {
		if a.drivers[job.ID] == 0 || a.strikes("a coordinator's lease") || !a.calm() && a.chance(0.05) {
			a.spawn(func(a *actor) { a.drive(job, true) }).mortal = true
		}
	}
	for _, ticket := range a.fence.queue {
		if hasLease(*ticket) && (!a.waiters[ticket.ID] || a.strikes("a waiter's lease")) {
			a.dropped[ticket.ID] = true
			a.spawn(func(a *actor) { a.apply("drop ticket", func(tx *kv.Tx) { fence.DropTicket(tx, ticket.ID) }) })
		}
	}
}
