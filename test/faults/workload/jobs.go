package workload

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bulkhead/test/faults/history"
)

// IndexBuild stands for the index build wherever a job is named by its night.
const IndexBuild = 0

// tagExpression equals the tag, so an index on it must hold and refuse what one on the column would.
const tagExpression = "LEFT(tag, 40)"

func (c Config) buildIndex() string {
	key := "tag"
	if c.IndexOnExpression {
		key = "(" + tagExpression + ")"
	}
	return "CREATE UNIQUE INDEX " + history.BuiltIndex + " ON $db.parcels (" + key + ")"
}

// Submit sends a night's import, or the index build, to a node, and waits for the answer.
func (r *Round) Submit(ctx context.Context, node, night int) history.Op {
	op := history.Op{Kind: history.Build, Node: node}
	if night != IndexBuild {
		op.Kind, op.Night = history.Import, night
	}
	return r.record(op, func(op *history.Op) error {
		result, err := r.Nodes[node-1].ExecContext(ctx, strings.ReplaceAll(r.jobText[night], "$db", r.Database))
		if err == nil && r.deletes(night) {
			op.Changed, err = result.RowsAffected()
		}
		return err
	})
}

// Load does what a scheduler would: it sends a job again until it has succeeded.
func (r *Round) Load(ctx context.Context, night int) error {
	ctx, cancel := context.WithTimeout(ctx, persistence)
	defer cancel()
	var last history.Op
	for ; ctx.Err() == nil; sleep(ctx, 200*time.Millisecond) {
		jobs, _, err := r.jobs(ctx)
		if err != nil {
			return err
		}
		has := func(state string) bool {
			return slices.ContainsFunc(jobs, func(j history.Job) bool { return j.Night == night && j.State == state })
		}
		if has(history.Succeeded) {
			return nil
		} else if has(history.Running) {
			continue
		}
		try, cancel := context.WithTimeout(ctx, patience)
		last = r.Submit(try, r.anyNode(), night)
		cancel()
		if last.Outcome == history.OK || slices.Contains(mayLose, night) && last.Code == duplicate {
			return nil // the checker judges whether that was right
		}
	}
	return fmt.Errorf("the job of night %d did not succeed within %v: %s", night, persistence, last.Error)
}

// mayLose are the nights that want a code which another row may get.
var mayLose = []int{doomedNight, history.ContestedNight, history.FirstTwin, history.SecondTwin}

// LoadTwins sends two imports together, of which only one can succeed.
func (r *Round) LoadTwins(ctx context.Context) error {
	second := make(chan error)
	go func() { second <- r.Load(ctx, history.SecondTwin) }()
	return errors.Join(r.Load(ctx, history.FirstTwin), <-second)
}

// Job returns a night's newest job as the latest poll showed it. It needs Traffic.
func (r *Round) Job(night int) history.Job {
	r.mu.Lock()
	defer r.mu.Unlock()
	return latest(r.latest.Jobs, night)
}

func latest(jobs []history.Job, night int) (last history.Job) {
	for _, job := range jobs {
		if job.Night == night && job.ID > last.ID {
			last = job
		}
	}
	return last
}

const showJobs = "SHOW IMPORT JOBS WHERE database_name = '$db'"

// jobs returns those of parcels, and those of the other tables.
func (r *Round) jobs(ctx context.Context) (jobs, others []history.Job, err error) {
	result, err := r.insist(ctx, showJobs)
	jobs, others = r.jobsIn(result)
	return jobs, others, err
}

func (r *Round) jobsIn(t table) (jobs, others []history.Job) {
	for _, row := range t.rows {
		field := func(column string) string { return t.field(row, column) }
		job := history.Job{
			ID: int64(number(field("job_id"))), Night: number(strings.TrimPrefix(field("label"), "night-")),
			State: field("state"), Phase: field("phase"), Rows: number(field("rows")), Error: field("error"),
			Replaced: number(field("replaced_rows")), Duplicates: number(field("duplicate_rows")), Deleted: number(field("deleted_rows")),
		}
		if field("kind") == "delete" {
			job.Night = r.deleteOf(field("source"))
		}
		if field("table_name") == "parcels" {
			jobs = append(jobs, job)
		} else {
			others = append(others, job)
		}
	}
	return jobs, others
}

// Cancel asks a node to cancel a job.
func (r *Round) Cancel(ctx context.Context, node int, job int64) history.Op {
	return r.record(history.Op{Kind: history.Cancel, Node: node, Key: job}, func(*history.Op) error {
		_, err := r.query(ctx, r.Nodes[node-1], fmt.Sprint("CANCEL IMPORT JOB ", job))
		return err
	})
}

// DropIndex tries to drop the spare index, waiting a second at a time, until that has or may have happened.
func (r *Round) DropIndex(ctx context.Context) {
	for ctx.Err() == nil && r.migrate(ctx, history.Op{Value: "spare", Drops: true}, "DROP INDEX spare").Outcome == history.Refused {
		sleep(ctx, 200*time.Millisecond)
	}
}

// AddColumn adds columns until one is confirmed, which shows that the table is free.
func (r *Round) AddColumn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, persistence)
	defer cancel()
	for {
		name := fmt.Sprint("extra_", r.serial.Add(1))
		op := r.migrate(ctx, history.Op{Value: name}, "ADD COLUMN "+name+" INT")
		if op.Outcome == history.OK {
			return nil
		}
		if !sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("no column could be added: %s", op.Error)
		}
	}
}

func (r *Round) migrate(ctx context.Context, op history.Op, clause string) history.Op {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	op.Kind, op.Node = history.Migrate, r.anyNode()
	return r.record(op, func(*history.Op) error {
		conn, err := r.connect(ctx, op.Node)
		if err != nil {
			return err
		}
		defer hangUp(conn)
		if _, err := r.query(ctx, conn, "SET lock_wait_timeout = 1"); err != nil {
			return errors.Join(errNotSent, err)
		}
		_, err = r.query(ctx, conn, "ALTER TABLE $db.parcels "+clause)
		return err
	})
}

func (r *Round) connect(ctx context.Context, node int) (*sql.Conn, error) {
	conn, err := r.Nodes[node-1].Conn(ctx)
	if err != nil {
		return nil, errors.Join(errNotSent, err)
	}
	return conn, nil
}

// hangUp keeps a session's state from going back into the pool.
func hangUp(conn *sql.Conn) { _ = conn.Raw(func(any) error { return driver.ErrBadConn }) }

// Finish sees every job of the round through, whatever became of earlier tries, and leaves none running.
func (r *Round) Finish(ctx context.Context) error {
	for _, night := range []int{RacedNight, IndexBuild, doomedNight} {
		if err := r.Load(ctx, night); err != nil {
			return err
		}
	}
	if err := r.Correct(ctx); err != nil {
		return err
	}
	if err := r.contest(ctx); err != nil {
		return err
	}
	if err := r.AddColumn(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, persistence)
	defer cancel()
	for {
		jobs, others, err := r.jobs(ctx)
		if err != nil || !slices.ContainsFunc(append(jobs, others...), func(j history.Job) bool { return j.State == history.Running }) {
			return err
		}
		sleep(ctx, 200*time.Millisecond)
	}
}
