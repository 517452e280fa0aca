package model

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"
)

// Each table has a pipeline that lasts for the game, so a file that it loads again after any later operation shows as rows
// that no step explains. It is paused between rounds, and lists all its files again when it is resumed.

// pipeFile puts a file where the table's pipeline looks: a new one, or a copy of one that some table has been given.
func pipeFile(c *client) {
	earlier, found := c.loads.recent(c, func(l load) bool { return strings.Contains(l.batch.url, onlyFile) })
	b, shape := earlier.batch, c.anyShape()
	content, err := os.ReadFile(filepath.Join(c.cluster.Files, strings.TrimPrefix(strings.Trim(b.url, "'"), c.store)))
	isCopy := found && err == nil && c.oneIn(4)
	if !isCopy {
		b = c.newRows(fmt.Sprint("batch-", c.fresh()), shape)
		content = []byte(strings.ReplaceAll(columns, " ", "") + "\n" + c.csv(b.rows, shape.pad))
	}
	folder := fmt.Sprintf("pipe-%s/%d", c.table, c.fresh())
	b.url = c.url(folder + onlyFile)
	l := load{table: c.table, batch: b, again: "skip_loaded", inputs: &c.inputs}
	s := importOf(l)
	s.text, s.place.unknown, s.renames = "a pipeline finds "+b.url, true, isCopy
	// A file that the table has had under another name is known only once it has been read, and its keys may be found first.
	s.refusals = append(s.refusals, refusedIf(`^Error 1062\b`, func(m moment) bool { return m.now[c.table].knows(b.name) == surely }))
	s.refusals = append(s.refusals, refusedIf(`pipeline has already loaded`, func(moment) bool {
		return slices.ContainsFunc(c.piped.all(), func(other *step) bool { return other != s && other.err == nil && other.batches[0] == s.batches[0] })
	}))
	c.piped.add(s)
	isLoaded := c.run(s, func(session session) error {
		upload, final := "upload-"+folder, filepath.Join(c.cluster.Files, folder)
		c.cluster.WriteFile(upload+onlyFile, string(content))
		if err := cmp.Or(os.MkdirAll(filepath.Dir(final), 0o700), os.Rename(filepath.Join(c.cluster.Files, upload), final)); err != nil {
			return err
		}
		if !isCopy {
			c.loads.add(load{table: c.table, batch: b})
		}
		c.piping.Store(c.table, true)
		c.ask("CREATE %s %s AS IMPORT INTO %[2]s FROM %s WITH ignore_unknown_columns, poll_seconds = '0.2'",
			pick(c, "OR REPLACE PIPELINE", "PIPELINE IF NOT EXISTS", "PIPELINE IF NOT EXISTS"), c.table, c.url("pipe-"+c.table+"/**.csv"))
		c.ask("RESUME PIPELINE %s", c.table)
		return c.followFile(session.ctx, s, folder+onlyFile)
	})
	if isLoaded && s.job != 0 {
		c.undoable.add(s)
	}
}

// followFile returns the error that an import of the file would have got.
func (c *client) followFile(ctx context.Context, s *step, path string) error {
	url := c.url(path)
	if c.store != bucket {
		url = c.url(filepath.Join(c.cluster.Files, path))
	}
	for pause := 5 * time.Millisecond; ctx.Err() == nil; pause = min(pause*3/2, time.Second) {
		time.Sleep(pause)
		shown := c.ask("SELECT * FROM information_schema.pipeline_files WHERE pipeline_name = '%s' AND url = %s", c.table, url)
		switch file := append(shown, nil)[0]; {
		case file["state"] == "failed" && strings.Contains(file["error"], "uplicate"):
			return &mysql.MySQLError{Number: 1062, Message: file["error"]}
		case file["state"] == "failed": // which no fault excuses
			return &mysql.MySQLError{Number: 1105, Message: file["error"]}
		case file["state"] == "loaded":
			if s.job, s.answer = number(file["job_id"]), loadAnswer(number(file["rows"]), 0, 0); s.job == 0 {
				s.answer = skippedAnswer
			}
			return nil
		}
	}
	c.note(fmt.Sprint(c.ask("SHOW PIPELINES")))
	return ctx.Err()
}

func (c *client) pausePipelines() {
	for table := range c.piping.Range {
		c.ask("PAUSE PIPELINE %s", table)
	}
}
