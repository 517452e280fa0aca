//go:build testhooks

package expiry

import (
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

var ownerSeeds = flag.Uint64("owner-seeds", 2, "how many seeds to play with several owners")

// keyKind makes a table's key, which never falls as a row's number rises.
type keyKind struct {
	column, primary string
	value           func(n int64) string
}

const numbers, owners = 4000, 4

func shifted(by int64) func(int64) string {
	return func(n int64) string { return fmt.Sprint(n + by) }
}

func timeFrom(year int, step time.Duration, layout string) func(int64) string {
	return func(n int64) string {
		return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(n) * step).Format(layout)
	}
}

var keyKinds = []keyKind{
	{"BIGINT", "PRIMARY KEY (k)", shifted(math.MinInt64)},
	{"BIGINT UNSIGNED", "PRIMARY KEY (k)", func(n int64) string { return fmt.Sprint(uint64(n) + 1<<63 - numbers/2) }},
	{"DATE", "PRIMARY KEY (k, n)", func(n int64) string { return timeFrom(1969, 24*time.Hour, time.DateOnly)(n / 7) }},
	{"BIGINT", "PRIMARY KEY (k)", shifted(math.MaxInt64 - numbers + 1)},
	{"DOUBLE", "PRIMARY KEY (k)", func(n int64) string { return fmt.Sprint(float64(n-numbers/2) / 8) }},
	{"DECIMAL(12,2)", "PRIMARY KEY (k)", func(n int64) string { return fmt.Sprint(float64(n-numbers/2) / 4) }},
	{"INT", "KEY (k)", shifted(0)},
	{"TINYINT", "PRIMARY KEY (k, n)", func(n int64) string { return fmt.Sprint(n/16 - 128) }},
	{"DATETIME(6)", "PRIMARY KEY (k)", timeFrom(1960, 48*time.Hour+time.Microsecond, "2006-01-02 15:04:05.000000")},
	{"TIME", "PRIMARY KEY (k)", timeFrom(2000, time.Second, time.TimeOnly)},
	{"VARCHAR(9)", "PRIMARY KEY (n, k)", shifted(0)},
	{"BIGINT UNSIGNED", "PRIMARY KEY (k)", func(n int64) string { return fmt.Sprint(math.MaxUint64 - numbers + 1 + uint64(n)) }},
	{"TIMESTAMP", "PRIMARY KEY (k)", timeFrom(2020, time.Hour, time.DateTime)},
}

// Each owner has rows and unique values of its own, so it knows what it must read whatever the others do meanwhile.
// The first has nearly all rows, and the others' lie among those that it retires.
func TestOwnersKeepTheirRowsAmongThoseThatAnotherRetires(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*ownerSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := virtual.Config{Seed: seed, Shards: 2 + int(seed%3), Limit: time.Hour}
			virtual.Test(t, config, func(t *testing.T, cluster *virtual.Cluster) { playOwners(t, cluster, seed) })
		})
	}
}

func playOwners(t *testing.T, cluster *virtual.Cluster, seed uint64) {
	m, kind := newModel(t, cluster, seed), keyKinds[seed%uint64(len(keyKinds))]
	if seed%4 != 0 {
		testhook.Set("always-group")
	}
	m.exec("CREATE TABLE s (k %s NOT NULL, n INT NOT NULL, owner INT NOT NULL, u INT, c BIGINT NOT NULL, %s, "+
		"UNIQUE KEY by_u (u), UNIQUE KEY by_n (n), KEY by_c (c, k), KEY by_owner (owner, u))", kind.column, kind.primary)
	for _, from := range cluster.Members() {
		for _, to := range cluster.Members() {
			if from != to {
				cluster.Delay(from, to, time.Duration(m.IntN(8000))*time.Microsecond)
			}
		}
	}
	var all []*owner
	var playing sync.WaitGroup
	done := make(chan struct{})
	for id := range int64(owners) {
		o := &owner{Rand: rand.New(rand.NewPCG(seed, uint64(id))), t: t, cluster: cluster, kind: kind, id: id, rows: owned{}}
		o.db = cluster.Nodes[id%2].DB("d")
		all = append(all, o)
	}
	meanwhile := func(step func()) {
		playing.Go(func() {
			for !t.Failed() {
				select {
				case <-done:
					return
				default:
					step()
				}
			}
		})
	}
	for _, o := range all[1:] {
		meanwhile(o.step)
	}
	meanwhile(func() { m.disturb(seed) })
	for i := 0; i < *rounds/3 && !t.Failed(); i++ {
		all[0].step()
	}
	close(done)
	playing.Wait()
	for _, o := range all {
		o.audit()
	}
	time.Sleep(3 * retention)
	m.query("BACKUP TABLE d.s TO 'file://backups'")
	m.query("RESTORE TABLE d.s AS d.restored FROM 'file://backups'")
	for _, o := range all {
		o.audit()
		o.expect("restored WHERE")
	}
	require.Equal(t, "OK", m.query("CHECK TABLE s")[0]["Msg_text"])
}

// disturb changes no row. It spares the nodes that have the owners' connections.
func (m *model) disturb(seed uint64) {
	time.Sleep(time.Duration(m.IntN(4000)) * time.Millisecond)
	switch victim := m.cluster.Nodes[2]; m.IntN(8) {
	case 0, 1:
		m.hasTagIndex = !m.hasTagIndex
		if m.hasTagIndex {
			m.exec("ALTER TABLE s ADD UNIQUE KEY extra (u, k)")
		} else {
			m.exec("ALTER TABLE s DROP KEY extra")
		}
	case 2:
		m.exec("%s", strings.NewReplacer("TABLE t", "TABLE s", "tag", "c").Replace(m.nextRewrite()))
	case 3:
		if seed%2 == 0 {
			m.query("BACKUP TABLE d.s TO 'file://backups'")
		}
	case 4:
		if seed%3 == 0 {
			victim.LosePower()
			time.Sleep(time.Duration(m.IntN(5000)) * time.Millisecond)
			victim.Start()
			time.Sleep(10 * time.Second)
		}
	default:
		require.Equal(m.t, "OK", m.query("CHECK TABLE s")[0]["Msg_text"])
	}
}

// cell has a NULL for a u of 0.
type cell struct{ u, c int64 }

// owned has an owner's rows by their numbers.
type owned map[int64]cell

func (rs owned) lines() (lines []string) {
	for _, n := range slices.Sorted(maps.Keys(rs)) {
		lines = append(lines, fmt.Sprint(n, ",", rs[n].u, ",", rs[n].c))
	}
	return lines
}

func (rs owned) hasDuplicate() bool {
	seen := map[int64]bool{}
	for _, r := range rs {
		if r.u != 0 && seen[r.u] {
			return true
		}
		seen[r.u] = true
	}
	return false
}

type owner struct {
	*rand.Rand
	t       *testing.T
	cluster *virtual.Cluster
	db      *sql.DB
	kind    keyKind
	id      int64
	rows    owned
	files   int
}

// In each period of numbers, every owner but the first has one.
const period = 150

func ownerOf(n int64) int64 {
	if n%period < owners {
		return n % period
	}
	return 0
}

// span picks the numbers from lo to hi.
func (o *owner) span() (lo, hi int64) {
	lo = o.Int64N(numbers) - numbers/4
	return max(lo, 0), min(max(lo, 0)+o.Int64N(numbers), numbers-1)
}

// draw makes rows for some of its numbers. They often take the unique values that other numbers have had.
func (o *owner) draw(lo, hi int64, wanted func(n int64) bool) owned {
	drawn, taken := owned{}, map[int64]bool{}
	for n, r := range o.rows {
		taken[r.u] = n < lo || n > hi || !wanted(n)
	}
	for n := lo; n <= hi; n++ {
		if ownerOf(n) != o.id || !wanted(n) {
			continue
		}
		values := int64(60)
		if o.id == 0 {
			values = 2 * numbers
		}
		u := (1+o.Int64N(values))*owners + o.id
		if taken[u] && o.Int64N(2*values) != 0 {
			u = 0
		}
		drawn[n], taken[u] = cell{u, o.Int64N(50)}, true
	}
	return drawn
}

func (o *owner) step() {
	time.Sleep(time.Duration(o.IntN(150)) * time.Millisecond)
	lo, hi := o.span()
	next, condition := maps.Clone(o.rows), fmt.Sprintf("owner = %d AND n BETWEEN %d AND %d", o.id, lo, hi)
	isFree := func(n int64) bool { _, found := o.rows[n]; return !found }
	remove := func() int64 {
		maps.DeleteFunc(next, func(n int64, _ cell) bool { return lo <= n && n <= hi })
		return int64(len(o.rows) - len(next))
	}
	switch o.IntN(10) {
	case 0, 1, 2:
		o.load(next, o.draw(lo, hi, isFree), "")
	case 3:
		o.load(next, o.draw(lo, hi, func(n int64) bool { return n%5 != 0 }), ", on_duplicate = 'replace'")
	case 4:
		remove()
		o.load(next, o.draw(lo, hi, func(int64) bool { return true }), fmt.Sprintf(", replace_where = '%s'", condition))
	case 5, 6:
		o.write(next, remove(), "DELETE FROM s WHERE "+condition)
	default:
		width := int64(period)
		if o.id == 0 {
			width = 2
		}
		for n, r := range o.draw(lo, min(hi, lo+width), func(int64) bool { return true }) {
			next = maps.Clone(o.rows)
			next[n] = r
			if isFree(n) {
				o.write(next, 1, fmt.Sprintf("INSERT INTO s VALUES ('%s', %d, %d, NULLIF(%d, 0), %d)", o.kind.value(n), n, o.id, r.u, r.c))
			} else if r != o.rows[n] {
				o.write(next, 1, fmt.Sprintf("UPDATE s SET u = NULLIF(%d, 0), c = %d WHERE n = %d", r.u, r.c, n))
			}
		}
	}
	o.audit()
}

// settle reports whether a statement has made the rows next. One that has failed must have changed nothing.
func (o *owner) settle(next owned, statement string, err error) bool {
	o.t.Log(time.Now().Format("04:05.000"), o.id, statement, err)
	if next.hasDuplicate() {
		require.Error(o.t, err, statement)
	}
	if err == nil {
		o.rows = next
		return true
	}
	refusal, isRefusal := errors.AsType[*mysql.MySQLError](err)
	require.True(o.t, isRefusal, err)
	const duplicate, deadlock = 1062, 1213
	if !next.hasDuplicate() || refusal.Number != duplicate {
		require.True(o.t, refusal.Number == deadlock || strings.Contains(refusal.Message, "has rewritten its table"), "%s: %v", statement, err)
	}
	return false
}

func (o *owner) write(next owned, due int64, statement string) {
	result, err := o.db.Exec(statement)
	if o.settle(next, statement, err) {
		affected, err := result.RowsAffected()
		require.NoError(o.t, err)
		require.Equal(o.t, due, affected, statement)
	}
}

func (o *owner) load(next, added owned, options string) {
	if len(added) == 0 {
		return
	}
	before, deleted, lines := o.rows, len(o.rows)-len(next), []string{"k,n,owner,u,c"}
	for _, n := range slices.Sorted(maps.Keys(added)) {
		u := fmt.Sprint(added[n].u)
		if u == "0" {
			u = `\N`
		}
		lines = append(lines, fmt.Sprintf("%s,%d,%d,%s,%d", o.kind.value(n), n, o.id, u, added[n].c))
	}
	if o.kind.primary == "KEY (k)" && strings.Contains(options, "on_duplicate") {
		return
	}
	replaced := len(next) + len(added)
	maps.Copy(next, added)
	o.files++
	name := fmt.Sprint(o.id, "-", o.files, ".csv")
	o.cluster.WriteFile(name, strings.Join(lines, "\n")+"\n")
	statement := fmt.Sprintf("IMPORT INTO s FROM 's3://files/%s' WITH reload%s", name, options)
	jobs, err := sqlclient.Jobs(o.t.Context(), o.db, statement)
	if !o.settle(next, statement, err) {
		return
	}
	job := jobs[0]
	require.EqualValues(o.t, []int64{int64(len(added)), int64(deleted), int64(replaced - len(next))}, []int64{job.Rows, job.DeletedRows, job.ReplacedRows}, statement)
	if o.IntN(4) == 0 {
		o.audit()
		statement = fmt.Sprint("UNDO IMPORT JOB ", job.ID)
		_, err = o.db.Exec(statement + " WITH reload")
		o.settle(before, statement, err)
	}
}

func (o *owner) expect(from string) {
	query := fmt.Sprintf("SELECT n, IFNULL(u, 0), c FROM %s owner = %d ORDER BY n", from, o.id)
	found, err := o.db.Query(query)
	require.NoError(o.t, err, query)
	defer found.Close()
	var lines []string
	for found.Next() {
		var n, u, c int64
		require.NoError(o.t, found.Scan(&n, &u, &c))
		lines = append(lines, fmt.Sprint(n, ",", u, ",", c))
	}
	require.NoError(o.t, found.Err(), query)
	want := o.rows.lines()
	for i := range min(len(want), len(lines)) {
		require.Equal(o.t, want[i], lines[i], query)
	}
	require.Equal(o.t, len(want), len(lines), query)
}

func (o *owner) audit() {
	froms := []string{
		"s IGNORE INDEX (by_owner, by_n) WHERE", "s FORCE INDEX (by_owner) WHERE", "s FORCE INDEX (by_n) WHERE n >= 0 AND",
		"s FORCE INDEX (by_c) WHERE c >= 0 AND", "s FORCE INDEX (by_u) WHERE (u > 0 OR u IS NULL) AND",
	}
	o.expect(froms[o.IntN(len(froms))])
	var count, sum, wanted int64
	require.NoError(o.t, o.db.QueryRow(fmt.Sprint("SELECT COUNT(*), IFNULL(SUM(c), 0) FROM s WHERE owner = ", o.id)).Scan(&count, &sum))
	for _, r := range o.rows {
		wanted += r.c
	}
	require.Equal(o.t, []int64{int64(len(o.rows)), wanted}, []int64{count, sum})
}
