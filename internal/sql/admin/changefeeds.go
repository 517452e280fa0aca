package admin

import (
	"maps"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/feed"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/sql/statement"
)

func changefeeds() taskKind {
	ofStep := func(value func(feed.Step) any) func(standing.Status) any {
		return func(s standing.Status) any {
			var step feed.Step
			_ = s.Decode(&step) // fill has encoded it
			return value(step)
		}
	}
	return taskKind{
		kind: tasks.Changefeed, create: (*Admin).readCreateChangefeed,
		show: result[standing.Status]{
			taskName, taskState,
			{"last_step", types.Uint64, ofStep(func(step feed.Step) any { return step.Number })},
			{"snapshot_at", types.TimestampMaxPrecision, ofStep(func(step feed.Step) any {
				if step.Time == 0 {
					return nil
				}
				return instant(time.UnixMicro(step.Time))
			})},
			taskLag, taskError,
		},
		fill: func(a *Admin, call *statement.Call, status *standing.Status) error {
			step, err := a.Bulk.Feeds.LastStep(call, status.Task)
			if taken := time.UnixMicro(step.Time); taken.After(status.CaughtUp) { // a lost owner's report may be a minute old
				status.CaughtUp = taken
			}
			if err == nil {
				status.Detail, err = wire.MarshalStrict(step)
			}
			return err
		},
	}
}

// readCreateChangefeed reads FOR TABLE table INTO 'url' [WITH options].
func (a *Admin) readCreateChangefeed(t *tokens, head taskHead) ast.Statement {
	t.need("FOR", "TABLE")
	table := t.table()
	from := t.position()
	t.need("INTO")
	url := t.literal("the folder's URL")
	options := readOptions(t)
	rest := strings.TrimSuffix(strings.TrimSpace(t.source[from:t.position()]), ";")
	return statement.Exec("CREATE CHANGEFEED", func(call *statement.Call) error {
		if head.replaces {
			return fault.NotSupported("CREATE OR REPLACE CHANGEFEED")
		}
		name, err := call.Authorize(table, sql.PrivilegeType_Select)
		if err != nil {
			return err
		}
		options := maps.Clone(options) // a prepared statement runs again
		profile, err := a.takeProfile(options, url)
		if err != nil {
			return err
		}
		spec, err := feed.ParseSpec(url, options)
		if spec.Files.Profile = profile; err != nil {
			return err
		}
		// A name that is taken comes before a folder that is, since IF NOT EXISTS spares only that error.
		begin, refusal := a.Bulk.Feeds.Prepare(call, name, &spec)
		text := "FOR TABLE " + quoteName(name.Database) + "." + quoteName(name.Table) + " INTO " + rest
		_, err = a.createTask(call, head, text, spec, func(tx *kv.Tx, task tasks.Task, _ *tasks.Task) error {
			if refusal != nil {
				return refusal
			}
			return begin(tx, task)
		})
		return err
	})
}
