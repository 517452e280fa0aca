# Named zones were misread

**Found by** a tester (a model), part "files".

**Showed** as a refusal of any time in `America/…`, and the first of two instants for Lord Howe's repeated half hour.

**Cause.** The name's first letters passed for AM, and a repeated time was looked for exactly one hour on.

**Fix.** A word before a slash is no AM or PM. The second instant is worked out from the zone's later offset.

**Cost.** None.

**Test.** `TestTimesInNamedZones`.
