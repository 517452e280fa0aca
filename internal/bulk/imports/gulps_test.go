package imports

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/plan"
)

func TestTasksOfAListingWaitBrieflyForEnoughOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var passed []int
		g := gulps{enough: 10, pass: func(tasks []plan.Assignment) { passed = append(passed, len(tasks)) }}
		for _, count := range []int{0, 2, 4, 4, 4, 3} {
			g.add(make([]plan.Assignment, count), false)
		}
		require.Equal(t, []int{2, 12}, passed)
		time.Sleep(longestGulp)
		synctest.Wait()
		require.Equal(t, []int{2, 12, 3}, passed)
		g.add(make([]plan.Assignment, 1), false)
		g.add(nil, true)
		time.Sleep(time.Hour)
		require.Equal(t, []int{2, 12, 3, 1}, passed)
	})
}
