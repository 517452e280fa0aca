//go:build linux

package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

type plot func(*round, *rand.Rand)

// uniqueTags are migrations that all forbid two rows with one tag.
var uniqueTags = []string{
	"ADD UNIQUE INDEX by_tag (tag)", "ADD UNIQUE INDEX by_tag (tag)", "ADD UNIQUE INDEX by_tag ((CONCAT('T', tag)))",
	"ADD twice BIGINT AS (2 * tag) STORED, ADD UNIQUE INDEX by_tag (twice)",
}

// plots chooses the stories of a round.
func (r *round) plots(random *rand.Rand) (plots []plot) {
	kinds := []plot{sendTwice, sendTwice, expire, expire, burst}
	if !r.keyless {
		kinds = append(kinds, contest, contest, contest, correct, correct, derive, derive)
	}
	if r.remembers && !r.keyless {
		kinds = append(kinds, regret, regret)
	}
	for range 4 + random.IntN(4) {
		plots = append(plots, pick(random, kinds...))
	}
	for i, migration := range []plot{
		migrate(OneTag, pick(random, uniqueTags...)), migrate(Heavy, "ADD CONSTRAINT light CHECK (kg < 1000)"),
		migrate(Null, "MODIFY hub INT NOT NULL"), migrate(NoRivalry, "ADD COLUMN spare INT DEFAULT 7"),
	} {
		if chance := random.IntN(3); chance == 0 || chance == 1 && i == 0 {
			plots = append(plots, migration)
		}
	}
	if r.rewrites {
		plots = append(plots, rewrite, rewrite)
	}
	if !r.keyless && !r.flooded {
		plots = append(plots, overtake)
	}
	if r.flooded {
		plots = append(plots, slices.Repeat([]plot{flood}, floodClients)...)
	}
	return plots
}

// size is on either side of the limits between a transaction and a job, and between a small job and a large one.
func (r *round) size(random *rand.Rand) int {
	if r.flooded {
		return pick(random, 1, 60, 300)
	}
	return pick(random, 1, 60, 900, 3000, 12_000, 30_000)
}

// floodClients are more than the imports that may share a table.
const floodClients = 20

// flood is one of many clients that tell small stories with no rest.
func flood(r *round, random *rand.Rand) {
	kinds := []plot{(*round).sendBatch, (*round).sendBatch, (*round).sendBatch, (*round).sendBatch, sendTwice}
	if !r.keyless {
		kinds = append(kinds, contest)
	}
	if r.remembers && !r.keyless {
		kinds = append(kinds, undoBatch)
	}
	for range 8 {
		pick(random, kinds...)(r, random)
	}
}

// undoBatch must take back only its own rows, whichever others were loaded with them.
func undoBatch(r *round, random *rand.Rand) {
	t := r.newStory(random, NoRivalry, 1, r.size(random))
	if load := t.importFiles(0, Add, "label"); load.Outcome == Done {
		t.undo(load.Job, 1<<0, 0)
	}
}

func (r *round) sendBatch(random *rand.Rand) {
	r.newStory(random, NoRivalry, 1, 1+random.IntN(300)).load(0)
}

// burst sends more small batches than a shard leaves unmerged.
func burst(r *round, random *rand.Rand) {
	r.newStory(random, NoRivalry, 1, 1).together(6, func(t *teller, _ int) {
		for range 5 {
			r.sendBatch(t.random)
		}
	})
}

// contest has three inputs want one value. One of them may fail by itself, and must then not cost another its turn.
func contest(r *round, random *rand.Rand) {
	t := r.newStory(random, pick(random, OneKey, OneCode, OneCode, AllKeys), 3, r.size(random))
	spoiled := random.IntN(2) == 0
	if spoiled {
		t.story.Batches[0].Broken = true
		t.writeFile(0, "z", []byte(strings.ReplaceAll(columns, " ", "")+"\nspoiled,1,1,x,1,1,1,x\n"))
	}
	t.together(3, func(t *teller, i int) {
		if i == 0 && spoiled {
			t.importFiles(0, Add, "")
			return
		}
		t.load(i)
	})
}

// sendTwice sends the same files at once, as two schedulers might.
func sendTwice(r *round, random *rand.Rand) {
	t := r.newStory(random, NoRivalry, 1, r.size(random))
	option := pick(random, "", "label", "skip_loaded")
	t.together(3, func(t *teller, _ int) { t.importFiles(0, Add, option) })
}

// expire deletes a story's rows while more of them arrive.
func expire(r *round, random *rand.Rand) {
	rivalry := NoRivalry
	if !r.keyless {
		rivalry = pick(random, NoRivalry, OneCode, AllKeys)
	}
	t := r.newStory(random, rivalry, 3, pick(random, 900, 12_000, 30_000, 60_000))
	t.load(0)
	t.together(3, func(t *teller, i int) {
		if i == 0 {
			t.delete()
			return
		}
		t.load(i)
	})
}

// correct races corrections of the same rows with each other, and with a plain import and a DELETE.
func correct(r *round, random *rand.Rand) {
	t := r.newStory(random, AllKeys, 4, r.size(random))
	if random.IntN(3) > 0 {
		t.load(0)
	}
	t.together(3, func(t *teller, i int) {
		pick(t.random,
			func() answer { return t.importFiles(i+1, Replace, "on_duplicate = 'replace'") },
			func() answer { return t.importFiles(i+1, Replace, "on_duplicate = 'replace'") },
			func() answer { return t.importFiles(i+1, AddIfFree, "on_duplicate = 'skip'") },
			func() answer {
				return t.importFiles(i+1, ReplaceWhere, fmt.Sprintf("replace_where = 'story = %d'", t.id))
			},
			func() answer { return t.replaceInTransaction(i + 1) },
			func() answer { return t.load(i + 1) },
			t.delete,
		)()
	})
}

// jobRows are so many that a DELETE of them is a job which waits its turn.
const jobRows = 130_000

// overtake holds a correction back, so that DELETEs wait for it while later imports pass them all.
func overtake(r *round, random *rand.Rand) {
	isDeleted := random.IntN(2) == 0
	rows := 900
	if isDeleted {
		rows = jobRows
	}
	corrected, expired := r.newStory(random, AllKeys, 2, rows), r.newStory(fork(random), NoRivalry, 2, jobRows)
	expired.load(0)
	if isDeleted {
		corrected.load(0)
	}
	corrected.correctSlowly(1, func() {
		expired.together(3, func(t *teller, i int) {
			switch {
			case i == 0:
				t.deleteWith("")
			case i == 1:
				time.Sleep(2 * time.Second) // by when the DELETE usually has its place
				t.importFiles(1, Add, "")
			case isDeleted:
				corrected.deleteWith("")
			default:
				corrected.importFiles(0, Add, "")
			}
		})
	})
}

// regret undoes a correction and the import before it, and then uses that import's label again.
func regret(r *round, random *rand.Rand) {
	t := r.newStory(random, AllKeys, 2, r.size(random))
	first := t.importFiles(0, Add, "label")
	if first.Outcome != Done {
		return
	}
	if random.IntN(2) == 0 {
		option := pick(random, "on_duplicate = 'replace'", fmt.Sprintf("replace_where = 'story = %d'", t.id))
		second := t.importFiles(1, Replace, option)
		if second.Outcome != Done || t.undo(second.Job, 1<<1, 1<<0).Outcome != Done {
			return
		}
	}
	if t.undo(first.Job, 1<<0, 0).Outcome == Done {
		t.importFiles(0, Add, "label")
	}
}

// derive turns a batch into the next by an UPDATE, or adds the next by an INSERT … SELECT.
// The largest are too large for a transaction, and so run as jobs.
func derive(r *round, random *rand.Rand) {
	rivalry, rows := pick(random, AllKeys, NoRivalry), pick(random, 60, 600, 6000, 150_000, 150_000)
	t := r.newStory(random, rivalry, 2, rows)
	if t.importFiles(0, Add, "").Outcome != Done {
		return
	}
	step := span
	if r.interleaved {
		step = 1
	}
	const note = "CONCAT(SUBSTRING_INDEX(note, ' of ', 1), ' of ', batch + 1)"
	verb, text := Add, "INSERT INTO %[1]s ("+columns+") SELECT id + %[2]d, story, batch + 1, "+
		"CONCAT('C', tag + %[2]d), tag + %[2]d, MOD(kg + 1, 1000), hub, "+note+" FROM %[1]s WHERE batch = %[3]d"
	if t.story.Rivalry == AllKeys {
		verb, text = Replace, "UPDATE %[1]s SET code = IF(MOD(hub, 2), CONCAT('C', tag + %[2]d), code), note = "+note+
			", tag = tag + %[2]d, kg = MOD(kg + 1, 1000), batch = batch + 1 WHERE batch = %[3]d"
	}
	text += pick(random, "", " AND story IN (SELECT %[3]d)") // which makes it a job from a query
	t.keep(Step{Verb: verb, Batch: 1 << 1, Writes: true}, t.send(fmt.Sprintf(text, t.name, step, t.id)))
}

// rewrite changes how rows are stored, but neither how their fields print nor which of them collide.
func rewrite(r *round, random *rand.Rand) {
	clauses := []string{
		"MODIFY kg DECIMAL(9,0) NOT NULL", "MODIFY id DECIMAL(20,0) NOT NULL", "MODIFY batch MEDIUMINT NOT NULL",
		"CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci", "FORCE",
	}
	if !r.keyless {
		clauses = append(clauses, "DROP PRIMARY KEY, ADD PRIMARY KEY (story, id)", "DROP PRIMARY KEY, ADD PRIMARY KEY (id, story)")
	}
	migrate(NoRivalry, pick(random, clauses...))(r, random)
}

// migrate races a migration with inputs that it would forbid.
func migrate(rivalry Rivalry, clause string) plot {
	return func(r *round, random *rand.Rand) {
		t := r.newStory(random, rivalry, 2, r.size(random))
		if r.rewrites && random.IntN(2) == 0 {
			clause += ", FORCE"
		}
		early := random.IntN(2) == 0 && rivalry == OneTag
		if early {
			t.load(0)
		}
		t.together(3, func(t *teller, i int) {
			if i == 2 {
				t.alter(clause)
			} else if i == 1 || !early {
				time.Sleep(upTo(t.random, 2*time.Second))
				t.load(i)
			}
		})
	}
}
