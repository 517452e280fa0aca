package admin

import (
	"context"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/pipeline"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

func pipelines() taskKind {
	count := func(name string, of func(pipeline.Counts) int64) column[standing.Status] {
		return column[standing.Status]{name, types.Int64, func(s standing.Status) any {
			var counts *pipeline.Counts
			if wire.Unmarshal(s.Detail, &counts) != nil || counts == nil {
				return nil
			}
			return of(*counts)
		}}
	}
	return taskKind{
		kind: tasks.Pipeline, create: (*Admin).readCreatePipeline, fill: (*Admin).countFiles,
		show: result[standing.Status]{
			taskName, taskState,
			count("files_loaded", func(c pipeline.Counts) int64 { return c.Loaded }),
			count("files_failed", func(c pipeline.Counts) int64 { return c.Failed }),
			count("files_waiting", func(c pipeline.Counts) int64 { return c.Waiting }),
			taskLag, taskError,
		},
	}
}

// countFiles keeps the owner's last counts if the shards don't answer. That is when SHOW PIPELINES is needed most.
func (a *Admin) countFiles(call *statement.Call, status *standing.Status) error {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(call, patience)
	defer cancel()
	spec, err := pipelineSpecOf(status.Task)
	if err != nil {
		return err
	}
	counts, err := a.pipelines.Counts(ctx, status.Task, spec.Table)
	if err != nil {
		return call.Err()
	}
	status.Detail, err = wire.Marshal(counts)
	return err
}

// pipelineSpec has what a pipeline's text leaves to its session.
type pipelineSpec struct {
	Table      catalog.Name
	AnsiQuotes bool
	// Columns stand in for a list, if the files have no header and the text has none. The table's order may change.
	Columns []string `cbor:",omitempty"`
}

func pipelineSpecOf(t tasks.Task) (spec pipelineSpec, _ error) {
	err := wire.UnmarshalStrict(t.Spec, &spec)
	return spec, err
}

func (a *Admin) readCreatePipeline(t *tokens, head taskHead) ast.Statement {
	from := t.position()
	t.need("AS", "IMPORT")
	requests := readImports(t)
	text := "AS " + strings.TrimSpace(strings.TrimSuffix(t.source[min(from, t.finish()):t.finish()], ";"))
	return statement.Exec("CREATE PIPELINE", func(call *statement.Call) error {
		defined, err := a.definePipeline(call, requests)
		if err != nil {
			return err
		}
		table := defined.Import.Table
		if schema.IsTemporary(table.Database) {
			return statement.RefuseTemporary(table.Name)
		}
		spec := pipelineSpec{Table: catalog.Name{Database: table.Database, Table: table.Name}, AnsiQuotes: t.options.AnsiQuotes}
		if len(requests[0].columns) == 0 && defined.Import.ParsedOptions().Dialect.NoHeader {
			for _, position := range table.Writable() {
				spec.Columns = append(spec.Columns, table.Columns[position].Name)
			}
		}
		_, err = a.createTask(call, head, text, spec, nil)
		return err
	})
}

// defineRunning is a pipeline.Definer.
func (a *Admin) defineRunning(ctx context.Context, run *standing.Run) (defined pipeline.Definition, _ error) {
	spec, err := pipelineSpecOf(run.Task)
	if err != nil {
		return defined, err
	}
	t := newTokens(run.Task.Text, ast.ParserOptions{AnsiQuotes: spec.AnsiQuotes})
	t.need("AS", "IMPORT")
	requests := readImports(t)
	if t.err != nil {
		return defined, t.err
	}
	requests[0].table.DbQualifier = ast.NewTableIdent(spec.Table.Database)
	if spec.Columns != nil {
		requests[0].columns = spec.Columns
	}
	err = a.asCreator(ctx, run, func(call *statement.Call) (err error) {
		defined, err = a.definePipeline(call, requests)
		return err
	})
	defined.Import.ColumnsImplied = spec.Columns != nil
	return defined, err
}

// definePipeline checks the privileges too.
func (a *Admin) definePipeline(call *statement.Call, requests []importRequest) (d pipeline.Definition, err error) {
	r := requests[0]
	r.options = maps.Clone(r.options)
	refusal := refuseInPipeline(requests)
	if d.Every, err = takePollSeconds(r.options); refusal == nil {
		refusal = err
	}
	delete(r.options, "skip_loaded") // as it always does
	delete(r.options, "detached")
	delete(r.options, "replace_where")
	if d.Import, err = a.prepareImport(call, r); err != nil { // so that one who may not import learns nothing more
		return d, err
	} else if refusal != nil {
		return d, refusal
	}
	if err := d.Import.Check(); err != nil {
		return d, err
	}
	if options := d.Import.ParsedOptions(); options.Dialect.Kind.IsLake() {
		return d, fault.New(fault.BadInput, "a pipeline cannot follow format = '%s', since such a table moves its old rows to new files", options.Dialect.Kind)
	}
	for _, pattern := range d.Import.URLs {
		if _, err := a.Bulk.Sources.Under(r.options["profile"]).Watch(pattern); err != nil {
			return d, err
		}
	}
	return d, nil
}

func refuseInPipeline(requests []importRequest) error {
	switch r := requests[0]; {
	case len(requests) > 1:
		return fault.New(fault.BadInput, "a pipeline loads one table, so it takes no ALSO INTO")
	case !r.from.IsEmpty():
		return fault.New(fault.BadInput, "a pipeline loads files, so it takes no FROM TABLE")
	case source.AreLocal(r.urls):
		return fault.New(fault.BadInput, "a pipeline's files must be at s3:// or file://, where the nodes can look for them")
	}
	for _, option := range []string{"replace_where", "reload", "mark_loaded", "label", "expect_files", "dry_run"} {
		if _, given := requests[0].options[option]; given {
			return fault.New(fault.BadInput, "a pipeline loads each file once and by itself, so it takes no option %s", option)
		}
	}
	return nil
}

func takePollSeconds(options map[string]string) (time.Duration, error) {
	const least, most = 0.1, 86400
	text, given := options["poll_seconds"]
	if delete(options, "poll_seconds"); !given {
		return time.Second, nil
	}
	seconds, err := strconv.ParseFloat(text, 64)
	if isInRange := least <= seconds && seconds <= most; err != nil || !isInRange {
		return 0, fault.New(fault.BadInput, "option poll_seconds: want a number from %v to %v, not %q", least, most, text)
	}
	return time.Duration(seconds * float64(time.Second)), nil
}

// readRetryPipeline reads what follows RETRY.
func (a *Admin) readRetryPipeline(t *tokens) ast.Statement {
	t.need("PIPELINE")
	name, url := t.table(), ""
	if t.take("FILE") {
		if url = t.literal("the file's URL"); url == "" {
			t.fail("the file's URL")
		}
	}
	return statement.As(session.Defines, statement.Exec("RETRY PIPELINE", func(call *statement.Call) error {
		task, err := a.findTask(call, tasks.Pipeline, name, sql.PrivilegeType_Super)
		if err != nil {
			return err
		}
		return a.pipelines.Retry(call, task, url, call.Access().Locks)
	}))
}

// pipelineFile is a row of information_schema.pipeline_files.
type pipelineFile struct {
	pipeline.File
	task *tasks.Task
}

func pipelineFiles() listedTable {
	// A store tells upper from lower case.
	url := types.MustCreateString(sqltypes.VarChar, 4096, sql.Collation_utf8mb4_0900_bin)
	ofJob := func(f pipelineFile, value int64) any {
		if f.Load.Number == 0 {
			return nil
		}
		return value
	}
	at := func(micros int64) any {
		if micros == 0 {
			return nil
		}
		return instant(time.UnixMicro(micros))
	}
	return schemaTable("pipeline_files", result[pipelineFile]{
		{"pipeline_name", nameText, func(f pipelineFile) any { return f.task.Name }},
		{"url", url, func(f pipelineFile) any { return f.Object.URL }},
		{"job_id", types.Uint64, func(f pipelineFile) any { return orNull(f.Load.Job) }},
		{"state", types.Text, func(f pipelineFile) any { return string(f.State) }},
		{"rows", types.Int64, func(f pipelineFile) any { return ofJob(f, f.Load.Rows) }},
		{"skipped_rows", types.Int64, func(f pipelineFile) any { return ofJob(f, f.Load.SkippedRows) }},
		{"error", types.LongText, func(f pipelineFile) any { return orNull(failure(catalog.Job{Error: f.Error}).Message) }},
		{"seen_at", types.TimestampMaxPrecision, func(f pipelineFile) any { return at(f.SeenAt) }},
		{"loaded_at", types.TimestampMaxPrecision, func(f pipelineFile) any { return at(f.Load.At) }},
		{"database_name", nameText, func(f pipelineFile) any { return f.task.Database }},
	}, (*Admin).listPipelineFiles)
}

func (a *Admin) listPipelineFiles(call *statement.Call, equal map[string]string, yield func(pipelineFile) bool) error {
	all, err := a.visibleTasks(call, tasks.Pipeline)
	differs := func(column, value string) bool {
		wanted, given := equal[column]
		return given && !strings.EqualFold(strings.TrimRight(wanted, " "), value)
	}
	pick := pipeline.Pick{URL: equal["url"], State: pipeline.State(strings.ToLower(equal["state"]))}
	for i, more := 0, true; i < len(all) && more && err == nil; i++ {
		t := &all[i]
		if differs("pipeline_name", t.Name) || differs("database_name", t.Database) {
			continue
		}
		var spec pipelineSpec
		if spec, err = pipelineSpecOf(*t); err != nil {
			break
		}
		err = a.pipelines.Files(call, *t, spec.Table, pick, func(f pipeline.File) bool {
			if f.Error != nil {
				f.Error = redactFile(call, f)
			}
			more = yield(pipelineFile{f, t})
			return more
		})
	}
	return err
}

// redactFile shows a file's error as it would that of the job that met it.
func redactFile(call *statement.Call, f pipeline.File) *fault.Error {
	job := catalog.Job{
		ID: f.Try.Job, Kind: catalog.Import, Database: f.Try.Table.Database, TableName: f.Try.Table.Table, Error: f.Error, MarksStored: true,
		User: f.Try.User, Host: f.Try.Host, AccountID: f.Try.AccountID,
	}
	return call.Caller().RedactJob(job).Error
}
