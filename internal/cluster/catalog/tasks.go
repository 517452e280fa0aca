package catalog

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/mvcc"
)

// stopPatience is how long a statement leaves a task's owner to stop by itself.
const stopPatience = 20 * time.Second

// WatchTasks returns this node's copy of the standing tasks, by id, and a channel that is closed once it has changed.
func (c *Catalog) WatchTasks() ([]*tasks.Task, <-chan struct{}) {
	state, changed := c.mirror.watch(c.mirror.tasks)
	return state.Tasks, changed
}

// Tasks returns the standing tasks as they are now, without those that have been dropped.
func (c *Catalog) Tasks(ctx context.Context) (all []tasks.Task, _ error) {
	if err := c.refresh(ctx); err != nil {
		return nil, err
	}
	for _, t := range c.mirror.state.Load().Tasks {
		if !t.Dropped {
			all = append(all, *t)
		}
	}
	return all, nil
}

// TasksAt returns those of a pinned timestamp, for a backup.
func (c *Catalog) TasksAt(ctx context.Context, at mvcc.Timestamp) (all []tasks.Saved, err error) {
	err = kv.ReadAt(ctx, c.metas, at.Revision(), func(tx *kv.Tx) { all = tasks.Save(tx) })
	return all, err
}

// ReadTasks runs a transition that only reads, such as the keys of tasks.
func (c *Catalog) ReadTasks(ctx context.Context, read func(*kv.Tx) error) error {
	return c.update(ctx, read)
}

// ChangeTasks makes a statement's transition, once.
func (c *Catalog) ChangeTasks(ctx context.Context, transition func(*kv.Tx) error) error {
	return c.change(ctx, onceHeld(ctx, transition))
}

// UpdateTask is ChangeTasks for one task, which must not have been dropped.
func (c *Catalog) UpdateTask(ctx context.Context, id uint64, transition func(*kv.Tx, tasks.Task) error) error {
	return c.ChangeTasks(ctx, func(tx *kv.Tx) error {
		t, err := tasks.Standing(tx, id)
		if err != nil {
			return err
		}
		return transition(tx, t)
	})
}

// UpdateAsOwner makes a transition, unless the epoch of the record is over. It runs it again after a lost reply.
func (c *Catalog) UpdateAsOwner(ctx context.Context, t tasks.Task, transition func(*kv.Tx) error) error {
	return c.update(ctx, func(tx *kv.Tx) error {
		if err := tasks.CheckOwner(tx, t); err != nil {
			return err
		}
		return transition(tx)
	})
}

// AdoptTask makes this process a task's owner, unless the task has had another epoch since it was seen.
func (c *Catalog) AdoptTask(ctx context.Context, seen tasks.Task) (tasks.Task, error) {
	return result(ctx, c, func(tx *kv.Tx) (tasks.Task, error) {
		t, found := tasks.Get(tx, seen.ID)
		switch {
		case found && t.Epoch == seen.Epoch+1 && t.Owner == c.lease(): // only the reply was lost
			return t, nil
		case !found || t.Epoch != seen.Epoch || !t.NeedsOwner():
			return t, fault.New(fault.Fenced, "%s has changed", seen)
		}
		return fence.PassTask(tx, t, c.lease(), time.Now())
	})
}

// ReleaseTask ends the epoch of a record, if that is not over, and leaves the task with no owner. last may be nil.
func (c *Catalog) ReleaseTask(ctx context.Context, seen tasks.Task, last *tasks.Report) error {
	return c.update(ctx, func(tx *kv.Tx) error {
		t, found := tasks.Get(tx, seen.ID)
		if !found || t.Epoch != seen.Epoch {
			return nil
		}
		if last != nil {
			tasks.SaveReport(tx, t, *last)
		}
		_, err := fence.PassTask(tx, t, topology.Lease{}, time.Now())
		return err
	})
}

// AwaitTaskStop follows ChangeTasks. It returns once the owner that was asked to stop can do no more.
func (c *Catalog) AwaitTaskStop(ctx context.Context, id uint64) error {
	if err := c.awaitRelease(ctx, id); err != nil {
		return err
	}
	if err := c.EndFormerJobsOf(ctx, id); err != nil {
		return fault.Undecided(err)
	}
	return nil
}

// EndFormerJobsOf returns once no job of a task's earlier epochs runs.
func (c *Catalog) EndFormerJobsOf(ctx context.Context, id uint64) error {
	committing, err := result(ctx, c, func(tx *kv.Tx) ([]uint64, error) { return fence.EndFormerJobsOf(tx, id, time.Now()) })
	for i := 0; i < len(committing) && err == nil; i++ {
		_, err = c.Await(ctx, committing[i])
	}
	return err
}

func (c *Catalog) awaitRelease(ctx context.Context, id uint64) error {
	var asked *tasks.Task
	for overdue := time.After(stopPatience); ; {
		all, changed := c.WatchTasks()
		layout, moved := c.Map()
		var t *tasks.Task
		for _, listed := range all {
			if listed.ID == id && listed.Stopping && (asked == nil || listed.Epoch == asked.Epoch) {
				t = listed
			}
		}
		if asked = t; t == nil {
			return nil
		}
		if !t.Owner.Lapsed(layout) {
			select {
			case <-changed:
				continue
			case <-moved:
				continue
			case <-overdue:
			case <-ctx.Done(): // the change stands, so it is made to hold
			}
		}
		return c.decide(ctx, func(ctx context.Context) error { return c.ReleaseTask(ctx, *t, nil) })
	}
}
