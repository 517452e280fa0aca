//go:build linux

package promises

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// tallies are queries that must all give each batch's tally. The last three have large stages.
var tallies = []string{
	"SELECT batch, COUNT(*) n, SUM(id + kg) s FROM %s GROUP BY batch",
	"SELECT batch, COUNT(*) n, SUM(id + kg) s FROM %s FORCE INDEX (by_batch) WHERE batch > 0 GROUP BY batch",
	"SELECT batch, SUM(n) n, SUM(s) s FROM " +
		"(SELECT MIN(batch) batch, COUNT(*) n, SUM(id + kg) s FROM %s GROUP BY note) g GROUP BY batch",
	"SELECT a.batch, COUNT(*) n, SUM(a.id + b.kg) s FROM %[1]s a JOIN %[1]s b ON a.note = b.note GROUP BY a.batch",
	"SELECT batch, MAX(place) n, SUM(id + kg) s FROM " +
		"(SELECT batch, id, kg, ROW_NUMBER() OVER (PARTITION BY batch ORDER BY id) place FROM %s) w GROUP BY batch",
}

func talliesOf(a answer) map[int]Tally {
	batches := map[int]Tally{}
	for _, record := range a.records {
		batches[number(record["batch"])] = Tally{number(record["n"]), number(record["s"])}
	}
	return batches
}

func (r *round) keepSnapshot(snapshot Snapshot) {
	if snapshot.Outcome != Done {
		r.note(answer{Request: snapshot.Request})
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Snapshots = append(r.record.Snapshots, snapshot)
}

// read takes one snapshot. Most are by the cheapest query, so that they come often.
func (r *round) read(random *rand.Rand) {
	query := pick(random, tallies[0], tallies[0], pick(random, tallies...))
	switch way := random.IntN(8); {
	case way == 0:
		var first, second answer
		var counts []int
		whole := r.transact("REPEATABLE READ", func(send func(string) answer) {
			first = send(fmt.Sprintf(tallies[0], r.name))
			time.Sleep(upTo(random, time.Second))
			second = send(fmt.Sprintf(query, r.name))
			for _, way := range []string{"", " WHERE id >= 0", " FORCE INDEX (by_batch) WHERE batch > 0"} {
				counts = append(counts, numbers(send("SELECT COUNT(*) n FROM "+r.name+way), "n")...)
			}
		})
		if whole.Outcome == Done {
			whole.Back = first.Back
		}
		r.keepSnapshot(Snapshot{whole.Request, talliesOf(first), talliesOf(second), counts})
	case way == 1 && r.remembers:
		r.readPast(random)
	case way == 2 && random.IntN(4) == 0:
		r.export(random)
	case way == 3 && random.IntN(6) == 0:
		r.readCopy(random)
	default:
		a := r.send(fmt.Sprintf(query, r.name))
		r.keepSnapshot(Snapshot{Request: a.Request, Batches: talliesOf(a)})
	}
}

// readPast records a read AS OF a time as if it had been made then.
func (r *round) readPast(random *rand.Rand) {
	const slack = 15 * time.Millisecond // the manual allows 10
	r.mu.Lock()
	created := r.record.Others[0].Back.Add(slack)
	r.mu.Unlock()
	at := created.Add(upTo(random, max(time.Since(created), 1)))
	a := r.send(fmt.Sprintf(tallies[0], r.name+" AS OF TIMESTAMP '"+at.UTC().Format("2006-01-02 15:04:05.000")+"'"))
	a.tolerate("nearest")
	if a.Outcome == Done {
		a.Text, a.Sent, a.Back = "past "+a.Text, at.Add(-slack), at.Add(slack)
	}
	r.keepSnapshot(Snapshot{Request: a.Request, Batches: talliesOf(a)})
}

// readFields compares every field with its file. A restored table must be a snapshot from during its backup.
func (r *round) readFields(table string, backup Request) {
	a := r.insist("SELECT " + columns + " FROM " + table)
	if a.Outcome == Done && backup.Text != "" {
		a.Sent, a.Back = backup.Sent, backup.Back
	}
	r.keepFields(a)
}

// readCopy takes a snapshot by CREATE TABLE … SELECT.
func (r *round) readCopy(random *rand.Rand) {
	table := fmt.Sprint(r.name, "_copy", random.IntN(span))
	source := pick(random, r.name, "(SELECT DISTINCT "+columns+" FROM "+r.name+") d")
	a := r.send("CREATE TABLE " + table + " (UNIQUE KEY (note)) SELECT " + columns + " FROM " + source)
	a.Text = "copy " + a.Text
	r.note(a)
	if a.Outcome == Done {
		r.readFields(table, a.Request)
	}
	r.must("DROP TABLE IF EXISTS " + table)
}

// export reads the files of an export as a client would.
func (r *round) export(random *rand.Rand) {
	folder := fmt.Sprint("export-", random.Int(), "/")
	a := r.follow(r.send("EXPORT INTO " + r.url(folder) + " FROM TABLE " + r.name + " WITH detached"))
	if a.Outcome != Done {
		r.note(a)
		return
	}
	paths, err := filepath.Glob(r.path(folder + "*.csv"))
	must(err)
	a.records = nil
	for _, path := range paths {
		content, err := os.ReadFile(path)
		must(err)
		lines, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
		must(err)
		for _, line := range lines[1:] {
			record := map[string]string{}
			for i, name := range lines[0] {
				record[name] = line[i]
			}
			a.records = append(a.records, record)
		}
	}
	r.keepFields(a)
}

// keepFields records all of the table's rows as a snapshot.
func (r *round) keepFields(a answer) {
	r.mu.Lock()
	origins := maps.Clone(r.batches)
	r.mu.Unlock()
	batches, wrong, names := map[int]Tally{}, 0, strings.Split(columns, ", ")
	for _, record := range a.records {
		batch, id := number(record["batch"]), number(record["id"])
		batches[batch] = Tally{batches[batch].Rows + 1, batches[batch].Sum + id + number(record["kg"])}
		place := id % span
		if r.interleaved {
			place = id / span
		}
		for i, field := range r.row(batch, origins[batch], place) {
			if record[names[i]] != field && wrong == 0 {
				r.flaw("%s has %v, where %s should be %q", a.Request, record, names[i], field)
				wrong++
			}
		}
	}
	r.keepSnapshot(Snapshot{Request: a.Request, Batches: batches})
}

// backUp makes a chain of backups until the round ends, or until it no longer knows how many there are.
func (r *round) backUp(random *rand.Rand, ended <-chan struct{}) (chain []Request) {
	for pause(ended, upTo(random, 4*time.Second)) {
		a := r.follow(r.send(fmt.Sprintf("BACKUP TABLE %s TO %s WITH detached", r.name, r.url("backups"))))
		r.note(a)
		if a.Outcome == Unknown {
			break
		}
		if a.Outcome == Done {
			chain = append(chain, a.Request)
		}
	}
	return chain
}

// restore brings one backup of the chain back, most often the last.
func (r *round) restore(random *rand.Rand, chain []Request) {
	if len(chain) == 0 {
		return
	}
	folder := r.url("backups")
	listed := r.must("SHOW BACKUPS IN " + folder).records
	if len(listed) < len(chain) {
		r.flaw("%d backups succeeded, but the folder has %v", len(chain), listed)
		return
	}
	i, table := pick(random, len(chain)-1, random.IntN(len(chain))), r.name+"_restored"
	a := r.follow(r.send(fmt.Sprintf("RESTORE TABLE test.%s AS test.%s FROM %s WITH backup = %s, detached",
		r.name, table, folder, listed[i]["backup_id"])))
	r.note(a)
	if a.Outcome == Done {
		r.readFields(table, chain[i])
		r.note(r.checkSound(table))
		r.must("DROP TABLE IF EXISTS " + table)
	}
}
