package pipeline

import (
	"fmt"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// State is a file's, as users see it.
type State string

const (
	Waiting State = "waiting"
	Loaded  State = "loaded"
	Failed  State = "failed"
)

// File is all that a pipeline knows of one URL. Its methods are the changes of its state, and do no I/O.
type File struct {
	// Object is the latest edition that was seen. It has no Version if the file has gone.
	Object source.Object `cbor:"1,keyasint"`
	State  State         `cbor:"2,keyasint"`
	// Error is why it has failed, or why it still waits.
	Error *fault.Error `cbor:"3,keyasint,omitempty"`
	// SeenAt is when it last began to wait, in Unix microseconds.
	SeenAt int64 `cbor:"4,keyasint"`
	// Load is zero unless some edition has been loaded.
	Load Load `cbor:"5,keyasint,omitzero"`
	// Forced is set while a RETRY with FILE has it loaded as any import would. It outlasts a failure that leaves that undone.
	Forced bool `cbor:"6,keyasint,omitempty"`
	// Setbacks counts the tries that have come to nothing since SeenAt.
	Setbacks int `cbor:"7,keyasint,omitempty"`
	// Slot is its key in a lane, while it waits.
	Slot []byte `cbor:"8,keyasint,omitempty"`
	// Try is that which met the Error.
	Try Try `cbor:"9,keyasint,omitzero"`
	// Ticket is set once it has failed.
	Ticket Ticket `cbor:"10,keyasint,omitzero"`
	// Cluster is the one in which its Ticket and its Try mean something. A restore may have brought it to another.
	Cluster schema.OriginSpace `cbor:"11,keyasint,omitempty"`
	// Place is that of this edition. Retried is set if it has kept that through a failure, and so may have been passed.
	Place   Place `cbor:"12,keyasint,omitzero"`
	Retried bool  `cbor:"13,keyasint,omitempty"`
	// Passed is set if it has failed for that reason.
	Passed bool `cbor:"14,keyasint,omitempty"`
}

// Try has what decides who may read an error. It has no Job if it did not come to one.
type Try struct {
	_                     struct{} `cbor:",toarray"`
	Job                   uint64
	Table                 catalog.Name
	User, Host, AccountID string
}

// Load is how a file's rows came. It has no Job if another import than the pipeline's brought them.
type Load struct {
	_ struct{} `cbor:",toarray"`
	// Number counts the jobs that have loaded the file.
	Number            int
	Edition           string
	Size              int64
	Job               uint64
	Rows, SkippedRows int64
	// Cluster is that of the Job.
	Cluster schema.OriginSpace
	Known   loaded.Known
	// Table is the one whose ledger has had it.
	Table schema.TableID
	// Lost is set if an accepted loss may have taken some of its rows.
	Lost bool
	// At is in Unix microseconds.
	At    int64
	Place Place
}

// edition changes whenever a file's bytes may have.
func edition(o source.Object) string { return fmt.Sprint(o.Version, " ", o.Size, " ", o.Stamp) }

// wasLoaded does not count an edition with no rows. Some gateways make such a file first, and fill it later.
func (f File) wasLoaded() bool { return f.Load.Size > 0 && !f.Load.Known.Empty }

// onlyCompares reports whether a waiting file is to be compared with its loaded edition, and not loaded.
func (f File) onlyCompares() bool { return f.wasLoaded() && !f.Forced }

func (f *File) settle(state State, cause error) {
	f.State, f.Error, f.Forced, f.Setbacks, f.Slot, f.Passed = state, fault.From(cause), false, 0, nil, false
}

// goLast has a waiting file count as found now.
func (f *File) goLast() { f.Slot, f.Place, f.Ticket, f.Retried = nil, Place{}, Ticket{}, false }

func (f *File) wait(now time.Time) {
	f.settle(Waiting, nil)
	f.goLast()
	f.SeenAt = now.UnixMicro()
}

// see takes what a listing says.
func (f *File) see(o source.Object, now time.Time) {
	if f.State != "" && edition(f.Object) == edition(o) {
		return
	}
	switch f.Object = o; {
	case f.State == Waiting:
		f.goLast()
	case f.Load.Edition == edition(o) && !f.Load.Lost:
		f.settle(Loaded, nil)
	default:
		f.wait(now)
	}
}

// load takes a job's receipt. To take it again, however late, changes nothing.
func (f *File) load(l Load, now time.Time) {
	if l.Number > f.Load.Number {
		f.hold(l, now)
	}
}

// recognize is for an edition that the table has had.
func (f *File) recognize(o source.Object, known loaded.Known, table schema.TableID, now time.Time) {
	l := f.Load
	if !f.wasLoaded() {
		l.Place, l.At, l.Table = f.Place, 0, table
	}
	l.Edition, l.Size, l.Known, l.Lost = edition(o), o.Size, known, false
	f.hold(l, now)
}

// hold has a later edition, if one was seen meanwhile, wait to be compared.
func (f *File) hold(l Load, now time.Time) {
	if f.Load = l; l.Edition == edition(f.Object) {
		f.settle(Loaded, nil)
	} else {
		f.wait(now)
	}
}

// retry is for the statement. Only one that names the file may load it a second time, or over the files that have passed it.
func (f *File) retry(named bool, now time.Time) {
	switch {
	case named && f.State == Waiting:
		f.Forced = f.Forced || f.wasLoaded()
	case named && (f.State == Loaded || f.Passed):
		f.wait(now)
		f.Forced = true
	case f.State == Failed:
		forced := named || f.Forced
		f.settle(Waiting, nil)
		f.SeenAt, f.Forced, f.Retried = now.UnixMicro(), forced, true
	}
}

// note is what the pipeline wants back in the receipt of a file's job.
type note struct {
	_       struct{} `cbor:",toarray"`
	URL     string
	Number  int
	Edition string
	Size    int64
	Cluster schema.OriginSpace
	Place   Place
}

func (n note) loadOf(r fence.Received) Load {
	known := loaded.Known{Content: r.Content, Runs: loaded.Runs(r.Runs), Empty: r.Rows == 0 && r.Content == loaded.Digest{}}
	return Load{Number: n.Number, Edition: n.Edition, Size: n.Size, Job: r.Job, Rows: r.Rows, SkippedRows: r.SkippedRows, Place: n.Place,
		Cluster: n.Cluster, Known: known, Table: r.Table, At: r.At.UnixMicro()}
}

// in returns a file without the numbers of another cluster's jobs, which this one gives to others.
func (f File) in(cluster schema.OriginSpace) File {
	if f.Load.Cluster != cluster {
		f.Load.Job = 0
	}
	if f.Cluster != cluster {
		f.Try.Job, f.Ticket = 0, Ticket{}
	}
	return f
}
