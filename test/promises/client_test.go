//go:build linux

package promises

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"time"

	"bulkhead/test/testcluster"
)

// patience is how long a client waits for an answer. It is past the deadline, so that lateness shows.
const patience = Deadline + 10*time.Second

var (
	// badRow is how an import refuses a row that breaks a constraint.
	badRow = regexp.MustCompile(`CHECK constraint light is violated|column hub: `)
	// endedJob is how the error of a statement names its job.
	endedJob = regexp.MustCompile(`\(job \d+\)$`)
)

// answer is a request with the rows that it returned.
type answer struct {
	Request
	records []map[string]string
	code    int
	id      int // that an INSERT generated
}

// session is one connection to a node.
type session struct {
	node string
	conn connection
}

type connection interface {
	ExecContext(ctx context.Context, text string, args ...any) (sql.Result, error)
	QueryContext(ctx context.Context, text string, args ...any) (*sql.Rows, error)
	Close() error
}

// preparing has the server prepare each query when it is first sent.
type preparing struct {
	*sql.DB
	statements map[string]*sql.Stmt
}

func (p *preparing) QueryContext(ctx context.Context, text string, args ...any) (*sql.Rows, error) {
	if p.statements[text] == nil {
		statement, err := p.PrepareContext(ctx, text)
		if err != nil {
			return nil, err
		}
		p.statements[text] = statement
	}
	return p.statements[text].QueryContext(ctx, args...)
}

func (p *preparing) Close() (err error) {
	for _, statement := range p.statements {
		err = errors.Join(err, statement.Close())
	}
	return err
}

func nodeName(node int) string { return fmt.Sprint("node-", node+1) }

// connect tries random nodes until one answers, so a request that is recorded was really sent.
func (c *cluster) connect() session {
	for deadline := time.Now().Add(2 * patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		node := rand.IntN(nodes)
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		conn, err := c.pools[node].Conn(ctx)
		cancel()
		if err == nil {
			return session{nodeName(node), conn}
		}
	}
	panic("no node takes a connection")
}

func (s session) send(text string) answer {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	a := answer{Request: Request{Text: text, Node: s.node, Sent: time.Now()}}
	var err error
	switch verb, _, _ := strings.Cut(text, " "); verb {
	case "DELETE", "INSERT", "LOAD", "UPDATE":
		a.Rows, a.id, err = s.exec(ctx, text)
	default:
		var result testcluster.Result
		result, err = testcluster.Query(ctx, s.conn, text)
		a.records = result.Records("")
	}
	a.Back = time.Now()
	a.conclude(testcluster.ErrorCode(err), fmt.Sprint(err))
	if a.Outcome == Done && len(a.records) == 1 && a.records[0]["job_id"] != "" {
		a.readJob(a.records[0])
	}
	return a
}

func (s session) exec(ctx context.Context, text string) (rows, id int, err error) {
	result, err := s.conn.ExecContext(ctx, text)
	if err != nil {
		return 0, 0, err
	}
	affected, uncounted := result.RowsAffected()
	generated, err := result.LastInsertId()
	return int(affected), int(generated), errors.Join(uncounted, err)
}

// conclude reads an error's number as the manual does.
func (a *answer) conclude(code int, message string) {
	a.code, a.Error = code, message
	switch {
	case code == 0:
		a.Outcome, a.Error = Done, ""
	case code == 1062 || code == 3819 || code == 1138 || code == 1048, badRow.MatchString(message):
		a.Outcome = Violation
	case code == 1297 && endedJob.MatchString(message):
		a.Outcome = Aborted
	case code == 1213 || code == 1297 || code == 1205 && strings.Contains(message, "paused"):
		a.Outcome = Retry
	case code == 1038 && strings.HasSuffix(message, "try again"): // other statements hold the node's memory
		a.Outcome = Retry
	case code == -1 || code == 1180:
		a.Outcome = Unknown
	case strings.Contains(message, "skip_loaded"), strings.Contains(message, "already loaded a file"):
		a.Outcome = Reloaded
	default:
		a.Outcome = Surprise
	}
}

func (a *answer) readJob(job map[string]string) {
	a.Job, a.Rows = job["job_id"], number(job["rows"])
	switch job["state"] {
	case "succeeded":
		a.conclude(0, "")
		if job["attached"] == "1" || number(job["skipped_files"]) > 0 && a.Rows == 0 {
			a.Outcome = Attached
		}
	case "cancelled":
		a.Outcome = Retry
	case "failed":
		a.fail(job["error_kind"], job["error"])
	default:
		a.Outcome = Unknown
	}
}

// fail reads the kind of a job's error.
func (a *answer) fail(kind, message string) {
	a.conclude(1105, kind+": "+message)
	switch kind {
	case "duplicate":
		a.Outcome = Violation
	case "lock_wait":
		a.conclude(1205, message)
	case "unavailable":
		a.Outcome = Aborted
	}
}

// tolerate takes an error that the manual gives for a request as a refusal.
func (a *answer) tolerate(texts ...string) {
	for _, text := range texts {
		if a.Outcome == Surprise && strings.Contains(a.Error, text) {
			a.Outcome = Retry
		}
	}
}

func (c *cluster) send(text string) answer {
	s := c.connect()
	defer s.conn.Close()
	return s.send(text)
}

// insist sends a statement that is safe to repeat until it has a definite answer.
func (c *cluster) insist(text string) answer {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		a := c.send(text)
		if a.Outcome != Retry && a.Outcome != Unknown || time.Since(began) > patience {
			a.Sent = began
			return a
		}
	}
}

// checkSound runs CHECK TABLE, which must find nothing.
func (c *cluster) checkSound(table string) answer {
	a := c.insist("CHECK TABLE " + table)
	if a.Outcome == Done && (len(a.records) != 1 || a.records[0]["Msg_text"] != "OK") {
		a.Outcome, a.Error = Surprise, fmt.Sprint(a.records)
	}
	return a
}

// follow polls a detached job to its end, through any node.
func (c *cluster) follow(a answer) answer {
	attached := a.Job != "" && a.records[0]["attached"] == "1"
	if a.Job != "" {
		a.Accepted = a.Back
	}
	for a.Job != "" && a.Outcome == Unknown && time.Since(a.Sent) < patience {
		time.Sleep(100 * time.Millisecond)
		poll := c.send("SHOW IMPORT JOB " + a.Job)
		a.Back = poll.Back
		if poll.Job != "" {
			a.records = poll.records
			a.readJob(poll.records[0])
		}
	}
	if attached && a.Outcome == Done {
		a.Outcome = Attached
	}
	return a
}

// transact runs statements in a transaction. Its outcome is unknown only if that of the COMMIT is.
func (c *cluster) transact(isolation string, body func(send func(string) answer)) answer {
	s := c.connect()
	defer s.conn.Close()
	whole := answer{Request: Request{Node: s.node, Sent: time.Now(), Outcome: Done}}
	var texts []string
	send := func(text string) (a answer) {
		if whole.Outcome == Done {
			a = s.send(text)
			texts = append(texts, text)
			whole.Outcome, whole.Error, whole.Rows = a.Outcome, a.Error, whole.Rows+a.Rows
			if a.Outcome == Unknown && text != "COMMIT" {
				whole.Outcome = Retry
			}
		}
		return a
	}
	send("SET TRANSACTION ISOLATION LEVEL " + isolation)
	send("BEGIN")
	body(send)
	send("COMMIT")
	whole.Text, whole.Back = "BEGIN "+isolation+"; "+strings.Join(texts[min(2, len(texts)):], "; "), time.Now()
	if whole.Outcome != Done {
		s.send("ROLLBACK")
	}
	return whole
}

func number(text string) int {
	n, _ := strconv.Atoi(text) // NULL counts as 0
	return n
}
