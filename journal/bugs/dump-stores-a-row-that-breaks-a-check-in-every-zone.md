# A dump stored a row that breaks a CHECK in every zone

**Found by** a tester (a model), part "statements".

**Showed.** An invoice of 2020 was restored under `CHECK (issued >= '2027-01-01')` with only a warning, and CHECK TABLE said OK.

**Cause.** A dump does not have its writers' zones, so a restore excused every row of a CHECK that depends on the zone, and every row with an offset in a text. CHECK TABLE and an accepted loss passed over such a CHECK.

**Fix.** All three look for a zone in which the row passes: each offset, and one named zone for each history of changing offsets. Offsets alone would refuse two times that lie across a change of the clocks. The zone that last served is tried first.

**Cost.** A row that passes nowhere takes about 2,000 evaluations. The list of names must follow Go's zone data, if a zone gets rules that no other has.

**Tests.** `TestADumpStoresNoRowThatBreaksACheckInEveryZone`, `TestCheckTableCountsTheRowsThatBreakACheckInEveryZone`.
