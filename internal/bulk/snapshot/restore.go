package snapshot

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

const (
	phaseRestore, phaseCheck = "restore", "check"
	// tablesAtOnce lets a restore's small tables overlap their waits.
	tablesAtOnce = 4
)

// Restore is a RESTORE statement.
type Restore struct {
	URL, Profile string
	// Backup is its id, or 0 for the latest.
	Backup uint64
	// From is a table, a database or the cluster in the backup, and To what that becomes.
	From, To                  catalog.Name
	MayCreateDatabase, DryRun bool
	// MayCreateViews is that privilege. Without KeepsDefiners, the user becomes each view's definer.
	MayCreateViews, KeepsDefiners bool
	Access                        catalog.Access
}

// Restore starts a job as Import does. A backup that is not there, or a name that is taken, is refused here and makes no job.
func (s *Service) Restore(ctx context.Context, r Restore) (catalog.Job, error) {
	place, err := s.Sources.Under(r.Profile).Place(r.URL)
	if err != nil {
		return catalog.Job{}, err
	}
	spec := &plan.RestoreSpec{From: r.From, MayCreateDatabase: r.MayCreateDatabase}
	if spec.Backup, err = backup.Find(ctx, place, r.Backup, r.From); err != nil {
		return catalog.Job{}, err
	}
	chosen, err := spec.Backup.Select(ctx, place, r.From, r.To)
	if err == nil && r.Backup == 0 {
		err = backup.RefuseAfterLoss(ctx, place, spec.Backup, r.From)
	}
	if len(chosen.Views) > 0 {
		spec.KeepsDefiners = r.KeepsDefiners
	}
	if err == nil && !r.DryRun {
		err = s.AdviseOnRoom(s.checkRestore(ctx, r, chosen))
	}
	if err != nil {
		return catalog.Job{}, err
	}
	kind := fence.Restore
	if r.DryRun {
		kind = fence.DryRun
	}
	layout, _ := s.Catalog.Map()
	restore := catalog.Job{Kind: kind, Database: r.To.Database, TableName: r.To.Table, Access: r.Access}
	restore.Progress.Doubt = warningOfScale(chosen, layout)
	return s.StartUnclaimed(ctx, restore, plan.Spec{URL: r.URL, Options: plan.Options{Profile: r.Profile}, Restore: spec})
}

// checkRestore spares the work of a restore that its last write would refuse, or that cannot fit.
func (s *Service) checkRestore(ctx context.Context, r Restore, chosen backup.Contents) error {
	_, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	if _, found := view.Database(r.To.Database); !found && !r.MayCreateDatabase {
		return tables.NoSuchDatabase(r.To.Database)
	}
	var names []catalog.Name
	for _, entry := range chosen.Tables {
		names = append(names, entry.Name)
	}
	for _, v := range chosen.Views {
		if names = append(names, tables.NameOfView(&v)); !r.MayCreateViews {
			return fault.New(fault.Denied, "Access denied: the backup has views, so this needs the CREATE VIEW privilege on %s", r.To).WithCode(1044)
		}
	}
	if at := slices.IndexFunc(names, view.IsTaken); at >= 0 {
		return fault.New(fault.Exists, "table '%s' already exists, and a restore never overwrites one: drop it, or restore AS another name", names[at]).WithCode(1050)
	} else if len(chosen.Views) > 0 {
		if err := s.Catalog.CheckUpgraded(ctx); err != nil {
			return err
		}
	}
	layout, _ := s.Catalog.Map()
	return s.CheckRoom(ctx, "restore", len(layout.Shards), uint64(backup.Total(chosen.Tables).Bytes))
}

// warningOfScale names the settings that depend on the cluster's size. Shards can never be taken away, so a restore adds none.
func warningOfScale(chosen backup.Contents, layout *placement.Map) string {
	var warnings []string
	staying := len(layout.Addrs(func(n placement.Node) bool { return !n.Draining && !n.GivenUp }))
	if chosen.Replicas > max(staying, placement.DefaultCopies) {
		warnings = append(warnings, fmt.Sprintf("the backup's cluster had %d replicas, and this one has too few nodes: "+
			"add some, then SET GLOBAL replicas = %[1]d", chosen.Replicas))
	}
	if chosen.Shards > layout.OpenShards() {
		warnings = append(warnings, fmt.Sprintf("the backup's cluster had %d shards, and the restored tables get this one's %d: "+
			"for more, SET GLOBAL shards before a restore", chosen.Shards, layout.OpenShards()))
	}
	return strings.Join(warnings, "; ")
}

// needsNameplates reports whether the tables are too many to be stored again in one write. It comes before any row is read.
func (r *restoring) needsNameplates(ctx context.Context, chosen backup.Contents) (bool, error) {
	views, err := wire.Marshal(chosen.Views)
	if err != nil {
		return false, err
	}
	size := len(chosen.Accounts) + len(views)
	least := size
	for _, entry := range r.tables {
		table, err := entry.Read(ctx, r.place)
		if err != nil {
			return false, err
		}
		size, least = size+fence.NamingSize(table.Definition), least+fence.NameplateSize(entry.Name)
		r.Progress.Beat()
	}
	if least > fence.MaxNaming {
		return false, fault.New(fault.BadInput, "%d tables are too many for one restore: restore a database at a time", len(r.tables))
	}
	return size > fence.MaxNaming || testhook.On("nameplates"), nil
}

// restoring is a restore under one coordinator.
type restoring struct {
	*unclaimed
	place source.Place
	total backup.Entry

	mu sync.Mutex
	// tables come to count the rows that are restored. At first, those of an incremental backup count its changes.
	tables []backup.Entry
	// shares says how much of each table is done, from 0 to 1.
	shares []float64
}

// runRestore stages each table under a hidden name, has an import fill it, and names them all in the write that ends the job.
func (c *unclaimed) runRestore(ctx context.Context) error {
	place, err := c.Files().Place(c.Spec.URL)
	if err != nil {
		return err
	}
	return c.Spec.Restore.Backup.Explain(ctx, place, c.restoreFrom(ctx, place))
}

func (c *unclaimed) restoreFrom(ctx context.Context, place source.Place) error {
	spec := c.Spec.Restore
	chosen, err := spec.Backup.Select(ctx, place, spec.From, c.Name)
	if err != nil {
		return err
	}
	r := &restoring{unclaimed: c, place: place, tables: slices.Clone(chosen.Tables), total: backup.Total(chosen.Tables), shares: make([]float64, len(chosen.Tables))}
	byNameplate, err := r.needsNameplates(ctx, chosen)
	if err != nil {
		return err
	}
	if c.Job.Kind == fence.DryRun {
		c.Progress.Enter(phaseCheck)
		for i := range r.tables {
			if err := r.checkTable(ctx, i); err != nil {
				return err
			}
		}
		return c.Succeed(ctx, nil)
	}

	c.Progress.Enter(phaseRestore)
	restored := fence.Restored{Tasks: chosen.Tasks, Settings: chosen.Settings, Replicas: chosen.Replicas, Permit: access.Granted(c.Permit)}
	restored.LostAt, restored.ByNameplate = map[catalog.Name]time.Time{}, byNameplate
	for _, v := range chosen.Views {
		if !spec.KeepsDefiners { // or a backup would lend its user the privileges of any account
			v.Definer = schema.Definer{User: c.Job.User, Host: c.Job.Host}
		}
		restored.Views = append(restored.Views, v)
	}
	filling, fillCtx := goroutines.NewGroup(ctx)
	filling.SetLimit(tablesAtOnce)
	for i, entry := range chosen.Tables {
		restored.Tables = append(restored.Tables, entry.Name)
		restored.LostAt[entry.Name] = entry.LostAt
		filling.Go(func() error { return r.fillTable(fillCtx, i, entry) })
	}
	if err := filling.Wait(); err != nil {
		return err
	}
	if spec.MayCreateDatabase {
		restored.Databases = chosen.Databases
	}
	if chosen.Accounts != nil {
		restored.Accounts = func(current []byte) ([]byte, error) { return c.service.MergeAccounts(current, chosen.Accounts) }
	}
	c.Progress.Enter(job.PhasePublish)
	testhook.Wait(ctx, "before-naming")
	return c.Succeed(ctx, func(tx *kv.Tx) error { return fence.NameRestored(tx, c.Hold.Job, restored) })
}

func (r *restoring) fillTable(ctx context.Context, i int, entry backup.Entry) error {
	table, err := entry.Read(ctx, r.place)
	if err != nil {
		return err
	}
	staged, err := r.Catalog.StageTable(ctx, r.Hold, table.Definition, table.NextID)
	if err != nil {
		return err
	}
	err = table.ReadLabels(ctx, r.place, func(jobs []catalog.Job) error {
		r.Progress.Beat()
		return r.Catalog.StageLabels(ctx, r.Hold, staged.ID, entry.Name, jobs)
	})
	if err != nil {
		return err
	}
	part := catalog.Job{Kind: catalog.Import, Database: staged.Database, TableName: staged.Name, Source: r.Spec.URL}
	part, err = r.Start(part, plan.Spec{URL: r.Spec.URL, Options: r.Spec.Options, RestoreTable: &entry, Rules: plan.Rules.Active()}, func(part catalog.Job) (catalog.Job, bool, error) {
		return r.Catalog.SubmitPart(ctx, r.Hold, part)
	})
	for err == nil && !part.Ended() {
		r.show(i, part.Progress.Fraction)
		part, err = r.FollowPart(ctx, part)
	}
	if err != nil {
		return err
	}
	if part.State != catalog.Succeeded {
		return part.Error
	}
	rows := part.Progress.Rows
	if part.ID == 0 { // it was filled under an earlier coordinator
		rows, err = r.CountRows(ctx, staged.ID)
	}
	r.finishTable(i, rows)
	return err
}

func (r *restoring) finishTable(i int, rows int64) {
	r.mu.Lock()
	r.tables[i].Rows = rows
	r.mu.Unlock()
	r.show(i, 1)
}

func (r *restoring) show(i int, share float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shares[i] = share
	var rows, bytes, percents int64
	for i, entry := range r.tables {
		rows += int64(r.shares[i] * float64(entry.Rows))
		bytes += int64(r.shares[i] * float64(entry.Bytes))
		percents += int64(r.shares[i] * 100)
	}
	r.Progress.Update(func(p *catalog.Progress) {
		p.Files, p.Bytes, p.Rows, p.BytesDone = r.total.Files, r.total.Bytes, rows, bytes
	})
	r.Progress.Finish(int(percents))
	r.Progress.Reach(float64(bytes) / float64(r.total.Bytes+1))
}

// checkTable reads every byte of a table's backup.
func (r *restoring) checkTable(ctx context.Context, i int) error {
	table, err := r.tables[i].Read(ctx, r.place)
	if err != nil {
		return err
	}
	if err := table.CheckLoads(ctx, r.place, r.Progress.Beat); err != nil {
		return err
	}
	all, entries, err := table.Slices(ctx, r.place, r.Progress.Beat)
	if err != nil {
		return err
	}
	var total worker.CheckedSlice
	checked := 0
	err = job.TableWork[backup.Slice, worker.CheckedSlice]{
		Table: table.Definition, Items: all, Unit: func(backup.Slice) schedule.Unit { return schedule.Unit{} },
		Call: func(ctx context.Context, addr string, order worker.Order, slice backup.Slice) (worker.CheckedSlice, error) {
			req := worker.CheckSliceRequest{Order: order, URL: r.Spec.URL, Profile: r.Spec.Options.Profile, Slice: slice}
			return worker.CheckSlice.Call(ctx, r.Client, addr, req)
		},
		Done: func(_ backup.Slice, found worker.CheckedSlice) error {
			checked++
			total.Rows, total.Entries = total.Rows+found.Rows, total.Entries+found.Entries
			r.show(i, float64(checked)/float64(len(all)))
			return nil
		},
	}.Do(ctx, r.Coordinator)
	if err != nil {
		return err
	}
	r.Progress.Beat()
	r.finishTable(i, total.Rows)
	return backup.CheckEntries(table.Definition.Name, total.Entries, entries)
}
