//go:build linux

package promises

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	columns = "id, story, batch, code, tag, kg, hub, note"
	// A key is made of a row's number and that of its story or batch, both of which are below this.
	span = 1_000_000
)

// round is the clients of one table.
type round struct {
	*cluster
	name        string
	keyless     bool
	interleaved bool // the batches' keys alternate, instead of lying in ranges
	inBucket    bool // its inputs, backups and exports go through the S3 server
	rewrites    bool
	flooded     bool // by so many small imports that they wait for each other

	mu      sync.Mutex
	record  Table
	batches map[int]origin
}

// origin is what a batch's rows are made from.
type origin struct {
	rivalry     Rivalry
	story, rows int
}

func playTable(c *cluster, name string, random *rand.Rand) Record {
	return newRound(c, name, random).play(random)
}

func playFlood(c *cluster, name string, random *rand.Rand) Record {
	r := newRound(c, name, random)
	r.flooded = true
	return r.play(random)
}

func newRound(c *cluster, name string, random *rand.Rand) *round {
	return &round{
		cluster: c, name: name, keyless: random.IntN(6) == 0, interleaved: random.IntN(2) == 0,
		inBucket: random.IntN(2) == 0, rewrites: random.IntN(2) == 0,
		record: Table{Name: name}, batches: map[int]origin{},
	}
}

func (r *round) play(random *rand.Rand) Record {
	keys := ", PRIMARY KEY (id), UNIQUE KEY by_code (code)"
	if r.keyless {
		keys = ""
	}
	r.must("CREATE TABLE IF NOT EXISTS " + r.name + " (id BIGINT NOT NULL, story INT NOT NULL, batch INT NOT NULL, " +
		"code VARCHAR(24) NOT NULL, tag BIGINT, kg INT NOT NULL, hub INT, note VARCHAR(64), " +
		"KEY by_batch (batch, kg)" + keys + ")")
	night := r.newStory(random, NoRivalry, 1, pick(random, 100, 40_000, 120_000))
	night.settle(func() answer { return night.importFiles(0, Add, "label") })

	var tellers, bystanders sync.WaitGroup
	told := make(chan struct{})
	start := func(group *sync.WaitGroup, client func(*rand.Rand)) {
		own := fork(random)
		group.Go(func() { client(own) })
	}
	for _, tell := range r.plots(random) {
		start(&tellers, func(random *rand.Rand) {
			time.Sleep(upTo(random, 4*time.Second))
			tell(r, random)
		})
	}
	// Batches keep coming until every other story has ended, so a migration that they starve is late.
	for _, client := range []func(*rand.Rand){r.sendBatch, r.sendBatch, r.read, r.read, r.read} {
		start(&bystanders, func(random *rand.Rand) {
			for pause(told, upTo(random, 400*time.Millisecond)) {
				client(random)
			}
		})
	}
	var backups []Request
	if random.IntN(3) > 0 {
		start(&bystanders, func(random *rand.Rand) { backups = r.backUp(random, told) })
	}
	tellers.Wait()
	close(told)
	bystanders.Wait()

	r.inspect(random)
	r.restore(random, backups)
	r.must("DROP TABLE IF EXISTS " + r.name)
	must(os.RemoveAll(r.path("")))
	return &r.record
}

func fork(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

// pause waits, and tells whether the round still goes on.
func pause(ended <-chan struct{}, d time.Duration) bool {
	select {
	case <-ended:
		return false
	case <-time.After(d):
		return true
	}
}

// must stops the run at a failure of the test's own files.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

// must insists on a statement that nothing but a fault may refuse.
func (r *round) must(text string) answer {
	a := r.insist(text)
	r.note(a)
	return a
}

// note records a request that breaks no key, and changes no row.
func (r *round) note(a answer) {
	if a.Outcome == Violation || a.Outcome == Reloaded {
		a.Outcome = Surprise
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Others = append(r.record.Others, a.Request)
}

func (r *round) flaw(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Flaws = append(r.record.Flaws, fmt.Sprintf(format, args...))
}

func (r *round) path(name string) string { return filepath.Join(r.Local.FileRoot, r.name, name) }

// url is that of a path, in quotes.
func (r *round) url(name string) string {
	if r.inBucket {
		return fmt.Sprintf("'s3://%s/%s/%s'", bucketName, r.name, name)
	}
	return fmt.Sprintf("'file://%s/%s'", r.name, name)
}

// row gives the fields of a batch's row, with NULL as an empty one. Rivals meet in their first rows.
func (r *round) row(batch int, from origin, i int) []string {
	key := func(owner int) int {
		if r.interleaved {
			return i*span + owner
		}
		return owner*span + i
	}
	id, code, tag, kg, hub := key(batch), key(batch), key(batch), (i*7+batch)%1000, strconv.Itoa(i%40)
	switch {
	case from.rivalry == AllKeys:
		// Half of the unique values stay with their rows, which a correction must not take for duplicates.
		id, code = key(from.story), key([]int{from.story, batch}[i%2])
	case i > 0:
	case from.rivalry == OneKey:
		id = key(from.story)
	case from.rivalry == OneCode:
		code = key(from.story)
	case from.rivalry == OneTag:
		tag = key(from.story)
	case from.rivalry == Heavy:
		kg = 5000
	case from.rivalry == Null:
		hub = ""
	}
	text := strconv.Itoa
	return []string{
		text(id), text(from.story), text(batch), "C" + text(code), text(tag), text(kg), hub,
		"parcel " + text(i) + " of " + text(batch),
	}
}

// newStory writes the files of a story's batches. Its number is that of its first batch.
func (r *round) newStory(random *rand.Rand, rivalry Rivalry, batches, rows int) *teller {
	t := &teller{round: r, random: random, story: &Story{Rivalry: rivalry}}
	r.mu.Lock()
	t.id = len(r.batches) + 1
	from := origin{rivalry, t.id, rows}
	for i := range batches {
		r.batches[t.id+i] = from
	}
	r.record.Stories = append(r.record.Stories, t.story)
	r.mu.Unlock()

	for i := range batches {
		batch := Batch{ID: t.id + i, Tally: Tally{Rows: rows}}
		parts := make([]bytes.Buffer, min(rows, pick(random, 1, 1, 5)))
		for n := range rows {
			fields, part := r.row(batch.ID, from, n), &parts[n%len(parts)]
			if part.Len() == 0 {
				part.WriteString(strings.ReplaceAll(columns, " ", "") + "\n")
			}
			part.WriteString(strings.Join(fields, ",") + "\n")
			batch.Sum += number(fields[0]) + number(fields[5])
		}
		for n, part := range parts {
			t.writeFile(i, strconv.Itoa(n), part.Bytes())
		}
		t.story.Batches = append(t.story.Batches, batch)
	}
	return t
}

// inspect reads the table once more at its end: field by field, through its indexes, and after an UNDROP.
func (r *round) inspect(random *rand.Rand) {
	if r.remembers && random.IntN(2) == 0 {
		r.must("DROP TABLE IF EXISTS " + r.name)
		undrop := r.insist("UNDROP TABLE " + r.name)
		undrop.tolerate("exists") // an attempt whose answer was lost has worked
		r.note(undrop)
	}
	r.readFields(r.name, Request{})
	r.note(r.checkSound(r.name))
	for _, story := range r.record.Stories {
		generates := func(s Step) bool { return s.Outcome == Done && strings.Contains(s.Text, "ADD twice") }
		if slices.ContainsFunc(story.Steps, generates) {
			wrong := r.must("SELECT tag, twice FROM " + r.name + " WHERE NOT twice - tag <=> tag LIMIT 3")
			if len(wrong.records) > 0 {
				r.flaw("%s gave %v", wrong.Request, wrong.records)
			}
		}
		succeeded := func(s Step) bool { return s.Verb == Constrain && s.Outcome == Done }
		if story.Rivalry == OneTag && slices.ContainsFunc(story.Steps, succeeded) {
			tag := r.row(1, r.batches[1], random.IntN(r.batches[1].rows))[4]
			row := "(-1, 0, 0, '', " + tag + ", 0, 0, '')"
			insert := r.insist("INSERT INTO " + r.name + " (" + columns + ") VALUES " + row)
			if insert.code != 1062 {
				r.flaw("the new unique index did not refuse %s", insert.Request)
			}
		}
	}
}
