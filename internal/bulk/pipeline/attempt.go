package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

// outcome is what has become of one try at a file. One of the fields after try is set.
type outcome struct {
	tried source.Object
	table schema.TableID
	try   Try
	load  Load
	// unwanted says that the pipeline has been replaced by one whose patterns do not match it.
	unwanted bool
	// untried says that an earlier file has had a setback before this one's turn came.
	untried bool
	// recognized says that the table has had the file as it is.
	recognized *loaded.Known
	// replaced is the file as it is now, if that is not what was tried. It has no Version if the file has gone.
	replaced *source.Object
	// failure is the file's own fault. A setback is not, and has changed nothing.
	failure, setback error
	// These go with a failure. The last says that the table's ledger has refused the file.
	ticket             Ticket
	isPassed, isRepeat bool
	// keepsSlot goes with a setback.
	keepsSlot bool
	// doubt says that the file may yet be published.
	doubt error
}

var errGone = fault.New(fault.FilesMissing, "the file was deleted before it could be loaded")

var errReshaped = fault.New(fault.BadInput, "another import has loaded the file with other columns, another SET or another on_duplicate, "+
	"or before 0.9.0, which did not record those. If that will do, import it with mark_loaded. "+
	"If not, import it as this pipeline would, with reload. Then run RETRY PIPELINE")

// apply may be repeated. Sent is the file as it was then.
func (o outcome) apply(f *File, sent File) {
	switch now := time.Now(); {
	case o.untried:
		return
	case o.load.Job != 0:
		f.load(o.load, now)
	case !bytes.Equal(f.Slot, sent.Slot) || f.Setbacks != sent.Setbacks || f.SeenAt != sent.SeenAt || edition(f.Object) != edition(o.tried):
	case o.unwanted && f.wasLoaded():
		f.Object = source.Object{URL: f.Object.URL}
		f.settle(Loaded, nil)
	case o.unwanted:
		*f = File{Object: f.Object}
	case o.recognized != nil:
		f.recognize(o.tried, *o.recognized, o.table, now)
	case o.failure != nil:
		forced := f.Forced && f.wasLoaded() && !o.isRepeat
		f.settle(Failed, o.failure)
		f.Forced, f.Ticket, f.Passed = forced, o.ticket, o.isPassed
	case o.setback != nil:
		if f.Error, f.Setbacks = fault.From(o.setback), f.Setbacks+1; !o.keepsSlot {
			f.Slot = nil
		}
	case o.replaced.Version != "":
		f.Object = *o.replaced
		f.goLast()
	case f.onlyCompares():
		f.Object = *o.replaced
		f.settle(Loaded, nil)
	default:
		f.Object = *o.replaced
		f.settle(Failed, errGone)
	}
	if f.Try = o.try; f.Error == nil {
		f.Try = Try{}
	}
}

// attempt is one try at a file.
type attempt struct {
	*owner
	flight
	statement imports.Import
	watch     *source.Watch
	// isReshaped is as in loaded.Known.
	isReshaped bool
}

// outcome leaves a doubt after a panic.
func (a attempt) outcome(ctx context.Context) outcome {
	result, err := goroutines.Try("loading a pipeline's file", func() (outcome, error) { return a.try(ctx), nil })
	table, by := a.statement.Table, a.run.Task.Creator
	result.tried, result.table, result.keepsSlot, result.doubt = a.Object, table.ID, a.ordered, cmp.Or(err, result.doubt)
	if result.failure != nil {
		result.ticket = a.ticketNow(ctx)
	}
	result.try = Try{Job: result.try.Job, Table: order.NameOf(table), User: by.User, Host: by.Address, AccountID: by.AccountID}
	return result
}

func (a attempt) try(ctx context.Context) outcome {
	readKeys := func(most int) ([]uint64, bool) {
		if a.onlyCompares() || a.Object.Version == "" {
			return nil, true
		}
		if !a.statement.DependsOnlyOnKeys(a.Object) {
			return nil, false
		}
		// A bad file's ticket must lie between those of all files that have any of its keys.
		keys, known := a.imports.KeysOf(ctx, a.statement, a.Object, most)
		return keys.Hashes, known && (!keys.Stopped || a.onDuplicate != plan.Replace)
	}
	switch {
	case a.turn != nil && !a.turn.await(ctx, readKeys):
		return outcome{untried: true}
	case a.Object.Version == "": // it had gone, and is being retried
		return a.judge(ctx, errGone)
	case a.isReshaped:
		return outcome{failure: errReshaped}
	case a.onlyCompares() && a.Load.Lost:
		return outcome{failure: errLost}
	case a.onlyCompares() && a.Load.Edition == edition(a.Object):
		return outcome{recognized: &a.Load.Known}
	case a.onlyCompares():
		return a.judge(ctx, fault.New(fault.BadInput, "the file has changed since it was loaded. The table keeps its earlier rows. "+
			"To load it as it is now, undo its job or delete those, and run RETRY PIPELINE with FILE"))
	}
	if err := a.watch.Vet(ctx, a.Object); err != nil {
		return a.judge(ctx, err)
	}
	addressed, n, err := a.address()
	if err != nil {
		return outcome{setback: err}
	}
	if a.ordered && a.Retried || a.onDuplicate.Overwrites() {
		// The ticket comes first, so that every import which the check misses is a later one.
		end, err := a.imports.TakeTicket(ctx, &addressed)
		defer end()
		if err != nil {
			return a.judge(ctx, err)
		}
		if err := a.checkPassers(ctx); err != nil {
			judged := a.judge(ctx, err)
			judged.isPassed = true
			return judged
		}
	}
	return a.load(ctx, addressed, n)
}

// address returns the statement for the file, and what its receipt will say.
func (a attempt) address() (imports.Import, note, error) {
	n := note{URL: a.Object.URL, Number: a.Load.Number + 1, Edition: edition(a.Object), Size: a.Object.Size, Cluster: a.imports.Catalog.Origins(), Place: a.Place}
	encoded, err := wire.Marshal(n)
	statement := a.statement
	statement.URLs, statement.Access = []string{a.Object.URL}, a.run.Access()
	statement.Sent, statement.Piped.Ticket = []source.Object{a.Object}, a.Ticket.Number
	statement.Piped.Once, statement.Piped.Receipt = !a.Forced, fence.Receipt{Key: receiptKey(a.run.Task, n.URL), Note: encoded}
	return statement, n, err
}

func (a attempt) load(ctx context.Context, statement imports.Import, n note) outcome {
	job, err := a.imports.Import(ctx, statement)
	if isRefusal := fault.Has(err, fault.Overloaded) || fault.Is(err, fault.Conflict, fault.LockWait, fault.SchemaChanged,
		fault.BadInput, fault.NotFound, fault.Denied, fault.NoSpace, fault.Unsupported, fault.Corrupt); isRefusal {
		return a.judge(ctx, err)
	}
	if err == nil && !job.Ended() {
		job, err = a.await(ctx, job.ID)
	}
	switch {
	case err != nil:
		return outcome{doubt: err}
	case job.State == catalog.Succeeded:
		return outcome{load: n.loadOf(job.Received(nil))}
	}
	judged := a.judge(ctx, job.Error)
	judged.try.Job = job.ID
	return judged
}

func (a attempt) await(ctx context.Context, id uint64) (job catalog.Job, _ error) {
	err := wait.Backoff{First: 100 * time.Millisecond, Longest: time.Second}.Retry(ctx,
		func(err error) bool { return fault.Is(err, fault.Unavailable) },
		func() (err error) {
			job, err = a.imports.Catalog.Await(ctx, id)
			return err
		})
	return job, err
}

// judge fails a file only if the cause is its own: it is still as it was tried, so is the table, and its store answers.
func (a attempt) judge(ctx context.Context, cause error) outcome {
	const unreadTries = 6
	isFinal := fault.Is(cause, fault.BadInput, fault.Duplicate, fault.Unsupported, fault.Cancelled)
	isUnread := source.IsUnread(cause)
	if isUnread {
		isFinal = a.Setbacks+1 >= unreadTries && !source.IsChanged(cause) // a file that is listed as it was has not changed
	}
	if !isFinal && !isUnread && !fault.Is(cause, fault.FilesMissing) {
		return outcome{setback: cause}
	}
	present, err := a.sources.Stat(ctx, a.Object.URL)
	switch {
	case err != nil && fault.Is(err, fault.BadInput) && source.Check(a.Object.URL) != nil: // no import can have such a name
		return outcome{failure: cause}
	case err != nil:
		return outcome{setback: err}
	case present.Version == "" || edition(present) != edition(a.Object):
		return outcome{replaced: &present}
	case !isFinal:
		return outcome{setback: cause}
	}
	if known, err := a.recognize(ctx); known != nil {
		return outcome{recognized: known}
	} else if err != nil && !fault.Is(err, fault.BadInput) {
		return outcome{setback: err}
	}
	_, view, err := a.imports.Catalog.Now(ctx)
	if err != nil {
		return outcome{setback: err}
	}
	tried := a.statement.Table
	if t, found := view.Table(tried.Database, tried.Name); !found || t.ID != tried.ID || t.Generation != tried.Generation {
		return outcome{setback: fault.New(fault.SchemaChanged, "its table has changed: %w", cause)}
	}
	isRepeat := strings.Contains(cause.Error(), " reload") || strings.Contains(cause.Error(), " replace_where")
	if isRepeat && strings.Contains(cause.Error(), " may already hold ") { // no RETRY ends a loaded.Gap
		cause = fault.New(fault.From(cause).Kind, "%w. Those options are for an IMPORT of your own. After it, run RETRY PIPELINE", cause)
	} else if isRepeat {
		cause = fault.New(fault.From(cause).Kind, "%w. Those options are for an IMPORT of your own. "+
			"RETRY PIPELINE with FILE loads a file again once none of its rows is left", cause)
	}
	return outcome{failure: cause, isRepeat: isRepeat}
}

// recognize knows a file that was only touched or sent again, or that another import has loaded meanwhile.
func (a attempt) recognize(ctx context.Context) (*loaded.Known, error) {
	if a.Forced || a.statement.ParsedOptions().Manifest { // the one is wanted again, and the other has no rows to be known by
		return nil, nil
	}
	mayBeSame := a.Load.Size == a.Object.Size || format.MayBePacked(a.Object.URL)
	if a.onlyCompares() && mayBeSame && a.Load.Known.Content != (loaded.Digest{}) { // the table may have forgotten it
		if content, err := a.imports.ContentOf(ctx, a.statement, a.Object); err != nil {
			return nil, err
		} else if content == a.Load.Known.Content {
			return &a.Load.Known, nil
		}
	}
	known, err := a.imports.LoadedAsItIs(ctx, a.statement, a.Object)
	if known == nil || err != nil || !a.wasLoaded() || known.Content == a.Load.Known.Content {
		return known, err
	}
	// The ledger still has an edition that the loaded one has superseded.
	err = a.history.view(ctx, func(s *sheet) error {
		urls, err := get[string](ctx, s, [][]byte{contentName(kindContent, known.Content)})
		if err != nil || urls[0] == a.Object.URL {
			known = nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return known, nil
}
