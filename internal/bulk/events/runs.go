package events

import (
	"cmp"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
)

// State is what has become of a due time.
type State string

const (
	Running   State = "running"
	Succeeded State = "succeeded"
	Failed    State = "failed"
	Skipped   State = "skipped"
	// Unknown is for a run whose node was lost, or never heard how it ended.
	Unknown State = "unknown"
)

// keptRuns is how many of an event's due times are remembered. Each takes the key of the oldest.
const keptRuns = 1000

// Run is the record of a due time.
type Run struct {
	Number         uint64
	Due            time.Time
	State          State
	Started, Ended time.Time `cbor:",omitzero"`
	// Epoch is that of the owner which began it.
	Epoch uint64       `cbor:",omitempty"`
	Node  string       `cbor:",omitempty"`
	Error *fault.Error `cbor:",omitempty"`
	// Creator is the account for which the Error was worded.
	Creator access.Access `cbor:",omitzero"`
}

// Position is how far an event has come.
type Position struct {
	// Due is the latest due time that has a record, and Count how many have had one.
	Due   time.Time
	Count uint64
	// Last is the latest that was not skipped.
	Last Run
}

func positionKey(t tasks.Task) string { return t.Key("position") }
func runsPrefix(t tasks.Task) string  { return t.Key("run/") }

// DecidedKey is where a statement notes what it will do outside the cluster, which no epoch can fence.
// The key goes once the run is known to have ended.
func DecidedKey(t tasks.Task) string { return t.Key("decided") }

// ReadPosition is zero for an event of which nothing has been due.
func ReadPosition(tx *kv.Tx, t tasks.Task) (p Position) {
	tx.Get(positionKey(t), &p)
	return p
}

// add records the next due time.
func (p *Position) add(tx *kv.Tx, t tasks.Task, run Run) {
	run.Number, p.Count, p.Due = p.Count, p.Count+1, run.Due
	p.put(tx, t, run)
}

func (p *Position) put(tx *kv.Tx, t tasks.Task, run Run) {
	if run.State != Skipped {
		p.Last = run
	}
	tx.Put(runsPrefix(t)+kv.Number(run.Number%keptRuns), run)
	tx.Put(positionKey(t), *p)
}

// Runs returns an event's records, oldest first. One whose owner has lost the event is Unknown, though nobody has written that yet.
func Runs(tx *kv.Tx, t tasks.Task) []Run {
	runs := kv.List[Run](tx, runsPrefix(t))
	slices.SortFunc(runs, func(a, b Run) int { return cmp.Compare(a.Number, b.Number) })
	for i, run := range runs {
		if now, _ := tasks.Get(tx, t.ID); run.State == Running && now.Epoch != run.Epoch {
			runs[i] = run.lost()
		}
	}
	return runs
}

func (r Run) lost() Run {
	r.State, r.Error = Unknown, fault.New(fault.Unavailable, "node %s lost the event while its statement ran", r.Node).WithCode(fault.CodeUnknownOutcome)
	return r
}

// Completed is an event that was dropped after its last due time, with what became of that.
type Completed struct {
	Task tasks.Task
	Run  Run
}

// keptCompleted bounds those of a database.
const keptCompleted = 100

func noteCompleted(tx *kv.Tx, t tasks.Task, p Position) {
	done := Completed{Task: tasks.Task{ID: t.ID, Kind: t.Kind, Database: t.Database, Name: t.Name, Creator: t.Creator}}
	if p.Count > 0 && tx.Get(runsPrefix(t)+kv.Number((p.Count-1)%keptRuns), &done.Run) {
		tx.Put(tasks.EndedIn(t.Database)+kv.Number(t.ID%keptCompleted), done)
	}
}

// ListCompleted returns them, of all databases, but for those whose name another event has taken.
func ListCompleted(tx *kv.Tx) []Completed {
	all := slices.DeleteFunc(kv.List[Completed](tx, tasks.EndedPrefix), func(c Completed) bool {
		_, taken := tasks.Named(tx, tasks.Event, c.Task.Database, c.Task.Name)
		return taken
	})
	slices.SortFunc(all, func(a, b Completed) int { return cmp.Compare(a.Task.ID, b.Task.ID) })
	return all
}
