package model

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"
)

func (c *client) runImport(loads ...load) *step {
	for i, l := range loads {
		if l.table == unkeyedTable {
			loads[i].onDuplicate = "" // which needs the input to give the primary key
		} else if l.onDuplicate == "update" && l.source != "" { // whose WHERE may read the night
			loads[i].omits = "v"
		} else if l.onDuplicate == "update" {
			loads[i].omits = pick(c, "v", "v", "night")
		}
		if loads[i].inputs = &c.inputs; l.source == "" {
			c.loads.add(l)
		}
	}
	s := importOf(loads...)
	if c.job(s, ", detached", describeImport) && s.answer != attachedAnswer {
		c.undoable.add(s)
	}
	return s
}

func importBatch(c *client) {
	b := c.newBatch(c.smallShape())
	s := c.runImport(load{table: c.table, batch: b})
	if b.isNew {
		c.newBatches.add(sentBatch{s, b.rows})
	}
}

// importBurst sends batches together, so that they may be loaded in one tick.
func importBurst(c *client) {
	var senders sync.WaitGroup
	for range 3 {
		sender := c.fork()
		senders.Go(func() { importBatch(sender) })
	}
	senders.Wait()
}

func importLarge(c *client) { c.runImport(load{table: c.table, batch: c.slowBatch(c.largeShape())}) }

func importCorrections(onDuplicate string) func(*client) {
	return func(c *client) {
		shape := c.anyShape()
		shape.oldKeys = true
		c.runImport(load{table: c.table, batch: c.slowBatch(shape), onDuplicate: onDuplicate})
	}
}

func replaceNight(c *client) {
	shape := c.anyShape()
	shape.night = c.busyNight
	c.runImport(load{table: c.table, batch: c.slowBatch(shape), replaces: new(ofNight(shape.night))})
}

// importLabelled sends a new label, or a recent one again, which may still be running.
func importLabelled(c *client) {
	l, found := c.loads.recent(c, func(l load) bool { return l.label != "" })
	if !found || c.oneIn(3) {
		l = load{batch: c.slowBatch(c.anyShape()), label: fmt.Sprint("label-", c.fresh())}
	}
	l.table = c.table
	c.runImport(l)
}

// importAgain sends files that some table has been given lately.
func importAgain(again string) func(*client) {
	return func(c *client) {
		earlier, _ := c.loads.recent(c, func(l load) bool { return l.table == c.table || c.oneIn(3) })
		if earlier.batch.name == "" {
			earlier.batch = c.newBatch(c.smallShape())
		}
		c.runImport(load{table: c.table, batch: earlier.batch, again: again, onDuplicate: pick(c, "", "", "skip", "replace", "update")})
	}
}

func copyTable(c *client) {
	l := load{table: c.table, source: c.otherTable()}
	if c.oneIn(3) {
		l.table, l.source = l.source, l.table
	}
	if c.oneIn(2) {
		l.picks = ofNight(c.busyNight)
	}
	switch {
	case l.picks.fits != nil && c.oneIn(2):
		l.replaces = &l.picks
	case l.source != unkeyedTable: // of two rows with one key, either might win
		l.onDuplicate = pick(c, "", "skip", "replace", "update")
	}
	c.runImport(l)
}

func importIntoTwo(c *client) {
	c.runImport(
		load{table: c.table, batch: c.slowBatch(c.anyShape())},
		load{table: c.otherTable(), batch: c.newBatch(c.smallShape()), onDuplicate: pick(c, "", "", "replace", "update")})
}

func loadData(c *client) {
	shape, mode := c.anyShape(), pick(c, "", "", "REPLACE", "IGNORE")
	shape.oldKeys = shape.oldKeys || mode != ""
	b := c.newRows(fmt.Sprint("upload-", c.fresh()), shape)
	for i := range b.rows {
		b.rows[i].u = moveBy/2 + c.fresh() // no other row has it, since REPLACE and IGNORE would settle that too
	}
	content := c.csv(b.rows, shape.pad)
	mysql.RegisterReaderHandler(b.name, func() io.Reader { return strings.NewReader(content) })
	s := importOf(load{table: c.table, batch: b, onDuplicate: map[string]string{"REPLACE": "replace", "IGNORE": "skip"}[mode]})
	s.text = fmt.Sprintf("LOAD DATA LOCAL INFILE 'Reader::%s' %s INTO TABLE %s FIELDS TERMINATED BY ',' (%s)", b.name, mode, c.table, columns)
	c.run(s, func(session session) error {
		rows, err := session.exec("%s", s.text)
		if err == nil && mode == "" {
			s.answer = loadAnswer(rows, 0, 0)
		}
		return err
	})
}

func undo(c *client) {
	job, found := c.undoable.recent(c, func(s *step) bool { return slices.Contains(s.tables, c.table) })
	if found {
		c.job(undoOf(job), " WITH detached", func(reply) string { return "" })
	}
}

func undoOf(job *step) *step {
	return &step{
		text: fmt.Sprint("UNDO IMPORT JOB ", job.job), tables: job.tables, place: place{undoes: job},
		// The manual has ten causes. That some undo succeeds is part of the coverage.
		refusals: []refusal{conflict, mayBeRefused(`(?i)\bundo|dropped or truncated|no longer has the name|version_retention_seconds`)},
		effect: func(m moment) []result {
			r, tables := result{state: m.now}, 0
			for name, t := range m.now {
				at := slices.IndexFunc(t.changes, func(c pastChange) bool { return c.by == job })
				if at < 0 || isFolder(name) {
					continue
				}
				undone := t.changed(change{removed: t.changes[at].added, added: t.changes[at].removed})
				if undone == nil {
					return impossible("a row of #%d is no longer as that left it", job.number)
				}
				r.state, r.wrong = r.state.with(name, undone.edited(forget(job))), r.wrong+returnsTwice(t, t.changes[at].change)
				tables++
			}
			if tables < max(1, len(job.place.imports)) && job.answer != skippedAnswer {
				return impossible("#%d has been undone, or its table is gone", job.number)
			}
			return []result{r}
		},
	}
}

// returnsTwice objects if undoing a change brings back a row that the table has again. One that only gets its old values back is no more than it was.
func returnsTwice(t *table, c change) string {
	kept, _ := without(t.rows, c.added)
	return storedTwice(where(c.removed, func(r row) bool {
		return !slices.ContainsFunc(c.added, func(newer row) bool { return newer.identity == r.identity })
	}), kept)
}

// forget frees the files and the label of a job that is undone.
func forget(job *step) func(*table) {
	return func(t *table) {
		t.changes = where(t.changes, func(c pastChange) bool { return c.by != job })
		t.records = mapped(t.records, func(r record) record {
			if r.by == job {
				r.certainty = undone
			}
			return r
		})
	}
}

// cancel takes any job that it finds running. Whether that then leaves rows shows in the step that began it.
func cancel(c *client) {
	s := &step{text: "CANCEL IMPORT JOB", tables: []string{c.table}, observes: true, effect: unchanged}
	s.refusals = []refusal{mayBeRefused(`already|can no longer|cannot be cancelled|is a part of`)}
	c.run(s, func(session session) error {
		for pause := time.Millisecond; pause < time.Second; pause *= 2 {
			jobs, err := session.query("SHOW IMPORT JOBS WHERE state = 'running'")
			if err != nil {
				return err
			}
			if len(jobs) > 0 {
				return c.cancelJob(session, s, number(pick(c, jobs...)["job_id"]))
			}
			time.Sleep(pause)
		}
		return nil
	})
}

func (c *client) cancelJob(session session, s *step, id int64) error {
	c.cancels.Store(true)
	s.text = fmt.Sprint("CANCEL IMPORT JOB ", id)
	if _, err := session.exec("%s", s.text); err != nil {
		return err
	}
	if job := c.ask("SHOW IMPORT JOB %d", id); job != nil && job[0]["state"] != "cancelled" && job[0]["state"] != "failed" {
		c.report("%s succeeded, but the job is %v", s.text, job[0])
	}
	return nil
}
