//go:build linux

package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"
)

// transactionRows is the most that a client loads in a transaction.
const transactionRows = 3000

// teller is a client that takes a story's steps.
type teller struct {
	*round
	id     int
	story  *Story
	random *rand.Rand
}

// together runs clients that begin at about the same time.
func (t *teller) together(clients int, client func(t *teller, i int)) {
	var group sync.WaitGroup
	spread := pick(t.random, time.Millisecond, 100*time.Millisecond, time.Second)
	for i := range clients {
		own := &teller{t.round, t.id, t.story, fork(t.random)}
		group.Go(func() {
			time.Sleep(upTo(own.random, spread))
			client(own, i)
		})
	}
	group.Wait()
}

// settle repeats a step that is safe to repeat until its answer is definite.
func (t *teller) settle(step func() answer) {
	for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		if outcome := step().Outcome; outcome != Retry && outcome != Unknown && outcome != Aborted {
			return
		}
	}
}

func (t *teller) keep(step Step, a answer) answer {
	a.tolerate("spoiled")
	step.Request = a.Request
	t.mu.Lock()
	defer t.mu.Unlock()
	t.story.Steps = append(t.story.Steps, step)
	return a
}

func (t *teller) pattern(batch int) string { return t.path(fmt.Sprint(t.id+batch, "/*.csv")) }

func (t *teller) writeFile(batch int, name string, content []byte) {
	t.bucket.put(fmt.Sprintf("%s/%d/%s.csv", t.name, t.id+batch, name), content)
}

func (t *teller) files(batch int) []string {
	paths, err := filepath.Glob(t.pattern(batch))
	must(err)
	return paths
}

// load adds a batch in any of the ways that a client has.
func (t *teller) load(batch int) answer {
	switch files, way := t.files(batch), t.random.IntN(10); {
	case way == 0:
		return t.importLocal(batch)
	case way == 1 && len(files) == 1:
		return t.keep(Step{Verb: Add, Batch: 1 << batch}, t.send(t.loadData(files[0], "")))
	case way == 2 && t.story.Batches[batch].Rows <= transactionRows:
		return t.loadInTransaction(batch, Add, "")
	}
	return t.importFiles(batch, Add, pick(t.random, "", "label"))
}

func (t *teller) replaceInTransaction(batch int) answer {
	if t.story.Batches[batch].Rows > transactionRows {
		return t.importFiles(batch, Replace, "on_duplicate = 'replace'")
	}
	return t.loadInTransaction(batch, Replace, "REPLACE")
}

func (t *teller) loadInTransaction(batch int, verb Verb, mode string) answer {
	return t.keep(Step{Verb: verb, Batch: 1 << batch, Writes: true}, t.transact("REPEATABLE READ", func(send func(string) answer) {
		for _, file := range t.files(batch) {
			send(t.loadData(file, mode))
		}
	}))
}

func (t *teller) loadData(file, mode string) string {
	mysql.RegisterLocalFile(file)
	return fmt.Sprintf("LOAD DATA LOCAL INFILE '%s' %s INTO TABLE %s FIELDS TERMINATED BY ',' IGNORE 1 LINES (%s) %s",
		file, mode, t.name, strings.Replace(columns, "hub", "@hub", 1), "SET hub = NULLIF(@hub, '')")
}

// importFiles sends an IMPORT, and waits for it or follows it. Now and then it cancels the job.
func (t *teller) importFiles(batch int, verb Verb, option string) answer {
	step := Step{Verb: verb, Batch: 1 << batch, Once: option == "label" || option == "skip_loaded"}
	options := []string{"format = 'csv'"}
	if option == "label" {
		options = append(options, fmt.Sprintf("label = 'batch-%d'", t.id+batch))
	} else if option != "" {
		options = append(options, option)
	}
	detached := t.random.IntN(2) == 0
	if detached {
		options = append(options, "detached")
	}
	source := t.url(fmt.Sprint(t.id+batch, "/*.csv"))
	a := t.send("IMPORT INTO " + t.name + " FROM " + source + " WITH " + strings.Join(options, ", "))
	if detached && a.Job != "" && option != "label" && t.random.IntN(6) == 0 {
		time.Sleep(upTo(t.random, time.Second))
		t.send("CANCEL IMPORT JOB " + a.Job) // the job's row tells whether it came in time
	}
	return t.keep(step, t.follow(a))
}

// correctSlowly uploads a batch, which gives it its place, and imports it as a correction a few seconds after others have begun.
func (t *teller) correctSlowly(batch int, others func()) {
	s := t.connect()
	defer s.conn.Close()
	var urls []string
	var sent []answer
	for _, file := range t.files(batch) {
		mysql.RegisterLocalFile(file)
		a := s.send(fmt.Sprintf("SEND LOCAL INFILE '%s' AS '%s' FOR TABLE %s WITHOUT replace_where", file, filepath.Base(file), t.name))
		t.note(a)
		if a.Outcome != Done {
			return
		}
		urls, sent = append(urls, "'local://"+filepath.Base(file)+"'"), append(sent, a)
	}
	var meanwhile sync.WaitGroup
	defer meanwhile.Wait()
	meanwhile.Go(others)
	time.Sleep(5 * time.Second)
	a := s.send("IMPORT INTO " + t.name + " FROM " + strings.Join(urls, ", ") + " WITH format = 'csv', on_duplicate = 'replace'")
	a.Sent, a.Accepted, a.Job = sent[0].Sent, sent[0].Back, "" // the job's number is later than its place
	t.keep(Step{Verb: Replace, Batch: 1 << batch}, a)
}

// importLocal sends the files by the command, which may send them again and then attach to its own job.
func (t *teller) importLocal(batch int) answer {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	args := []string{"import", "test." + t.name, "--local", "--json", "--label", fmt.Sprint("local-", t.id+batch)}
	cmd := t.command(ctx, append(args, t.files(batch)...)...)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	a := answer{Request: Request{Text: "command " + strings.Join(args, " "), Sent: time.Now()}}
	out, _ := cmd.Output() // the exit code tells
	a.Back, a.Error = time.Now(), complaint.String()
	var job struct {
		Rows      int    `json:"rows"`
		ErrorKind string `json:"error_kind"`
	}
	unreadable := json.Unmarshal(out, &job)
	switch exit := cmd.ProcessState.ExitCode(); {
	case exit == 0 && unreadable == nil:
		a.Outcome, a.Rows, a.Error = Done, job.Rows, ""
	case exit == 75 || ctx.Err() != nil:
		a.Outcome = Unknown
	case exit == 1 && job.ErrorKind != "":
		a.fail(job.ErrorKind, a.Error)
	default:
		a.Outcome = Surprise
	}
	return t.keep(Step{Verb: Add, Batch: 1 << batch}, a)
}

// alter sends a migration. Now and then it pauses the table's build for a moment.
func (t *teller) alter(clause string) {
	var operator sync.WaitGroup
	defer operator.Wait()
	if wait := upTo(t.random, 6*time.Second); wait < 2*time.Second {
		operator.Go(func() {
			time.Sleep(wait)
			const builds = "SHOW IMPORT JOBS WHERE kind IN ('index_build', 'rewrite') AND state = 'running'"
			for _, job := range t.send(builds + " AND table_name = '" + t.name + "'").records {
				t.insist("PAUSE IMPORT JOB " + job["job_id"]) // it may have ended since
				time.Sleep(wait)
				t.insist("RESUME IMPORT JOB " + job["job_id"])
			}
		})
	}
	t.keep(Step{Verb: Constrain}, t.send("ALTER TABLE "+t.name+" "+clause))
}

// With a LIMIT a DELETE can only be a job from a query. That has no mark, and reads a snapshot as a transaction does.
func (t *teller) delete() answer { return t.deleteWith(pick(t.random, "", "", " LIMIT 1000000")) }

func (t *teller) deleteWith(limit string) answer {
	mark := fmt.Sprint(span + t.random.IntN(span)) // by which its job is found, if it had one
	a := t.send(fmt.Sprintf("DELETE FROM %s WHERE story IN (%d, %s)%s", t.name, t.id, mark, limit))
	jobs := t.must("SHOW IMPORT JOBS WHERE kind = 'delete' AND state = 'succeeded' AND source LIKE '%" + mark + "%'")
	for _, job := range jobs.records {
		a.Job = job["job_id"]
		a.Text = "job " + a.Text
	}
	return t.keep(Step{Verb: Delete}, a)
}

// rewritten is how UNDO refuses a job from before a rewrite.
var rewritten = []string{"no longer has the name", "another table has taken the name", "has rewritten its table"}

func (t *teller) undo(job string, batch, restores Set) answer {
	a := t.follow(t.send("UNDO IMPORT JOB " + job + " WITH detached"))
	a.tolerate("CHECK", "NOT NULL", "may not meet the expression")
	if t.rewrites {
		a.tolerate(rewritten...)
	}
	return t.keep(Step{Verb: Undo, Batch: batch, Restores: restores}, a)
}
