# date-format-takes-minutes-for-the-month

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** Under `%H:%M %d/%m/%Y`, `05/01/2027` loaded as 1 May. Under `%d/%m/%Y`, `18101205` loaded as 1205-10-18. `DDMONYYYY`, `DDth Month YYYY` and `[$-en-GB]dd/mm/yyyy`, which 0.4.0 read, were refused.
- **Cause:** `%M` is the month's name in MySQL and the minutes in strftime. A year in front was looked for only from 1900. Words of a spreadsheet's format had to stand alone, and any other ended it.
- **Fix:** `%M` is the minutes after an hour, or beside another month. A valid date with a year from 1300 in front wins over a reading before 1232. Words may touch, and brackets, quoted text and ordinals are passed over.
- **Cost:** Eight digits that mean a day of the years 101 to 1231 in the given order, and also read as a later date, load as the later one. A value with its time in front is still a bad row.
- **Test:** `TestSpellingsOfDateFormat` and `TestCompactDateWithAnEarlyYearInFront` in internal/bulk/convert.
