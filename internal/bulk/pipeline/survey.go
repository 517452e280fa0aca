package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// The history learns that another import has loaded a file only at that file's turn. By then the earlier ones have had theirs.
// So before a file overwrites rows, the ledger is asked for all that wait or have failed. Each is looked up once,
// and again after any import that is no pipeline's. That is also followed by a poll.

// survey is shared by an owner's attempts.
type survey struct {
	// begun counts the renewals. Each holds asking.
	begun  atomic.Int64
	asking wait.Mutex
	basis  surveyBasis
	// next is the least slot at which there may be a file that has not been looked up.
	next []byte
	// imported are the latest of the files that the ledger had, in their order.
	imported []File

	mu sync.Mutex
	// keys has those of some passers, which many earlier files need. keyCount is their sum.
	keys     map[passerID][]uint64
	keyCount int
}

// surveyBasis is all that can outdate what a survey has found.
type surveyBasis struct {
	table       schema.TableID
	lastUnpiped mvcc.Timestamp
	retries     int64
}

type passerID struct {
	url, edition string
	table        schema.TableID
	generation   uint64
}

func (f File) placedAs() []byte { return loadedName(f.Place, f.Object.URL) }

// importedAfter returns the files from some loadedName on that the table has had, although they were not noted as loaded.
func (a attempt) importedAfter(ctx context.Context, from []byte) ([]File, error) {
	v := &a.survey
	asked := v.begun.Load()
	v.asking.Lock()
	defer v.asking.Unlock()
	if v.begun.Load() == asked || v.basis.table != a.statement.Table.ID { // or one that began meanwhile will do
		v.begun.Add(1)
		if err := a.renewSurvey(ctx); err != nil {
			v.basis = surveyBasis{}
			return nil, err
		}
	}
	first, _ := slices.BinarySearchFunc(v.imported, from, func(f File, from []byte) int { return bytes.Compare(f.placedAs(), from) })
	return slices.Clone(v.imported[first:]), nil
}

func (a attempt) renewSurvey(ctx context.Context) error {
	v, basis := &a.survey, surveyBasis{}
	if err := a.checkNoImportRuns(ctx); err != nil {
		return err
	}
	err := a.history.view(ctx, func(s *sheet) error {
		table, found := s.tx.View().TableByID(a.statement.Table.ID)
		if !found {
			return fault.New(fault.SchemaChanged, "its table has been replaced")
		} else if basis = (surveyBasis{table.ID, table.LastUnpiped, s.Retries}); basis != v.basis {
			return nil
		}
		return a.surveyWaiting(ctx, s)
	})
	if err != nil || basis == v.basis {
		return err
	}
	if err := a.imports.LedgerOf(basis.table).TakeIn(ctx); err != nil {
		return err
	}
	var unsettled []source.Object
	for i := 0; i < len(a.pollers) && basis.lastUnpiped != 0; i++ { // it may have loaded a file that no poll has found
		more, err := a.pollers[i].pollNow(ctx)
		if unsettled = append(unsettled, more...); err != nil {
			return fault.New(fault.SourceDown, "a poll has failed: %w", err)
		}
	}
	v.basis, v.next, v.imported = basis, slot(freshLane, 0), nil
	return a.history.view(ctx, func(s *sheet) error {
		s.tx.KeepWhileScanning()
		return cmp.Or(a.surveyUnsettled(ctx, s, unsettled), a.surveyListed(ctx, s, []byte{kindFailed}, 1), a.surveyWaiting(ctx, s))
	})
}

// checkNoImportRuns sets a file back while an import from the pipeline's folders runs, since the ledger cannot yet say which files that has.
// It first waits for the batches that have no record, and briefly for the jobs: beside a feed, some other would run at the next try.
func (a attempt) checkNoImportRuns(ctx context.Context) error {
	const patience = 2 * time.Second
	now, _, err := a.imports.Catalog.Now(ctx)
	if err == nil {
		err = a.imports.AwaitUnpiped(ctx, order.NameOf(a.statement.Table), order.NumberAt(now))
	}
	if err != nil {
		return err
	}
	jobs, err := a.imports.Catalog.UnsettledNow(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, j := range jobs {
		isUnpiped := j.Kind == catalog.Import && j.Table == a.statement.Table.ID && j.Receipt.Key == ""
		isLater := schema.IsLater(j.Ticket, order.NumberAt(now)) // than all files that share the survey, and so it may be waiting for them
		if !isUnpiped || isLater || j.Ended() || !a.mayShareFiles(j) {
			continue
		} else if _, err := a.imports.Catalog.Await(ctx, j.ID); err != nil {
			return fault.New(fault.LockWait, "job %d may be importing later files", j.ID)
		}
	}
	return nil
}

// mayShareFiles is true of any import whose files are named by a manifest or a lake's log, since those may lie anywhere.
func (a attempt) mayShareFiles(j *catalog.Job) bool {
	isNear := func(p *poller) bool { return slices.ContainsFunc(strings.Split(j.Source, ", "), p.watch.MayShareFiles) }
	var spec plan.Spec
	return slices.ContainsFunc(a.pollers, isNear) || wire.Unmarshal(j.Spec, &spec) != nil || spec.Options.Manifest || spec.Options.Dialect.Kind.IsLake()
}

func (a attempt) surveyWaiting(ctx context.Context, s *sheet) error {
	v := &a.survey
	from := v.next
	if v.next = slot(freshLane, s.Rounds+1); s.Waiting <= 1 || s.RoundBegan == 0 && bytes.Equal(from, v.next) {
		return nil
	}
	return a.surveyListed(ctx, s, from, slotLen)
}

// surveyListed looks up the files of one kind of name, from some name on.
func (a attempt) surveyListed(ctx context.Context, s *sheet, from []byte, urlAt int) error {
	return s.eachListed(ctx, from, urlAt, func(urls []string) (bool, error) {
		files, err := s.files(ctx, urls)
		if err != nil {
			return false, err
		}
		return true, a.lookUp(ctx, slices.DeleteFunc(files, func(f File) bool { return f.wasLoaded() || f.Object.Version == "" }))
	})
}

// surveyUnsettled gives new files the earliest Places that they may get.
func (a attempt) surveyUnsettled(ctx context.Context, s *sheet, objects []source.Object) error {
	urls := make([]string, len(objects))
	for i, o := range objects {
		urls[i] = o.URL
	}
	files, err := s.files(ctx, urls)
	if err != nil {
		return err
	}
	for i, o := range objects {
		files[i].Object, files[i].Place = o, Place{Round: s.Rounds + 1, Time: max(o.Modified, 0)}
	}
	return a.lookUp(ctx, slices.DeleteFunc(files, File.wasLoaded))
}

// lookUp adds to the survey those files that the table may have rows of.
func (a attempt) lookUp(ctx context.Context, files []File) error {
	if len(files) == 0 {
		return nil
	}
	objects := make([]source.Object, len(files))
	for i, f := range files {
		objects[i] = f.Object
	}
	had, err := a.imports.LedgerOf(a.statement.Table.ID).MayHaveRowsOf(ctx, objects)
	files = slices.DeleteFunc(files, func(f File) bool { return !had[f.Object.URL] })
	byPlace := func(a, b File) int { return bytes.Compare(a.placedAs(), b.placedAs()) }
	all := slices.SortedFunc(slices.Values(append(a.survey.imported, files...)), byPlace)
	all = slices.CompactFunc(all, func(a, b File) bool { return byPlace(a, b) == 0 })
	a.survey.imported = all[max(len(all)-mostPassers-1, 0):]
	return err
}

// keysOfPasser reports false unless it knows them all.
func (a attempt) keysOfPasser(ctx context.Context, file source.Object) ([]uint64, bool) {
	v, id := &a.survey, passerID{file.URL, edition(file), a.statement.Table.ID, a.statement.Table.Generation}
	v.mu.Lock()
	hashes, found := v.keys[id]
	v.mu.Unlock()
	if found {
		return hashes, true
	}
	keys, known := a.imports.KeysOf(ctx, a.statement, file, mostPassedKeys)
	if !known || keys.Stopped {
		return nil, false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.keyCount += len(keys.Hashes) + 1; v.keys == nil || v.keyCount > mostPassedKeys || len(v.keys) > mostPassers {
		v.keys, v.keyCount = map[passerID][]uint64{}, len(keys.Hashes)
	}
	v.keys[id] = keys.Hashes
	return keys.Hashes, true
}
