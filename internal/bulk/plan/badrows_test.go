package plan

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format"
)

func TestLongCauseKeepsBothEndsAndWholeCharacters(t *testing.T) {
	var r Result
	cause := "<" + strings.Repeat("é", 1500) + ">"
	for line := range int64(1003) {
		r.AddBadRow(&Assignment{MoreListed: 1}, format.Error{Line: line, Cause: cause})
	}
	ends := func(n int) string { return "<" + strings.Repeat("é", n) + " ... " + strings.Repeat("é", n) + ">" }
	require.Equal(t, BadRows{{Line: 1000, Cause: ends(499)}, {Line: 1001, Cause: ends(39)}}, r.BadRows[1000:])
	require.Equal(t, 1, r.Unlisted)
}

func TestACoordinatorThatTakesOverHasALongListMadeAgain(t *testing.T) {
	const bad = 3 * usuallyListed
	run := func(a Assignment) (r Result) {
		for line := range int64(bad) {
			r.AddBadRow(&a, format.Error{Line: line + 1})
		}
		return r
	}
	results := NewResults([]Task{{Table: "t"}})
	whole := run(results.Assignment(0))
	kept := whole.Brief()
	require.Len(t, whole.BadRows, bad)
	require.Len(t, kept.BadRows, usuallyListed)

	results.Accept(kept)
	todo := results.Todo()
	require.Len(t, todo, 1)
	results.Accept(run(todo[0]))
	require.Len(t, results.Totals().BadRows, bad)
	require.Empty(t, results.Todo())
}
