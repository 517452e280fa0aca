# now-follows-the-machines-zone, curdate-ignores-the-time-zone, now-is-an-hour-off-near-a-clock-change, curdate-counts-as-its-year

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** NOW() and DEFAULT CURRENT_TIMESTAMP were hours off on a machine outside UTC, and an hour off near a change of the clocks. CURDATE() was UTC's date, and text.
- **Cause:** The engine's clock functions were kept. They take SYSTEM for the machine's zone, and look up a named zone's offset at the wrong instant.
- **Fix:** One expression, on `timezone.Clock`, serves all twelve names (sqlexpr/function_clock.go). UTC_DATE and UTC_TIME come with it.
- **Cost:** None. CURDATE() reaches drivers as a DATE.
- **Test:** `TestClockGoesByTheSessionsZoneAndNotTheMachines` in test/sql; `TestNowIsTheStatementsInstantAroundAClockChange` in sqlexpr.
