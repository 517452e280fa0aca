//go:build testhooks

// Package expiry plays a table's nights and their expiry against a map of rows, on a virtual cluster.
package expiry

import (
	"database/sql"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 8, "how many seeds to play")
	rounds    = flag.Int("rounds", 30, "how many operations each seed has")
)

func TestNightsExpireAmongEverythingElse(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := virtual.Config{Seed: seed, Shards: 2 + int(seed%4), Limit: 10 * time.Hour}
			virtual.Test(t, config, func(t *testing.T, cluster *virtual.Cluster) {
				m := newModel(t, cluster, seed)
				for range 3 {
					m.importNight()
				}
				for range *rounds {
					operations[m.IntN(len(operations))](m)
					m.audit()
				}
				m.letUpkeepRun()
				m.audit()
				m.backUpAndRestore()
			})
		})
	}
}

// Nothing is purged, so CHECK TABLE meets retirements that are older than any snapshot.
func TestOldRetirementsPassTheirCheck(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, virtual.Config{Seed: seed, Shards: 2, Limit: 10 * time.Hour}, func(t *testing.T, cluster *virtual.Cluster) {
				m := newModel(t, cluster, seed)
				testhook.Set("keep-retired")
				for range *rounds / 10 {
					m.importNight()
					for range 3 {
						operations[m.IntN(len(operations))](m)
					}
					m.expire()
					time.Sleep(2 * retention)
					m.audit()
				}
			})
		})
	}
}

// row has a NULL for a u of 0.
type row struct{ id, night, u, customer, tag int64 }

func (r row) text() string {
	u := fmt.Sprint(r.u)
	if r.u == 0 {
		u = "NULL"
	}
	return fmt.Sprintf("%d,%d,%s,%d,%d", r.id, r.night, u, r.customer, r.tag)
}

const allColumns = "id, night, u, customer, tag"

type rows map[int64]row

func (rs rows) sorted() []row {
	var all []row
	for _, id := range slices.Sorted(maps.Keys(rs)) {
		all = append(all, rs[id])
	}
	return all
}

// moment is the table at a time that can still be read.
type moment struct {
	at   time.Time
	rows rows
}

type model struct {
	*rand.Rand
	t       *testing.T
	cluster *virtual.Cluster
	db      *sql.DB

	rows rows
	// removed are the rows of the last removal, whose keys are free again.
	removed []row
	past    []moment

	randomKeys, hasTagIndex, wideTags bool
	night, lastID, lastNumber         int64
}

const retention = 60 * time.Second

func newModel(t *testing.T, cluster *virtual.Cluster, seed uint64) *model {
	m := &model{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, cluster: cluster, rows: rows{}, randomKeys: seed%6 == 0}
	m.lastID = -m.Int64N(3000)
	for _, hook := range []string{"delete-as-job", "retire-any-rows", "few-inline-loads", "small-slices"} {
		testhook.Set(hook)
	}
	m.db = cluster.Nodes[0].DB("")
	m.exec("SET GLOBAL version_retention_seconds = %d", int(retention.Seconds()))
	m.exec("CREATE DATABASE d")
	m.db = cluster.Nodes[0].DB("d")
	m.exec("CREATE TABLE t (id BIGINT NOT NULL, night INT NOT NULL, u BIGINT, customer INT NOT NULL, tag BIGINT NOT NULL, " +
		"word VARCHAR(30) AS (CONCAT('w', customer)) STORED, PRIMARY KEY (id), UNIQUE KEY by_u (u), KEY by_word (word, night))")
	time.Sleep(3 * time.Second) // for every shard to have a leader
	return m
}

func (m *model) fresh() int64 {
	m.lastNumber++
	return m.lastNumber
}

func (m *model) oneIn(n int) bool { return m.IntN(n) == 0 }

func (m *model) exec(format string, args ...any) (affected int64) {
	statement := fmt.Sprintf(format, args...)
	m.t.Logf("%.200s", statement)
	result, err := m.db.Exec(statement)
	require.NoError(m.t, err)
	affected, err = result.RowsAffected()
	require.NoError(m.t, err)
	return affected
}

// query returns each row as text by column name.
func (m *model) query(format string, args ...any) (all []map[string]string) {
	statement := fmt.Sprintf(format, args...)
	found, err := m.db.Query(statement)
	require.NoError(m.t, err, statement)
	defer found.Close()
	names, err := found.Columns()
	require.NoError(m.t, err)
	for found.Next() {
		fields := make([]any, len(names))
		for i := range fields {
			fields[i] = new(sql.NullString)
		}
		require.NoError(m.t, found.Scan(fields...))
		byName := map[string]string{}
		for i, name := range names {
			byName[name] = fields[i].(*sql.NullString).String
		}
		all = append(all, byName)
	}
	require.NoError(m.t, found.Err(), statement)
	return all
}

// expect compares the rows of a FROM clause, and all that follows it, in their order.
func (m *model) expect(want []row, format string, args ...any) {
	var got, wanted []string
	for _, r := range m.query("SELECT CONCAT_WS(',', id, night, IFNULL(u, 'NULL'), customer, tag) AS r FROM "+format, args...) {
		got = append(got, r["r"])
	}
	for _, r := range want {
		wanted = append(wanted, r.text())
	}
	for i := range min(len(got), len(wanted)) {
		require.Equal(m.t, wanted[i], got[i], fmt.Sprintf(format, args...))
	}
	require.Equal(m.t, len(wanted), len(got), fmt.Sprintf(format, args...))
}

func where(all []row, wanted func(row) bool) []row {
	return slices.DeleteFunc(slices.Clone(all), func(r row) bool { return !wanted(r) })
}

// audit reads the table by every index, forwards and backwards, and at an earlier time.
func (m *model) audit() {
	all := m.rows.sorted()
	m.expect(all, "t ORDER BY id")
	m.expect(all[:min(3, len(all))], "t ORDER BY id LIMIT 3")
	backwards := slices.Clone(all)
	slices.Reverse(backwards)
	m.expect(backwards, "t ORDER BY id DESC")
	m.expect(where(all, func(r row) bool { return r.u > 0 }), "t FORCE INDEX (by_u) WHERE u > 0 ORDER BY id")
	m.expect(where(all, func(r row) bool { return r.u == 0 }), "t FORCE INDEX (by_u) WHERE u IS NULL ORDER BY id")
	customer := m.Int64N(customers)
	m.expect(where(all, func(r row) bool { return r.customer == customer }), "t FORCE INDEX (by_word) WHERE word = 'w%d' ORDER BY id", customer)
	require.Equal(m.t, fmt.Sprint(len(all)), m.query("SELECT COUNT(*) AS n FROM t")[0]["n"])
	for _, sought := range slices.Concat(m.some(m.removed, 2), m.some(all, 2)) {
		m.expect(where(all, func(r row) bool { return r.id == sought.id }), "t WHERE id = %d", sought.id)
		m.expect(where(all, func(r row) bool { return r.u == sought.u && r.u != 0 }), "t WHERE u = %d", sought.u)
		m.expect(where(all, func(r row) bool { return r.tag == sought.tag }), "t WHERE tag = %d", sought.tag)
	}
	for _, line := range m.query("CHECK TABLE t") {
		require.Equal(m.t, "OK", line["Msg_text"])
	}

	m.past = slices.DeleteFunc(m.past, func(p moment) bool { return time.Since(p.at) > retention/2 })
	if len(m.past) > 0 {
		then := m.past[m.IntN(len(m.past))]
		at := then.at.UTC().Format("2006-01-02 15:04:05.000Z")
		m.expect(then.rows.sorted(), "t AS OF TIMESTAMP '%s' ORDER BY id", at)
		m.expect(where(then.rows.sorted(), func(r row) bool { return r.u > 0 }), "t AS OF TIMESTAMP '%s' WHERE u > 0 ORDER BY id", at)
	}
	time.Sleep(300 * time.Millisecond)
	m.past = append(m.past, moment{time.Now(), maps.Clone(m.rows)})
	time.Sleep(300 * time.Millisecond)
}

// some picks up to n rows.
func (m *model) some(all []row, n int) (picked []row) {
	for _, i := range m.Perm(len(all))[:min(n, len(all))] {
		picked = append(picked, all[i])
	}
	return picked
}

const customers = 20

// newRow leaves gaps between the ids.
func (m *model) newRow(night int64) row {
	m.lastID += 1 + m.Int64N(3)
	r := row{id: m.lastID, night: night, u: m.uniqueValue(), customer: m.Int64N(customers), tag: m.fresh()}
	if m.randomKeys {
		r.id = m.Int64()
	}
	return r
}

func (m *model) uniqueValue() int64 {
	if m.oneIn(30) {
		return 0
	}
	return m.Int64N(1000)<<24 + m.fresh()
}

// load returns the job's row.
func (m *model) load(added []row, options string) map[string]string {
	lines := []string{strings.ReplaceAll(allColumns, " ", "")}
	for _, r := range added {
		lines = append(lines, strings.ReplaceAll(r.text(), "NULL", `\N`))
	}
	name := fmt.Sprint(m.fresh(), ".csv")
	m.cluster.WriteFile(name, strings.Join(lines, "\n")+"\n")
	m.t.Log("IMPORT of", len(added), "rows", options)
	job := m.query("IMPORT INTO t (%s) FROM 'file://%s' %s", allColumns, name, options)[0]
	require.Equal(m.t, "succeeded", job["state"])
	for _, r := range added {
		m.rows[r.id] = r
	}
	return job
}
