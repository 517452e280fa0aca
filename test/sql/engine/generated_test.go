package engine_test

import (
	"database/sql"
	"flag"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/sql/gateway"
	"bulkhead/test/sqlgen"
)

var (
	mySQL      = flag.String("mysql", "", "the DSN of a MySQL with time zone tables, in which databases named seed… may be replaced")
	cluster    = flag.String("cluster", "", "the DSN of a cluster to compare with it, likewise, in place of a node in the test's process")
	firstSeed  = flag.Uint64("seed", 1, "the first generated case")
	cases      = flag.Uint64("cases", 12, "how many generated cases to run")
	statements = flag.Int("statements", 100, "where each case ends, which leaves its tables as they were then")
)

func TestPlansAgreeWithNaiveOnes(t *testing.T) {
	_, naive := serve(t, func(c *gateway.Config) { c.NaivePlans = true })
	// One plan may meet a value that fails, such as a sum that overflows, in a row that the other has no need of.
	_, subject := serve(t)
	compareGenerated(t, subject, naive, *firstSeed, sqlgen.Different, sqlgen.OtherScale)
	compareGenerated(t, subject, naive, *firstSeed+sqlgen.FirstWideSeed, sqlgen.Different, sqlgen.OtherScale)
}

func TestAnswersAgreeWithMySQL(t *testing.T) {
	if *mySQL == "" {
		t.Skip("needs -mysql")
	}
	var subject *sql.DB
	if *cluster != "" {
		subject = openDSN(t, *cluster)
	} else {
		_, subject = serve(t)
	}
	compareGenerated(t, subject, openDSN(t, *mySQL), *firstSeed, sqlgen.Different)
}

func openDSN(t *testing.T, dsn string) *sql.DB {
	db, err := sql.Open("mysql", dsn)
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

// compareGenerated fails on the wrong outcomes, and logs the other differences.
func compareGenerated(t *testing.T, subject, reference *sql.DB, first uint64, wrong ...sqlgen.Outcome) {
	var mu sync.Mutex
	counts := map[sqlgen.Outcome]int{}
	var all errgroup.Group
	all.SetLimit(8)
	for seed := first; seed < first+*cases; seed++ {
		all.Go(func() error {
			findings, err := sqlgen.Compare(t.Context(), subject, reference, seed, *statements)
			mu.Lock()
			defer mu.Unlock()
			for n, f := range findings {
				report := t.Logf
				if slices.Contains(wrong, f.Outcome) {
					report = t.Errorf
				}
				if counts[f.Outcome]++; f.Outcome != sqlgen.Same {
					report("seed %d, statement %d: %s\n%s\ngot  %.2000s\nwant %.2000s", seed, n, f.Outcome, f.Statement, f.Got, f.Want)
				}
			}
			return err
		})
	}
	require.NoError(t, all.Wait())
	for _, outcome := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%6d %s", counts[outcome], outcome)
	}
	require.Greater(t, counts[sqlgen.Same], int(*cases)**statements*9/10, "too few statements were answered")
}
