//go:build linux

package promises

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// playTickets has six clients take numbers for a while, and a seventh audit them.
func playTickets(c *cluster, name string, random *rand.Rand) Record {
	return c.handOutTickets(name, random, 6, c.take)
}

// playRush has so many clients want the row that their writes are answered before their turns, and then repeated.
func playRush(c *cluster, name string, random *rand.Rand) Record {
	return c.handOutTickets(name, random, 12, c.grab)
}

type taker func(table, name string, random *rand.Rand) Take

func (c *cluster) handOutTickets(name string, random *rand.Rand, takers int, take taker) Record {
	record := &Tickets{Ledger: map[string]int{}}
	insist := func(text string) answer {
		a := c.insist(fmt.Sprintf(text, name))
		record.Others = append(record.Others, a.Request)
		return a
	}
	insist("CREATE TABLE IF NOT EXISTS %s (name VARCHAR(32) PRIMARY KEY, n INT NOT NULL)")
	insist("INSERT IGNORE INTO %s VALUES ('counter', 0), ('mirror', 0)")

	end := time.Now().Add(20 * time.Second)
	var mu sync.Mutex
	var clients sync.WaitGroup
	for client := range takers {
		random := fork(random)
		clients.Go(func() {
			for i := 0; time.Now().Before(end); i++ {
				taken := take(name, fmt.Sprintf("take-%d-%d", client, i), random)
				mu.Lock()
				record.Takes = append(record.Takes, taken)
				mu.Unlock()
				time.Sleep(upTo(random, 300*time.Millisecond))
			}
		})
	}
	audit := "SELECT SUM(IF(name = 'counter', n, 0)) c, SUM(IF(name = 'mirror', n, 0)) m, COUNT(*) - 2 l FROM " + name
	for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		a := c.send(audit)
		record.Audits = append(record.Audits, Audit{a.Request, numbers(a, "c", "m", "l")})
	}
	clients.Wait()

	for _, row := range insist("SELECT name, n FROM %s WHERE name <> 'mirror'").records {
		record.Ledger[row["name"]] = number(row["n"])
	}
	record.Counter = record.Ledger["counter"]
	delete(record.Ledger, "counter")
	insist("DROP TABLE IF EXISTS %s")
	return record
}

// take writes back a number that it has read, so a wait that ended on a stale row would lose an update.
func (c *cluster) take(table, name string, random *rand.Rand) Take {
	take := Take{Name: name}
	isolation := pick(random, "REPEATABLE READ", "REPEATABLE READ", "SERIALIZABLE", "READ COMMITTED")
	whole := c.transact(isolation, func(send func(string) answer) {
		read := func(row, lock string) int {
			values := numbers(send(fmt.Sprintf("SELECT n FROM %s WHERE name = '%s'%s", table, row, lock)), "n")
			take.Reads = append(take.Reads, values...)
			return append(values, 0)[0] // a transaction that has failed reads nothing
		}
		if random.IntN(4) == 0 {
			read("mirror", "")
		}
		if random.IntN(2) == 0 {
			take.Number = read("counter", " FOR UPDATE") + 1
			read("mirror", "")
			send(fmt.Sprintf("UPDATE %s SET n = %d WHERE name = 'counter'", table, take.Number))
		} else {
			send(fmt.Sprintf("UPDATE %s SET n = n + 1 WHERE name = 'counter'", table))
			take.Number = read("mirror", "") + 1
		}
		send(fmt.Sprintf("UPDATE %s SET n = n + 1 WHERE name = 'mirror'", table))
		send(fmt.Sprintf("INSERT INTO %s VALUES ('%s', %d)", table, name, take.Number))
	})
	if isolation == "READ COMMITTED" {
		take.Reads = nil // each has a snapshot of its own
	}
	take.Request = whole.Request
	return take
}

// grab takes a number if an UPDATE's count says that it was free. It reads nothing inside its transaction.
func (c *cluster) grab(table, name string, random *rand.Rand) Take {
	const together = 400 * time.Millisecond
	last := numbers(c.send("SELECT n FROM "+table+" WHERE name = 'counter'"), "n")
	take, won := Take{Name: name, Number: append(last, 0)[0] + 1}, false
	isolation := pick(random, "REPEATABLE READ", "REPEATABLE READ", "SERIALIZABLE", "READ COMMITTED")
	take.Request = c.transact(isolation, func(send func(string) answer) {
		time.Sleep(time.Until(time.Now().Truncate(together).Add(together)))
		const raise = "UPDATE %s SET n = n + 1 WHERE name = 'counter' AND n + 1 = %d"
		won = send(fmt.Sprintf(raise, table, take.Number)).Rows == 1
		if won {
			send(fmt.Sprintf("UPDATE %s SET n = n + 1 WHERE name = 'mirror'", table))
			send(fmt.Sprintf("INSERT INTO %s VALUES ('%s', %d)", table, name, take.Number))
		}
	}).Request
	if take.Outcome == Done && !won {
		take.Outcome = Retry
	}
	return take
}

func numbers(a answer, columns ...string) (values []int) {
	for _, record := range a.records {
		for _, column := range columns {
			values = append(values, number(record[column]))
		}
	}
	return values
}
