package fence

import (
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/schema"
)

// A restore stages each table in a database that does not exist, where no statement looks for it. There an
// import of its own, a part of the restore, fills it. NameRestored then gives all of them their names in one write.

func stagingName(restore uint64, target order.Name) order.Name {
	target.Database = strings.NewReplacer(`\`, `\\`, ".", `\.`).Replace(target.Database) // so that one dot parts the two
	return order.Name{Database: tables.StagingDatabase(restore), Table: target.String()}
}

// StageTable makes an empty table for a restore, unless it has done so. The definition has the name that the table is to get.
func StageTable(tx *kv.Tx, hold Hold, definition *schema.Table, nextID uint64) (*schema.Table, error) {
	if _, err := held(tx, hold); err != nil {
		return nil, err
	}
	name := stagingName(hold.Job, order.NameOf(definition))
	if staged, err := tables.Named(tx, name); err == nil {
		return staged, nil
	}
	t, err := tables.New(tx, definition)
	if err != nil {
		return nil, err
	}
	t.Database, t.Name = name.Database, name.Table
	restoreLineage(tx, hold, t, definition)
	tables.PutHidden(tx, t)
	tables.StartIDs(tx, t.ID, nextID)
	return t, nil
}

// StageLabels gives a staged table the labels of some jobs. Those get new ids, since theirs are another cluster's.
func StageLabels(tx *kv.Tx, hold Hold, table schema.TableID, target order.Name, jobs []Job) error {
	if _, err := held(tx, hold); err != nil {
		return err
	}
	if len(jobs) == 0 || tx.Get(labelsOf(table)+jobs[0].Label, nil) { // a repeat brings the same jobs
		return nil
	}
	for _, job := range jobs {
		job.ID, job.Table, job.Database, job.TableName = nextJobID(tx), table, target.Database, target.Table
		job.Claimed, job.Version, job.StagedAs, job.Draft, job.Abandoned = false, 0, 0, 0, nil
		job.Joint = Joint{}
		tx.Put(labelsOf(table)+job.Label, job)
	}
	return nil
}

// SubmitPart records the import that fills a staged table, or attaches to the one that is at it.
// If the table is filled already, it returns a job that has Succeeded and has no ID.
func SubmitPart(tx *kv.Tx, hold Hold, token string, part Job, now time.Time) (_ Job, attached bool, err error) {
	if _, repeat := receipts.Find(tx, token); repeat {
		return Submit(tx, token, part, now)
	}
	if _, err := held(tx, hold); err != nil {
		return Job{}, false, err
	}
	table, err := tables.Named(tx, part.Name())
	if err != nil || table.LastLoad != 0 {
		return Job{State: Succeeded}, true, err
	}
	for _, other := range runningParts(tx, hold.Job) {
		if other.Table == table.ID {
			return other, true, nil
		}
	}
	part.Parent = hold.Job
	return Submit(tx, token, part, now)
}

func runningParts(tx *kv.Tx, restore uint64) (parts []Job) {
	for _, listed := range kv.List[Job](tx, activePrefix) {
		if listed.Parent == restore && !listed.Ended() {
			part, _ := activeJob(tx, listed.ID)
			parts = append(parts, part)
		}
	}
	return parts
}

// Restored is what a restore brings into the cluster.
type Restored struct {
	// Databases are created unless they exist.
	Databases []tables.Database
	Tables    []order.Name
	Views     []schema.View
	// ByNameplate is for tables whose NamingSize is over MaxNaming. It needs cluster version 6.
	ByNameplate bool
	// LostAt is when each had last lost rows before its backup, or zero.
	LostAt map[order.Name]time.Time
	// Accounts, unless nil, returns the record of accounts that replaces the given one. It must do no I/O.
	Accounts func(current []byte) ([]byte, error)
	Settings *access.Settings
	// Replicas, unless 0, is set if the cluster has that many nodes.
	Replicas int
	Tasks    []tasks.Saved
	Permit   access.Permit
}

// NameRestored is the change with which a restore Succeeds. It is Exists if one of the names has been taken meanwhile.
func NameRestored(tx *kv.Tx, restore uint64, r Restored) error {
	if err := r.Permit.Check(tx); err != nil {
		return err
	}
	for _, database := range r.Databases {
		if err := tables.CreateDatabase(tx, database); err != nil && !fault.Is(err, fault.Exists) {
			return err
		}
	}
	lostAt, v := map[schema.TableID]time.Time{}, readVacated(tx)
	if r.ByNameplate { // whose write has no room for all tables' records
		v.Names = slices.DeleteFunc(v.Names, func(n vacatedName) bool { return n.Name.Table == "" })
		v.Forgotten = 0
	}
	for _, target := range r.Tables {
		staged, err := tables.Named(tx, stagingName(restore, target))
		if err != nil || staged.LastLoad == 0 {
			return fault.New(fault.Internal, "job %d cannot publish: table %s has not been restored", restore, target)
		}
		if v.noteNamed(staged, target) && r.ByNameplate {
			tables.Put(tx, staged)
		}
		named := tables.UnderName(staged, target)
		tables.FreeName(tx, order.NameOf(staged))
		if err := tables.TakeName(tx, named); err != nil {
			return err
		} else if r.ByNameplate {
			tables.PutNameplate(tx, staged, target)
		} else {
			tables.NextGeneration(tx, staged, named)
		}
		if at := r.LostAt[target]; !at.IsZero() {
			lostAt[staged.ID] = at
		}
	}
	for _, v := range r.Views {
		if err := tables.CreateView(tx, v); err != nil {
			return err
		}
	}
	tables.InheritLosses(tx, lostAt)
	if err := tasks.Restore(tx, r.Tasks); err != nil {
		return err
	}
	if r.Settings != nil {
		access.PutSettings(tx, *r.Settings)
	}
	if r.Replicas != 0 {
		_ = topology.SetCopies(tx, r.Replicas) // the statement has warned if the nodes are too few
	}
	if r.Accounts == nil {
		return nil
	}
	users := access.ReadUsers(tx)
	data, err := r.Accounts(users.Data)
	if err != nil {
		return err
	}
	return access.SaveUsers(tx, access.Users{Data: data, Version: users.Version})
}

// dropStaged ends the parts of a restore that has not succeeded, and drops its tables.
func dropStaged(tx *kv.Tx, restore Job, now time.Time) {
	for _, part := range runningParts(tx, restore.ID) {
		finish(tx, part, Cancelled, restore.Error, now)
	}
	discardTables(tx, tables.Resolve(tx, order.Name{Database: tables.StagingDatabase(restore.ID)}))
}
