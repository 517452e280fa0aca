//go:build linux

package promises

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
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
	b := newBilling(c, name, "id BIGINT PRIMARY KEY, bill INT NOT NULL, code BIGINT NOT NULL UNIQUE, tag BIGINT NOT NULL")
	b.race(random, b.bill, b.bill, b.bill, b.loadOneTable, b.migrate, b.count, b.abandonBill)
	for _, table := range b.tables {
		b.requireUnique(table, "code")
	}
	return b.finish()
}

func newBilling(c *cluster, name, definition string) *billing {
	b := &billing{cluster: c, name: name, tables: []string{name + "_invoices", name + "_lines"}}
	b.record.Bills = map[int]*Bill{}
	for _, table := range b.tables {
		b.note(c.insist("CREATE TABLE IF NOT EXISTS " + table + " (" + definition + ")"))
	}
	return b
}

// race repeats each client's step for as long as a round lasts.
func (b *billing) race(random *rand.Rand, steps ...func(*rand.Rand)) {
	end := time.Now().Add(20 * time.Second)
	var clients sync.WaitGroup
	for _, client := range steps {
		random := fork(random)
		clients.Go(func() {
			for ; time.Now().Before(end); time.Sleep(upTo(random, 400*time.Millisecond)) {
				client(random)
			}
		})
	}
	clients.Wait()
}

func (b *billing) finish() Record {
	b.count(nil)
	for _, table := range b.tables {
		b.note(b.checkSound(table))
		b.note(b.insist("DROP TABLE IF EXISTS " + table))
	}
	must(os.RemoveAll(filepath.Join(b.Local.FileRoot, b.name)))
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

// billedFields are summed by their CRC, so that a tally stands for every value.
const billedFields = "CONCAT_WS(',', id, code, tag)"

func (t *Tally) addBilled(id, code, tag any) {
	t.Rows++
	t.Sum += int(crc32.ChecksumIEEE(fmt.Appendf(nil, "%v,%v,%v", id, code, tag)))
}

// input is a file for one table.
type input struct {
	Tally
	name      string
	text      []byte
	contested bool
}

// newInput makes some files want the same code, and some repeat a tag.
func (b *billing) newInput(random *rand.Rand, bill, rows int) input {
	file := b.nextNumber()
	in := input{name: fmt.Sprint(b.name, "/", file, ".csv"), text: []byte("id,bill,code,tag\n")}
	for i := range rows {
		id := file*span + i
		code, tag := id, id
		if i == 0 && random.IntN(4) == 0 {
			code = file / 12
		} else if i == 1 && random.IntN(40) == 0 {
			tag--
		}
		in.text = fmt.Appendf(in.text, "%d,%d,%d,%d\n", id, bill, code, tag)
		in.addBilled(id, code, tag)
		in.contested = in.contested || code != id || tag != id
	}
	return in
}

// into writes a file, and returns the clauses that load it.
func (b *billing) into(table string, in input) string {
	return fmt.Sprintf("INTO %s FROM '%s'", table, b.WriteFile(in.name, in.text))
}

// keep records a bill with its answer, which has a job's row for each table if it is Done.
func (b *billing) keep(billNumber int, bill *Bill, kind string, a answer) {
	if a.Outcome == Attached { // to its own job, whose answer was lost
		a.Outcome = Done
	}
	bill.Request = a.Request
	bill.Text = kind + " " + bill.Text
	for _, job := range a.records {
		bill.Reported[slices.Index(b.tables, job["table_name"])] = number(job["rows"])
		if a.Outcome == Done && (job["state"] != "succeeded" || job["joint_id"] != a.records[0]["joint_id"]) {
			b.flaw("%s gave %v", a.Request, a.records)
		}
	}
	b.locked(func() { b.record.Bills[billNumber] = bill })
}

// abandonBill spoils one table's file, or cancels one table's job. Both jobs must then end alike.
func (b *billing) abandonBill(random *rand.Rand) {
	time.Sleep(upTo(random, 3*time.Second))
	number, bill, spoiled := b.nextNumber(), &Bill{}, random.IntN(3*len(b.tables))
	var parts []string
	for _, i := range random.Perm(len(b.tables)) {
		in := b.newInput(random, number, pick(random, 2, 60, 900, 12_000))
		bill.Tallies[i], bill.Contested = []Tally{in.Tally}, bill.Contested || in.contested
		if i == spoiled {
			in.text, bill.Tallies[i] = append(in.text, "spoiled,1,1,1\n"...), nil
		}
		parts = append(parts, b.into(b.tables[i], in))
	}
	a := b.send("IMPORT " + strings.Join(parts, " ALSO ") + " WITH detached")
	if a.Outcome == Done {
		if spoiled >= len(b.tables) {
			time.Sleep(upTo(random, pick(random, 200*time.Millisecond, 2*time.Second)))
			b.send("CANCEL IMPORT JOB " + pick(random, a.records...)["job_id"]) // the jobs tell whether it came in time
		}
		a = b.followPartners(a)
	}
	b.keep(number, bill, "joint", a)
}

// followPartners turns the answer to a detached import of both tables into that of its end.
func (b *billing) followPartners(a answer) answer {
	var ends []answer
	for i, job := range a.records {
		end := answer{Request: a.Request, records: []map[string]string{job}}
		end.readJob(job)
		end = b.follow(end)
		end.tolerate("spoiled", "bad_input: its partner")
		ends, a.records[i] = append(ends, end), end.records[0]
	}
	if ends[0].Outcome != ends[1].Outcome {
		b.flaw("partners ended differently:\n%s\n%s", ends[0].Request, ends[1].Request)
	}
	a.Request = ends[0].Request
	return a
}

// bill sends an import of both tables under its label, until its answer is definite.
func (b *billing) bill(random *rand.Rand) {
	number, bill, rows := b.nextNumber(), &Bill{}, pick(random, 2, 60, 900, 12_000)
	label := fmt.Sprintf(" WITH label = 'bill-%d'", number)
	var parts []string
	for _, i := range random.Perm(len(b.tables)) {
		option := pick(random, "", "", "", ", on_duplicate = 'replace'",
			fmt.Sprintf(", replace_where = 'bill = %d'", number))
		in := b.newInput(random, number, rows)
		bill.Tallies[i], bill.Contested = []Tally{in.Tally}, bill.Contested || in.contested
		parts = append(parts, b.into(b.tables[i], in)+label+option)
	}
	a := b.insist("IMPORT " + strings.Join(parts, " ALSO "))
	if a.Outcome == Done && b.remembers && random.IntN(5) == 0 {
		undo := b.send("UNDO IMPORT JOB " + pick(random, a.records...)["job_id"])
		undo.tolerate(rewritten...)
		bill.Undo = undo.Request
	}
	b.keep(number, bill, "joint", a)
}

// loadOneTable adds rows of no bill. Now and then it deletes them, which takes a job if they are many.
func (b *billing) loadOneTable(random *rand.Rand) {
	table := pick(random, b.tables...)
	in := b.newInput(random, noBill, pick(random, 1, 60, 12_000))
	a := b.note(b.send("IMPORT " + b.into(table, in)))
	if a.Outcome == Violation && !in.contested {
		b.flaw("nothing was in the way of %s", a.Request)
	}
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
	const tally = "SELECT %d side, bill, COUNT(*) n, SUM(CRC32(" + billedFields + ")) s FROM %s GROUP BY bill"
	a := b.insist(fmt.Sprintf(tally, 0, b.tables[0]) + " UNION ALL " + fmt.Sprintf(tally, 1, b.tables[1]))
	count := Count{a.Request, map[int][2]Tally{}}
	for _, record := range a.records {
		rows := count.Of[number(record["bill"])]
		rows[number(record["side"])] = Tally{number(record["n"]), number(record["s"])}
		count.Of[number(record["bill"])] = rows
	}
	b.locked(func() { b.record.Counts = append(b.record.Counts, count) })
}
