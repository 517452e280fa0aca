package job

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

const phaseWrite = "write"

// Backup starts a job, as Import does, that backs up a table, a database or the cluster.
func (s *Service) Backup(ctx context.Context, name catalog.Name, url string, access catalog.Access) (catalog.Job, error) {
	if _, err := s.Sources.Place(url); err != nil {
		return catalog.Job{}, err
	}
	_, view, err := s.Catalog.Now(ctx)
	if err == nil {
		_, _, err = resolve(view, name)
	}
	if err != nil {
		return catalog.Job{}, err
	}
	return s.submitUnclaimed(ctx, fence.Backup, name, access, plan.Spec{URL: url})
}

// backupState is how far a backup has come.
type backupState struct {
	Token backup.Token
	// Contents has the tables that are done.
	Contents backup.Contents
	// Pending has the others. Done says which shards of the first have been written.
	Pending []backup.Table
	Done    []bool
}

// backingUp is a backup under one coordinator.
type backingUp struct {
	*coordinator
	checkpoint[backupState]
	writer *backup.Writer
}

// runBackup pins one snapshot, has each shard of each table written from it, and writes the manifest last.
func (c *coordinator) runBackup(ctx context.Context) error {
	place, err := c.Sources.Place(c.spec.URL)
	if err != nil {
		return err
	}
	b := &backingUp{coordinator: c, checkpoint: checkpoint[backupState]{c: c, state: backupState{Token: backup.NewToken()}}}
	resumed, err := b.load(ctx)
	if err != nil {
		return err
	}
	spool, err := source.NewSpool(c.Dir, func(uint64) { c.progress.beat() })
	if err != nil {
		return err
	}
	defer spool.Close()
	b.writer = backup.NewWriter(place, b.state.Token, spool)
	if !resumed {
		err = b.takeSnapshot(ctx)
	}
	for err == nil && len(b.state.Pending) > 0 {
		err = b.writeTable(ctx)
	}
	if err != nil {
		return c.cleanUp(ctx, err, func(ctx context.Context) error { return backup.Discard(ctx, place, b.state.Token) })
	}
	return b.commit(ctx)
}

// takeSnapshot also writes what the catalog knows of the snapshot, since a durable pin keeps only rows and definitions.
func (b *backingUp) takeSnapshot(ctx context.Context) error {
	b.progress.enter(phasePlan)
	at, view, err := b.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	contents := &b.state.Contents
	*contents = backup.Contents{Scope: b.name, TakenAt: time.Now(), Snapshot: at}
	var tables []*schema.Table
	if contents.Databases, tables, err = resolve(view, b.name); err != nil {
		return err
	}
	release, err := b.Catalog.Pin(ctx, at)
	if err != nil {
		return err
	}
	defer release()
	if err := b.pinSnapshot(ctx, at, tables); err != nil {
		return err
	}
	if contents.Cluster, err = b.Catalog.ClusterID(ctx); err != nil {
		return err
	}
	if b.name.Database == "" {
		contents.Settings = new(b.Catalog.Settings())
		if contents.Accounts, err = b.Catalog.UsersAt(ctx, at); err != nil {
			return err
		}
	}
	for _, table := range tables {
		record, err := b.describe(ctx, table)
		if err != nil {
			return err
		}
		b.state.Pending = append(b.state.Pending, record)
		b.progress.beat()
	}
	return b.save(ctx)
}

// describe returns a table's record, without its rows. An index that is still being built is left out.
func (b *backingUp) describe(ctx context.Context, table *schema.Table) (t backup.Table, err error) {
	at := b.state.Contents.Snapshot
	t = backup.Table{Definition: schema.Abandon(table)}
	if t.NextID, err = b.Catalog.NextIDAfter(ctx, at, table); err != nil {
		return t, err
	}
	jobs, err := b.Catalog.LabelledJobsAt(ctx, at, table.ID)
	if err != nil {
		return t, err
	}
	if t.Labels, err = b.writer.WriteLabels(ctx, jobs); err != nil {
		return t, err
	}
	err = b.historyOf(table.ID).PersistMoving(ctx, func(history loaded.History, step func()) (err error) {
		t.History, err = b.writer.WriteHistory(ctx, func(add func(loaded.Entry) error) (loaded.Summary, error) {
			return history.Export(ctx, at, stepping(step, add))
		})
		return err
	})
	return t, err
}

func stepping(step func(), add func(loaded.Entry) error) func(loaded.Entry) error {
	return func(e loaded.Entry) error {
		step()
		return add(e)
	}
}

// writeTable finishes the first of the pending tables.
func (b *backingUp) writeTable(ctx context.Context) error {
	b.progress.enter(phaseWrite)
	state, table := &b.state, &b.state.Pending[0]
	if state.Done == nil {
		state.Done = make([]bool, table.Definition.Shards)
	}
	request := worker.BackUpRequest{URL: b.spec.URL, Token: state.Token, At: state.Contents.Snapshot}
	err := tableWork[int, []backup.Part]{
		table: table.Definition, items: unfinished(state.Done), unit: b.fleet.Hosted,
		call: func(ctx context.Context, addr string, order worker.Order, shard int) ([]backup.Part, error) {
			req := request
			req.Order, req.Shard = order, shard
			return worker.BackUp.Call(ctx, b.Client, addr, req)
		},
		done: func(shard int, parts []backup.Part) error {
			table.Parts, state.Done[shard] = append(table.Parts, parts...), true
			b.showProgress()
			return b.saveIfDue(ctx)
		},
	}.do(ctx, b.coordinator)
	if err != nil {
		return err
	}
	entry, err := b.writer.WriteTable(ctx, *table)
	state.Contents.Tables, state.Pending, state.Done = append(state.Contents.Tables, entry), state.Pending[1:], nil
	return err
}

// showProgress counts each table alike, since their sizes are not known.
func (b *backingUp) showProgress() {
	state := &b.state
	entries, tablesDone := state.Contents.Tables, float64(len(state.Contents.Tables))
	if state.Done != nil {
		entries = append(slices.Clip(entries), state.Pending[0].Entry())
		tablesDone += 1 - float64(len(unfinished(state.Done)))/float64(len(state.Done))
	}
	total := backup.Total(entries)
	b.progress.update(func(p *catalog.Progress) {
		p.Files, p.Rows, p.Bytes, p.BytesDone = total.Files, total.Rows, total.Bytes, total.Bytes
	})
	b.progress.reach(tablesDone / float64(max(len(state.Contents.Tables)+len(state.Pending), 1)))
}

// commit first saves that no table is pending. No later coordinator then removes the files, to which the manifest may already point.
func (b *backingUp) commit(ctx context.Context) error {
	b.showProgress()
	b.progress.enter(phasePublish)
	testhook.Wait(ctx, "before-publish")
	if err := b.save(ctx); err != nil {
		return err
	}
	if _, err := b.writer.Commit(ctx, b.state.Contents); err != nil {
		return err
	}
	testhook.Wait(ctx, "after-manifest")
	return b.succeed(ctx, nil)
}
