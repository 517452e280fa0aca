//go:build linux

package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"
)

type plot func(*round, *rand.Rand)

// plots chooses the stories of a round.
func (r *round) plots(random *rand.Rand) (plots []plot) {
	kinds := []plot{sendTwice, sendTwice, expire}
	if !r.keyless {
		kinds = append(kinds, contest, contest, contest, correct, correct)
	}
	if r.remembers && !r.keyless {
		kinds = append(kinds, regret, regret)
	}
	for range 4 + random.IntN(4) {
		plots = append(plots, pick(random, kinds...))
	}
	for _, migration := range []plot{
		migrate(OneTag, "ADD UNIQUE INDEX by_tag (tag)"), migrate(Heavy, "ADD CONSTRAINT light CHECK (kg < 1000)"),
		migrate(Null, "MODIFY hub INT NOT NULL"), migrate(NoRivalry, "ADD COLUMN spare INT DEFAULT 7"),
	} {
		if random.IntN(5) < 2 {
			plots = append(plots, migration)
		}
	}
	return plots
}

// size is on either side of the limits between a transaction and a job, and between a small job and a large one.
func size(random *rand.Rand) int { return pick(random, 1, 60, 900, 3000, 12_000, 30_000) }

func (r *round) sendBatch(random *rand.Rand) {
	r.newStory(random, NoRivalry, 1, 1+random.IntN(300)).load(0)
}

// contest has three inputs want one value. One of them may fail by itself, and must then not cost another its turn.
func contest(r *round, random *rand.Rand) {
	t := r.newStory(random, pick(random, OneKey, OneCode, OneCode, AllKeys), 3, size(random))
	spoiled := random.IntN(2) == 0
	if spoiled {
		t.story.Batches[0].Broken = true
		t.writeFile(0, "z", []byte(strings.ReplaceAll(columns, " ", "")+"\nspoiled,1,1,x,1,1,1,x\n"))
	}
	t.together(3, func(t *teller, i int) {
		if i == 0 && spoiled {
			t.importFiles(0, Add, "")
			return
		}
		t.load(i)
	})
}

// sendTwice sends the same files at once, as two schedulers might.
func sendTwice(r *round, random *rand.Rand) {
	t := r.newStory(random, NoRivalry, 1, size(random))
	option := pick(random, "", "label", "skip_loaded")
	t.together(3, func(t *teller, _ int) { t.importFiles(0, Add, option) })
}

// expire deletes a story's rows while more of them arrive.
func expire(r *round, random *rand.Rand) {
	rivalry := NoRivalry
	if !r.keyless {
		rivalry = pick(random, NoRivalry, OneCode, AllKeys)
	}
	t := r.newStory(random, rivalry, 3, pick(random, 900, 12_000, 30_000))
	t.load(0)
	t.together(3, func(t *teller, i int) {
		if i == 0 {
			t.delete()
			return
		}
		t.load(i)
	})
}

// correct races corrections of the same rows with each other, and with a plain import and a DELETE.
func correct(r *round, random *rand.Rand) {
	t := r.newStory(random, AllKeys, 4, size(random))
	if random.IntN(3) > 0 {
		t.load(0)
	}
	t.together(3, func(t *teller, i int) {
		pick(t.random,
			func() answer { return t.importFiles(i+1, Replace, "on_duplicate = 'replace'") },
			func() answer { return t.importFiles(i+1, Replace, "on_duplicate = 'replace'") },
			func() answer { return t.importFiles(i+1, AddIfFree, "on_duplicate = 'skip'") },
			func() answer { return t.importFiles(i+1, Replace, fmt.Sprintf("replace_where = 'story = %d'", t.id)) },
			func() answer { return t.load(i + 1) },
			t.delete,
		)()
	})
}

// regret undoes a correction and the import before it, and then uses that import's label again.
func regret(r *round, random *rand.Rand) {
	t := r.newStory(random, AllKeys, 2, size(random))
	first := t.importFiles(0, Add, "label")
	if first.Outcome != Done {
		return
	}
	if random.IntN(2) == 0 {
		option := pick(random, "on_duplicate = 'replace'", fmt.Sprintf("replace_where = 'story = %d'", t.id))
		second := t.importFiles(1, Replace, option)
		if second.Outcome != Done || t.undo(second.Job, 1<<1, 1<<0).Outcome != Done {
			return
		}
	}
	if t.undo(first.Job, 1<<0, 0).Outcome == Done {
		t.importFiles(0, Add, "label")
	}
}

// migrate races a migration with inputs that it would forbid.
func migrate(rivalry Rivalry, clause string) plot {
	return func(r *round, random *rand.Rand) {
		t := r.newStory(random, rivalry, 2, size(random))
		early := random.IntN(2) == 0 && rivalry == OneTag
		if early {
			t.load(0)
		}
		t.together(3, func(t *teller, i int) {
			if i == 2 {
				t.keep(Step{Verb: Constrain}, t.send("ALTER TABLE "+t.name+" "+clause))
			} else if i == 1 || !early {
				time.Sleep(upTo(t.random, 2*time.Second))
				t.load(i)
			}
		})
	}
}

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
	path := strings.Replace(t.pattern(batch), "*", name, 1)
	must(os.MkdirAll(filepath.Dir(path), 0o700))
	must(os.WriteFile(path, content, 0o600))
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
		return t.keep(Step{Verb: Add, Batch: 1 << batch}, t.send(t.loadData(files[0])))
	case way == 2 && t.story.Batches[batch].Rows <= 3000:
		return t.keep(Step{Verb: Add, Batch: 1 << batch}, t.transact("REPEATABLE READ", func(send func(string) answer) {
			for _, file := range files {
				send(t.loadData(file))
			}
		}))
	}
	return t.importFiles(batch, Add, pick(t.random, "", "label"))
}

func (t *teller) loadData(file string) string {
	mysql.RegisterLocalFile(file)
	return fmt.Sprintf("LOAD DATA LOCAL INFILE '%s' INTO TABLE %s FIELDS TERMINATED BY ',' IGNORE 1 LINES (%s) %s",
		file, t.name, strings.Replace(columns, "hub", "@hub", 1), "SET hub = NULLIF(@hub, '')")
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
	source := fmt.Sprintf("'file://%s/%d/*.csv'", t.name, t.id+batch)
	a := t.send("IMPORT INTO " + t.name + " FROM " + source + " WITH " + strings.Join(options, ", "))
	if detached && a.Job != "" && option != "label" && t.random.IntN(6) == 0 {
		time.Sleep(upTo(t.random, time.Second))
		t.send("CANCEL IMPORT JOB " + a.Job) // the job's row tells whether it came in time
	}
	return t.keep(step, t.follow(a))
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

func (t *teller) delete() answer {
	mark := fmt.Sprint(span + t.random.IntN(span)) // by which its job is found, if it had one
	a := t.send(fmt.Sprintf("DELETE FROM %s WHERE story IN (%d, %s)", t.name, t.id, mark))
	for _, job := range t.must("SHOW IMPORT JOBS WHERE state = 'succeeded' AND source LIKE '%" + mark + "%'").records {
		a.Job = job["job_id"]
		a.Text = "job " + a.Text
	}
	return t.keep(Step{Verb: Delete}, a)
}

func (t *teller) undo(job string, batch, restores Set) answer {
	a := t.follow(t.send("UNDO IMPORT JOB " + job + " WITH detached"))
	a.tolerate("CHECK", "NOT NULL")
	return t.keep(Step{Verb: Undo, Batch: batch, Restores: restores}, a)
}
