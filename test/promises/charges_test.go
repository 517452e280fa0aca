//go:build linux

package promises

import (
	"database/sql"
	"database/sql/driver"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"bulkhead/test/feedreader"
)

// The meters of a table of charges. All but the last are its columns, and that is a constant in its view.
const (
	importedFee = iota
	importedToll
	pipedDuty
	stagedTax
	stagedRent
	viewEdition
)

var charges = []string{"fee", "toll", "duty", "tax", "rent"}

// charging is the clients of a table of charges.
type charging struct {
	*tasking
	record *Charges
	rows   int
	feed   feedreader.Reader
	// piped is the last value that the pipeline has been given.
	piped int
	// viewIsInDoubt stops the view's editions, since one whose outcome is unknown could undo a later one.
	viewIsInDoubt bool
}

// playCharges raises columns by on_duplicate = 'update', in imports and in a pipeline, and from temporary tables that
// all have one name. It reads them from the table, through a view that keeps being replaced, and from a changefeed.
func playCharges(c *cluster, name string, random *rand.Rand) Record {
	record := &Charges{}
	g := &charging{tasking: newTasking(c, name, random, &record.Others), record: record, rows: pick(random, 30, 2000, 15_000)}
	g.feed = feedreader.Reader{Dir: g.path("feed"), Key: []string{"id"}}
	g.setUp()
	g.begin()
	for _, meter := range []int{importedFee, importedToll} {
		g.repeat(random, 3*time.Second, func(_ *rand.Rand, value int) { g.raised(meter, value, g.correct(meter, value)) })
	}
	for _, meter := range []int{stagedTax, stagedRent} {
		g.repeat(random, 5*time.Second, func(random *rand.Rand, value int) { g.stage(random, meter, value) })
	}
	g.repeat(random, 4*time.Second, g.pipe)
	g.repeat(random, 3*time.Second, g.replaceView)
	g.repeat(random, 20*time.Second, func(random *rand.Rand, _ int) { g.migrate(random, "fee") })
	g.repeat(random, 600*time.Millisecond, func(*rand.Rand, int) { g.read(name) })
	g.repeat(random, 600*time.Millisecond, func(*rand.Rand, int) { g.read(name + "_view") })
	g.repeat(random, 500*time.Millisecond, func(*rand.Rand, int) { g.readFeed() })
	g.clients.Wait()
	g.inspect()
	for _, object := range []string{"PIPELINE IF EXISTS %s_duties", "CHANGEFEED IF EXISTS %s_feed", "VIEW IF EXISTS %s_view",
		"TABLE IF EXISTS %s, %[1]s_staged"} {
		g.must("DROP " + object)
	}
	must(os.RemoveAll(g.path("")))
	return record
}

func (g *charging) setUp() {
	g.must("CREATE TABLE IF NOT EXISTS %s (id INT PRIMARY KEY, %s INT NOT NULL DEFAULT 0)", strings.Join(charges, " INT NOT NULL DEFAULT 0, "))
	g.must("CREATE TABLE IF NOT EXISTS %s_staged (id INT PRIMARY KEY, charge INT NOT NULL)")
	g.must("CREATE OR REPLACE VIEW %s_view AS SELECT t.*, 0 edition FROM %[1]s t")
	for first := g.correct(importedFee, 0); g.note(first).Outcome == Aborted; {
		first = g.correct(importedFee, 0)
	}
	must(os.MkdirAll(g.path("duties"), 0o700))
	g.must("CREATE OR REPLACE PIPELINE %s_duties AS IMPORT INTO %[1]s FROM '%s' WITH on_duplicate = 'update'", g.url("duties/*.csv"))
	g.must("CREATE CHANGEFEED IF NOT EXISTS %s_feed FOR TABLE %[1]s INTO '%s' WITH format = 'jsonl', every_seconds = 1", g.url("feed"))
}

func (g *charging) raised(meter, value int, a answer) {
	if a.Outcome == Violation || a.Outcome == Reloaded {
		a.Outcome = Surprise
	}
	appendUnder(&g.mu, &g.record.Raises, Reading{a.Request, meter, value})
}

func (g *charging) flaw(format string, args ...any) {
	appendUnder(&g.mu, &g.record.Flaws, fmt.Sprintf(format, args...))
}

func (g *charging) file(meter, value int) []byte {
	content := []byte("id," + charges[meter] + "\n")
	for id := range g.rows {
		content = fmt.Appendf(content, "%d,%d\n", id, value)
	}
	return content
}

func (g *charging) correct(meter, value int) answer {
	label := fmt.Sprint(charges[meter], "-", value)
	g.put(label+".csv", g.file(meter, value))
	return g.insist(fmt.Sprintf("IMPORT INTO %s FROM '%s' WITH on_duplicate = 'update', label = '%s'", g.name, g.url(label+".csv"), label))
}

func (g *charging) pipe(_ *rand.Rand, value int) {
	name, now := fmt.Sprintf("duties/%05d.csv", value), time.Now()
	g.raised(pipedDuty, value, answer{Request: Request{Text: "put " + name, Sent: now, Back: now, Outcome: Unknown}})
	g.put(name, g.file(pipedDuty, value))
	g.piped = value
}

// stage fills a temporary table, which hides a lasting one, and updates from it. It leaves half of them to the session's end.
func (g *charging) stage(random *rand.Rand, meter, value int) {
	s := g.connect()
	defer func() { _ = s.conn.(*sql.Conn).Raw(func(any) error { return driver.ErrBadConn }) }() // which keeps it out of the pool
	send := func(format string) answer {
		a := s.send(fmt.Sprintf(format, g.name, charges[meter], value))
		a.tolerate("was lost")
		return a
	}
	if g.note(send("CREATE TEMPORARY TABLE %[1]s_staged (id INT PRIMARY KEY, charge INT NOT NULL)")).Outcome != Done ||
		g.note(send("INSERT INTO %[1]s_staged SELECT id, %[3]d FROM %[1]s")).Outcome != Done {
		return
	}
	time.Sleep(upTo(random, 2*time.Second))
	g.raised(meter, value, send("UPDATE %[1]s t JOIN %[1]s_staged s ON s.id = t.id SET %[2]s = GREATEST(%[2]s, charge)"))
	if random.IntN(2) == 0 {
		g.note(send("DROP TEMPORARY TABLE IF EXISTS %[1]s_staged"))
	}
}

func (g *charging) replaceView(_ *rand.Rand, edition int) {
	if !g.viewIsInDoubt {
		a := g.send(fmt.Sprintf("CREATE OR REPLACE VIEW %s_view AS SELECT t.*, %d edition FROM %[1]s t", g.name, edition))
		g.raised(viewEdition, edition, a)
		g.viewIsInDoubt = a.unknown()
	}
}

// read returns the columns' values, which are -1 unless all rows have given the same.
func (g *charging) read(from string) []int {
	names := charges
	if from != g.name {
		names = append(slices.Clone(charges), "edition")
	}
	a := g.insist(fmt.Sprintf("SELECT %s, COUNT(*) n FROM %s GROUP BY %[1]s", strings.Join(names, ", "), from))
	if len(a.records) != 1 || number(a.records[0]["n"]) != g.rows {
		if g.note(a).Outcome == Done {
			g.flaw("%s gave %v for %d rows", a.Request, a.records, g.rows)
		}
		return slices.Repeat([]int{-1}, len(names))
	}
	values := numbers(a, names...)
	for meter, value := range values {
		appendUnder(&g.mu, &g.record.Readings, Reading{a.Request, meter, value})
	}
	return values
}

// readFeed applies the steps that have appeared.
func (g *charging) readFeed() {
	for {
		_, found, err := g.feed.Next()
		if err != nil {
			g.flaw("%v", err)
		}
		if !found {
			return
		}
		states := map[string][]int{}
		for _, row := range g.feed.Rows {
			var values []int
			for _, name := range charges {
				values = append(values, number(row[name]))
			}
			states[fmt.Sprint(values)] = values
		}
		if len(states) != 1 || len(g.feed.Rows) != g.rows {
			g.flaw("step %d leaves %d rows of %d, with %v", len(g.feed.Steps), len(g.feed.Rows), g.rows, states)
			continue
		}
		for _, values := range states {
			g.record.Fed = append(g.record.Fed, values)
		}
	}
}

func (g *charging) inspect() {
	g.await("the pipeline", func() int { return g.piped - g.read(g.name)[pipedDuty] })
	g.await("the feed", func() int {
		g.readFeed()
		g.record.Last = g.read(g.name)
		if fed := g.record.Fed; len(fed) > 0 && slices.Equal(fed[len(fed)-1], g.record.Last) {
			return 0
		}
		return 1 + len(g.feed.Steps)
	})
	if _, err := g.feed.Audit(); err != nil {
		g.flaw("%v", err)
	}
	if hidden := g.must("SELECT * FROM %s_staged LIMIT 3"); len(hidden.records) > 0 {
		g.flaw("a temporary table's rows are in the table that it hid: %v", hidden.records)
	}
	g.note(g.checkSound(g.name))
}
