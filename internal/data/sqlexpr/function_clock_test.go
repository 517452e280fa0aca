package sqlexpr

import (
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/sqlvalue"
	"bulkhead/internal/data/timezone"
)

func TestNowIsTheStatementsInstantAroundAClockChange(t *testing.T) {
	ctx := sql.NewEmptyContext()
	require.NoError(t, ctx.SetSessionVariable(ctx, "time_zone", "America/New_York"))
	now, err := functions()["now"](ctx, nil)
	require.NoError(t, err)
	for hour := range 24 {
		instant := time.Date(2026, time.November, 1, hour, 30, 0, 0, time.UTC)
		ctx.SetQueryTime(instant)
		shown, err := now.Eval(ctx, nil)
		require.NoError(t, err)
		require.Equal(t, instant, timezone.Instant(shown.(time.Time), sqlvalue.SessionZone(ctx)))
	}
}
