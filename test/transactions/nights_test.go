package transactions

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const nights, rowsANight = 20, 300

type parcel struct{ code, kg int }

// parcels is what the table should hold, by id.
type parcels map[int]parcel

func (p parcels) check(f *fixture) {
	f.t.Helper()
	var rows []string
	heavy := 0
	for _, id := range slices.Sorted(maps.Keys(p)) {
		if rows = append(rows, fmt.Sprintf("%d c%d %d", id, p[id].code, p[id].kg)); p[id].kg >= 50 {
			heavy++
		}
	}
	f.gives("SELECT CONCAT_WS(' ', id, code, kg) FROM t ORDER BY id", rows...)
	slices.Reverse(rows)
	f.gives("SELECT CONCAT_WS(' ', id, code, kg) FROM t ORDER BY id DESC", rows...)
	f.gives("SELECT COUNT(*) FROM t WHERE kg >= 50", fmt.Sprint(heavy))
}

// checkFor is for collection and merging, which have a round every 3 seconds and tell no client. No answer may depend on them.
func (p parcels) checkFor(f *fixture, length time.Duration) {
	f.t.Helper()
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		p.check(f)
	}
}

// importOfParcels writes a file of parcels, and returns the statement that imports it.
func (f *fixture) importOfParcels(name string, ids []int) string {
	var text strings.Builder
	text.WriteString("id,code,kg\n")
	for _, id := range ids {
		fmt.Fprintf(&text, "%d,c%d,%d\n", id, id, id%100)
	}
	return fmt.Sprintf("IMPORT INTO t (id, code, kg) FROM '%s'", f.WriteFile(name+".csv", []byte(text.String())))
}

// Every night's keys fall between those of the others, so runs pile up, lose entries and are rewritten.
func TestOverlappingNightsMatchAModel(t *testing.T) {
	t.Parallel()
	f := on(t, testcluster.Start(t, testcluster.Options{Shards: 3}), "SET GLOBAL version_retention_seconds = 1",
		"CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(20), code VARCHAR(20), kg INT, UNIQUE KEY by_code (code))")
	random, want := rand.New(rand.NewPCG(1, 2)), parcels{}
	ids := random.Perm(nights * rowsANight)
	var deleted []int
	for night := range nights {
		fresh := slices.Concat(ids[night*rowsANight:][:rowsANight], deleted[:len(deleted)/2])
		deleted = deleted[len(deleted)/2:]
		f.exec(f.importOfParcels(fmt.Sprint("night", night), fresh))
		for _, id := range fresh {
			want[id] = parcel{id, id % 100}
		}
		f.exec(fmt.Sprintf("UPDATE t SET kg = kg + 1, code = CONCAT('c', -id) WHERE id %% 23 = %d", night))
		f.exec(fmt.Sprintf("DELETE FROM t WHERE id %% 29 = %d", night))
		for _, id := range slices.Sorted(maps.Keys(want)) {
			if id%29 == night {
				delete(want, id)
				deleted = append(deleted, id)
			} else if id%23 == night {
				want[id] = parcel{-id, want[id].kg + 1}
			}
		}
		switch night {
		case 4:
			f.exec("ALTER TABLE t ADD COLUMN added INT NOT NULL DEFAULT 7")
		case 8:
			f.exec("ALTER TABLE t DROP COLUMN note")
		case 12:
			f.Restart("node-1")
		}
		want.check(f)
	}
	want.checkFor(f, 7*time.Second)
	f.Wipe("node-3")
	f.Restart("node-3")
	f.awaitReplicas()
	f.Kill("node-1") // so that the rebuilt replicas count
	f.exec("CREATE INDEX by_kg ON t (kg, added)")
	want.check(f)
	f.gives("SELECT SUM(added) FROM t", fmt.Sprint(7*len(want)))
	require.Equal(t, erDuplicate, testcluster.ErrorCode(run(f.dbs[1], f.importOfParcels("again", slices.Sorted(maps.Keys(want))[:1]))))
	require.Equal(t, "OK", f.verdict("t"))

	f.exec("TRUNCATE t")
	f.gives("SELECT COUNT(*) FROM t", "0")
}

// A node dies with a merge's copy stored beside its runs. Rows that are deleted afterwards must leave both.
func TestKillsDuringMergesLoseAndBringBackNothing(t *testing.T) {
	t.Parallel()
	f := on(t, testcluster.Start(t, testcluster.Options{Shards: 3, Hooks: true}), "SET GLOBAL version_retention_seconds = 1",
		"CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(20), kg INT, UNIQUE KEY by_code (code), KEY by_kg (kg))")
	ids, want := rand.New(rand.NewPCG(3, 4)).Perm(3*12*rowsANight), parcels{}
	for round, node := range []string{"node-1", "node-2", "node-3"} {
		merging := f.Hook("mid-merge", node)
		for range 12 { // too few to be merged
			f.exec(f.importOfParcels(fmt.Sprint("night", len(ids)), ids[:rowsANight]))
			for _, id := range ids[:rowsANight] {
				want[id] = parcel{id, id % 100}
			}
			ids = ids[rowsANight:]
		}
		merging.Reached()
		want.check(f)
		f.Kill(node)
		merging.Release()
		f.Restart(node)
		f.awaitReplicas()
		f.exec(fmt.Sprintf("DELETE FROM t WHERE id %% 7 = %d", round))
		maps.DeleteFunc(want, func(id int, _ parcel) bool { return id%7 == round })
		want.checkFor(f, 5*time.Second)
	}
	for _, node := range []string{"node-1", "node-2"} { // so that other replicas lead
		f.Restart(node)
		f.awaitReplicas()
		want.check(f)
		require.Equal(t, "OK", f.verdict("t"))
	}
	require.Equal(t, erDuplicate, testcluster.ErrorCode(run(f.dbs[1], f.importOfParcels("again", slices.Sorted(maps.Keys(want))[:1]))))
}

// Nothing settles, so the merges keep versions. A node dies with the copy of one stored beside its runs.
func TestAnOldTransactionSeesItsOwnBatchesThroughMergesAndAKill(t *testing.T) {
	t.Parallel()
	f := on(t, testcluster.Start(t, testcluster.Options{Shards: 3, Hooks: true}), "SET GLOBAL version_retention_seconds = 3600",
		"CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(20), kg INT, UNIQUE KEY by_code (code), KEY by_kg (kg))")
	ids, want := rand.New(rand.NewPCG(5, 6)).Perm(40*rowsANight), parcels{}
	load := func(name string, ids []int) {
		f.exec(f.importOfParcels(name, ids))
		for _, id := range ids {
			want[id] = parcel{id, id % 100}
		}
	}
	batches := func(n int) {
		for range n {
			load(fmt.Sprint("batch", len(ids)), ids[:rowsANight])
			ids = ids[rowsANight:]
		}
	}
	merging := f.Hook("mid-merge", "node-3")
	batches(5)
	old, err := f.dbs[0].BeginTx(t.Context(), nil)
	require.NoError(t, err)
	totals := func() (sums [3]string) {
		for i, index := range []string{"PRIMARY", "by_code", "by_kg"} {
			query := "SELECT CONCAT(COUNT(*), ' ', SUM(id)) FROM t FORCE INDEX (" + index + ") WHERE code > '' AND kg >= 0"
			require.NoError(t, old.QueryRow(query).Scan(&sums[i]))
		}
		return sums
	}
	before := totals()
	f.exec("DELETE FROM t WHERE id % 7 = 0")
	load("again", slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(id int) bool { return id%7 != 0 }))
	batches(20)
	merging.Reached()
	f.Kill("node-3")
	merging.Release()
	merging = f.Hook("mid-merge", "node-3")
	f.Restart("node-3")
	merging.Reached()
	merging.Release()
	f.awaitReplicas()
	batches(15)
	f.Kill("node-2") // so that the restarted replicas count
	require.Equal(t, before, totals())
	require.NoError(t, old.Rollback())
	want.check(f)
	require.Equal(t, "OK", f.verdict("t"))
}
