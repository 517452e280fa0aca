# A new schedule changed the zone of an event's statement

**Found by** a tester (a model), part "features".

**Showed.** After ALTER EVENT … ON SCHEDULE from another zone, an expiry deleted live rows.

**Cause.** An event has one zone, which went with the schedule. MySQL 8.4.2 does the same, but the manual promised otherwise.

**Fix.** The zone changes only if the statement is given too. The new schedule's times are still read in the session's zone.

**Cost.** It differs from MySQL, and the new schedule follows the daylight saving of the event's zone.

**Tests.** `TestANewScheduleLeavesAnEventsStatementItsZone`.
