package model

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/go-sql-driver/mysql"
)

// byEvent has an event send an INSERT or a DELETE, once. Its run's record stands for the reply.
func byEvent(c *client) {
	s := insertOf(c.table, c.rowsToInsert())
	if c.oneIn(2) {
		e := edit{table: c.table, picks: c.newCondition()}
		s = e.step(fmt.Sprintf("DELETE FROM %s WHERE %s", e.table, e.picks.text))
	}
	name := fmt.Sprint("once", c.fresh())
	c.run(s, func(session session) error {
		c.ask("CREATE EVENT IF NOT EXISTS %s ON SCHEDULE AT NOW() ON COMPLETION PRESERVE DO %s", name, s.text)
		defer c.ask("DROP EVENT IF EXISTS %s", name)
		for pause := 5 * time.Millisecond; session.ctx.Err() == nil; pause = min(pause*3/2, time.Second) {
			time.Sleep(pause)
			for _, run := range c.ask("SELECT * FROM information_schema.event_runs WHERE event_name = '%s' AND state <> 'running'", name) {
				if run["state"] == "succeeded" {
					return nil
				}
				return &mysql.MySQLError{Number: uint16(number(run["error_code"])), Message: run["error"]}
			}
		}
		return context.DeadlineExceeded
	})
}

// metronome is an event that adds a row each second throughout a game, outside the model's tables.
type metronome struct {
	// judged is the last due time that has been checked, in Unix seconds. It is 1 until one has.
	judged int64
}

// planMetronome leaves most games without, since it keeps the shards awake.
func (g *game) planMetronome(seed uint64) {
	if seed%3 == 1 {
		g.metronome = new(metronome)
	}
}

// checkMetronome wants a record of every due time, and a row for each run that has succeeded and for no other but an unknown one.
// A row has the time at which its statement began, and its place among the rows, which shows one that has come after the next run's.
func (c *client) checkMetronome() {
	m := c.metronome
	if m == nil {
		return
	} else if m.judged == 0 {
		c.ask("CREATE DATABASE IF NOT EXISTS beats")
		c.ask("CREATE TABLE IF NOT EXISTS beats.beats (at DATETIME(6), number INT PRIMARY KEY)")
		c.ask("CREATE EVENT IF NOT EXISTS beats.beat ON SCHEDULE EVERY 1 SECOND DO INSERT INTO beats SELECT NOW(6), COUNT(*) FROM beats")
	}
	runs := c.ask("SELECT UNIX_TIMESTAMP(due_at) due, state, started_at, error FROM information_schema.event_runs "+
		"WHERE event_name = 'beat' AND due_at > FROM_UNIXTIME(%d) ORDER BY due_at", m.judged)
	beats := mapped(c.ask("SELECT at FROM beats.beats ORDER BY number"), func(row map[string]string) string { return row["at"] })
	if !slices.IsSorted(beats) {
		c.report("a run of the metronome has taken effect after a later one: %v", beats)
	}
	for i, run := range runs {
		next := slices.IndexFunc(runs[i+1:], func(later map[string]string) bool { return later["started_at"] != "" })
		if next < 0 {
			break
		}
		from, to := run["started_at"], runs[i+1+next]["started_at"]
		made := len(where(beats, func(at string) bool { return from != "" && from <= at && at < to }))
		right := map[string]bool{"succeeded": made == 1, "failed": made == 0, "skipped": true, "unknown": made <= 1}[run["state"]]
		if !right || m.judged > 1 && number(run["due"]) != m.judged+1 {
			c.report("after %d, the metronome has %d rows of the run %v", m.judged, made, run)
		}
		m.judged = number(run["due"])
	}
	m.judged = max(m.judged, 1)
	if lag := c.ask("SELECT FLOOR(lag_seconds) lag_seconds, error FROM information_schema.events WHERE event_name = 'beat'"); number(lag[0]["lag_seconds"]) > 10 {
		c.report("the metronome has stopped: %v", lag)
	}
}
