package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/migrate"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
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
		return order.NameOf(l.Table).String()
	}},
	{"lost_shards", types.Text, func(l health.Loss) any { return numberList(l.Lost) }},
	{"disputed_shards", types.Text, func(l health.Loss) any { return numberList(l.Disputed) }},
	{"lost_jobs", types.Text, lostJobs},
}

func lostJobs(l health.Loss) any {
	if len(l.Jobs.Listed) == 0 && l.Jobs.Through > 0 {
		return "older than the history"
	}
	if l.Unlisted {
		return fmt.Sprint(numberList(l.Jobs.Listed), ", and any up to ", l.Jobs.Through)
	}
	return numberList(l.Jobs.Listed)
}

var acceptedRows = slices.Concat(lossRows, result[health.Loss]{
	{"dropped_constraints", types.Text, func(l health.Loss) any { return orNull(strings.Join(l.Dropped, "; ")) }},
})

func numberList[T int | uint64](numbers []T) any {
	return orNull(strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ","))
}

func (a *Admin) showLosses() ast.Statement { return lossRows.query("SHOW LOSSES", a.findLosses) }

// findLosses gives a row without a table if some lost shards hold none.
func (a *Admin) findLosses(call *statement.Call) ([]health.Loss, error) {
	report, err := a.awaitReport(call, verdictTime, func(r *health.Report) bool {
		return r.Count(health.Unavailable) <= len(r.LostShards)
	})
	if err != nil {
		return nil, err
	}
	losses, err := a.Losses(call, report.LostShards)
	hasAll := func(l health.Loss) bool { return len(l.Lost) == len(report.LostShards) }
	if len(report.LostShards) > 0 && !slices.ContainsFunc(losses, hasAll) {
		losses = append(losses, health.Loss{Lost: report.LostShards})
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
	return acceptedRows.query("ACCEPT LOSS", func(call *statement.Call) ([]health.Loss, error) {
		losses, err := a.findLosses(call)
		if err != nil || len(losses) == 0 {
			return nil, err
		}
		if err := a.resumeShards(call, losses); err != nil {
			return nil, err
		}
		testhook.Wait(call, "before-mending-tables")
		var failures error
		for i, loss := range losses {
			if loss.Table == nil {
				continue
			}
			if err := a.mendTable(call, &losses[i]); err != nil && !fault.Is(err, fault.NotFound) {
				failures = errors.Join(failures, fmt.Errorf("table %s stays out of service: %w", order.NameOf(loss.Table), err))
			}
		}
		if failures != nil {
			return nil, withCosts(failures, losses)
		}
		for _, loss := range losses {
			if len(loss.Dropped) > 0 {
				_ = a.Catalog.NoteBroken(call, loss.Table.ID, nil) // or they are listed once more
			}
		}
		return losses, nil
	})
}

// withCosts adds to an error what the statement's rows would have said.
func withCosts(err error, losses []health.Loss) error {
	for _, loss := range losses {
		if len(loss.Dropped) > 0 {
			err = fmt.Errorf("%w; %s has lost %s", err, order.NameOf(loss.Table), strings.Join(loss.Dropped, ", "))
		}
		if jobs := lostJobs(loss); jobs != nil {
			err = fmt.Errorf("%w; %s has lost jobs %v", err, order.NameOf(loss.Table), jobs)
		}
	}
	return err
}

func (a *Admin) resumeShards(ctx context.Context, losses []health.Loss) error {
	var shards []int
	tables := map[schema.TableID]evidence.LostJobs{}
	for _, loss := range losses {
		if len(loss.Lost) > len(shards) { // every table lies on the first so many
			shards = loss.Lost
		}
		if loss.Table != nil && len(loss.Lost) > 0 {
			tables[loss.Table.ID] = loss.Jobs
		}
	}
	if len(shards) == 0 {
		return nil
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

// mendTable decides a table's dispute, and makes its indexes and constraints match the rows that are left.
func (a *Admin) mendTable(call *statement.Call, loss *health.Loss) error {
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
	differing, broken, err := a.Bulk.Checks.Untrue(call, id)
	if err == nil && len(broken) > 0 {
		table, err = a.dropConstraints(call, table, broken, loss)
	}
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
	if err := a.Catalog.NoteChecked(call, id, view.Losses.Tables[id].AcceptedAt, matching); err != nil || len(rebuild.Clauses) == 0 {
		return err
	}
	build, err := a.Bulk.Migrations.BuildIndexes(call, migrate.Migration{Table: table, Change: rebuild, Access: call.Access()})
	if err == nil {
		_, err = statement.Await(call, a.Catalog, build.ID, func() bool { return false })
	}
	return err
}

// dropConstraints makes a table's definition true of its rows again, and returns it. Queries and restores rely on that.
func (a *Admin) dropConstraints(call *statement.Call, t *schema.Table, broken []schema.Constraint, loss *health.Loss) (*schema.Table, error) {
	var change schema.Change
	var dropped []string
	for _, constraint := range broken {
		clause := schema.Clause{Op: schema.DropCheck, Name: constraint.Name}
		if constraint.NotNull {
			position, _ := t.Column(constraint.Name)
			clause.Op, clause.Column = schema.ModifyColumn, &t.Unconstrained().Columns[position]
		}
		change.Clauses, dropped = append(change.Clauses, clause), append(dropped, constraint.String())
	}
	all := slices.Concat(slices.DeleteFunc(slices.Clone(loss.Dropped), func(c string) bool { return slices.Contains(dropped, c) }), dropped)
	if err := a.Catalog.NoteBroken(call, t.ID, all); err != nil {
		return nil, err
	}
	migration := fence.Alter(order.NameOf(t), func(now *schema.Table) (schema.Change, error) {
		if now.ID != t.ID || now.Generation != t.Generation {
			return change, fault.New(fault.Conflict, "it was changed meanwhile: try again")
		}
		return change, nil
	})
	if err := a.Catalog.Migrate(call, migration, nil, resumeTime); err != nil {
		return nil, err
	}
	slog.Warn("dropped the constraints that a table's remaining rows break", "table", order.NameOf(t), "constraints", dropped)
	loss.Dropped = all
	_, view, err := a.Catalog.Now(call)
	if err != nil {
		return nil, err
	}
	if changed, found := view.TableByID(t.ID); found {
		return changed, nil
	}
	return nil, fault.New(fault.NotFound, "table %s has been dropped", t.Name)
}

func rebuildClauses(t *schema.Table, index schema.Index) []schema.Clause {
	return []schema.Clause{{Op: schema.DropIndex, Name: index.Name}, t.Redefinition(index)}
}
