package gateway

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/changes"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/upload"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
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
	for try := 1; ; try++ {
		schema, rows, err := g.tryDiverted(ctx, stmt, kind, creates)
		again := lost(err) && codeOf(err) != fault.CodeUnknownOutcome || mayWait(stmt, err) || errors.Is(err, memory.ErrEvicted)
		if !again || try >= leastDivertedTries && time.Now().After(deadline) || !wait.Sleep(ctx, longestPause) {
			return schema, rows, unlessInterrupted(ctx, err)
		}
	}
}

func (g *Gateway) tryDiverted(ctx *sql.Context, stmt Statement, kind fence.Kind, creates ddl.Definition,
) (sql.Schema, sql.RowIter, error) {
	// The job looks for writes since the statement's snapshot, so their versions must outlast its transaction.
	keeper, err := g.config.Txns.Begin(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer keeper.Rollback()
	keeper.KeepWhileScanning()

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
	insertID := ctx.GetLastQueryInfo().LastInsertId.Load()
	diverted := job.Changes{Changes: d.Changes, File: file, Kind: kind, Target: d.Target}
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
	const keysAtOnce = 4096
	if err := g.config.Txns.Reread(ctx, d.Reads.Of(d.Target.ID)); !fault.Is(err, fault.Conflict) {
		return err
	}
	stored, err := g.admin.Bulk.Sources.Open(ctx, file, source.Span{End: file.Size})
	if err != nil {
		return err
	}
	defer stored.Close()
	var keys [][]byte
	check := func() error {
		defer func() { keys = nil }()
		return g.config.Txns.Reread(ctx, txn.WatchedKeys(keys, d.Snapshot))
	}
	writer, row := table.NewWriter(table.Table{Codec: codec.New(d.Target)}), make([]codec.Value, len(d.Target.Columns))
	prefix := codec.AppendPrefix(nil, 0, d.Target.ID, schema.PrimaryID)
	err = changes.Read(stored, file.Size, func(op changes.Op, key, payload []byte) error {
		if op != changes.Add {
			return nil
		} else if err := writer.Codec.DecodeRow(row, slices.Concat(prefix, key), payload, nil); err != nil {
			return err
		} else if keys = writer.AppendUniqueKeys(keys, row); len(keys) < keysAtOnce {
			return nil
		}
		return check()
	})
	if err != nil {
		return err
	}
	return check()
}
