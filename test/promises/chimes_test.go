//go:build linux

package promises

import (
	"math/rand/v2"
	"time"
)

// playChimes runs an event every second, and pauses it now and then. In some rounds a run outlasts the next due time.
func playChimes(c *cluster, name string, random *rand.Rand) Record {
	record := &Chimes{}
	t := newTasking(c, name, random, &record.Others)
	count := func() (n int) {
		for _, row := range t.must("SELECT COUNT(*) n FROM %s").records {
			n = number(row["n"])
		}
		return n
	}
	pause := func() {
		pause := Pause{Request: t.must("PAUSE EVENT %s").Request, Before: count()}
		time.Sleep(upTo(random, 2*time.Second))
		pause.After = count()
		record.Pauses = append(record.Pauses, pause)
	}
	t.must("CREATE TABLE IF NOT EXISTS %s (at DATETIME(6) NOT NULL, earlier INT NOT NULL)")
	t.must("CREATE EVENT IF NOT EXISTS %s ON SCHEDULE EVERY 1 SECOND DO "+
		"INSERT INTO %[1]s SELECT NOW(6), n + SLEEP(%s) FROM (SELECT COUNT(*) n FROM %[1]s) c", pick(random, "0", "0.7", "1.3"))
	for t.begin(); time.Now().Before(t.end); t.must("RESUME EVENT %s") {
		time.Sleep(upTo(random, 20*time.Second))
		pause()
	}
	before := count()
	t.await("a run", func() int { return max(before+1-count(), 0) })
	pause()

	runs := t.must("SELECT * FROM information_schema.event_runs WHERE event_name = '%s' AND state <> 'skipped' ORDER BY started_at")
	for _, row := range runs.records {
		run := Run{moment(row["due_at"]), moment(row["started_at"]), Unknown}
		if row["state"] == "succeeded" {
			run.Outcome = Done
		} else if row["state"] == "failed" && row["error_code"] != "1180" {
			run.Outcome = Retry
		}
		record.Runs = append(record.Runs, run)
	}
	for _, row := range t.must("SELECT * FROM %s ORDER BY at").records {
		record.Rows = append(record.Rows, Chime{moment(row["at"]), number(row["earlier"])})
	}
	t.must("DROP EVENT IF EXISTS %s")
	t.must("DROP TABLE IF EXISTS %s")
	return record
}

func moment(text string) time.Time {
	at, _ := time.Parse(time.DateTime, text) // the judge finds no run or row to go with the zero time
	return at
}
