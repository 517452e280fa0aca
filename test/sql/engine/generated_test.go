package engine_test

import (
	"database/sql"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/sql/gateway"
	"bulkhead/test/sqlgen"
)

var (
	cluster    = flag.String("cluster", "", "the DSN of a cluster to compare with MySQL, in which databases named seed… may be replaced")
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

// Tiny tables are otherwise left to the client's node, and nothing of them spills.
func TestPlansOnAllNodesAgreeWithNaiveOnes(t *testing.T) {
	_, naive := serve(t, func(c *gateway.Config) { c.NaivePlans = true })
	for spills, first := range map[bool]uint64{true: 0, false: sqlgen.FirstWideSeed} {
		_, subject := serve(t, func(c *gateway.Config) { c.DistributeAll, c.SpillAll = true, spills })
		compareGenerated(t, subject, naive, *firstSeed+first, sqlgen.Different, sqlgen.OtherScale)
	}
}

func TestViewsAgreeWithTheirQueries(t *testing.T) {
	for _, onAllNodes := range []bool{false, true} {
		_, db := serve(t, func(c *gateway.Config) { c.DistributeAll = onAllNodes })
		judgeGenerated(t, *firstSeed, func(seed uint64) ([]sqlgen.Finding, error) {
			return sqlgen.CompareThroughViews(t.Context(), db, seed, *statements)
		}, sqlgen.Different)
	}
}

func TestAnswersAgreeWithMySQL(t *testing.T) {
	reference := startMySQL(t)
	compare := func(t *testing.T, subject *sql.DB) {
		for _, first := range []uint64{0, sqlgen.FirstWideSeed, sqlgen.FirstBillingSeed, sqlgen.FirstTypedSeed} {
			t.Run(fmt.Sprint("from ", first), func(t *testing.T) {
				compareGenerated(t, subject, reference, *firstSeed+first, sqlgen.Different, sqlgen.OtherTypes)
			})
		}
	}
	if *cluster != "" {
		compare(t, openDSN(t, *cluster))
		return
	}
	for _, mode := range []string{"plain", "stages", "spills"} {
		t.Run(mode, func(t *testing.T) {
			_, subject := serve(t, func(c *gateway.Config) { c.DistributeAll, c.SpillAll = mode != "plain", mode == "spills" })
			compare(t, subject)
		})
	}
}

func openDSN(t *testing.T, dsn string) *sql.DB {
	db, err := sql.Open("mysql", dsn)
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

var (
	// Which values a plan meets, and so which of their errors, is its own affair.
	errorOfAValue = regexp.MustCompile(`^Error (1242|1264|1267|1270|1271|1292|1365|1366|1690) `)
	// A busy machine may cause these, which are no answers.
	errorOfTheMoment = regexp.MustCompile(`^Error (1038|1180|1205|1213|1297) `)
)

// failsWrongly reports whether the subject gave an error that neither the reference nor its plan explains.
func failsWrongly(f sqlgen.Finding) bool {
	const numbered = len("Error 1062")
	if f.Outcome != sqlgen.Failed && f.Outcome != sqlgen.BothFailed || errorOfAValue.MatchString(f.Got) || errorOfTheMoment.MatchString(f.Got) {
		return false
	}
	return f.Outcome == sqlgen.Failed || strings.HasPrefix(f.Got, "Error 1105") ||
		!strings.HasPrefix(f.Want, f.Got[:min(numbered, len(f.Got))]) && !errorOfAValue.MatchString(f.Want) && !errorOfTheMoment.MatchString(f.Want)
}

// compareGenerated fails on the wrong outcomes, and logs the other differences.
func compareGenerated(t *testing.T, subject, reference *sql.DB, first uint64, wrong ...sqlgen.Outcome) {
	judgeGenerated(t, first, func(seed uint64) ([]sqlgen.Finding, error) {
		return sqlgen.Compare(t.Context(), subject, reference, seed, *statements)
	}, wrong...)
}

func judgeGenerated(t *testing.T, first uint64, compare func(seed uint64) ([]sqlgen.Finding, error), wrong ...sqlgen.Outcome) {
	var mu sync.Mutex
	counts := map[sqlgen.Outcome]int{}
	var all errgroup.Group
	all.SetLimit(8)
	for seed := first; seed < first+*cases; seed++ {
		all.Go(func() error {
			findings, err := compare(seed)
			mu.Lock()
			defer mu.Unlock()
			for n, f := range findings {
				report := t.Logf
				if slices.Contains(wrong, f.Outcome) || failsWrongly(f) {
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
