package admin

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/upload"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
	"bulkhead/internal/storage/txn"
)

// erBadRow is the warning for a row that IGNORE has left out.
const erBadRow = 1265

// ErrOnlyIfTooLarge turns away a job that would do, but whose reply would be less exact than a transaction's.
var ErrOnlyIfTooLarge = fault.NotSupported("a job that skips rows with generated ids")

// Load is one run of a LoadData. It keeps the file between its tries, since a client sends that once.
type Load struct {
	*LoadData
	received *source.Object
	// lostFile is why the upload failed, if it has.
	lostFile error
	original content.Sum
	// ticket is from TakePlace.
	ticket mvcc.Timestamp
	// removals are those ahead of it. They are noted before a try's snapshot, which may still have the rows of any that ends.
	removals []order.Removal
}

// Begin returns a run, which must be closed.
func (l *LoadData) Begin() *Load { return &Load{LoadData: l} }

// Close lets go of the file.
func (l *Load) Close() {
	if l.received != nil {
		l.admin.release(*l.received)
	}
}

// LostFile returns why the upload failed, or nil. That ends the statement: a pipe that is asked for again is empty.
func (l *Load) LostFile() error { return l.lostFile }

// IsLarge reports whether the file may well be too large for a transaction.
func (l *Load) IsLarge() bool { return l.received != nil && l.received.Size > txn.UsualSize/16 }

// NeedsJob reports whether the statement has options that only a job takes.
func (l *Load) NeedsJob() bool { return l.hasOptions }

// name escapes the file's folders, since one such as night=5 would fill a column.
func (l *Load) name() string {
	folders, file := path.Split(path.Clean(strings.ReplaceAll(l.file, `\`, "/")))
	if folders = strings.NewReplacer("%", "%25", "=", "%3D").Replace(folders); len(folders+file) > longestSentName {
		folders = fmt.Sprintf("%x/", sha256.Sum256([]byte(folders)))
	}
	return folders + file
}

func (l *Load) receive(call *statement.Call, t *schema.Table) (source.Object, error) {
	if l.lostFile != nil { // of a kind that nobody retries
		return source.Object{}, fault.New(fault.BadInput, "the upload of %s has failed: %v", l.file, l.lostFile)
	} else if l.received == nil {
		fields, syntax := cmp.Or(len(l.request.columns), len(t.Writable())), l.syntax
		syntax.KeepsReturns = syntax.KeepsReturns || l.endsInBytes(t)
		stop, lost := clientOf(call).watch(PlaceOf(call))
		defer stop()
		file, err := clientOf(call).receive(call, l.file, l.name(), upload.ForWrite, func(out io.Writer, in io.Reader) error {
			return syntax.Respell(out, io.TeeReader(in, &l.original), fields)
		})
		if err == nil {
			l.received, err = &file, lost()
		}
		l.lostFile = err
		return file, err
	}
	return *l.received, nil
}

// endsInBytes reports whether the last field fills a binary column, whose values may end in any byte.
func (l *Load) endsInBytes(t *schema.Table) bool {
	var last string
	for _, position := range t.Writable() {
		last = t.Columns[position].Name
	}
	if listed := l.request.columns; len(listed) > 0 {
		last = listed[len(listed)-1]
	}
	return slices.ContainsFunc(t.Columns, func(c schema.Column) bool {
		return strings.EqualFold(c.Name, last) && c.Type.Kind == schema.Binary
	})
}

// AsJob runs the load as an import, in a transaction of its own. If it is only tried, it does not queue
// behind others, and is fault.Unsupported wherever AsInserts may do better.
func (l *Load) AsJob(onlyTried bool) ast.Statement {
	return statement.Query("LOAD DATA", types.OkResultSchema, func(call *statement.Call) ([]sql.Row, error) {
		ended, err := l.runJob(call, onlyTried)
		if err != nil {
			return nil, err
		}
		outcome, err := l.outcomeOf(call, ended)
		return []sql.Row{{outcome}}, err
	})
}

func (l *Load) runJob(call *statement.Call, onlyTried bool) (none catalog.Job, _ error) {
	if _, err := authorizeImport(call, l.request.table); err != nil && onlyTried { // MySQL asks only for INSERT
		return none, fault.New(fault.Unsupported, "%v", err)
	}
	request := l.request
	request.urls = []string{source.LocalScheme + l.name()}
	prepared, err := l.admin.prepareImport(call, request)
	if err != nil {
		return none, err
	}
	place, overwrites := placeFor(prepared)
	if !place.Replaces { // which no loader takes
		if err := l.admin.Bulk.Imports.CheckRoom(call, prepared.Table); err != nil {
			return none, err
		}
	}
	if place, err = PlaceOf(call).onArrival(call, place, overwrites); err != nil {
		return none, err
	}
	if err := PlaceOf(call).takeForUpload(call, place); err != nil {
		return none, err
	}
	file, err := l.receive(call, prepared.Table)
	if err != nil {
		return none, err
	} else if file.Size == 0 && (prepared.Removes != nil || request.options["label"] != "") {
		return none, fault.New(fault.BadInput, "%s is empty, or the client could not open it", l.file)
	}
	if onlyTried && l.admin.Catalog.BatchWouldWait(order.NameOf(prepared.Table)) { // which spares it a job that is only turned away
		return none, fault.New(fault.LockWait, "table %s is busy", prepared.Table.Name)
	}
	fits := onlyTried && !l.IsLarge()
	if fits && l.mayTellSkippedID(prepared.Table) {
		return none, ErrOnlyIfTooLarge
	}
	if err := headroom.ForFiles().Check(l.admin.Uploads.Dir); err != nil {
		return none, err
	}
	if err := l.checkOrderless(call, prepared.Table, file); err != nil {
		return none, err
	}
	session.Of(call.Context).Account().SetIdle(true)
	prepared.Sent, prepared.IsLoadData = []source.Object{file}, true
	prepared.Original, prepared.Lender = l.original, PlaceOf(call).offer()
	if request.options["label"] != "" {
		prepared.Former = l.asFormerly(call, prepared)
	}
	cancels := func() bool { return call.Killed() && !l.admin.Bulk.Stopping() }
	submitted, err := l.admin.submitImport(call, []imports.Import{prepared})
	if l.hasOptions { // it has no second try, and may have attached to a job that waits for its place
		PlaceOf(call).Leave(err)
	}
	if err == nil {
		submitted, err = l.admin.awaitImport(call, prepared, submitted, cancels)
	}
	if len(submitted) == 0 {
		return none, err
	}
	ended := submitted[0]
	PlaceOf(call).noteJob(ended)
	session.Of(call.Context).NoteJob(ended)
	// A job settles only the primary key, and before cluster version 6 has no code for a broken CHECK.
	unsettled := onlyTried && fault.Is(err, fault.Duplicate) && (l.ignores || l.replaces)
	if ended.State == catalog.Failed && (unsettled || fits && fault.Is(err, fault.BadInput) && len(prepared.Table.Checks) > 0) {
		err = fault.New(fault.Unsupported, "%v", err)
	}
	return ended, err
}

// asFormerly returns the statement that a label of 0.6 stands for, or nil if that release would have refused it.
func (l *Load) asFormerly(call *statement.Call, former imports.Import) *imports.Import {
	request, file := l.request, loaded.WithoutFolders(former.Sent[0])
	request.asConstants = true
	transform, err := l.admin.readTransform(call.Context, former.Table, request)
	if err != nil {
		return nil
	}
	former.URLs, former.Sent, former.Transform = []string{file.URL}, []source.Object{file}, transform
	return &former
}

func (l *Load) outcomeOf(call *statement.Call, job catalog.Job) (types.OkResult, error) {
	if !job.Ended() || job.Attached {
		call.Session.Warn(&sql.Warning{Level: "Note", Code: mysql.ERUnknownError, Message: fmt.Sprintf("see SHOW IMPORT JOB %d", job.ID)})
		return loadInfo{}.outcome(0), nil
	}
	p := job.Progress
	info := loadInfo{records: p.Rows + p.DuplicateRows + p.SkippedRows, skipped: p.SkippedRows}
	if l.replaces {
		info.deleted = p.ReplacedRows + p.DuplicateRows
	} else if info.skipped += p.DuplicateRows; p.DuplicateRows > 0 {
		call.Warn(mysql.ERDupEntry, "Duplicate entry in %d rows, which were left out", p.DuplicateRows)
	}
	if p.SkippedRows > 0 {
		rows, _ := l.admin.Catalog.BadRows(call, job.ID) // the load has succeeded, and the reply counts them anyway
		for _, row := range rows {
			row = call.Caller().RedactRow(job, row)
			call.Warn(erBadRow, "%s", describeBadRow(row.Line, row.Column, row.Cause))
		}
	}
	if job.Kind == catalog.DryRun {
		return types.OkResult{Info: info}, nil
	}
	id := job.FirstID
	if l.ignores {
		var err error
		if id, err = l.admin.Bulk.Imports.FirstStoredID(call, job); err != nil { // the load has succeeded all the same
			call.Warn(mysql.ERUnknownError, "the first generated id is not known: %v", err)
		}
	}
	session.Of(call.Context).NoteInsertID(id)
	return info.outcome(id), nil
}

func describeBadRow(line int64, column, cause string) string {
	if column == "" {
		return fmt.Sprintf("line %d: %s", line, cause)
	}
	return fmt.Sprintf("line %d, column %s: %s", line, column, cause)
}

// loadInfo is what the reply says before its count of warnings.
type loadInfo struct{ records, deleted, skipped int64 }

func (i loadInfo) String() string {
	return fmt.Sprintf("Records: %d  Deleted: %d  Skipped: %d", i.records, i.deleted, i.skipped)
}

func (i loadInfo) outcome(insertID uint64) types.OkResult {
	return types.OkResult{RowsAffected: uint64(i.records - i.skipped + i.deleted), InsertID: insertID, Info: i}
}
