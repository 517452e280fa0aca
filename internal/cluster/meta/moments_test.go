package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

func TestMomentsAreExactInABurstAndBoundedAfterIt(t *testing.T) {
	var m moments
	began := time.Now()
	m.note(1, false)
	const commits = 3 * momentBurst
	for at := mvcc.Timestamp(2); at <= commits; at++ {
		m.note(at, true)
	}
	record, _ := m.unsaved(true)
	steady := int(time.UnixMicro(record.Through).Sub(began) / momentCost)
	require.LessOrEqual(t, len(record.List), momentBurst+steady+2)
	for i, moment := range record.List[:momentBurst-1] {
		require.EqualValues(t, i+1, record.At(moment.Time))
	}
	require.EqualValues(t, commits, record.At(record.Through))
	require.True(t, record.Busy)

	m.saved(record)
	next, _ := m.unsaved(true)
	require.EqualValues(t, commits, next.At(record.Through), "the next record goes on where that one ended")
	require.False(t, next.Busy)
}
