//go:build linux

package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// billing is the clients of two tables that are loaded together.
type billing struct {
	*cluster
	name   string
	tables []string

	mu     sync.Mutex
	record Invoices
	files  int
}

// playInvoices races imports of both tables, in either order, with each other and with jobs of one table.
func playInvoices(c *cluster, name string, random *rand.Rand) Record {
	b := &billing{cluster: c, name: name, tables: []string{name + "_invoices", name + "_lines"}}
	b.record.Bills = map[int]*Bill{}
	for _, table := range b.tables {
		b.note(c.insist("CREATE TABLE IF NOT EXISTS " + table +
			" (id BIGINT PRIMARY KEY, bill INT NOT NULL, code BIGINT NOT NULL UNIQUE, tag BIGINT NOT NULL)"))
	}
	end := time.Now().Add(20 * time.Second)
	var clients sync.WaitGroup
	for _, client := range []func(*rand.Rand){b.bill, b.bill, b.bill, b.loadOneTable, b.migrate, b.count} {
		random := fork(random)
		clients.Go(func() {
			for ; time.Now().Before(end); time.Sleep(upTo(random, 400*time.Millisecond)) {
				client(random)
			}
		})
	}
	clients.Wait()
	b.count(random)
	for _, table := range b.tables {
		b.requireUnique(table, "code")
		b.note(c.checkSound(table))
		b.note(c.insist("DROP TABLE IF EXISTS " + table))
	}
	must(os.RemoveAll(filepath.Join(c.Local.FileRoot, name)))
	return &b.record
}

func (b *billing) locked(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
}

func (b *billing) note(a answer) answer {
	b.locked(func() { b.record.Others = append(b.record.Others, a.Request) })
	return a
}

func (b *billing) flaw(format string, args ...any) {
	b.locked(func() { b.record.Flaws = append(b.record.Flaws, fmt.Sprintf(format, args...)) })
}

func (b *billing) nextNumber() (number int) {
	b.locked(func() { b.files++; number = b.files })
	return number
}

// into writes a file, and returns the clauses that load it. Some files want the same code, and some repeat a tag.
func (b *billing) into(random *rand.Rand, table string, bill, rows int) string {
	file := b.nextNumber()
	text := []byte("id,bill,code,tag\n")
	for i := range rows {
		id := file*span + i
		code, tag := id, id
		if i == 0 && random.IntN(4) == 0 {
			code = file / 12
		} else if i == 1 && random.IntN(40) == 0 {
			tag--
		}
		text = fmt.Appendf(text, "%d,%d,%d,%d\n", id, bill, code, tag)
	}
	return fmt.Sprintf("INTO %s FROM '%s'", table, b.WriteFile(fmt.Sprint(b.name, "/", file, ".csv"), text))
}

func (b *billing) bill(random *rand.Rand) {
	number, bill := b.nextNumber(), &Bill{Size: pick(random, 2, 60, 900, 12_000)}
	label := fmt.Sprintf(" WITH label = 'bill-%d'", number)
	var parts []string
	for _, i := range random.Perm(len(b.tables)) {
		option := pick(random, "", "", "", ", on_duplicate = 'replace'",
			fmt.Sprintf(", replace_where = 'bill = %d'", number))
		parts = append(parts, b.into(random, b.tables[i], number, bill.Size)+label+option)
	}
	a := b.insist("IMPORT " + strings.Join(parts, " ALSO "))
	bill.Request = a.Request
	bill.Text = "joint " + bill.Text
	if a.Outcome == Done && b.remembers && random.IntN(5) == 0 {
		undo := b.send("UNDO IMPORT JOB " + pick(random, a.records...)["job_id"])
		undo.tolerate(rewritten...)
		bill.Undo = undo.Request
	}
	b.locked(func() { b.record.Bills[number] = bill })
}

// loadOneTable adds rows of no bill. Now and then it deletes them, which takes a job if they are many.
func (b *billing) loadOneTable(random *rand.Rand) {
	table := pick(random, b.tables...)
	b.note(b.send("IMPORT " + b.into(random, table, 0, pick(random, 1, 60, 12_000))))
	if random.IntN(3) == 0 {
		b.note(b.send("DELETE FROM " + table + " WHERE bill = 0"))
	}
}

func (b *billing) migrate(random *rand.Rand) {
	table, index := pick(random, b.tables...), fmt.Sprint("by_tag_", b.nextNumber())
	if b.note(b.send("ALTER TABLE "+table+" ADD UNIQUE INDEX "+index+" (tag)")).Outcome == Done {
		time.Sleep(upTo(random, 3*time.Second))
		b.requireUnique(table, "tag")
		b.note(b.send("ALTER TABLE " + table + " DROP INDEX " + index))
	}
	time.Sleep(upTo(random, 2*time.Second))
	if random.IntN(3) == 0 {
		b.note(b.send("ALTER TABLE " + table + " FORCE"))
	}
}

func (b *billing) requireUnique(table, column string) {
	a := b.note(b.insist(fmt.Sprintf("SELECT COUNT(*) - COUNT(DISTINCT %s + 0 * bill) n FROM %s", column, table)))
	if a.Outcome == Done && a.records[0]["n"] != "0" {
		b.flaw("%s gave %v", a.Request, a.records)
	}
}

func (b *billing) count(*rand.Rand) {
	a := b.insist(fmt.Sprintf("SELECT 0 side, bill, COUNT(*) n FROM %s GROUP BY bill "+
		"UNION ALL SELECT 1, bill, COUNT(*) FROM %s GROUP BY bill", b.tables[0], b.tables[1]))
	count := Count{a.Request, map[int][2]int{}}
	for _, record := range a.records {
		rows := count.Of[number(record["bill"])]
		rows[number(record["side"])] = number(record["n"])
		count.Of[number(record["bill"])] = rows
	}
	b.locked(func() { b.record.Counts = append(b.record.Counts, count) })
}
