package imports

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// A load costs each shard that it reaches much the same, however few rows it brings. So the batches of a busy table
// are loaded in groups. Each is a job like any other until its rows are encoded, and its files are in the table's
// history. It then applies to one node, which runs steps 4 to 8 for all that are waiting, as a job of the kind fence.Group.
//
// A group never decides a member's fate. After a duplicate or a rival they go on by themselves, a few at a time.
// After a fault they apply again, since the cluster is then least able to load each alone.

var (
	errDissolved = fault.New(fault.Conflict, "the group's members must be loaded one by one")
	errRegroup   = fault.New(fault.Unavailable, "the group could not be loaded")
)

// copyPatience is how long a group waits for a member's rows. It goes without those that come later.
const copyPatience = 3 * time.Second

// group is what only its first coordinator knows of one.
type group struct {
	members []*waiter
	// staged is called once the shards have no more to do for it, until it is linked.
	staged func()
}

// startGroup opens a group for a waiter, and then takes its members. It is linked afterwards, like any job.
func (s *Service) startGroup(first *waiter, take func() (members []*waiter, staged func())) {
	taken, isOurs := make(chan *group, 1), false
	s.Launch(func() []catalog.Job {
		job, err := s.Catalog.OpenGroup(s.Life, first.Hold, s.Node)
		isOurs = err == nil && job.Epoch == 1 && !job.Ended()
		if !isOurs {
			return nil
		}
		s.groups.Store(job.Hold(), taken)
		return []catalog.Job{job}
	})
	g := new(group)
	g.members, g.staged = take()
	taken <- g
	if !isOurs {
		g.end()
	}
}

func (g *group) end() {
	g.staged()
	for _, m := range g.members {
		close(m.answered)
	}
}

func (c *importing) runGroup(ctx context.Context) (err error) {
	taken, found := c.service.groups.LoadAndDelete(c.Hold)
	if !found {
		return errDissolved
	}
	g := <-taken.(chan *group)
	defer func() {
		if ctx.Err() == nil && mayBeAMembers(err) {
			for _, m := range g.members {
				m.alone = true
			}
		}
		g.end()
	}()
	l, members, err := c.collectMembers(ctx, g.members)
	if err != nil {
		return err
	}
	// One round, since it has no tasks to run again.
	if err := l.Build(ctx); err != nil {
		return err
	} else if !l.IsStaged() {
		return errRegroup
	} else if len(l.Built.Rivals) > 0 {
		return c.yieldTo(l.Built.Rivals)
	}
	g.staged()
	if err := l.Verify(ctx); err != nil {
		return err
	}
	var publication catalog.Publication
	for _, m := range members {
		publication.Members = append(publication.Members, m.Member)
	}
	testhook.Wait(ctx, "before-group-publish")
	if err := c.Publish(ctx, publication); err != nil {
		return err
	}
	for _, m := range members {
		m.published = true
	}
	c.Log.Info("loaded as one", "members", len(members))
	return nil
}

// yieldTo returns the failure of a group that has met rivals. Another group is most likely the one that its members have left.
func (c *importing) yieldTo(rivals []uint64) error {
	if slices.ContainsFunc(c.Catalog.Claimed(), func(job *catalog.Job) bool { return job.Kind != fence.Group && slices.Contains(rivals, job.ID) }) {
		return errDissolved
	}
	return errRegroup
}

// mayBeAMembers reports whether a group's failure may be due to one of its members, and so would strike the next too.
func mayBeAMembers(failure error) bool {
	passes := fault.Is(failure, fault.Unavailable, fault.NotLeader, fault.Fenced, fault.Conflict)
	return errors.Is(failure, errDissolved) || failure != nil && !passes
}

// collectMembers takes the place of steps 1 to 3. It returns the members whose rows the load has.
func (c *importing) collectMembers(ctx context.Context, waiting []*waiter) (_ *stage.Load, members []*waiter, _ error) {
	table, err := c.Table(ctx)
	if err != nil {
		return nil, nil, err
	} else if table.ID != c.Job.Table { // it has been cancelled
		return nil, nil, errDissolved
	}
	c.NoteGeneration(table)
	if err := c.CoverShards(ctx, table.Shards); err != nil {
		return nil, nil, err
	}
	c.Enlist()
	l := c.StartLoad(plan.Group(table, len(waiting)), c.Job.Version)
	l.IfDuplicates = errDissolved

	copying, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	results, failures := make([]plan.Result, len(waiting)), make([]error, len(waiting))
	var copies sync.WaitGroup
	for i, m := range waiting {
		copies.Go(func() {
			defer goroutines.Recover("copying a batch", &failures[i])
			results[i], failures[i] = c.Worker.CopyOutputs(copying, l.Order, i, m.Encoded)
		})
	}
	// This also brings the node's copy of the jobs up to date, which spares the publication a call for each member.
	sharers, err := c.Catalog.Sharers(ctx, c.Job.Table)
	copies.Wait()
	for i, m := range waiting {
		if failures[i] == nil && slices.Contains(sharers, m.Hold.Job) {
			results[i].Rows, results[i].Longest = m.Rows, m.Longest // so verification covers the copy
			l.Results.Accept(results[i])
			members = append(members, m)
		}
	}
	if len(members) == 0 {
		return nil, nil, cmp.Or[error](err, errRegroup)
	}
	l.Totals = l.Results.Totals()
	return l, members, nil
}
