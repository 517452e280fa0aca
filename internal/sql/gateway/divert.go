package gateway

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/change"
	"bulkhead/internal/bulk/changes"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/upload"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/sql/ddl"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/txn"
)

// leastDivertedTries is how often a diverted statement runs before it gives up, however long each try takes.
const leastDivertedTries = 3

// kindOfDiverted says why, if a write has to read what it has written, or to tell more than a count.
func kindOfDiverted(stmt sqlparser.Statement) (fence.Kind, error) {
	switch s := stmt.(type) {
	case *sqlparser.Insert:
		if s.Action == sqlparser.InsertStr && s.Ignore == "" && len(s.OnDup)+len(s.Returning) == 0 {
			return fence.Insert, nil
		}
	case *sqlparser.Update:
		if s.Ignore == "" && len(s.Returning) == 0 {
			return fence.Update, nil
		}
	case *sqlparser.Delete:
		if len(s.Returning) == 0 {
			return fence.Delete, nil
		}
	}
	return "", fault.NotSupported(
		"a job with REPLACE, IGNORE, ON DUPLICATE KEY or RETURNING (IMPORT INTO ... FROM TABLE has on_duplicate)")
}

// divert runs an autocommit write whose rows the workers of a job could not find by themselves. The statement runs
// here, but leaves its changes in a file, and a job commits that. Like a transaction, it runs again if it has lost.
// creates is the zero value, unless the statement fills a new table.
func (g *Gateway) divert(ctx *sql.Context, stmt Statement, creates ddl.Definition) (sql.Schema, sql.RowIter, error) {
	kind, err := kindOfDiverted(stmt.Parsed)
	if err != nil {
		return nil, nil, err
	}
	deadline := time.Now().Add(session.RetryWait(ctx))
	if release, err := g.keepVersions(ctx); err == nil { // a later try may look at the table as it was at the line
		defer release()
	}
	for try := 1; ; try++ {
		schema, rows, err := g.tryDiverted(ctx, stmt, kind, creates)
		again := lost(err) && codeOf(err) != fault.CodeUnknownOutcome || mayWait(stmt, err) || errors.Is(err, memory.ErrEvicted)
		givesUp := try >= leastDivertedTries && time.Now().After(deadline)
		if again && !givesUp && wait.Sleep(ctx, longestPause) {
			testhook.Wait(ctx, "between-diversions")
			if err = cmp.Or(checkPlace(ctx), keepPlace(ctx, err)); err == nil {
				continue
			}
		}
		return schema, rows, unlessInterrupted(ctx, err)
	}
}

// keepVersions holds every table's versions from now on, for up to txn.MaxAge.
func (g *Gateway) keepVersions(ctx *sql.Context) (release func(), _ error) {
	keeper, err := g.config.Txns.Begin(ctx)
	if err != nil {
		return nil, err
	}
	keeper.KeepWhileScanning()
	return keeper.Rollback, nil
}

func (g *Gateway) tryDiverted(ctx *sql.Context, stmt Statement, kind fence.Kind, creates ddl.Definition) (sql.Schema, sql.RowIter, error) {
	// The job looks for writes since the statement's snapshot, so their versions must outlast its transaction.
	release, err := g.keepVersions(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer release()

	d := &backend.Diversion{Creates: creates.Table}
	d.MaxID = max(creates.FirstID, 1) - 1
	var outcome sql.Row
	file, err := g.admin.Uploads.Receive(ctx, "changes", upload.ForJob, func(to io.Writer) error {
		d.To = changes.NewWriter(to)
		_, rows, err := g.try(ctx.WithContext(d.With(ctx.Context)), stmt, session.Writes, false)
		if err == nil {
			outcome, err = rows.Next(ctx)
		}
		if err == nil {
			d.NoteReads()
			d.Summary, err = d.To.Finish()
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	defer g.admin.Uploads.Release(file)
	testhook.Wait(ctx, "after-diversion")
	if err := takePlace(ctx); err != nil {
		return nil, nil, err
	}
	if d.Removed >= largeRows {
		ctx = session.WaitingFor(ctx, session.LockWaitTimeout(ctx))
	}
	insertID := ctx.GetLastQueryInfo().LastInsertId.Load()
	d.Line = lineOfFreed(ctx)
	diverted := change.Changes{Changes: d.Changes, File: file, Kind: kind, Target: d.Target}
	heading, rows, err := g.runAsJob(ctx, stmt, g.admin.ChangesJob(diverted, func(ctx *sql.Context) sql.Row {
		ctx.GetLastQueryInfo().LastInsertId.Store(insertID)
		return outcome
	}))
	if fault.Is(err, fault.Duplicate) && d.Target.ID != 0 {
		err = cmp.Or(g.checkKeysUnwritten(ctx, d, file), err)
	}
	return heading, rows, err
}

// checkKeysUnwritten is fault.Conflict if another has written one of a diverted statement's new keys since its snapshot.
// Its transaction would then run again, and might leave that key out.
func (g *Gateway) checkKeysUnwritten(ctx *sql.Context, d *backend.Diversion, file source.Object) error {
	if err := g.config.Txns.Reread(ctx, d.Reads.Of(d.Target.ID)); !fault.Is(err, fault.Conflict) {
		return err
	}
	check := func(keys [][]byte) error { return g.config.Txns.Reread(ctx, txn.WatchedKeys(keys, d.Snapshot)) }
	const keysAtOnce = 4096
	stored, err := g.admin.Bulk.Sources.Open(ctx, file, source.Span{End: file.Size})
	if err != nil {
		return err
	}
	defer stored.Close()
	var keys [][]byte
	writer := table.NewWriter(table.Table{Codec: codec.New(d.Target)})
	err = changes.ReadRows(stored, file.Size, writer.Codec, func(op changes.Op, _ []byte, row []codec.Value) error {
		if op != changes.Add {
			return nil
		} else if keys = writer.AppendUniqueKeys(keys, row); len(keys) < keysAtOnce {
			return nil
		}
		defer func() { keys = nil }()
		return check(keys)
	})
	if err != nil {
		return err
	}
	return check(keys)
}
