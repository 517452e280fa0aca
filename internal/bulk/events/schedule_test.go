package events

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/timezone"
)

func TestDueTimes(t *testing.T) {
	oslo, err := timezone.Load("Europe/Oslo")
	require.NoError(t, err)
	at := func(text string) time.Time {
		parsed, err := time.Parse("2006-01-02 15:04Z07", text)
		require.NoError(t, err)
		return parsed
	}
	for name, c := range map[string]struct {
		Schedule
		want []string
	}{
		"once":                       {Schedule{}, []string{"2027-01-31 03:00+01"}},
		"a short month is made up":   {Schedule{Months: 1}, []string{"2027-01-31 03:00+01", "2027-02-28 03:00+01", "2027-03-31 03:00+02"}},
		"days keep their hour":       {Schedule{Seconds: secondsPerDay}, []string{"2027-03-27 03:00+01", "2027-03-28 03:00+02", "2027-03-29 03:00+02"}},
		"a repeated time runs once":  {Schedule{Seconds: secondsPerDay}, []string{"2027-10-30 02:30+02", "2027-10-31 02:30+02", "2027-11-01 02:30+01"}},
		"a missing time runs anyway": {Schedule{Seconds: secondsPerDay}, []string{"2027-03-27 02:30+01", "2027-03-28 03:00+02", "2027-03-29 02:30+02"}},
		"minutes leave no hour out":  {Schedule{Seconds: 1800}, []string{"2027-10-31 02:30+02", "2027-10-31 02:00+01", "2027-10-31 02:30+01"}},
	} {
		s := c.Schedule
		s.Starts, s.Ends = at(c.want[0]), at(c.want[len(c.want)-1])
		from := s.Starts.AddDate(-3, 0, 0)
		all := s.Between(from, s.Ends.AddDate(3, 0, 0), oslo, 10)
		require.Len(t, all, len(c.want), name)
		for i, want := range c.want {
			due, found := s.Next(from, oslo)
			require.True(t, found && due.Equal(at(want)) && due.Equal(all[i]), "%s: %v is not %s", name, due.In(oslo), want)
			from = due.Add(time.Second)
		}
		_, found := s.Next(from, oslo)
		require.False(t, found, name)
	}
}

func TestOnlyTheLatestOfManyMissedTimesAreListed(t *testing.T) {
	s := Schedule{Starts: time.Unix(0, 0), Seconds: 1}
	now := time.Unix(2e9, 5e8)
	require.Equal(t, []time.Time{time.Unix(2e9-1, 0), time.Unix(2e9, 0)}, s.Between(s.Starts, now, time.UTC, 2))
}
