package change

import (
	"context"
	"fmt"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// Undoable is a job's load, and its table as it is now.
type Undoable struct {
	Load  fence.PastLoad
	Table *schema.Table
}

// FindUndoable returns the load of a job, and then those of its partners.
func (s *Service) FindUndoable(ctx context.Context, job uint64) ([]Undoable, error) {
	named, err := s.findLoad(ctx, job)
	if err != nil {
		return nil, err
	}
	all := []Undoable{named}
	for _, id := range named.Load.Joint {
		if id == job {
			continue
		}
		partner, err := s.findLoad(ctx, id)
		if err != nil {
			return nil, err
		}
		all = append(all, partner)
	}
	return all, nil
}

func (s *Service) findLoad(ctx context.Context, job uint64) (none Undoable, _ error) {
	load, err := s.Catalog.PastLoad(ctx, job)
	if err != nil {
		return none, s.explainAge(ctx, job, err)
	}
	_, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return none, err
	}
	if table, found := view.TableByID(load.Table); found {
		return Undoable{load, table}, nil
	}
	if table, found := view.SuccessorOf(load.Table); found && table.Continues(load.Table) {
		return Undoable{load, table}, nil
	} else if found {
		return none, fault.New(fault.BadInput, "job %d cannot be undone, since ALTER TABLE has rewritten its table: "+
			"delete the wrong rows, load the right files over them, or copy the earlier rows back with AS OF TIMESTAMP", job)
	}
	return none, fault.New(fault.NotFound, "the table of job %d has been dropped or truncated since", job).WithCode(1146)
}

// explainAge names the earliest time, if a job is too old to be undone.
func (s *Service) explainAge(ctx context.Context, job uint64, failure error) error {
	if !fault.Is(failure, fault.TooOld) {
		return failure
	}
	earliest, err := s.Catalog.EarliestTime(ctx)
	if err != nil {
		return err
	}
	return fault.New(fault.BadInput, "job %d cannot be undone, since its table is no longer kept as it was before: "+
		"the earliest time is '%s' UTC", job, earliest.UTC().Format("2006-01-02 15:04:05.999"))
}

// Undo starts jobs as ImportAll does. They take the loads back all at once, and not at all if one fails.
func (s *Service) Undo(
	ctx context.Context, loads []Undoable, reload bool, access catalog.Access, lockWait time.Duration,
) (jobs []catalog.Job, _ error) {
	for _, u := range loads {
		if _, err := s.planUndo(ctx, u.Load, u.Table, reload); err != nil {
			return nil, s.explainAge(ctx, u.Load.Job, err)
		}
		record := catalog.Job{Kind: fence.Undo, Access: access, Source: fmt.Sprint("JOB ", u.Load.Job)}
		spec := plan.Spec{Undoes: &u.Load, Options: plan.Options{Reload: reload}, LockWait: lockWait, Rules: job.Rules()}
		if len(loads) == 1 {
			record, err := s.Submit(ctx, record, u.Table, spec)
			return []catalog.Job{record}, err
		}
		record, err := s.Complete(job.OnTable(record, u.Table), spec)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, record)
	}
	return s.StartJoint(ctx, jobs)
}

func (s *Service) planUndo(ctx context.Context, load fence.PastLoad, table *schema.Table, reload bool) (*plan.Plan, error) {
	if err := s.Catalog.CheckUndoable(ctx, load); err != nil {
		return nil, err
	}
	then, err := s.tableBefore(ctx, load, load.Table)
	if err != nil {
		return nil, err
	}
	undo := plan.UndoLoad{Load: load}
	if load.Replaced != 0 {
		undo.New = then
		if undo.Old, err = s.tableBefore(ctx, load, load.Replaced); err != nil {
			return nil, err
		}
	}
	origin, _, err := s.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	return plan.Undo(table, then, undo, reload, origin)
}

func (s *Service) tableBefore(ctx context.Context, load fence.PastLoad, id schema.TableID) (*schema.Table, error) {
	then, err := s.Catalog.TableAt(ctx, id, load.Before())
	if err == nil && then == nil { // 0.5.0 kept no past, and the job began under it
		err = fault.New(fault.BadInput, "job %d cannot be undone, since its table is no longer kept as it was before", load.Job)
	}
	return then, err
}

// runUndo is an import that reads no files. Its tasks find what the earlier load added and removed.
func (c *changing) runUndo(ctx context.Context) error {
	undone := *c.Spec.Undoes
	err := c.takeBack(ctx, undone)
	if fault.Is(err, fault.Corrupt) && fault.From(err).Code == shard.CodeRowChanged {
		return fault.New(fault.BadInput, "job %d cannot be undone: one of its rows has changed since", undone.Job).
			WithCode(shard.CodeRowChanged)
	}
	return c.service.explainAge(ctx, undone.Job, err)
}

func (c *changing) takeBack(ctx context.Context, undone fence.PastLoad) error {
	c.Progress.Enter(job.PhasePlan)
	if err := c.Catalog.PinDurably(ctx, c.Hold.SnapshotPin(), undone.Before(), undone.Tables()); err != nil {
		return err
	}
	p, err := c.claimForUndo(ctx, undone)
	if err != nil {
		return err
	}
	l, err := c.StageAndVerify(ctx, p)
	if err != nil {
		return err
	}
	l.CountCorrections()
	restored, removed := int64(l.Totals.Rows.Count), l.Totals.Corrected.RemovedRows()
	if restored != undone.Removed || removed != undone.Added {
		return stage.NotVerified(fmt.Errorf("job %d added %d rows and removed %d, but %d and %d were found",
			undone.Job, undone.Added, undone.Removed, removed, restored))
	}
	if restored > 0 && !c.Spec.Options.Reload && !undone.IsUpdate() {
		c.Input = &undoGuard{changing: c, load: l, undone: undone}
		c.Input.EnterAgain(ctx)
	}
	publication := catalog.Publication{Undoes: &undone}
	// A later import may have skipped rows for those of a statement's job too.
	freesFiles := undone.Sealed || undone.Added > undone.Removed && p.Table.LastImport != 0
	noted := loaded.Undone{Job: undone.Job, Version: undone.Version, FreesFiles: freesFiles, RestoresRows: restored > 0}
	if publication.Provenance.Sealed, err = c.LedgerOf(c.Job.Table).NoteUndo(ctx, c.Job, noted); err != nil {
		return err
	}
	return c.publishWrite(ctx, l, publication)
}

func (c *changing) claimForUndo(ctx context.Context, undone fence.PastLoad) (*plan.Plan, error) {
	p, err := c.SavedPlan(ctx)
	if err != nil {
		return nil, err
	}
	if p == nil {
		table, err := c.Table(ctx)
		if err != nil {
			return nil, err
		}
		if p, err = c.service.planUndo(ctx, undone, table, c.Spec.Options.Reload); err != nil {
			return nil, err
		}
	}
	err = c.Claim(ctx, p, func(table *schema.Table) error {
		fresh, err := c.service.planUndo(ctx, undone, table, c.Spec.Options.Reload)
		if err == nil {
			*p = *fresh
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return p, c.Catalog.CheckUndoable(ctx, undone) // another undo may have had the table first
}
