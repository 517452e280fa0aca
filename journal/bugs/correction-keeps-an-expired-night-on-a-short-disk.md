# A small correction kept an expired night on a short disk

**Found by** a tester (a model). Script: `expired-night-keeps-its-space-on-a-short-disk-after-a-small-correction`.

**Showed.** With 450 MiB free, a deleted night never gave its space back if ten rows had been corrected before, so jobs stayed refused.

**Cause.** The retirement waited for the correction's purge, and that for room to write a few masks. Three more waits had the same shape. A purge stopped at the first run that lacked room, though a later one would have gone whole.
A window that had mostly expired was not shrunk. And any lack of room paused all rewrites for a minute.

**Fix.** Runs that are wholly retired go at once, since readers already leave them out. A purge goes on past a run that lacks room.
Masks, and the copy of a run that is at least half masked, may use the room that jobs leave, down to the reserve for rows. A round that lacks room is repeated after 5 s.

**Cost.** Such a copy can take a disk from 512 to 256 MiB for a few seconds, and so fail a job that would just have fitted. A node that lacks room tries its rewrites seven times as often.

**Tests.** `TestAnExpiredNightGoesFromAFullDiskAfterACorrection`, `TestAWindowThatHasMostlyExpiredShrinksOnADiskTooFullForJobs`.
