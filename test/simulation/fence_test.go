package simulation

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// author is the coordinator or the statement behind a write to the catalog, however late that arrives.
type author struct {
	hold fence.Hold
	plan *plan.Plan
	// schemaChanges counts its writes that changed a table.
	schemaChanges int
}

// fenceState is the catalog after one write. It is replaced, never modified.
type fenceState struct {
	revision int64
	view     *fence.View
	// jobs has also those that the catalog has forgotten.
	jobs map[uint64]fence.Job
	// unsettled leaves out the passes of rewrites, which have tables of their own.
	unsettled, passes []fence.Job
	queue             []*fence.Ticket
	// queuedAt and sharedAt have the revisions at which each ticket joined the queue, and each job the sharers.
	queuedAt  map[string]int64
	sharedAt  map[uint64]int64
	safePoint fence.SafePoints
	// reservedAt is the last revision at which a build had reserved the table.
	reservedAt int64
}

func tableIn(view *fence.View) *schema.Table {
	t, _ := view.Table("db", "t")
	return t
}

func (a *actor) readFence(revision int64) fenceState {
	watched, err := a.catalog.Read(a.ctx, kv.Query{Span: kv.Span{Key: fence.Watched, Prefix: true}})
	a.must(err)
	state, err := fence.NewState().Apply(kv.Delta{Revision: revision, Full: true, Entries: watched.Entries})
	a.must(err)
	a.checkLoadsPass(state)
	f := fenceState{revision: revision, jobs: maps.Clone(a.fence.jobs), queue: state.Queue, safePoint: state.SafePoints}
	for _, job := range state.Jobs {
		if job.Kind == fence.RewritePass {
			f.passes = append(f.passes, *job)
		} else {
			f.unsettled = append(f.unsettled, *job)
		}
	}
	if f.reservedAt = a.fence.reservedAt; slices.ContainsFunc(f.unsettled, fence.Job.ReservesTable) {
		f.reservedAt = revision
	}
	f.queuedAt, f.sharedAt = map[string]int64{}, map[uint64]int64{}
	for _, job := range f.unsettled {
		if job.SharesTable() || a.fence.sharedAt[job.ID] != 0 { // one that gives way keeps its place
			f.sharedAt[job.ID] = cmp.Or(a.fence.sharedAt[job.ID], revision)
		}
	}
	for _, ticket := range f.queue {
		if !ticket.Paused { // its wait begins when it is resumed
			f.queuedAt[ticket.ID] = cmp.Or(a.fence.queuedAt[ticket.ID], revision)
		}
	}
	f.view, err = fence.ReadView(a.ctx, a.catalog, revision, a.fence.view)
	a.must(err)
	_, err = kv.Update(a.ctx, a.catalog, func(tx *kv.Tx) error {
		for _, job := range fence.Jobs(tx) {
			f.jobs[job.ID] = job
		}
		return nil
	})
	a.must(err)
	return f
}

// checkLoadsPass requires that no load waits for a migration which is itself waiting for a build.
func (a *actor) checkLoadsPass(state *fence.State) {
	reserved := slices.ContainsFunc(state.Jobs, (*fence.Job).ReservesTable)
	for _, ticket := range state.Queue {
		if blocker := state.Blocker(ticket.Job); reserved && ticket.PassesBuild && blocker != nil && blocker.Job == 0 {
			a.fail("liveness: job %d waits for %s, and so for a whole build", ticket.Job, blocker)
		}
	}
}

// observe checks one write to the catalog against invariants 1, 2 and 4, and tells the model of it.
func (a *actor) observe(revision int64) {
	was, is := a.fence, a.readFence(revision)
	a.fence = is
	var published *statement
	var members []*statement
	var claimed bool
	for _, id := range slices.Sorted(maps.Keys(is.jobs)) {
		before, known := was.jobs[id]
		job := is.jobs[id]
		a.checkProgress(before, job)
		if before.ReservesTable() && newestVersion(job) != newestVersion(before) && slices.ContainsFunc(was.unsettled, fence.Job.HoldsTable) {
			a.fail("one fence: job %d began a step while a load held the table", id)
		}
		if !known || job.State == before.State && job.Claimed == before.Claimed {
			continue
		}
		s := a.statements[job.Source]
		switch hold := a.author.hold; {
		case before.Ended():
			a.fail("one commit point: job %d had %s, and now has %s", id, before.State, job.State)
		case hold.Job == id && hold.Epoch != before.Epoch:
			a.fail("stale actor: epoch %d changed job %d, which is at epoch %d", hold.Epoch, id, before.Epoch)
		case job.Ended():
			a.checkEnd(job, s)
		case !job.Claimed:
			a.count("load gave way")
		case s.pass != nil:
			s.claimedWith = a.author.plan
		default:
			claimed, s.claimedWith = true, a.author.plan
			if named := tableIn(was.view).ID; job.Table != named || a.author.plan.Table.ID != named {
				a.fail("wrong table: job %d planned on table %d and claimed %d, while %d had the name", id, a.author.plan.Table.ID, job.Table, named)
			}
		}
		if job.State == fence.Succeeded && s.pass == nil {
			published = s
			if len(tableIn(is.view).UnfinishedIndexes()) > 0 {
				a.count("load published beside a build")
			}
			if job.Group != 0 {
				members = append(members, s)
			}
		}
	}
	changed := was.view.Stamp != is.view.Stamp && !isStepOfRewrite(was.view, is.view)
	if changed {
		a.author.schemaChanges++
		a.tables = append(a.tables, tableChange{mvcc.At(revision, 0), tableIn(is.view), published, a.swapped(was.view, is.view)})
	}
	a.observeMembers(revision, members)
	if tableIn(was.view) != nil {
		a.checkTurn(was, is, claimed, changed)
	}
}

// isStepOfRewrite reports whether the clients' two tables have at most been frozen or thawed.
func isStepOfRewrite(was, is *fence.View) bool {
	return !slices.ContainsFunc([]fence.Name{theName, otherName}, func(name fence.Name) bool {
		before, err := was.Find(name)
		if err != nil {
			return true
		}
		after, _ := is.Find(name)
		frozenAlike := *after
		frozenAlike.FrozenBy = before.FrozenBy
		return !reflect.DeepEqual(*before, frozenAlike)
	})
}

// swapped also requires that the table without the clients' name changes in no other way.
func (a *actor) swapped(was, is *fence.View) bool {
	before, err := was.Find(otherName)
	if err != nil {
		return false
	}
	after, _ := is.Find(otherName)
	swapped := tableIn(is).ID == before.ID && after.ID == tableIn(was).ID
	if swapped {
		a.count("tables swapped")
	} else if after != before {
		a.fail("wrong table: table %d was changed while it did not have the name", before.ID)
	}
	return swapped
}

// checkEnd lets a job fail only for its input, or for a fault that was aimed at it.
func (a *actor) checkEnd(job fence.Job, s *statement) {
	if job.State != fence.Failed {
		a.count(string(job.Kind) + " " + string(job.State))
		return
	}
	a.count(string(job.Kind) + " failed: " + string(job.Error.Kind))
	a.checkOneWins(job, s)
	switch kind := job.Error.Kind; {
	case kind == fault.Duplicate && (!s.rewrites && s.pass == nil || s.damaged):
	case kind == fault.Corrupt && s.damaged, job.Error.Message == errStalled.Message:
	case kind == fault.LockWait && job.GaveWay && a.counts["build paused"] > 0:
	case job.Kind == fence.Group:
	case !job.Claimed && job.Kind == fence.IndexBuild && slices.Contains([]fault.Kind{fault.NotFound, fault.Exists, fault.BadInput}, kind):
	default:
		a.fail("needless failure: job %d ended with %s: %s", job.ID, kind, job.Error.Message)
	}
}

// checkTurn requires that the table has one holder, changes only at its hands, and goes to the head of the queue.
// While a build has reserved it, only that build changes its generation, and loads pass those who wait for the build.
func (a *actor) checkTurn(was, is fenceState, claimed, changed bool) {
	before, after := tableIn(was.view), tableIn(is.view)
	if after.ID == before.ID && after.LastLoad < before.LastLoad {
		a.fail("publication order: the table's last load fell from %x to %x", before.LastLoad, after.LastLoad)
	}
	a.checkSharing(was, is, claimed)
	builder := slices.IndexFunc(was.unsettled, fence.Job.ReservesTable)
	if slices.ContainsFunc(was.unsettled, fence.Job.SharesTable) {
		changed = false // by a sharer that leaves, as checkSharing has seen to
	}
	if i := slices.IndexFunc(was.unsettled, fence.Job.HoldsTable); i >= 0 {
		holder := is.jobs[was.unsettled[i].ID]
		beganCheck := holder.Generation != was.unsettled[i].Generation
		if claimed || changed && holder.HoldsTable() && !beganCheck {
			a.fail("one fence: the table was claimed or changed while job %d held it", holder.ID)
		}
		if builder >= 0 && is.jobs[was.unsettled[builder].ID].Ended() {
			a.count("build ended beside a load")
		}
		return
	}
	if builder >= 0 {
		build := is.jobs[was.unsettled[builder].ID]
		if build.Ended() {
			return
		}
		if after.ID != build.Table || after.Generation != build.Generation {
			a.fail("one fence: the table was changed while job %d had reserved it", build.ID)
		}
		changed = false // the build's steps go before all who wait
	} else if before.IsUnfinished() && !slices.ContainsFunc(was.unsettled, fence.Job.SharesTable) {
		a.fail("liveness: an unfinished index has outlived its build and the loads beside it")
	}
	claimedByBrief := slices.ContainsFunc(is.unsettled, func(job fence.Job) bool {
		return job.Claimed && !was.jobs[job.ID].Claimed && a.isBrief(job)
	})
	claimedByLoad := slices.ContainsFunc(is.unsettled, func(job fence.Job) bool {
		return job.Claimed && !was.jobs[job.ID].Claimed && job.Kind != fence.IndexBuild && job.Kind != fence.Rewrite
	})
	claimedBySharer := slices.ContainsFunc(is.unsettled, func(job fence.Job) bool { return job.SharesTable() && !was.jobs[job.ID].Claimed })
	awaitsBuild := builder >= 0 // or, from some ticket on, one that was paused before its claim
	awaitsRival := false        // a load that gave way behind one that waits for the build must wait with it
	head := slices.IndexFunc(was.queue, func(t *fence.Ticket) bool {
		if claimedByBrief && was.mayPass(*t) && is.queuedAt[t.ID] != 0 {
			a.count("load passed a waiter that the sharers kept waiting")
			return false
		}
		if !slices.Contains(t.Names, theName) {
			return false
		}
		awaitsBuild = awaitsBuild || t.Paused && was.jobs[t.Job].Paused && claimedByLoad
		awaitsRival = t.GaveWayAt != 0 && (awaitsRival || builder >= 0 && !t.PassesBuild)
		mayStillJoin := t.GaveWayAt != 0 && builder >= 0 && t.Shares && claimedBySharer
		return (!awaitsBuild || t.PassesBuild) && !awaitsRival && !mayStillJoin
	})
	if head >= 0 && (claimed || changed) && slices.ContainsFunc(is.queue, func(t *fence.Ticket) bool { return t.ID == was.queue[head].ID }) {
		a.fail("one fence: %s was first in the queue, and was passed over", was.queue[head].ID)
	}
}
