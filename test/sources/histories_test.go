package sources_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var histories = flag.Int("histories", 12, "how many random histories TestNoHistoryDoublesOrOmitsARow runs")

// Each row has its true identity in the column who, which no statement changes and Bulkhead knows nothing of.
func TestNoHistoryDoublesOrOmitsARow(t *testing.T) {
	const steps = 50
	var harmless, refused atomic.Int64
	t.Run("seed", func(t *testing.T) {
		for seed := range *histories {
			t.Run(strconv.Itoa(seed), func(t *testing.T) {
				t.Parallel()
				h := newHistory(t, uint64(seed))
				for range steps {
					h.step()
				}
				harmless.Add(h.harmless)
				refused.Add(h.refused)
			})
		}
	})
	t.Logf("%d of %d harmless loads were refused", refused.Load(), harmless.Load())
	require.LessOrEqual(t, refused.Load(), 1+harmless.Load()/20)
}

// A night's file has the rows from 10 times its number on. Rows that clients insert come after all those.
const (
	modelNights, rowsOfANight = 5, 3
	firstInserted             = 100
	// keyStep is above every identity, so that no row ever gets another's id.
	keyStep = 1000
)

var modelShapes = []string{
	"(id BIGINT PRIMARY KEY, who INT, night INT, cents DECIMAL(20,0))",
	"(k BIGINT AUTO_INCREMENT PRIMARY KEY, id BIGINT, who INT, night INT, cents DECIMAL(20,0))",
	"(id BIGINT, who INT, night INT, cents DECIMAL(20,0))",
}

// modelTable is what the model knows of a table beside its rows.
type modelTable struct {
	name        string
	keyed       bool
	rewrites    int
	accountings []accounting
	// undoable lists the jobs since it was last made anew.
	undoable []string
	// loadedWhole has the nights that skip_loaded must leave alone.
	loadedWhole map[int]bool
}

// accounting lists the rows that a job has given a table, or that were deleted on their way to it.
// Only those may be missing after skip_loaded or a label has reported success.
type accounting struct {
	job  string
	rows []int
}

func (m *modelTable) accounted() (rows []int) {
	for _, a := range m.accountings {
		rows = append(rows, a.rows...)
	}
	return rows
}

// modelLoad is an import or a copy.
type modelLoad struct {
	into, from *modelTable
	nights     []int
	// where picks rows by their identity. It is nil for all.
	where func(who int) bool
	// shift is what SET adds to the ids.
	shift int
	// replaces is the night of replace_where, or 0.
	replaces                int
	skipsLoaded, duplicates bool
	statement               string
}

type history struct {
	*client
	random   *rand.Rand
	tables   []*modelTable
	labelled []modelLoad
	log      []string
	// counter makes names, identities and shifts that have not been used.
	counter           int
	harmless, refused int64
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{client: connect(t, shared.Get(t)), random: rand.New(rand.NewPCG(seed, 0))}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("\n" + strings.Join(h.log, "\n"))
		}
	})
	h.db.SetMaxOpenConns(1)
	h.must("SET allow_stale_copy = ON") // tables that were copied to and fro are stale copies of each other
	for _, name := range []string{"a", "b", "c"} {
		shape := h.random.IntN(len(modelShapes))
		h.tables = append(h.tables, &modelTable{name: name, keyed: shape == 0, loadedWhole: map[int]bool{}})
		h.must("CREATE TABLE %s %s", name, modelShapes[shape])
	}
	for night := 1; night <= modelNights; night++ {
		content := "id,who,night\n"
		for _, who := range rowsOfNights(night) {
			content += fmt.Sprintf("%d,%d,%d\n", who, who, night)
		}
		h.write(fmt.Sprintf("in/%d.csv", night), content)
		h.write(fmt.Sprintf("moved/%d.csv", night), content)
	}
	return h
}

func rowsOfNights(nights ...int) (rows []int) {
	for _, night := range nights {
		for i := range rowsOfANight {
			rows = append(rows, 10*night+i)
		}
	}
	return rows
}

func (h *history) next() int {
	h.counter++
	return h.counter
}

func (h *history) oneIn(n int) bool { return h.random.IntN(n) == 0 }
func (h *history) night() int       { return 1 + h.random.IntN(modelNights) }

func (h *history) must(format string, args ...any) {
	h.log = append(h.log, fmt.Sprintf(format, args...))
	h.lines(format, args...)
}

// try returns the job's row, or the refusal.
func (h *history) try(statement string) (map[string]string, error) {
	result, err := h.query(statement)
	if err != nil {
		h.log = append(h.log, statement+"\n    "+err.Error())
		require.Regexp(h.t, "reload|label|Duplicate|undone|replace_where", err.Error())
		return nil, err
	}
	job := result.Records(null)[0]
	h.log = append(h.log, fmt.Sprintf("%s\n    job %s, attached %s, %s", statement, job["job_id"], job["attached"], fileCounts(job)))
	return job, nil
}

// idsOf returns each row's id by its identity, and fails if a row is there twice.
func (h *history) idsOf(m *modelTable) map[int]int {
	ids := map[int]int{}
	for _, line := range h.lines("SELECT who, id FROM %s", m.name) {
		var who, id int
		_, err := fmt.Sscanf(line, "%d|%d", &who, &id)
		require.NoError(h.t, err)
		require.NotContains(h.t, ids, who, "table %s has row %d twice", m.name, who)
		ids[who] = id
	}
	return ids
}

func (h *history) step() {
	m := h.tables[h.random.IntN(len(h.tables))]
	switch pick := h.random.IntN(100); {
	case pick < 28:
		h.load(h.importInto(m))
	case pick < 48:
		h.load(h.copyInto(m))
	case pick < 54 && len(h.labelled) > 0:
		h.load(h.labelled[h.random.IntN(len(h.labelled))])
	case pick < 60:
		h.must("UPDATE %s SET id = id + %d WHERE night = %d", m.name, keyStep*h.next(), h.night())
	case pick < 74:
		h.must("DELETE FROM %s WHERE %s", m.name, []string{
			"who > 0", fmt.Sprint("night = ", h.night()), fmt.Sprint("night = ", h.night()), fmt.Sprint("who = ", 10*h.night()),
		}[h.random.IntN(4)])
	case pick < 78:
		h.must("TRUNCATE %s", m.name)
		m.accountings, m.undoable, m.loadedWhole = nil, nil, map[int]bool{}
	case pick < 81:
		h.must("INSERT INTO %s (id, who, night) VALUES (%[2]d, %[2]d, 0)", m.name, firstInserted+h.next())
	case pick < 91:
		h.undo(m)
	case pick < 94:
		h.markLoaded(m)
	default:
		h.remake(m)
	}
}

func (h *history) importInto(m *modelTable) modelLoad {
	l := modelLoad{into: m, nights: []int{h.night()}, skipsLoaded: h.oneIn(3)}
	if other := h.night(); other != l.nights[0] && h.oneIn(3) {
		l.nights = append(l.nights, other)
	}
	folder := "in"
	if h.oneIn(6) {
		folder = "moved"
	}
	var urls []string
	for _, night := range l.nights {
		urls = append(urls, "'"+h.url(fmt.Sprintf("%s/%d.csv", folder, night))+"'")
	}
	return h.finish(l, strings.Join(urls, ", "))
}

func (h *history) copyInto(m *modelTable) modelLoad {
	others := slices.DeleteFunc(slices.Clone(h.tables), func(other *modelTable) bool { return other == m })
	l := modelLoad{into: m, from: others[h.random.IntN(len(others))]}
	return h.finish(l, "TABLE "+l.from.name)
}

// finish draws the clauses that imports and copies have in common.
func (h *history) finish(l modelLoad, source string) modelLoad {
	var set, where string
	var options []string
	if h.oneIn(8) {
		l.shift = keyStep * h.next()
		set = fmt.Sprint(" SET id = id + ", l.shift)
	}
	switch night, rest := h.night(), h.random.IntN(2); h.random.IntN(10) {
	case 0:
		where, l.where = fmt.Sprint(" WHERE who % 2 = ", rest), func(who int) bool { return who%2 == rest }
	case 1, 2:
		if l.from == nil {
			night = l.nights[0]
		}
		where, l.where = fmt.Sprint(" WHERE night = ", night), func(who int) bool { return who/10 == night }
		if !l.skipsLoaded && h.oneIn(2) {
			l.replaces, options = night, append(options, fmt.Sprintf("replace_where = 'night = %d'", night))
		}
	}
	if l.duplicates = l.into.keyed && h.oneIn(3); l.duplicates {
		options = append(options, "on_duplicate = "+[]string{"'skip'", "'replace'"}[h.random.IntN(2)])
	}
	if l.skipsLoaded {
		options = append(options, "skip_loaded")
	}
	labelled := h.oneIn(4)
	if labelled {
		options = append(options, fmt.Sprintf("label = 'l%d'", h.next()))
	}
	l.statement = fmt.Sprintf("IMPORT INTO %s (id, who, night)%s FROM %s%s", l.into.name, set, source, where)
	if len(options) > 0 {
		l.statement += " WITH " + strings.Join(options, ", ")
	}
	if labelled {
		h.labelled = append(h.labelled, l)
	}
	return l
}

// picked returns the ids that a load would give to its rows, by their identities.
func (h *history) picked(l modelLoad) map[int]int {
	ids := map[int]int{}
	if l.from != nil {
		ids = h.idsOf(l.from)
	}
	for _, who := range rowsOfNights(l.nights...) {
		ids[who] = who
	}
	maps.DeleteFunc(ids, func(who, _ int) bool { return l.where != nil && !l.where(who) })
	for who := range ids {
		ids[who] += l.shift
	}
	return ids
}

func (h *history) load(l modelLoad) {
	m, picked, before := l.into, h.picked(l), h.idsOf(l.into)
	job, err := h.try(l.statement)
	after := h.idsOf(m)
	if isHarmless(l, picked, before) && (err == nil && job["attached"] == "0" || err != nil && !strings.Contains(err.Error(), "label")) {
		h.harmless++
		if err != nil {
			h.refused++
			h.t.Logf("a harmless load was refused: %s", h.log[len(h.log)-1])
		}
	}
	if err != nil || job["attached"] == "1" {
		require.Equal(h.t, before, after)
	}
	if err != nil {
		return
	}
	accounted := m.accounted()
	for who := range picked {
		_, had := before[who]
		_, has := after[who]
		switch {
		case l.skipsLoaded && m.loadedWhole[who/10]:
			require.Equal(h.t, had, has, "skip_loaded brought row %d back", who)
		case job["attached"] == "1" && l.from != nil: // the label of a copy stands for files
			sameFile := func(other int) bool { return other/10 == who/10 }
			require.True(h.t, who >= firstInserted || slices.ContainsFunc(accounted, sameFile), "the label vouches for row %d", who)
		case job["attached"] == "1" || l.skipsLoaded:
			require.True(h.t, has || slices.Contains(accounted, who), "row %d was left out", who)
		default:
			require.True(h.t, has, "row %d is missing", who)
		}
	}
	if job["attached"] == "0" {
		h.account(l, job["job_id"], slices.Collect(maps.Keys(picked)))
	}
}

// isHarmless reports whether a load can store no row twice, and asks for no doubt to be refused.
func isHarmless(l modelLoad, picked, stored map[int]int) bool {
	for who, id := range picked {
		storedID, isStored := stored[who]
		if isStored && who/10 != l.replaces && (!l.duplicates || id != storedID) {
			return false
		}
	}
	return len(picked) > 0 && !l.skipsLoaded
}

func (h *history) account(l modelLoad, job string, rows []int) {
	m := l.into
	if l.from != nil && l.where == nil {
		picked := slices.Clone(rows)
		for _, who := range l.from.accounted() {
			if slices.ContainsFunc(picked, func(other int) bool { return other/10 == who/10 }) {
				rows = append(rows, who)
			}
		}
	}
	m.accountings, m.undoable = append(m.accountings, accounting{job, rows}), append(m.undoable, job)
	for _, night := range l.nights {
		m.loadedWhole[night] = m.loadedWhole[night] || l.where == nil && !l.skipsLoaded
	}
}

func (h *history) undo(m *modelTable) {
	if len(m.undoable) == 0 {
		return
	}
	job, before := m.undoable[len(m.undoable)-1-h.random.IntN(min(len(m.undoable), 3))], h.idsOf(m)
	_, err := h.try("UNDO IMPORT JOB " + job)
	after := h.idsOf(m)
	if err != nil {
		require.Equal(h.t, before, after)
		return
	}
	// A later job may have relied on the rows that have gone.
	at := slices.IndexFunc(m.accountings, func(a accounting) bool { return a.job == job })
	for i := at; i < len(m.accountings); i++ {
		m.accountings[i].rows = slices.DeleteFunc(m.accountings[i].rows, func(who int) bool {
			_, had := before[who]
			_, has := after[who]
			return i == at || had && !has
		})
	}
	m.undoable, m.loadedWhole = slices.DeleteFunc(m.undoable, func(other string) bool { return other == job }), map[int]bool{}
}

// markLoaded tells the truth: the table has all of the night's rows.
func (h *history) markLoaded(m *modelTable) {
	night, ids := h.night(), h.idsOf(m)
	for _, who := range rowsOfNights(night) {
		if _, has := ids[who]; !has {
			return
		}
	}
	job, err := h.try(fmt.Sprintf("IMPORT INTO %s FROM '%s' WITH mark_loaded", m.name, h.url(fmt.Sprintf("in/%d.csv", night))))
	require.NoError(h.t, err)
	h.account(modelLoad{into: m, nights: []int{night}}, job["job_id"], rowsOfNights(night))
}

// remake changes a table or the session, or gives the table's name to another with the same rows and the same past.
func (h *history) remake(m *modelTable) {
	before := h.idsOf(m)
	switch h.random.IntN(6) {
	case 3:
		h.must("ALTER TABLE %s ADD extra%d INT AFTER id", m.name, h.next())
	case 4:
		h.must("SET NAMES utf8mb4 COLLATE %s", []string{"utf8mb4_unicode_ci", "utf8mb4_bin"}[h.random.IntN(2)])
		h.must("SET time_zone = '+0%d:00'", h.random.IntN(9))
	case 5:
		old := fmt.Sprint("old", h.next())
		h.must("RENAME TABLE %s TO %s", m.name, old)
		h.must("CREATE TABLE %s LIKE %s", m.name, old)
		h.must("IMPORT INTO %s FROM TABLE %s", m.name, old)
	case 0:
		m.rewrites++
		h.must("ALTER TABLE %s MODIFY cents DECIMAL(20,%d)", m.name, m.rewrites)
	case 1:
		place := h.url("backups/" + m.name)
		h.must("BACKUP TABLE %s TO '%s'", m.name, place)
		h.must("DROP TABLE %s", m.name)
		h.must("RESTORE TABLE %s.%s FROM '%s'", h.name, m.name, place)
	default:
		h.must("CREATE TABLE fresh LIKE %s", m.name)
		h.must("IMPORT INTO fresh FROM TABLE %s", m.name)
		h.must("RENAME TABLE %s TO old%d, fresh TO %[1]s", m.name, h.next())
	}
	m.undoable = nil
	require.Equal(h.t, before, h.idsOf(m))
}
