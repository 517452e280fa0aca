package parquet

import (
	"time"

	"bulkhead/internal/bulk/format/spell"
)

const (
	// firstGregorianDay is 15 October 1582, and julianEpoch the Julian day number of 1 January 1970.
	firstGregorianDay = -141427
	julianEpoch       = 2440588
	// Before 1900, Java's old calendar gives a zone its present standard offset, and not its mean solar time.
	firstZonedSecond = -2208988800
)

// fromJulianDay returns the day that has in SQL's calendar the date that day has in the mixed one.
func fromJulianDay(day int64) int64 {
	const daysIn4Years, march4801BC = 1461, 32082
	since := day + julianEpoch + march4801BC
	if day >= firstGregorianDay || since < 0 {
		return day
	}
	years := (4*since + 3) / daysIn4Years
	inYear := since - daysIn4Years*years/4
	months := (5*inYear + 2) / 153
	return time.Date(int(years-4800), time.March+time.Month(months), int(inYear-(153*months+2)/5+1), 0, 0, 0, 0, time.UTC).Unix() / spell.SecondsPerDay
}

// fromJulianInstant returns a function that keeps an instant's date and clock time in zone.
func fromJulianInstant(zone *time.Location) func(time.Time) time.Time {
	_, winter := time.Date(2025, time.January, 1, 0, 0, 0, 0, zone).Zone()
	_, summer := time.Date(2025, time.July, 1, 0, 0, 0, 0, zone).Zone()
	standard := time.Duration(min(winter, summer)) * time.Second
	return func(t time.Time) time.Time {
		if t.Unix() >= firstZonedSecond {
			return t
		}
		clock := t.Add(standard)
		midnight := clock.Truncate(spell.SecondsPerDay * time.Second)
		year, month, day := time.Unix(fromJulianDay(midnight.Unix()/spell.SecondsPerDay)*spell.SecondsPerDay, 0).UTC().Date()
		return time.Date(year, month, day, clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), zone).UTC()
	}
}
