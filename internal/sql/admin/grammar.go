package admin

import (
	"context"
	"maps"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// read parses the statements that MySQL's grammar lacks, or that the engine's does.
func (a *Admin) read(text string, options ast.ParserOptions) (stmt ast.Statement, end int) {
	if plain, end := sqltext.CutViewStatement(text, options); end > 0 {
		return a.readViewStatement(plain, options), end
	}
	t := newTokens(text, options)
	switch {
	case t.take("IMPORT"):
		stmt = statement.As(session.Defines, a.importInto(readImports(t)))
	case t.take("LOAD"):
		stmt = a.readLoad(t)
	case t.take("SET"):
		stmt = readLoadCharset(t)
	case t.take("SEND"):
		stmt = a.readSend(t)
	case t.take("BACKUP"):
		stmt = a.readBackup(t)
	case t.take("RESTORE"):
		stmt = a.readRestore(t)
	case t.take("EXPORT"):
		stmt = a.readExport(t)
	case t.take("UNDO"):
		stmt = a.readUndo(t)
	case t.take("UNDROP"):
		stmt = a.readUndrop(t)
	case t.take("CREATE"):
		stmt = a.readCreateTask(t)
	case t.take("ALTER"):
		stmt = a.readAlterEvent(t)
	case t.take("DROP"):
		if stmt = a.readDropTask(t); stmt == nil {
			stmt = a.readDropBackups(t)
		}
	case t.take("SHOW"):
		stmt = a.readShow(t)
	case t.take("REVOKE"):
		return a.readRevokeAll(t)
	case t.take("CANCEL"):
		t.need("IMPORT", "JOB")
		stmt = a.controlJob("CANCEL", t.number("a job id"), a.Catalog.Cancel)
	case t.take("PAUSE"):
		if stmt = a.readPauseTask(t, "PAUSE"); stmt == nil {
			t.need("IMPORT", "JOB")
			stmt = a.controlJob("PAUSE", t.number("a job id"), a.Catalog.Pause)
		}
	case t.take("RESUME"):
		if stmt = a.readPauseTask(t, "RESUME"); stmt == nil {
			t.need("IMPORT", "JOB")
			stmt = a.controlJob("RESUME", t.number("a job id"), a.Catalog.Resume)
		}
	case t.take("RETRY"):
		stmt = a.readRetryPipeline(t)
	case t.take("CHECK"):
		stmt = statement.As(session.Maintains, a.checkTables(readCheck(t)))
	case t.take("START"):
		stmt = readStart(t)
	case t.take("DRAIN"):
		t.need("NODE")
		stmt = changeMember(t.literal("the node's name"), a.Catalog.Drain)
	case t.take("UNDRAIN"):
		t.need("NODE")
		stmt = changeMember(t.literal("the node's name"), a.Catalog.Undrain)
	case t.take("ACCEPT"):
		t.need("LOSS")
		stmt = statement.As(session.Maintains, a.acceptLoss())
	case t.take("FINISH"):
		t.need("UPGRADE")
		stmt = a.finishUpgrade()
	case t.take("TAKE"):
		t.need("BACK", "NODE")
		stmt = changeMember(t.literal("the node's name"), a.Catalog.TakeBack)
	case t.take("GIVE"):
		if t.need("UP"); t.take("META") {
			stmt = a.giveUpMeta(t.literal("the member's name"))
		} else {
			t.need("NODE")
			stmt = changeMember(t.literal("the member's name"), a.Catalog.GiveUp)
		}
	}
	if stmt == nil {
		return nil, 0
	}
	if end = t.finish(); t.err != nil {
		return statement.Fail(t.err), len(text)
	}
	return stmt, end
}

// readRevokeAll reads REVOKE ALL PRIVILEGES ON, which the engine's grammar has only without the word PRIVILEGES.
func (a *Admin) readRevokeAll(t *tokens) (stmt ast.Statement, end int) {
	start := "REVOKE ALL ON "
	if t.take("IF") && t.take("EXISTS") {
		start = "REVOKE IF EXISTS ALL ON "
	}
	if !t.take("ALL") || !t.take("PRIVILEGES") || t.kind != ast.ON {
		return nil, 0
	}
	rest := t.source[t.position():]
	stmt, end, err := ast.ParseOneWithOptions(context.Background(), start+rest, t.options)
	if err != nil {
		return statement.Fail(statement.SyntaxError("%v", err)), len(t.source)
	}
	return a.replace(stmt), min(t.position()+end-len(start), len(t.source))
}

func (a *Admin) readShow(t *tokens) ast.Statement {
	switch {
	case t.take("CLUSTER"):
		if t.take("REVISION") {
			return a.showRevision()
		}
		t.need("STATUS")
		return a.showStatus()
	case t.take("LOSSES"):
		return a.showLosses()
	case t.take("BACKUPS"):
		return a.readShowBackups(t)
	case !t.take("IMPORT"):
		return a.readShowTasks(t)
	case t.take("JOB"):
		return a.showJob(t.number("a job id"))
	case t.take("ERRORS"):
		return a.showErrors(t.number("a job id"))
	case t.take("QUEUE"):
		return a.showQueue()
	case !t.take("JOBS"):
		t.fail("JOBS, JOB, ERRORS or QUEUE")
	}
	return a.showJobs(readFilter(t))
}

// importRequest is IMPORT INTO table [(columns)] [SET assignments] FROM {'url', ... | TABLE table} [WHERE condition] [WITH options].
type importRequest struct {
	table   ast.TableName
	columns []string
	urls    []string
	from    ast.TableName
	options map[string]string
	// set and where are text, since a prepared statement runs many times.
	set, where string
	// hasVariables makes a session's variable of each @name that the column list lacks.
	hasVariables bool
	// asConstants spells their values as 0.6 did.
	asConstants bool
}

// wholeOptions are for all the tables of an import, whichever of them has them.
var wholeOptions = []string{"label", "dry_run", "detached"}

// readImports reads an import's first table, and those after ALSO.
func readImports(t *tokens) (requests []importRequest) {
	whole := map[string]string{}
	for more := true; more; more = t.take("ALSO") {
		r := readImport(t)
		for _, name := range wholeOptions {
			value, given := r.options[name]
			if !given {
				continue
			}
			if earlier, repeated := whole[name]; repeated && earlier != value && t.err == nil {
				t.err = statement.SyntaxError("the option %s is for all the tables, but is given two values", name)
			}
			whole[name] = value
		}
		requests = append(requests, r)
	}
	for _, r := range requests {
		maps.Copy(r.options, whole)
	}
	return requests
}

func readImport(t *tokens) (r importRequest) {
	t.need("INTO")
	r.table = t.table()
	if t.take("(") {
		r.columns = readColumns(t)
	}
	r.set = t.clause("SET", ast.FROM)
	t.need("FROM")
	if t.take("TABLE") {
		r.from = t.table()
	} else {
		for more := true; more; more = t.take(",") {
			r.urls = append(r.urls, t.literal("TABLE or the source's URL"))
		}
	}
	r.where = t.clause("WHERE", ast.WITH)
	r.options = readOptions(t)
	return r
}

// readColumns reads the rest of a column list.
func readColumns(t *tokens) (columns []string) {
	for more := true; more; more = t.take(",") {
		columns = append(columns, t.name("a column's name"))
	}
	t.need(")")
	return columns
}

// readOptions reads WITH and what follows it, if that is next. A bare option's value is "true".
func readOptions(t *tokens) map[string]string {
	options := map[string]string{}
	for more := t.take("WITH"); more; more = t.take(",") {
		name, value := strings.ToLower(t.name("an option's name")), "true"
		if t.take("=") {
			value = t.value(name == "null")
		} else if plan.NeedsValue(name) {
			t.fail("= and the option's value")
		}
		if _, repeated := options[name]; repeated && t.err == nil {
			t.err = statement.SyntaxError("the option %s is given twice", name)
		}
		options[name] = value
	}
	return options
}

func readCheck(t *tokens) (tables []ast.TableName) {
	if !t.take("TABLES") {
		t.need("TABLE")
	}
	for more := true; more; more = t.take(",") {
		tables = append(tables, t.table())
	}
	// MySQL's options ask for a lighter or a fuller check. There is only the full one.
	for _, option := range []string{"QUICK", "FAST", "MEDIUM", "EXTENDED", "CHANGED"} {
		t.take(option)
	}
	return tables
}

// readStart checks the options of START TRANSACTION, of which the engine's grammar takes only one. The gateway heeds them.
func readStart(t *tokens) ast.Statement {
	if !t.take("TRANSACTION") {
		return nil
	}
	var readOnly, readWrite bool
	for more := t.kind != 0 && t.kind != ';'; more; more = t.take(",") {
		switch {
		case !t.take("READ"):
			t.need("WITH", "CONSISTENT", "SNAPSHOT")
		case t.take("ONLY"):
			readOnly = true
		default:
			t.need("WRITE")
			readWrite = true
		}
	}
	if readOnly && readWrite {
		t.fail("READ ONLY or READ WRITE, not both,")
	}
	return &ast.Begin{}
}
