package precedence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

func TestTheOldestReservationHoldsUntilItEndsOrLapses(t *testing.T) {
	var b Book
	now, row := time.Unix(1, 0), []uint32{7}
	for owner := mvcc.Timestamp(2 * most); owner > 0; owner-- {
		b.Put(Reservation{Owner: owner, Rows: []uint32{3, 7}}, now)
	}
	require.True(t, b.Refuses(0, row, now))
	require.True(t, b.Refuses(2, row, now))
	require.False(t, b.Refuses(1, row, now))
	require.False(t, b.Refuses(0, []uint32{5}, now))
	require.False(t, b.Refuses(0, row, now.Add(Lapse)))
	b.Put(Reservation{Owner: 1}, now)
	require.False(t, b.Refuses(2, row, now))
}
