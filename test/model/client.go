package model

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/go-sql-driver/mysql"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

const (
	// longestWait bounds every statement and job. Faults last half a minute at most, and a job may need two more.
	longestWait = 3 * time.Minute
	// steerFor is how long a statement takes to get past one more hook, when nothing is amiss.
	steerFor = 3 * time.Millisecond
)

// client plays one operation.
type client struct {
	*round
	*rand.Rand
	operation string
	// table is the one that it is about.
	table string
}

// reply is a result, as rows of text by column name.
type reply []map[string]string

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64) // NULL counts as 0
	return n
}

// session is one connection, and the deadline of its work.
type session struct {
	ctx  context.Context
	conn *sql.Conn
}

// connect tries the nodes from a random one on, as a load balancer would.
func (c *client) connect() (_ session, end func(), err error) {
	ctx, cancel := context.WithTimeout(context.Background(), longestWait)
	for node := c.IntN(len(c.dbs)); ctx.Err() == nil; node++ {
		brief, stop := context.WithTimeout(ctx, 3*time.Second)
		conn, err := c.dbs[node%len(c.dbs)].Conn(brief)
		if err == nil {
			err = conn.PingContext(brief) // its node may have restarted
			if err != nil {
				_ = conn.Close()
			}
		}
		stop()
		if err == nil {
			return session{ctx, conn}, func() { _ = conn.Close(); cancel() }, nil
		}
		time.Sleep(100 * time.Millisecond)
	}
	cancel()
	return session{}, nil, context.DeadlineExceeded
}

func (s session) exec(format string, args ...any) (affected int64, err error) {
	result, err := s.conn.ExecContext(s.ctx, fmt.Sprintf(format, args...))
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

func (s session) query(format string, args ...any) (all reply, err error) {
	rows, err := s.conn.QueryContext(s.ctx, fmt.Sprintf(format, args...))
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, err := rows.Columns()
	for err == nil && rows.Next() {
		fields := mapped(names, func(string) any { return new(sql.NullString) })
		err = rows.Scan(fields...)
		byName := map[string]string{}
		for i, name := range names {
			byName[name] = fields[i].(*sql.NullString).String
		}
		all = append(all, byName)
	}
	return all, errors.Join(err, rows.Err())
}

// ask repeats a query that is no part of the history until it has an answer.
func (c *client) ask(format string, args ...any) reply {
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		s, end, err := c.connect()
		var answer reply
		if err == nil {
			answer, err = s.query(format, args...)
			end()
		}
		if err == nil {
			return answer
		}
		if time.Since(began) > longestWait {
			c.report("%s keeps failing: %v", fmt.Sprintf(format, args...), err)
			return nil
		}
	}
}

func clock() time.Duration { return time.Since(virtual.Epoch) }

// run records a step, which send carries out, and reports whether it has succeeded.
func (c *client) run(s *step, send func(session) error) bool {
	session, end, err := c.connect()
	if err != nil {
		c.report("no node takes a connection")
		return false
	}
	defer end()
	s.operation, s.sent = c.operation, clock()
	c.record(s)
	s.err = send(session)
	s.ended = max(clock(), s.sent+1)

	answer, answered := errors.AsType[*mysql.MySQLError](s.err)
	switch {
	case s.err == nil:
		s.outcome = done
	case errors.Is(s.err, context.DeadlineExceeded):
		s.outcome = unknown
		c.report("a wait has not ended: %v\nthe queue: %v\nthe jobs: %v", s, c.ask("SHOW IMPORT QUEUE"), c.unfinishedJobs())
	case answered && answer.Number != erUnknownOutcome:
		s.outcome = refused
	default:
		s.outcome = unknown
	}
	return s.outcome == done
}

const erUnknownOutcome = 1180

// exec runs a step whose text is all there is to it.
func (c *client) exec(s *step) bool {
	return c.run(s, func(session session) error {
		_, err := session.exec("%s", s.text)
		return err
	})
}

func affected[T int | int64](rows T) string { return fmt.Sprint(rows, " rows") }

// write runs a step whose answer is a count of rows. The hooks steer it to one way of running, such as a job.
// They are the whole cluster's, so they are set only for a moment, in which no other write begins.
func (c *client) write(s *step, hooks ...string) bool {
	if slices.Contains(hooks, "divert-writes") { // a job from a query keeps no writer off, and is in no queue while that runs
		s.refusals, s.place = append(s.refusals, conflict), place{}
	}
	return c.run(s, func(session session) error {
		c.steering.Lock()
		clears := mapped(hooks, testhook.Set)
		time.AfterFunc(time.Millisecond+time.Duration(len(hooks))*steerFor, func() {
			for _, clear := range clears {
				clear()
			}
			c.steering.Unlock()
		})
		s.sent = clock()
		rows, err := session.exec("%s", s.text)
		if err == nil {
			s.answer = affected(rows)
		}
		return err
	})
}

// job runs a step whose reply is the rows of its jobs, and whose answer is what describe makes of those.
// Half of the time it detaches, and follows the jobs through any node.
func (c *client) job(s *step, withDetached string, describe func(reply) string) bool {
	detaches := c.IntN(2) == 0
	if detaches {
		s.text += withDetached
	}
	return c.run(s, func(session session) error {
		jobs, err := session.query("%s", s.text)
		if err == nil && detaches {
			s.placed, s.job = clock(), number(jobs[0]["job_id"])
			err = c.follow(session.ctx, jobs)
		}
		if err != nil {
			return err
		}
		for _, job := range jobs {
			if job["state"] != "succeeded" {
				c.report("%s gave no error, but its job is %v", s.text, job)
			}
		}
		s.job, s.answer = number(jobs[0]["job_id"]), describe(jobs)
		return nil
	})
}

// follow brings the rows of some jobs up to date until they have ended, and returns the error that a waiting client would get.
func (c *client) follow(ctx context.Context, jobs reply) (err error) {
	for i := range jobs {
		attached := jobs[i]["attached"]
		for pause := 5 * time.Millisecond; jobs[i]["state"] == "running"; pause = min(pause*3/2, time.Second) {
			time.Sleep(pause)
			shown := c.ask("SHOW IMPORT JOB %s", jobs[i]["job_id"])
			if shown == nil || ctx.Err() != nil {
				return context.DeadlineExceeded
			}
			jobs[i] = shown[0]
		}
		jobs[i]["attached"] = attached
		if jobs[i]["state"] != "succeeded" {
			err = errors.Join(err, failureOf(jobs[i]))
		}
	}
	return err
}

func failureOf(job map[string]string) error {
	codes := map[string]int64{"duplicate": 1062, "conflict": 1213, "unavailable": 1297, "cancelled": 1317}
	code := number(job["error_code"])
	if code == 0 {
		code = max(codes[job["error_kind"]], 0)
	}
	return &mysql.MySQLError{Number: uint16(code), Message: job["error_kind"] + ": " + job["error"]}
}

func (c *client) unfinishedJobs() reply {
	return c.ask("SHOW IMPORT JOBS WHERE state IN ('running', 'paused')")
}

func pick[T any](c *client, choices ...T) T { return choices[c.IntN(len(choices))] }

func (c *client) oneIn(n int) bool { return c.IntN(n) == 0 }

// otherTable is any but the client's own.
func (c *client) otherTable() string {
	return pick(c, where(tableNames, func(name string) bool { return name != c.table })...)
}
