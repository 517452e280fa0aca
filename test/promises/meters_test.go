//go:build linux

package promises

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const meters = 4

// readings are queries that must all give a meter's value.
var readings = []string{
	"SELECT n FROM %s WHERE k = %d",
	"SELECT n FROM %s WHERE code = %d",
	"SELECT n FROM %s FORCE INDEX (by_value) WHERE n >= 0 AND k + 0 = %d",
	"SELECT SUM(n) n FROM %s WHERE k BETWEEN 0 AND 9 AND code + 0 = %d",
}

// metering is the clients of a table of meters, and of one that gives out ids.
type metering struct {
	*cluster
	name string
	end  time.Time

	mu     sync.Mutex
	record Meters
}

// playMeters looks for stale reads. Each meter rests now and then, so that replicas answer without asking the others.
func playMeters(c *cluster, name string, random *rand.Rand) Record {
	m := &metering{cluster: c, name: name}
	return m.play(random, m.rewrite)
}

// playSwaps keeps putting copies in the place of the meters' table, which must lose no write.
func playSwaps(c *cluster, name string, random *rand.Rand) Record {
	m := &metering{cluster: c, name: name}
	return m.play(random, m.swap)
}

func (m *metering) play(random *rand.Rand, migrate func(*rand.Rand)) Record {
	c, name := m.cluster, m.name
	m.note(c.insist("CREATE TABLE IF NOT EXISTS " + name +
		" (k INT PRIMARY KEY, code INT NOT NULL UNIQUE, n BIGINT NOT NULL, KEY by_value (n))"))
	m.note(c.insist("CREATE TABLE IF NOT EXISTS " + name + "_ids (id BIGINT AUTO_INCREMENT PRIMARY KEY)"))
	clients := []func(*rand.Rand){m.takeIDs, m.takeIDs, migrate}
	for meter := range meters {
		m.note(c.insist(fmt.Sprintf("INSERT IGNORE INTO %s VALUES (%d, %[2]d, 0)", name, meter)))
		clients = append(clients, func(random *rand.Rand) { m.raise(random, meter) })
	}
	for node := range nodes {
		clients = append(clients, func(random *rand.Rand) { m.watch(random, node) })
	}
	m.end = time.Now().Add(20 * time.Second)
	var group sync.WaitGroup
	for _, client := range clients {
		random := fork(random)
		group.Go(func() { client(random) })
	}
	group.Wait()
	for meter := range meters {
		m.keepReading(meter, c.insist(fmt.Sprintf(readings[0], name, meter)))
	}
	m.note(c.insist("DROP TABLE IF EXISTS " + name + ", " + name + "_ids"))
	must(os.RemoveAll(filepath.Join(c.Local.FileRoot, name)))
	return &m.record
}

// rest waits for up to a time, and tells whether the round still goes on.
func (m *metering) rest(random *rand.Rand, limit time.Duration) bool {
	time.Sleep(min(upTo(random, limit), time.Until(m.end)))
	return time.Now().Before(m.end)
}

func (m *metering) note(a answer) { appendUnder(&m.mu, &m.record.Others, a.Request) }

func (m *metering) keepReading(meter int, a answer) {
	value := -1
	if len(a.records) == 1 {
		value = number(a.records[0]["n"])
	}
	appendUnder(&m.mu, &m.record.Readings, Reading{a.Request, meter, value})
}

// raise is a meter's only writer. A statement whose outcome is unknown cannot lower it, however late it acts.
func (m *metering) raise(random *rand.Rand, meter int) {
	for value := 1; m.rest(random, pick(random, 5*time.Millisecond, 100*time.Millisecond, time.Second)); value++ {
		text := fmt.Sprintf(pick(random,
			"UPDATE %s SET n = %[3]d WHERE k = %[2]d AND n < %[3]d",
			"INSERT INTO %s VALUES (%[2]d, %[2]d, %[3]d) ON DUPLICATE KEY UPDATE n = GREATEST(n, %[3]d)",
		), m.name, meter, value)
		var a answer
		switch way := random.IntN(40); {
		case way == 0:
			label := fmt.Sprint(meter, "-", value)
			url := m.WriteFile(m.name+"/"+label+".csv", fmt.Appendf(nil, "k,code,n\n%d,%[1]d,%d\n", meter, value))
			a = m.insist(fmt.Sprintf("IMPORT INTO %s FROM '%s' WITH on_duplicate = 'replace', label = '%s'",
				m.name, url, label))
		case way < 10:
			a = m.transact("REPEATABLE READ", func(send func(string) answer) { send(text) })
		default:
			a = m.send(text)
		}
		appendUnder(&m.mu, &m.record.Raises, Reading{a.Request, meter, value})
	}
}

// watch keeps asking one node, whatever has befallen it. Half of its queries are prepared once and run many times.
func (m *metering) watch(random *rand.Rand, node int) {
	prepared := &preparing{m.pools[node], map[string]*sql.Stmt{}}
	defer prepared.Close()
	pace := 200 * time.Millisecond
	if m.quiet {
		pace = 30 * time.Millisecond
	}
	for m.rest(random, pace) {
		meter, s := random.IntN(meters), session{nodeName(node), pick[connection](random, m.pools[node], prepared)}
		m.keepReading(meter, s.send(fmt.Sprintf(pick(random, readings...), m.name, meter)))
	}
}

func (m *metering) takeIDs(random *rand.Rand) {
	for m.rest(random, 300*time.Millisecond) {
		a := m.send("INSERT INTO " + m.name + "_ids VALUES (NULL)")
		appendUnder(&m.mu, &m.record.IDs, Reading{Request: a.Request, Value: a.id})
		if a.Outcome == Done && random.IntN(3) == 0 {
			id := a.id + 1 + random.IntN(9)
			a = m.send(fmt.Sprintf("INSERT INTO %s_ids VALUES (%d)", m.name, id))
			appendUnder(&m.mu, &m.record.Chosen, Reading{Request: a.Request, Value: id})
		}
	}
}

// swap may be refused, since the meters go on rising.
func (m *metering) swap(random *rand.Rand) {
	for attempt := 0; m.rest(random, 2*time.Second); attempt++ {
		copied := fmt.Sprint(m.name, "_copy", attempt)
		m.note(m.insist("CREATE TABLE IF NOT EXISTS " + copied + " LIKE " + m.name))
		filled := m.send("IMPORT INTO " + copied + " FROM TABLE " + m.name)
		m.note(filled)
		if filled.Outcome == Done {
			a := m.send(fmt.Sprintf("RENAME TABLE %s TO %s_old, %[2]s TO %[1]s", m.name, copied))
			a.tolerate("allow_stale_copy")
			m.note(a)
		}
		m.note(m.insist("DROP TABLE IF EXISTS " + copied + ", " + copied + "_old"))
	}
}

func (m *metering) rewrite(random *rand.Rand) {
	for m.rest(random, 15*time.Second) {
		m.note(m.send("ALTER TABLE " + m.name + pick(random,
			"_ids FORCE", " MODIFY n DECIMAL(12,0) NOT NULL", " MODIFY n BIGINT NOT NULL, FORCE",
			" DROP PRIMARY KEY, ADD PRIMARY KEY (code, k)", " DROP PRIMARY KEY, ADD PRIMARY KEY (k)")))
	}
}
