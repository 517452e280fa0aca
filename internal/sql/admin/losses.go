package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/statement"
	"bulkhead/internal/storage/health"
)

const (
	// verdictTime is how long replicas get, after a give-up or a start, to find out that their shard is lost.
	verdictTime = 5 * time.Second
	// resumeTime is how long lost shards get to serve again once their loss is accepted.
	resumeTime = time.Minute
)

var lossRows = result[health.Loss]{
	{"table", types.Text, func(l health.Loss) any {
		if l.Table == nil {
			return nil
		}
		return fence.NameOf(l.Table).String()
	}},
	{"lost_shards", types.Text, func(l health.Loss) any { return numberList(l.Lost) }},
	{"disputed_shards", types.Text, func(l health.Loss) any { return numberList(l.Disputed) }},
	{"lost_jobs", types.Text, func(l health.Loss) any {
		if len(l.Jobs.Listed) == 0 && l.Jobs.Through > 0 {
			return "older than the history"
		}
		return numberList(l.Jobs.Listed)
	}},
}

func numberList[T int | uint64](numbers []T) any {
	return orNull(strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ","))
}

func (a *Admin) showLosses() ast.Statement { return lossRows.query("SHOW LOSSES", a.findLosses) }

// findLosses gives a row without a table if shards are lost in a cluster that has none.
func (a *Admin) findLosses(call *statement.Call) ([]health.Loss, error) {
	if err := call.Require(cluster, sql.PrivilegeType_Super); err != nil {
		return nil, err
	}
	report, err := a.awaitReport(call, verdictTime, func(r *health.Report) bool {
		return r.Count(health.Unavailable) <= len(r.LostShards)
	})
	if err != nil {
		return nil, err
	}
	losses, err := a.Losses(call, report.LostShards)
	if len(losses) == 0 && len(report.LostShards) > 0 {
		losses = []health.Loss{{Lost: report.LostShards}}
	}
	return losses, err
}

// checkNotLost keeps a label from vouching for a job whose rows a lost shard lacks. Once that loss is accepted,
// the catalog refuses the label itself.
func (a *Admin) checkNotLost(ctx context.Context, earlier catalog.Job) error {
	report, err := a.Survey(ctx)
	if err != nil || len(report.LostShards) == 0 {
		return err
	}
	losses, err := a.Losses(ctx, report.LostShards)
	if slices.ContainsFunc(losses, func(l health.Loss) bool { return l.Table.ID == earlier.Table && l.Jobs.Has(earlier.ID) }) {
		return fault.New(fault.Corrupt, "job %d loaded label '%s', but a shard with its rows is lost: see bulkhead status", earlier.ID, earlier.Label)
	}
	return err
}

// awaitReport returns the first report that is good, or the last within the limit.
func (a *Admin) awaitReport(ctx context.Context, limit time.Duration, good func(*health.Report) bool) (*health.Report, error) {
	for began := time.Now(); ; wait.Sleep(ctx, 200*time.Millisecond) {
		report, err := a.Survey(ctx)
		if err != nil || good(report) || time.Since(began) > limit {
			return report, err
		}
	}
}

// acceptLoss goes on without what is lost. Each step is recorded, so it can be run again if it is interrupted.
func (a *Admin) acceptLoss() ast.Statement {
	return lossRows.query("ACCEPT LOSS", func(call *statement.Call) ([]health.Loss, error) {
		losses, err := a.findLosses(call)
		if err != nil || len(losses) == 0 {
			return nil, err
		}
		if err := a.resumeShards(call, losses); err != nil {
			return nil, err
		}
		testhook.Wait(call, "before-mending-tables")
		var failures error
		for _, loss := range losses {
			if loss.Table == nil {
				continue
			}
			if err := a.mendTable(call, loss); err != nil && !fault.Is(err, fault.NotFound) {
				failures = errors.Join(failures, fmt.Errorf("table %s stays out of service: %w", fence.NameOf(loss.Table), err))
			}
		}
		return losses, failures
	})
}

func (a *Admin) resumeShards(ctx context.Context, losses []health.Loss) error {
	shards, tables := losses[0].Lost, map[schema.TableID]fence.LostJobs{}
	if len(shards) == 0 {
		return nil
	}
	for _, loss := range losses {
		if loss.Table != nil {
			tables[loss.Table.ID] = loss.Jobs
		}
	}
	if err := a.Catalog.AcceptLoss(ctx, shards, tables); err != nil {
		return err
	}
	serve := func(r *health.Report) bool {
		return len(r.LostShards) == 0 && !slices.ContainsFunc(shards, func(id int) bool { return r.Shards[id] == health.Unavailable })
	}
	report, err := a.awaitReport(ctx, resumeTime, serve)
	if err == nil && !serve(report) {
		return fault.New(fault.Conflict, "the loss is accepted, but not all of its shards serve yet: see bulkhead status, and try again")
	}
	return err
}

// mendTable decides a table's dispute, and makes its unique indexes match the rows that are left.
func (a *Admin) mendTable(call *statement.Call, loss health.Loss) error {
	id := loss.Table.ID
	if len(loss.Disputed) > 0 {
		if err := a.Scrubber.KeepFullest(call, id, loss.Disputed); err != nil {
			return err
		}
		if err := a.Catalog.AcceptDispute(call, id, loss.Disputed, loss.Jobs); err != nil {
			return err
		}
	}
	_, view, err := a.Catalog.Now(call)
	if err != nil {
		return err
	}
	table, found := view.TableByID(id)
	if !found || len(view.Losses.UncheckedIndexes(table)) == 0 {
		return nil
	}
	differing, err := a.Bulk.DifferingIndexes(call, id)
	if err != nil {
		return err
	}
	var matching []schema.IndexID
	var rebuild schema.Change
	for _, index := range view.Losses.UncheckedIndexes(table) {
		if slices.Contains(differing, index.ID) {
			rebuild.Clauses = append(rebuild.Clauses, rebuildClauses(table, index)...)
		} else {
			matching = append(matching, index.ID)
		}
	}
	if err := a.Catalog.NoteChecked(call, id, matching); err != nil || len(rebuild.Clauses) == 0 {
		return err
	}
	build, err := a.Bulk.BuildIndexes(call, job.Migration{Table: table, Change: rebuild, Access: call.Access()})
	if err == nil {
		_, err = statement.Await(call, a.Catalog, build.ID, func() bool { return false })
	}
	return err
}

func rebuildClauses(t *schema.Table, index schema.Index) []schema.Clause {
	return []schema.Clause{{Op: schema.DropIndex, Name: index.Name}, t.Redefinition(index)}
}
