//go:build linux

package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"time"
)

// dropping is the clients of a pipeline.
type dropping struct {
	*tasking
	record *Drops
}

// playDrops has three partners write files, while their pipeline is paused and replaced, and its table migrated.
func playDrops(c *cluster, name string, random *rand.Rand) Record {
	record := &Drops{Files: map[int]Drop{}}
	d := dropping{newTasking(c, name, random, &record.Others), record}
	d.must("CREATE TABLE IF NOT EXISTS %s (id BIGINT AUTO_INCREMENT PRIMARY KEY, `drop` INT NOT NULL, kg INT NOT NULL)")
	must(os.MkdirAll(d.path(""), 0o700))
	define := func() { d.must("CREATE OR REPLACE PIPELINE %s AS IMPORT INTO %[1]s FROM '%s'", d.url("**.csv")) }
	define()
	d.begin()
	const partners = 3
	for partner := range partners {
		d.repeat(random, 2*time.Second, func(random *rand.Rand, turn int) { d.write(random, partner, turn*partners+partner) })
	}
	d.repeat(random, 12*time.Second, func(random *rand.Rand, _ int) {
		if random.IntN(3) == 0 {
			define()
			return
		}
		d.must("PAUSE PIPELINE %s")
		time.Sleep(upTo(random, time.Second))
		d.must("RESUME PIPELINE %s")
	})
	d.repeat(random, 12*time.Second, func(random *rand.Rand, _ int) { d.migrate(random, "kg") })
	d.repeat(random, 400*time.Millisecond, func(*rand.Rand, int) { d.count() })
	d.repeat(random, 400*time.Millisecond, func(*rand.Rand, int) { d.list() })
	d.clients.Wait()

	d.await("the pipeline", d.list)
	d.must("DROP PIPELINE IF EXISTS %s")
	d.count()
	d.note(c.checkSound(name))
	d.must("DROP TABLE IF EXISTS %s")
	must(os.RemoveAll(d.path("")))
	return record
}

func (d dropping) write(random *rand.Rand, partner, id int) {
	file := Drop{Tally: Tally{Rows: pick(random, 1, 20, 20, 500, 5000)}, Written: time.Now(), Bad: random.IntN(10) == 0}
	content := []byte("drop,kg\n")
	for range file.Rows {
		kg := random.IntN(1000)
		content, file.Sum = fmt.Appendf(content, "%d,%d\n", id, kg), file.Sum+kg
	}
	if file.Bad {
		content = fmt.Appendf(content, "%d,heavy\n", id)
	}
	d.mu.Lock()
	d.record.Files[id] = file
	d.mu.Unlock()
	d.put(fmt.Sprintf("partner-%d/%05d.csv", partner, id), content)
}

func (d dropping) count() {
	a := d.insist("SELECT `drop`, COUNT(*) n, SUM(kg) kg FROM " + d.name + " GROUP BY 1")
	stock := Stock{a.Request, map[int]Tally{}}
	for _, row := range a.records {
		stock.Files[number(row["drop"])] = Tally{number(row["n"]), number(row["kg"])}
	}
	appendUnder(&d.mu, &d.record.Stocks, stock)
}

// list returns how many files are neither loaded nor failed.
func (d dropping) list() (left int) {
	a := d.insist("SELECT url, state FROM information_schema.pipeline_files WHERE pipeline_name = '" + d.name + "'")
	listing := Listing{a.Request, map[int]string{}}
	for _, row := range a.records {
		listing.States[number(strings.TrimSuffix(path.Base(row["url"]), ".csv"))] = row["state"]
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.record.Listings = append(d.record.Listings, listing)
	for id := range d.record.Files {
		if state := listing.States[id]; state == "" || state == "waiting" {
			left++
		}
	}
	return left
}
