package model

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"bulkhead/test/feedreader"
)

// feed follows a table throughout a game. One that has failed is replaced at the end of its round.
type feed struct {
	table string
	// reader is nil while there is none.
	reader *feedreader.Reader
	made   int
	// caughtUp is the end of the last round.
	caughtUp time.Duration
}

// feeding names the steps that stand for a feed's.
const feeding = "changefeed"

// planFeeds leaves a third of the games without, since a feed holds the past and keeps the shards awake.
func (g *game) planFeeds(seed uint64) {
	if seed%3 != 0 {
		g.feeds = []*feed{{table: "a"}, {table: "b"}}
	}
}

// followFeeds applies the round's steps. Each must give a state that the table had in the round, and the last its present one.
func (c *client) followFeeds(settled time.Duration) {
	for _, f := range c.feeds {
		if f.reader == nil || !c.applySteps(f, settled) {
			f.made++
			folder := fmt.Sprintf("feeds/%s-%d", f.table, f.made)
			f.reader, f.caughtUp = &feedreader.Reader{Dir: filepath.Join(c.cluster.Files, folder), Key: []string{"id"}}, settled
			c.ask("DROP CHANGEFEED IF EXISTS %s", f.table)
			c.ask("CREATE CHANGEFEED IF NOT EXISTS %s FOR TABLE %[1]s INTO %s WITH format = 'jsonl', every_seconds = 1", f.table, c.url(folder))
			if !c.applySteps(f, settled) {
				c.report("the new feed of %s has failed", f.table)
			}
		}
	}
}

// applySteps reports whether the feed goes on.
func (c *client) applySteps(f *feed, settled time.Duration) bool {
	failure := c.awaitFeed(f.table, settled)
	for {
		_, found, err := f.reader.Next()
		if err != nil {
			c.report("the feed of %s: %v", f.table, err)
		}
		if !found {
			break
		}
		c.recordFed(f, f.caughtUp)
	}
	if _, err := f.reader.Audit(); err != nil {
		c.report("the feed of %s: %v", f.table, err)
	}
	takesName := func(s *step) bool { return s.sent >= f.caughtUp && slices.Contains(s.place.empties, f.table) }
	outcomes := mapped(where(c.steps.all(), takesName), func(s *step) outcome { return s.outcome })
	switch {
	case failure == "" && slices.Contains(outcomes, done):
		c.report("the feed of %s goes on, although its table has lost the name", f.table)
	case failure == "":
		c.recordFed(f, settled)
	case !strings.Contains(failure, "truncated, dropped or renamed") || !slices.Contains(outcomes, done) && !slices.Contains(outcomes, unknown):
		c.report("the feed of %s has failed: %s", f.table, failure)
	}
	f.caughtUp = settled
	return failure == ""
}

// awaitFeed returns once a feed has all that came before a time, or says why it has failed.
func (c *client) awaitFeed(name string, until time.Duration) (failure string) {
	for began := clock(); clock()-began < longestWait; time.Sleep(100 * time.Millisecond) {
		asked := clock()
		for _, shown := range c.ask("SHOW CHANGEFEEDS LIKE '%s'", name) {
			lag, _ := strconv.ParseFloat(shown["lag_seconds"], 64) // it is a number
			if shown["state"] == "failed" {
				return shown["error"]
			} else if shown["last_step"] != "0" && asked-time.Duration(lag*float64(time.Second)) > until+time.Millisecond {
				return ""
			}
		}
	}
	c.report("the feed of %s does not catch up: %v", name, c.ask("SHOW CHANGEFEEDS"))
	return ""
}

// recordFed has the checker look for the reader's rows, at some moment from a time on.
func (c *client) recordFed(f *feed, from time.Duration) {
	var rows reply
	for _, row := range f.reader.Rows {
		rows = append(rows, row)
	}
	s := sight{f.table: valuesOf(rows)}.step(fmt.Sprintf("the feed of %s after step %d", f.table, len(f.reader.Steps)), f.table)
	s.operation, s.sent, s.ended = feeding, from, clock()+1
	c.record(s)
}
