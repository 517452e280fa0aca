// Package tasks has the records of standing tasks: pipelines, events and changefeeds. It knows no job, and does no I/O of its own.
//
// A task's owner holds a named lock that no client can name, under the task's epoch. So whatever a lost lock fences,
// which is jobs, commits and schema changes, a lost task fences too.
package tasks

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// Kind says what a task does. Each has its own names.
type Kind string

const (
	Pipeline   Kind = "pipeline"
	Event      Kind = "event"
	Changefeed Kind = "changefeed"
)

const (
	// Prefix is that of the records, which every member watches.
	Prefix = "w/task/"
	// Kept starts those of a task's own keys that a cluster's backup has.
	Kept = "kept/"

	// EndedPrefix is that of what is remembered of tasks that have ended by themselves.
	EndedPrefix = "task-ended/"

	lastKey = "last-task"
)

// Every node keeps all records in memory, so these bound them.
const mostTasks, mostBytes = 1000, 64 << 10

func recordKey(id uint64) string { return Prefix + kv.Number(id) }

func namesIn(database string) string { return "task-name/" + strconv.Quote(order.Fold(database)) + "/" }

// EndedIn is the part of EndedPrefix that goes with a database.
func EndedIn(database string) string { return EndedPrefix + strconv.Quote(order.Fold(database)) + "/" }

func nameKey(kind Kind, database, name string) string {
	return namesIn(database) + string(kind) + "/" + order.Fold(name)
}

// Task is the record of a standing task. It changes only with a statement or an owner, and never with the task's progress.
type Task struct {
	// ID is never used again. A task that is replaced keeps it.
	ID             uint64 `since:"8"`
	Kind           Kind
	Database, Name string
	// Spec is its kind's definition. Text is what follows the name in the statement that would create it, unless the kind spells that.
	Text string
	Spec []byte
	// Creator has the privileges without which the task does nothing.
	Creator access.Access
	Session Session
	// Version rises whenever the definition changes.
	Version uint64

	// A Dropped task has no name, and stays only until its kind has cleaned up. A Restored one came from a backup.
	Paused, Dropped, Restored bool `cbor:",omitempty"`
	// Failure is why it has failed for good, if it has.
	Failure string `cbor:",omitempty"`

	// Owner is the process that runs it, or zero. Epoch rises whenever that changes.
	Owner topology.Lease
	Epoch uint64
	// Left is the node that let go of it unasked, if the last owner did. Any other comes first.
	Left placement.NodeID `cbor:",omitempty"`
	// Stopping asks the Owner to stop and let go.
	Stopping bool `cbor:",omitempty"`

	Created, Altered time.Time
	// Resumed is when it last ceased to be paused.
	Resumed time.Time `cbor:",omitzero"`
}

// Session has the settings under which a task's statement is read and run.
type Session struct{ Database, TimeZone, SQLMode, Charset, Collation string }

// State is the task's as users see it.
func (t Task) State() string {
	switch {
	case t.Failure != "":
		return "failed"
	case t.Paused:
		return "paused"
	}
	return "running"
}

func (t Task) String() string { return fmt.Sprintf("%s %s.%s", t.Kind, t.Database, t.Name) }

// NeedsOwner reports whether there is work to do, if only to clean up.
func (t Task) NeedsOwner() bool { return t.Dropped || !t.Paused && t.Failure == "" }

// IsOwned reports whether a process has the task, though it may have been lost.
func (t Task) IsOwned() bool { return t.Owner != topology.Lease{} }

// Key names one of the task's own keys, which go with it.
func (t Task) Key(name string) string { return "task/" + kv.Number(t.ID) + "/" + name }

// LockName has a capital, which GET_LOCK would take away.
func (t Task) LockName() string { return "Task " + strconv.FormatUint(t.ID, 10) }

// Locks are what the owner of this epoch holds.
func (t Task) Locks() access.HeldLocks {
	return access.HeldLocks{t.LockName(): strconv.FormatUint(t.Epoch, 10)}
}

// Access is for the work of this epoch's owner.
func (t Task) Access() access.Access {
	a := t.Creator
	a.Locks, a.Task = t.Locks(), access.Task{ID: t.ID, Kind: string(t.Kind), Name: t.Name}
	return a
}

// Get reads a task that may have been dropped.
func Get(tx *kv.Tx, id uint64) (t Task, found bool) {
	found = tx.Get(recordKey(id), &t)
	return t, found
}

// Standing reads a task, and is NotFound if it has been dropped.
func Standing(tx *kv.Tx, id uint64) (Task, error) {
	t, found := Get(tx, id)
	if !found || t.Dropped {
		return t, fault.New(fault.NotFound, "the task has been dropped")
	}
	return t, nil
}

// Named finds a task.
func Named(tx *kv.Tx, kind Kind, database, name string) (_ Task, found bool) {
	var id uint64
	if !tx.Get(nameKey(kind, database, name), &id) {
		return Task{}, false
	}
	return Get(tx, id)
}

// List returns all tasks, with those that have been dropped.
func List(tx *kv.Tx) []Task { return kv.List[Task](tx, Prefix) }

// In returns the tasks of a database.
func In(tx *kv.Tx, database string) (all []Task) {
	for _, id := range kv.List[uint64](tx, namesIn(database)) {
		if t, found := Get(tx, id); found {
			all = append(all, t)
		}
	}
	return all
}

// Create stores a task under a new id, with no owner. Its name must be free. Run it under Once.
func Create(tx *kv.Tx, t Task, now time.Time) (Task, error) {
	if len(tx.PeekKeys(Prefix)) >= mostTasks {
		return t, fault.New(fault.BadInput, "a cluster can have at most %d pipelines, events and changefeeds", mostTasks)
	}
	t.ID = 0
	tx.Get(lastKey, &t.ID)
	t.ID++
	tx.Put(lastKey, t.ID)
	t.Version, t.Epoch, t.Owner, t.Stopping = 1, 0, topology.Lease{}, false
	if t.Created.IsZero() {
		t.Created, t.Altered = now, now
	}
	tx.Put(recordKey(t.ID), t)
	return t, claimName(tx, t)
}

func claimName(tx *kv.Tx, t Task) error {
	if len(t.Text)+len(t.Spec) > mostBytes {
		return fault.New(fault.BadInput, "the definition of %s is over %d KiB long", t, mostBytes>>10)
	}
	if tx.Get(nameKey(t.Kind, t.Database, t.Name), nil) {
		return ErrExists(t.Kind, t.Name)
	}
	tx.Put(nameKey(t.Kind, t.Database, t.Name), t.ID)
	return nil
}

// Redefine gives a task the name, definition and creator of another. It keeps its own keys, and its owner has to stop.
func Redefine(tx *kv.Tx, old, t Task, now time.Time) (Task, error) {
	tx.Delete(nameKey(old.Kind, old.Database, old.Name))
	old.Database, old.Name, old.Text, old.Spec, old.Creator, old.Session = t.Database, t.Name, t.Text, t.Spec, t.Creator, t.Session
	old.Version, old.Altered = old.Version+1, now
	return stop(tx, old), claimName(tx, old)
}

// SetPaused pauses or resumes a task.
func SetPaused(tx *kv.Tx, t Task, paused bool, now time.Time) Task {
	if t.Paused == paused {
		return t
	}
	if t.Paused = paused; !paused {
		t.Resumed = now
	}
	return stop(tx, t)
}

// Fail ends a task for good.
func Fail(tx *kv.Tx, t Task, cause string) Task {
	t.Failure = cause
	return stop(tx, t)
}

// Drop frees a task's name. Its next owner cleans up.
func Drop(tx *kv.Tx, t Task) Task {
	tx.Delete(nameKey(t.Kind, t.Database, t.Name))
	t.Dropped = true
	return stop(tx, t)
}

func stop(tx *kv.Tx, t Task) Task {
	t.Stopping = t.IsOwned()
	return Put(tx, t)
}

// Put amends a record that the same transition has written.
func Put(tx *kv.Tx, t Task) Task {
	tx.Put(recordKey(t.ID), t)
	return t
}

// Remove deletes all that is left of a dropped task.
func Remove(tx *kv.Tx, t Task) {
	access.AssignLock(tx, t.LockName(), access.LockHolder{})
	tx.Delete(recordKey(t.ID))
	tx.DeletePrefix(t.Key(""))
}

// SetOwner begins an epoch, with an owner or with none. Package fence ends the jobs of the last in the same write.
func SetOwner(tx *kv.Tx, t Task, owner topology.Lease) Task {
	if t.Left = 0; !t.Stopping && owner == (topology.Lease{}) {
		t.Left = t.Owner.Node
	}
	t.Owner, t.Epoch, t.Stopping = owner, t.Epoch+1, false
	var holder access.LockHolder
	if t.IsOwned() {
		holder = access.LockHolder{Lease: owner, Token: t.Locks()[t.LockName()]}
	}
	access.AssignLock(tx, t.LockName(), holder)
	tx.Put(recordKey(t.ID), t)
	return t
}

// CheckOwner is Fenced unless the epoch of a record is still the task's, and its owner has its lease.
func CheckOwner(tx *kv.Tx, t Task) error {
	if t.Locks().Check(tx) != nil {
		return fault.New(fault.Fenced, "this node is no longer the owner of %s", t)
	}
	return nil
}

// MySQL's numbers are for events, and serve all kinds.
const codeExists, codeUnknown = 1537, 1539

// ErrExists refuses a name that is taken.
func ErrExists(kind Kind, name string) error {
	return fault.New(fault.Exists, "%s '%s' already exists", strings.ToUpper(string(kind[:1]))+string(kind[1:]), name).WithCode(codeExists)
}

// ErrUnknown refuses a name that no task has.
func ErrUnknown(kind Kind, name string) error {
	return fault.New(fault.NotFound, "Unknown %s '%s'", kind, name).WithCode(codeUnknown)
}
