//go:build linux

package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// fewTrails are just enough for an UPDATE to become a job.
const fewTrails = 60_000

// marking is the clients of a table of trails.
type marking struct {
	*cluster
	name  string
	rows  int
	marks atomic.Int64

	mu     sync.Mutex
	record Trails
}

// playTrails races UPDATE jobs with small UPDATEs, corrections, index builds and rewrites.
// The smaller table's jobs come from a query, and the larger one's can run on all nodes.
func playTrails(c *cluster, name string, random *rand.Rand) Record {
	m := &marking{cluster: c, name: name, rows: pick(random, fewTrails, fewTrails, 10*fewTrails)}
	m.note(c.insist("CREATE TABLE IF NOT EXISTS " + name +
		" (id INT PRIMARY KEY, trail VARCHAR(700) NOT NULL DEFAULT '')"))
	ids := []byte("id\n")
	for id := range m.rows {
		ids = fmt.Appendln(ids, id)
	}
	m.note(m.correct("first", ids))
	end := time.Now().Add(20 * time.Second)
	var clients sync.WaitGroup
	repeat := func(rest time.Duration, client func(*rand.Rand)) {
		random := fork(random)
		clients.Go(func() {
			for time.Sleep(upTo(random, rest)); time.Now().Before(end); time.Sleep(upTo(random, rest)) {
				client(random)
			}
		})
	}
	repeat(2*time.Second, m.markAll)
	repeat(8*time.Second, m.markAll)
	repeat(3*time.Second, m.markOne)
	// A migration makes a job start again, so with one in every round most jobs would end after the last small write.
	if random.IntN(2) == 0 {
		repeat(12*time.Second, m.migrate)
	}
	repeat(2*time.Second, m.look)
	clients.Wait()
	m.look(random)
	m.note(c.checkSound(name))
	m.note(c.insist("DROP TABLE IF EXISTS " + name))
	must(os.RemoveAll(filepath.Join(c.Local.FileRoot, name)))
	return &m.record
}

func (m *marking) note(a answer) { appendUnder(&m.mu, &m.record.Others, a.Request) }

func (m *marking) nextMark() string { return fmt.Sprint(m.marks.Add(1), "-") }

func (m *marking) correct(label string, rows []byte) answer {
	url := m.WriteFile(m.name+"/"+label+".csv", rows)
	return m.insist(fmt.Sprintf("IMPORT INTO %s FROM '%s' WITH on_duplicate = 'replace', label = '%s'", m.name, url, label))
}

func (m *marking) markAll(random *rand.Rand) {
	mark, update := m.nextMark(), "UPDATE %s SET trail = CONCAT(trail, '%s')"
	if m.rows == fewTrails && random.IntN(2) == 0 {
		update = "UPDATE %s JOIN (SELECT '%s' mark) m SET trail = CONCAT(trail, mark)"
	}
	a := m.send(fmt.Sprintf(update, m.name, mark))
	a.Text = "large " + a.Text
	appendUnder(&m.mu, &m.record.Marks, Mark{a.Request, everyGroup, mark, false})
}

func (m *marking) markOne(random *rand.Rand) {
	mark := Mark{Group: random.IntN(groups - 1), Mark: m.nextMark(), Replaces: random.IntN(3) == 0}
	if mark.Replaces {
		mark.Request = m.correct(mark.Mark, fmt.Appendf(nil, "id,trail\n%d,%s\n", mark.Group, mark.Mark)).Request
	} else {
		const update = "UPDATE %s SET trail = CONCAT(trail, '%s') WHERE id = %d"
		mark.Request = m.send(fmt.Sprintf(update, m.name, mark.Mark, mark.Group)).Request
	}
	appendUnder(&m.mu, &m.record.Marks, mark)
}

func (m *marking) migrate(random *rand.Rand) {
	m.note(m.send("ALTER TABLE " + m.name + pick(random, " FORCE", " ADD INDEX ((LENGTH(trail)))", " COMMENT 'moved'")))
}

func (m *marking) look(*rand.Rand) {
	a := m.insist(fmt.Sprintf("SELECT DISTINCT LEAST(id, %d) g, trail FROM %s", groups-1, m.name))
	look := Look{Request: a.Request}
	for _, record := range a.records {
		group := number(record["g"])
		look.Trails[group] = append(look.Trails[group], record["trail"])
	}
	appendUnder(&m.mu, &m.record.Looks, look)
}
