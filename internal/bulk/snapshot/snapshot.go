package snapshot

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// This file has what backups, restores and exports share. They claim no table: see fence.SubmitUnclaimed.

// resolve returns the databases and the tables that a name stands for.
func resolve(view *catalog.View, name catalog.Name) (databases []catalog.Database, named []*schema.Table, _ error) {
	if name.Database == "" {
		databases = view.Databases()
	} else if database, found := view.Database(name.Database); found {
		databases = []catalog.Database{database}
	} else {
		return nil, nil, tables.NoSuchDatabase(name.Database)
	}
	for _, database := range databases {
		named = append(named, view.Resolve(catalog.Name{Database: database.Name, Table: name.Table})...)
	}
	if name.Database == "" { // what standing tasks keep goes where they go
		named = view.AllTables()
	}
	if _, isView := view.FindView(name); isView {
		return nil, nil, tables.NotTable(name)
	} else if name.Table != "" && (len(named) == 0 || schema.IsInternal(name.Table)) {
		return nil, nil, tables.NoSuchTable(name)
	}
	for _, table := range named {
		if err := view.Losses.Check(table); err != nil {
			return nil, nil, err
		}
	}
	return databases, named, nil
}

// permitAt checks the job's privileges again at its snapshot, where its name may stand for other tables than at its statement.
func (c *unclaimed) permitAt(ctx context.Context, at mvcc.Timestamp) error {
	accounts, err := c.Catalog.UsersAt(ctx, at)
	if err != nil {
		return err
	}
	return c.Permit(catalog.Users{Data: accounts})
}

// pinSnapshot keeps some tables readable at a timestamp until the job ends, whoever coordinates it and whatever becomes of them.
func (c *unclaimed) pinSnapshot(ctx context.Context, at mvcc.Timestamp, tables []*schema.Table) error {
	return c.Catalog.PinDurably(ctx, c.Hold.SnapshotPin(), at, idsOf(tables))
}

func idsOf(tables []*schema.Table) (ids []schema.TableID) {
	for _, table := range tables {
		ids = append(ids, table.ID)
	}
	return ids
}

// checkpoint keeps a job's state in the catalog, in the place of a plan, so that a takeover goes on from there.
type checkpoint[State any] struct {
	c     *unclaimed
	state State
	due   time.Time
}

// load reports whether an earlier coordinator has saved the state.
func (k *checkpoint[State]) load(ctx context.Context) (found bool, _ error) {
	if k.c.Hold.Epoch == 1 {
		return false, nil
	}
	stored, err := k.c.Catalog.Plan(ctx, k.c.Hold.Job)
	if err != nil || stored == nil {
		return false, err
	}
	return true, wire.Unmarshal(stored, &k.state)
}

func (k *checkpoint[State]) save(ctx context.Context) error {
	encoded, err := wire.Marshal(k.state)
	if err != nil {
		return err
	}
	// A large state is saved less often, since the catalog keeps each copy for minutes.
	const bytesPerSecond = 200_000
	k.due = time.Now().Add(time.Second * time.Duration(1+len(encoded)/bytesPerSecond))
	return k.c.Catalog.SavePlan(ctx, k.c.Hold, encoded)
}

func (k *checkpoint[State]) saveIfDue(ctx context.Context) error {
	if time.Now().Before(k.due) {
		return nil
	}
	return k.save(ctx)
}

// unfinished lists the shards that are not done.
func unfinished(done []bool) (shards []int) {
	for shard, done := range done {
		if !done {
			shards = append(shards, shard)
		}
	}
	return shards
}

// storeCommit is the end of a job whose commit point is a write to the store.
type storeCommit struct {
	// write stores the file that makes the others count, and is safe to repeat. Withdraw removes that file.
	write    func() error
	withdraw func(context.Context) error
	// change is as in succeed.
	change func(*kv.Tx) error
}

// commitTo gives a job one outcome in the store and the catalog. From before the write, the job cannot be cancelled.
func (c *unclaimed) commitTo(ctx context.Context, commit storeCommit) error {
	c.Progress.Enter(job.PhasePublish)
	err := c.Catalog.BeginCommit(ctx, c.Hold)
	if err == nil {
		err = commit.write()
	}
	if err == nil {
		err = c.Succeed(ctx, commit.change)
	}
	if err == nil {
		return nil
	} else if fault.Is(err, fault.SourceDown) {
		err = fault.New(fault.SourceDown, "%w. The store may yet show the job as finished, until its last file can be removed", err)
	}
	return c.cleanUp(ctx, err, func(ctx context.Context) error {
		for { // the outage that has failed the job may outlast one try
			if err := commit.withdraw(ctx); !fault.Is(err, fault.SourceDown) || ctx.Err() != nil {
				return err
			}
			wait.Sleep(ctx, time.Second)
		}
	})
}

// cleanUp ends a job that has failed, and then has remove take away the files that it wrote. It leaves
// them if the job goes on elsewhere. It returns the failure, for the coordinator to act on as on any other.
func (c *unclaimed) cleanUp(ctx context.Context, failure error, remove func(context.Context) error) error {
	if ctx.Err() == nil && !fault.Is(failure, fault.Fenced) {
		layout, _ := c.Catalog.Map()
		c.Abort(ctx, job.ExplainOutage(layout, failure))
	}
	ctx, cancel := context.WithTimeout(c.Life, 10*time.Minute)
	defer cancel()
	job, err := c.Catalog.Job(ctx, c.Hold.Job)
	if err == nil && job.Ended() && job.State != catalog.Succeeded && job.Epoch == c.Hold.Epoch {
		const lastUploads = time.Second // workers learn of the end by themselves
		time.Sleep(lastUploads)
		testhook.Wait(ctx, "before-cleaning-up")
		if err := remove(ctx); err != nil {
			c.Log.Warn("cannot remove the files of a job that did not succeed", "error", err)
		}
	}
	return failure
}
