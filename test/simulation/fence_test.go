package simulation

import (
	"maps"
	"reflect"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// author is the coordinator or the statement behind a write to the catalog, however late that arrives.
type author struct {
	hold fence.Hold
	plan *plan.Plan
	// schemaChanges counts its writes that changed a table.
	schemaChanges int
	// request is a migration's, and queuedAt the revision at which that was given a place, if it was.
	request  string
	queuedAt int64
}

// fenceState is the catalog after one write. It is replaced, never modified.
type fenceState struct {
	revision int64
	view     *tables.View
	// jobs has also those that the catalog has forgotten.
	jobs map[uint64]fence.Job
	// unsettled leaves out the passes of rewrites, which have tables of their own.
	unsettled, passes []fence.Job
	queue             order.Queue
	safePoint         past.SafePoints
}

func tableIn(view *tables.View) *schema.Table {
	t, _ := view.Table("db", "t")
	return t
}

func (a *actor) readFence(revision int64) fenceState {
	watched, err := a.catalog.Read(a.ctx, kv.Query{Span: kv.Span{Key: fence.Watched, Prefix: true}})
	a.must(err)
	state, err := fence.NewState().Apply(kv.Delta{Revision: revision, Full: true, Entries: watched.Entries})
	a.must(err)
	f := fenceState{revision: revision, jobs: maps.Clone(a.fence.jobs), queue: state.Queue, safePoint: state.SafePoints}
	for _, job := range state.Jobs {
		if job.Kind == fence.RewritePass {
			f.passes = append(f.passes, *job)
		} else {
			f.unsettled = append(f.unsettled, *job)
		}
	}
	a.past[revision] = f.unsettled
	f.view, err = tables.ReadView(a.ctx, a.catalog, revision, a.fence.view)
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

// observe checks one write to the catalog against invariants 1, 2 and 4, and tells the model of it.
func (a *actor) observe(revision int64) {
	was, is := a.fence, a.readFence(revision)
	a.fence = is
	var published *statement
	var members []fence.Job
	var claimed bool
	for _, id := range slices.Sorted(maps.Keys(is.jobs)) {
		before, known := was.jobs[id]
		job := is.jobs[id]
		a.checkProgress(before, job)
		a.noteTimes(revision, before, job)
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
				members = append(members, job)
			}
		}
	}
	changed := was.view.Stamp != is.view.Stamp && !isStepOfRewrite(was.view, is.view)
	if changed {
		a.author.schemaChanges++
		a.tables = append(a.tables, tableChange{mvcc.At(revision, 0), tableIn(is.view), published, a.swapped(was.view, is.view), a.author})
	}
	a.observeMembers(revision, members)
	if tableIn(was.view) != nil {
		a.checkExclusion(was, is, claimed, changed)
		a.checkMigrationsInTurn(revision, changed)
	}
}

// isStepOfRewrite reports whether the clients' two tables have at most been frozen or thawed.
func isStepOfRewrite(was, is *tables.View) bool {
	return !slices.ContainsFunc([]order.Name{theName, otherName}, func(name order.Name) bool {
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
func (a *actor) swapped(was, is *tables.View) bool {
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
	case kind == fault.Duplicate && slices.Contains(s.metPrimaryKeyAt, job.Version) && !s.damaged:
		a.fail("needless failure: job %d has on_duplicate, and failed on a primary key", job.ID)
	case kind == fault.Duplicate && (!s.rewrites && s.pass == nil || s.damaged):
	case kind == fault.Corrupt && s.damaged, job.Error.Message == errStalled.Message:
	case kind == fault.LockWait && job.GaveWay && a.counts["build paused"] > 0:
	case job.Kind == fence.Tick:
	case !job.Claimed && job.Kind == fence.IndexBuild && slices.Contains([]fault.Kind{fault.NotFound, fault.Exists, fault.BadInput}, kind):
	default:
		a.fail("needless failure: job %d ended with %s: %s", job.ID, kind, job.Error.Message)
	}
}

// checkExclusion requires that the table changes only at the hands of a job that has it alone or has reserved it, and
// not while loads share it. Of those, one at most removes rows.
func (a *actor) checkExclusion(was, is fenceState, claimed, changed bool) {
	before, after := tableIn(was.view), tableIn(is.view)
	if after.ID == before.ID && after.LastLoad < before.LastLoad {
		a.fail("publication order: the table's last load fell from %x to %x", before.LastLoad, after.LastLoad)
	}
	a.checkSharers(before, after, is.unsettled)
	wasShared := slices.ContainsFunc(was.unsettled, fence.Job.SharesTable)
	if i := slices.IndexFunc(was.unsettled, fence.Job.HoldsTable); i >= 0 {
		holder := is.jobs[was.unsettled[i].ID]
		beganCheck := holder.Generation != was.unsettled[i].Generation
		if claimed || changed && holder.HoldsTable() && !beganCheck {
			a.fail("one fence: the table was claimed or changed while job %d held it", holder.ID)
		}
	} else if i := slices.IndexFunc(was.unsettled, fence.Job.ReservesTable); i >= 0 {
		build := is.jobs[was.unsettled[i].ID]
		if build.Ended() && wasShared {
			a.count("build ended beside a load")
		} else if !build.Ended() && (after.ID != build.Table || after.Generation != build.Generation) {
			a.fail("one fence: the table was changed while job %d had reserved it", build.ID)
		}
	} else if before.IsUnfinished() && !wasShared {
		a.fail("liveness: an unfinished index has outlived its build and the loads beside it")
	}
}

func (a *actor) checkSharers(before, after *schema.Table, jobs []fence.Job) {
	sharers := slices.DeleteFunc(slices.Clone(jobs), func(j fence.Job) bool { return !j.SharesTable() })
	switch {
	case len(sharers) == 0:
	case slices.ContainsFunc(jobs, fence.Job.HoldsTable):
		a.fail("one fence: a job holds the table while job %d shares it", sharers[0].ID)
	case after.ID != before.ID || after.Generation != before.Generation:
		a.fail("one fence: the table was changed while job %d shared it", sharers[0].ID)
	case after.LastLoad != before.LastLoad:
		a.count("load overtook another")
	}
	removers := slices.DeleteFunc(sharers, func(j fence.Job) bool { return a.statements[j.Source].removes == nil })
	if len(removers) > 1 {
		a.fail("one fence: jobs %d and %d both remove rows", removers[0].ID, removers[1].ID)
	}
}
