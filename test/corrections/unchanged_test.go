package corrections

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// eachWayToCorrect runs a test for 'update', and for 'replace' with a draft of either size.
func eachWayToCorrect(t *testing.T, columns string, test func(f *fixture, option string)) {
	for _, way := range []string{"replace", "update", "keep-small-drafts"} {
		t.Run(way, func(t *testing.T) {
			f := newFixture(t, columns)
			if way == "keep-small-drafts" {
				f.Hook(way)
				way = "replace"
			}
			test(f, "on_duplicate = '"+way+"'")
		})
	}
}

func TestCorrectionsChangeSomeUniqueValuesAndLeaveOthers(t *testing.T) {
	const columns = `id BIGINT PRIMARY KEY, night INT NOT NULL, code VARCHAR(40) COLLATE utf8mb4_0900_ai_ci, note TEXT,
		UNIQUE KEY by_code (code), UNIQUE KEY by_both (night, code), KEY by_night (night)`
	eachWayToCorrect(t, columns, func(f *fixture, option string) {
		random, rows := rand.New(rand.NewPCG(1, 2)), map[int]string{}
		all := func() (lines []string) {
			for _, id := range slices.Sorted(maps.Keys(rows)) {
				lines = append(lines, rows[id])
			}
			return lines
		}
		var before []string
		var job string
		for round := range 4 {
			var lines []string
			before = all()
			for _, id := range random.Perm(3000)[:1500] {
				code := []string{fmt.Sprint("c", id), fmt.Sprint("c", id), fmt.Sprint("C", id), fmt.Sprint("moved", id), `\N`}[random.IntN(5)]
				rows[id] = fmt.Sprintf("%d,%d,%s,round %d", id, random.IntN(2), code, round)
				lines = append(lines, rows[id])
			}
			job = f.query(f.importing(option, lines)).Records("")[0]["job_id"]
			f.holds(all()...)
			if round == 1 { // rows that a statement has written are read whole, and so cut a draft's batches short
				f.exec("UPDATE t SET note = REPEAT('n', 20000) WHERE id % 10 = 0")
				for _, line := range f.lines("SELECT id, night, code, note FROM t WHERE id % 10 = 0") {
					var id int
					_, err := fmt.Sscanf(line, "%d,", &id)
					require.NoError(f.t, err)
					rows[id] = line
				}
			}
		}
		f.exec("UNDO IMPORT JOB " + job)
		f.holds(before...)
	})
}

func TestAValueThatACorrectionLeavesStaysTaken(t *testing.T) {
	eachWayToCorrect(t, parcels, func(f *fixture, option string) {
		f.load("", night(1, 0, 20, "old"))
		for _, rival := range []string{"50,2,c3,new", "15,2,c3,new"} {
			err := f.try(f.importing(option, append(night(2, 0, 10, "new"), rival)))
			require.ErrorContains(f.t, err, "Duplicate entry 'c3'")
		}
		f.holds(night(1, 0, 20, "old")...)

		publishing := f.Hook("before-publish")
		job := f.begin(f.importing(option, night(2, 0, 20, "new")))
		publishing.Reached()
		require.NotZero(f.t, f.tryOnce("INSERT INTO t VALUES (50, 1, 'c3', 'during')"))
		require.Equal(f.t, 1213, f.tryOnce("UPDATE t SET code = 'free' WHERE id = 3"))
		publishing.Release()
		require.NoError(f.t, <-job)
		require.Equal(f.t, 1062, testcluster.ErrorCode(f.try("INSERT INTO t VALUES (50, 1, 'c3', 'after')")))
		f.holds(night(2, 0, 20, "new")...)
	})
}

// The build has read none of the rows, and its slices will see only the corrected ones.
func TestACorrectionFillsAnIndexThatIsBeingBuilt(t *testing.T) {
	eachWayToCorrect(t, parcels, func(f *fixture, option string) {
		f.load("", night(1, 0, 200, "old"))
		held := f.Hook("before-first-slice")
		build := f.begin("CREATE UNIQUE INDEX by_both ON t (code, note)")
		held.Reached()
		f.load(option, night(2, 0, 200, "old"))
		held.Release()
		require.NoError(f.t, <-build)
		f.holds(night(2, 0, 200, "old")...)
	})
}
