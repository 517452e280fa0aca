package snapshot

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/txn"
)

const phaseWrite = "write"

// Backup starts a job, as Import does, that backs up a table, a database or the cluster. Unless full is set, it writes
// only what has changed since the last such backup to the place, if it can.
func (s *Service) Backup(
	ctx context.Context, name catalog.Name, url, profile string, full bool, access catalog.Access,
) (catalog.Job, error) {
	if _, err := s.Sources.Under(profile).Place(url); err != nil {
		return catalog.Job{}, err
	}
	_, view, err := s.Catalog.Now(ctx)
	if err == nil {
		_, _, err = resolve(view, name)
	}
	if err != nil {
		return catalog.Job{}, err
	}
	return s.SubmitUnclaimed(ctx, fence.Backup, name, access, plan.Spec{URL: url, FullBackup: full, Options: plan.Options{Profile: profile}})
}

// backupState is how far a backup has come.
type backupState struct {
	Token backup.Token
	// Contents has the tables that are done.
	Contents backup.Contents
	// Pending has the others. Done says which shards of the first have been written.
	Pending []pendingTable
	Done    []bool
	// Tables are the ids of all.
	Tables []schema.TableID
	// ID is the backup's, once it has claimed one.
	ID uint64 `cbor:",omitempty"`
}

// pendingTable is a table's record, with the snapshot of the backup that it follows, if it follows one.
type pendingTable struct {
	Record backup.Table
	Since  *shard.Since `cbor:",omitempty"`
	// LostAt is as in backup.Entry.
	LostAt time.Time `cbor:",omitzero"`
}

// backingUp is a backup under one coordinator.
type backingUp struct {
	*unclaimed
	checkpoint[backupState]
	place  source.Place
	writer *backup.Writer
	// txns reads at the snapshot, while that is being taken.
	txns *txn.Client
	// total sums up so many of the tables that are done.
	total   backup.Entry
	counted int
}

// recordInMemory lets a node whose disk is short coordinate a backup. Only the shards can be left to other nodes.
const recordInMemory = 8 << 20

// runBackup pins one snapshot, has each shard of each table written from it, and writes the manifest last.
func (c *unclaimed) runBackup(ctx context.Context) error {
	place, err := c.Files().Place(c.Spec.URL)
	if err != nil {
		return err
	}
	b := &backingUp{unclaimed: c, place: place, checkpoint: checkpoint[backupState]{c: c, state: backupState{Token: backup.NewToken()}}}
	resumed, err := b.load(ctx)
	if err != nil {
		return err
	}
	spool, err := source.NewSpool(c.Dir, func(uint64) { c.Progress.Beat() })
	if err != nil {
		return err
	}
	defer spool.Close()
	spool.InMemory = recordInMemory
	b.writer = backup.NewWriter(place, b.state.Token, spool)
	mayExist := resumed && len(b.state.Pending) == 0
	if !resumed {
		err = b.takeSnapshot(ctx)
	}
	for err == nil && len(b.state.Pending) > 0 {
		err = b.writeTable(ctx)
	}
	if err == nil && b.state.ID == 0 {
		err = b.prepare(ctx)
	}
	if err != nil && mayExist {
		return err
	} else if err != nil {
		return c.cleanUp(ctx, err, func(ctx context.Context) error { return b.abandon(ctx, 0) })
	}
	return b.commit(ctx)
}

// abandon is backup.Abandon. Until it has succeeded, the catalog has the next statement that comes to the place try too.
func (b *backingUp) abandon(ctx context.Context, id uint64) error {
	if err := backup.Abandon(ctx, b.place, b.state.Token, id); err != nil {
		return err
	}
	return b.Catalog.ForgetLeftover(ctx, b.placeName(), string(b.state.Token))
}

func (b *backingUp) noteLeftover(ctx context.Context) error {
	return b.Catalog.NoteLeftover(ctx, b.Hold, b.placeName(), string(b.state.Token), b.state.ID)
}

// takeSnapshot also writes what the catalog knows of the snapshot, since a durable pin keeps only rows and definitions.
func (b *backingUp) takeSnapshot(ctx context.Context) error {
	b.Progress.Enter(job.PhasePlan)
	b.service.tidy(ctx, b.place, b.Spec.Options.Profile)
	if err := b.noteLeftover(ctx); err != nil {
		return err
	}
	testhook.Wait(ctx, "before-snapshot")
	// Both come before the snapshot. No load that is unpublished by then has a version as low as the Floor is now.
	settled := b.Catalog.SafePoints().Floor
	base, err := b.pinBase(ctx)
	if err != nil {
		return err
	}
	at, view, err := b.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	b.txns = b.Txns.Knowing(at, view)
	defer func() { b.txns = nil }()
	contents := &b.state.Contents
	*contents = backup.Contents{Scope: b.Name, TakenAt: time.Now(), Snapshot: at, Settled: settled}
	var tables []*schema.Table
	if contents.Databases, tables, err = resolve(view, b.Name); err != nil {
		return err
	}
	if b.Name.Table == "" {
		for _, v := range view.Views(b.Name.Database) {
			contents.Views = append(contents.Views, *v)
		}
	}
	release, err := b.Catalog.Pin(ctx, at)
	if err != nil {
		return err
	}
	defer release()
	if err := b.permitAt(ctx, at); err != nil {
		return err
	}
	if err := b.pinSnapshot(ctx, at, tables); err != nil {
		return err
	}
	b.state.Tables = idsOf(tables)
	if b.Name.Database == "" {
		layout, _ := b.Catalog.Map()
		contents.Settings, contents.Replicas, contents.Shards = new(b.Catalog.Settings()), layout.Scale.Copies, layout.Scale.Wanted
		if contents.Tasks, err = b.Catalog.TasksAt(ctx, at); err != nil {
			return err
		}
		if contents.Accounts, err = b.Catalog.UsersAt(ctx, at); err != nil {
			return err
		}
	}
	for _, table := range tables {
		pending, err := b.describe(ctx, table, base)
		if err != nil {
			return err
		}
		pending.LostAt = view.Losses.RowsLostAt(table.ID)
		if pending.Since != nil {
			contents.Chain = base.Next
		}
		b.state.Pending = append(b.state.Pending, pending)
		b.Progress.Beat()
	}
	testhook.Wait(ctx, "before-snapshot-saved")
	return b.save(ctx)
}

// pinnedBase is the backup that this one follows, with those of its tables that it can follow.
type pinnedBase struct {
	*backup.Base
	tables map[schema.TableID]backup.Entry
}

// pinBase returns no tables if this backup is to be a full one.
func (b *backingUp) pinBase(ctx context.Context) (base pinnedBase, _ error) {
	if b.Spec.FullBackup {
		return base, nil
	}
	kept, err := b.pinKept(ctx)
	if err != nil || len(kept.Tables) == 0 {
		return base, err
	}
	if base.Base, err = backup.OpenBase(ctx, b.place, backup.Token(kept.Token), b.Progress.Beat); base.Base == nil {
		return base, err
	} else if b.Job.Access.Task.ID != 0 && base.IsOld() { // an event has nobody to say WITH full
		return pinnedBase{}, nil
	}
	base.tables = map[schema.TableID]backup.Entry{}
	slices.Sort(kept.Tables)
	for _, entry := range base.Tables {
		if _, isKept := slices.BinarySearch(kept.Tables, entry.ID); isKept {
			base.tables[entry.ID] = entry
		}
	}
	return base, nil
}

func (b *backingUp) placeName() string { return placeName(b.place, b.Spec.Options.Profile) }

// pinKept pins those of the base's tables whose versions are still kept. A base does not hold a dropped table, so one
// may expire between the lookup and the pin. The next lookup leaves it out.
func (b *backingUp) pinKept(ctx context.Context) (past.Base, error) {
	var refused []schema.TableID
	for {
		kept, err := b.Catalog.Base(ctx, b.placeName(), b.Name)
		if err != nil || len(kept.Tables) == 0 || slices.Equal(kept.Tables, refused) {
			return past.Base{}, err
		}
		testhook.Wait(ctx, "before-base-pinned")
		if err := b.Catalog.PinDurably(ctx, b.Hold.BasePin(), kept.At, kept.Tables); !fault.Is(err, fault.TooOld) {
			return kept, err
		}
		refused = kept.Tables
	}
}

// describe returns a table's record, without its rows. An index that is still being built is left out.
func (b *backingUp) describe(ctx context.Context, table *schema.Table, base pinnedBase) (p pendingTable, err error) {
	at, t := b.state.Contents.Snapshot, &p.Record
	t.Definition = schema.Abandon(table)
	if t.NextID, err = b.Catalog.NextIDAfter(ctx, at, table); err != nil {
		return p, err
	}
	entry, found := base.tables[table.ID]
	if !found {
		return p, b.writeLoads(ctx, t, nil)
	}
	earlier, err := entry.Read(ctx, b.place)
	if err != nil && !backup.IsDamage(err) {
		return p, err
	}
	if err != nil || !t.Follow(earlier, entry.Table) {
		return p, b.writeLoads(ctx, t, nil)
	}
	p.Since = &shard.Since{Snapshot: earlier.Definition.Snapshot(base.Snapshot), Settled: base.Settled}
	changed, err := b.Catalog.HistoryChanged(ctx, table.ID, base.Snapshot)
	switch {
	case err != nil:
		return p, err
	case changed || !earlier.History.HasLoads || !loaded.Continues(earlier.Definition, table, earlier.History.Summary):
		return p, b.writeLoads(ctx, t, nil)
	case earlier.Definition.LastLoad == table.LastLoad:
		t.History.HasLoads = true
		t.History.Summary, err = b.ledgerOf(table.ID).Summarize(ctx, at)
	default:
		err = b.writeLoads(ctx, t, p.Since)
	}
	t.FollowLoads(earlier)
	return p, err
}

func (b *backingUp) ledgerOf(table schema.TableID) loaded.Ledger {
	ledger := b.LedgerOf(table)
	ledger.Txns = b.txns
	return ledger
}

// writeLoads stores a table's labels and its loaded files: all of them, or those since an earlier snapshot.
func (b *backingUp) writeLoads(ctx context.Context, t *backup.Table, since *shard.Since) (err error) {
	at, table := b.state.Contents.Snapshot, t.Definition
	after := cmp.Or(since, new(shard.Since)).Snapshot.At
	if t.Labels, err = b.writeLabels(ctx, table.ID, after); err != nil {
		return err
	}
	export := loaded.Ledger.Export
	if since != nil {
		growth := loaded.Growth{After: after, Records: func(visit func([]loaded.Record) error) error {
			return b.RecentHistory(ctx, table, loaded.LoadKeys(), since.Settled, at, visit)
		}}
		export = func(l loaded.Ledger, ctx context.Context, at mvcc.Timestamp, visit func(loaded.Load) error) (loaded.Summary, error) {
			return l.ExportGrowth(ctx, at, growth, visit)
		}
	}
	return b.ledgerOf(table.ID).PersistMoving(ctx, func(ledger loaded.Ledger, step func()) (err error) {
		t.History, err = b.writer.WriteHistory(ctx, func(add func(loaded.Load) error) (loaded.Summary, error) {
			return export(ledger, ctx, at, stepping(step, add))
		})
		return err
	})
}

// writeLabels leaves out those that would not attach, since a restored table has no record of undos. Its history goes on refusing them.
func (b *backingUp) writeLabels(ctx context.Context, table schema.TableID, after mvcc.Timestamp) (backup.File, error) {
	at := b.state.Contents.Snapshot
	var state *loaded.State
	return b.writer.WriteLabels(ctx, func(add func(catalog.Job) error) error {
		return b.Catalog.LabelledJobsAt(ctx, at, after, table, func(job catalog.Job) error {
			if b.Progress.Beat(); state == nil {
				read, err := b.ledgerOf(table).UndosAt(ctx, at)
				if err != nil {
					return err
				}
				state = &read
			}
			if state.CheckAttach(job) != nil {
				return nil
			}
			return add(job)
		})
	})
}

func stepping(step func(), add func(loaded.Load) error) func(loaded.Load) error {
	return func(load loaded.Load) error {
		step()
		return add(load)
	}
}

// writeTable finishes the first of the pending tables.
func (b *backingUp) writeTable(ctx context.Context) error {
	b.Progress.Enter(phaseWrite)
	state, table := &b.state, &b.state.Pending[0].Record
	if state.Done == nil {
		state.Done = make([]bool, table.Definition.Shards)
	}
	request := worker.BackUpRequest{URL: b.Spec.URL, Profile: b.Spec.Options.Profile, Token: state.Token, At: state.Contents.Snapshot}
	request.Since = state.Pending[0].Since
	err := job.TableWork[int, []backup.Part]{
		Table: table.Definition, Items: unfinished(state.Done), Unit: b.Fleet.Hosted,
		Call: func(ctx context.Context, addr string, order worker.Order, shard int) ([]backup.Part, error) {
			req := request
			req.Order, req.Shard = order, shard
			return worker.BackUp.Call(ctx, b.Client, addr, req)
		},
		Done: func(shard int, parts []backup.Part) error {
			table.Parts, state.Done[shard] = append(table.Parts, parts...), true
			b.showProgress()
			return b.saveIfDue(ctx)
		},
	}.Do(ctx, b.Coordinator)
	if err != nil {
		return err
	}
	entry, err := b.writer.WriteTable(ctx, *table)
	entry.LostAt = state.Pending[0].LostAt
	state.Contents.Tables, state.Pending, state.Done = append(state.Contents.Tables, entry), state.Pending[1:], nil
	return err
}

// showProgress counts each table alike, since their sizes are not known.
func (b *backingUp) showProgress() {
	state := &b.state
	for _, entry := range state.Contents.Tables[b.counted:] {
		b.total, b.counted = backup.Total([]backup.Entry{b.total, entry}), b.counted+1
	}
	total, tablesDone := b.total, float64(b.counted)
	if state.Done != nil {
		total = backup.Total([]backup.Entry{total, state.Pending[0].Record.Entry()})
		tablesDone += 1 - float64(len(unfinished(state.Done)))/float64(len(state.Done))
	}
	b.Progress.Update(func(p *catalog.Progress) {
		p.Files, p.Rows, p.Bytes, p.BytesDone = total.Files, total.Rows, total.Bytes, total.Bytes
	})
	b.Progress.Reach(tablesDone / float64(max(len(state.Contents.Tables)+len(state.Pending), 1)))
}

// prepare saves that no table is pending, and the id. No later coordinator then removes the files, to which the
// manifest may already point, and all give the manifest one name.
func (b *backingUp) prepare(ctx context.Context) (err error) {
	b.showProgress()
	b.Progress.Enter(job.PhasePublish)
	testhook.Wait(ctx, "before-publish")
	if b.state.ID, err = b.writer.ClaimID(ctx); err != nil {
		return err
	}
	return b.save(ctx)
}

func (b *backingUp) commit(ctx context.Context) error {
	b.showProgress()
	contents, written := b.state.Contents, b.state.ID
	return b.commitTo(ctx, storeCommit{
		write: func() error {
			if err := b.noteLeftover(ctx); err != nil {
				return err
			}
			_, err := b.writer.Commit(ctx, b.state.ID, contents)
			if errors.Is(err, backup.ErrBaseDropped) { // its files are of no use to a late manifest
				written = 0
			}
			testhook.Wait(ctx, "after-manifest")
			return err
		},
		withdraw: func(ctx context.Context) error { return b.abandon(ctx, written) },
		change: func(tx *kv.Tx) error {
			fence.ForgetLeftover(tx, b.placeName(), string(b.state.Token))
			past.KeepBase(tx, past.Base{
				Place: b.placeName(), Scope: b.Name, Token: string(b.state.Token),
				At: contents.Snapshot, Tables: b.state.Tables, TakenAt: contents.TakenAt,
			}, string(contents.Chain.Base))
			return nil
		},
	})
}
