package admin

import (
	"bytes"
	"context"
	"errors"
	"maps"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// AsInserts runs the load as a write of the session's transaction. The rows are those that a job would make.
func (l *Load) AsInserts() ast.Statement {
	return statement.Query("LOAD DATA", types.OkResultSchema, func(call *statement.Call) ([]sql.Row, error) {
		outcome, err := l.insert(call)
		if inFile, ok := errors.AsType[*format.Error](err); ok {
			err = fault.New(fault.BadInput, "%s, %s", l.received.URL, describeBadRow(inFile.Line, inFile.Column, inFile.Cause))
		}
		return []sql.Row{{outcome}}, err
	})
}

// TakePlace comes before AsInserts in autocommit. The load is an import all the same: its rows need a ticket, a later
// replace_where must wait for them, and they must not come before an earlier statement that would take them with their table.
func (l *Load) TakePlace() ast.Statement {
	return statement.Exec("LOAD DATA", func(call *statement.Call) error {
		name, err := l.authorizeInserts(call)
		if err != nil {
			return err
		}
		place := PlaceOf(call)
		wanted, err := place.onArrival(call, fence.Place{Kind: fence.Import, Name: name, Corrects: l.ignores || l.replaces}, l.replaces)
		if err != nil {
			return err
		} else if err := place.Take(call, wanted); err != nil {
			return err
		}
		l.ticket = place.number
		if err := l.admin.Catalog.AwaitDrops(call, name, l.ticket, session.LockWait(call.Context)); err != nil {
			return err
		}
		if err := place.Check(call); err != nil {
			return err
		}
		return l.noteRemovals(call, name)
	})
}

func (l *Load) noteRemovals(ctx context.Context, name statement.Name) (err error) {
	l.removals, err = l.admin.Catalog.RemovalsAhead(ctx, catalog.Job{Database: name.Database, TableName: name.Table, Ticket: l.ticket})
	return err
}

func (l *Load) authorizeInserts(call *statement.Call) (statement.Name, error) {
	needs := []sql.PrivilegeType{sql.PrivilegeType_Insert}
	if l.replaces {
		needs = append(needs, sql.PrivilegeType_Delete)
	}
	return call.AuthorizeAny(l.request.table, needs...)
}

func (l *Load) insert(call *statement.Call) (none types.OkResult, _ error) {
	if l.hasOptions {
		return none, fault.NotSupported("LOAD DATA with a WITH clause inside a transaction (turn autocommit on)")
	}
	name, err := l.authorizeInserts(call)
	if err != nil {
		return none, err
	}
	named, _ := call.Qualify(l.request.table) // it has been authorized
	table, _, err := l.admin.engine.Analyzer.Catalog.Table(call.Context, named.Database, named.Table)
	if err != nil {
		return none, err
	}
	inserter, err := backend.NewInserter(call.Context, table, l.ignores, l.replaces)
	if err != nil {
		return none, err
	}
	if l.ticket != 0 {
		inserter.AsImport(call, l.ticket, l.removals)
		if err := l.noteRemovals(call, name); err != nil { // for the next try
			return none, err
		}
	}
	recipe, err := l.recipe(call.Context, inserter.Stored())
	if err != nil {
		return none, err
	}
	isFirst := l.received == nil
	file, err := l.receive(call, recipe.Table)
	if err == nil && isFirst { // the upload may have outlasted the place
		err = PlaceOf(call).Check(call)
	}
	if err != nil {
		return none, err
	}
	sink := &rowSink{recipe: &recipe, take: func(row []codec.Value) error { return inserter.Add(call.Context, row) }}
	sink.warn = func(text string) { call.Warn(erBadRow, "%s", text) }
	if err := sink.read(call, l.admin.Bulk.Sources, file); err != nil {
		return none, err
	}
	added, deleted, err := inserter.Finish(call.Context)
	id, _ := session.Of(call.Context).InsertID()
	return loadInfo{records: sink.records, deleted: int64(deleted), skipped: sink.records - int64(added)}.outcome(id), err
}

func (l *Load) recipe(ctx *sql.Context, t *schema.Table) (_ plan.Recipe, err error) {
	spec := plan.Spec{
		Columns: l.request.columns, TimeZone: session.TimeZone(ctx), Connection: sqltype.ConnectionOf(ctx),
		KeepZeroID: sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero),
	}
	options := maps.Clone(l.request.options)
	delete(options, "detached") // it is the statement's, and not the job's
	if spec.Options, err = plan.ParseOptions(options); err != nil {
		return plan.Recipe{}, err
	}
	if spec.Transform, err = l.admin.readTransform(ctx, t, l.request); err != nil {
		return plan.Recipe{}, err
	}
	return plan.NewRecipe(spec, t, ctx.QueryTime())
}

// rowSink is the format.Sink that gives a file's rows, in their order, to take.
type rowSink struct {
	recipe       *plan.Recipe
	converter    *convert.Converter
	take         func([]codec.Value) error
	warn         func(string)
	stopped      func() error
	vectors      []codec.Vector
	records, bad int64
}

func (s *rowSink) read(ctx context.Context, sources *source.Sources, file source.Object) (err error) {
	s.vectors = make([]codec.Vector, len(s.recipe.Table.Columns))
	if s.converter, err = s.recipe.Converter(); err != nil {
		return err
	}
	defer s.converter.Close()
	s.converter.StopWith(ctx)
	s.stopped = ctx.Err
	s.converter.Begin(0, file.URL)
	target := s.recipe.Target()
	target.DefaultBytes = s.converter.DefaultBytes()
	reader := format.NewReader(sources, s.recipe.Options.Dialect, target)
	_, err = reader.Read(ctx, []format.Piece{{Object: file, End: file.Size, Exact: true}}, s)
	return err
}

func (s *rowSink) Rows(batch *format.Batch) error {
	faults := make([]*convert.BadValue, len(batch.Lines))
	if !s.converter.Batch(s.vectors, batch, faults) {
		for i := range batch.Lines {
			if err := s.Rows(batch.Row(i)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := s.stopped(); err != nil { // the rows that were cut short are not bad
		return err
	}
	for i, line := range batch.Lines {
		var err error
		if faults[i] != nil {
			err = s.BadRow(0, line, faults[i].Column, faults[i].Cause)
		} else {
			s.records++
			err = s.take(s.row(i))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *rowSink) row(i int) []codec.Value {
	row := make([]codec.Value, len(s.vectors))
	for position := range row {
		row[position].Null = true
	}
	for _, position := range s.recipe.Table.Visible {
		if s.recipe.Table.Columns[position].Generated != nil {
			continue
		}
		row[position] = s.vectors[position].Value(i)
		row[position].Bytes = bytes.Clone(row[position].Bytes)
	}
	return row
}

func (s *rowSink) BadRow(_ int, line int64, column, cause string) error {
	if s.records, s.bad = s.records+1, s.bad+1; s.bad > int64(s.recipe.Options.MaxBadRows) {
		return &format.Error{Line: line, Column: column, Cause: cause}
	}
	s.warn(describeBadRow(line, column, cause))
	return nil
}
