# Elections restarted the retention

**Seen.** A model's review of the code found it. The elected meta kept its samples of which revision the catalog had at which time in memory. If elections came more
often than `version_retention_seconds`, no sample was ever old enough: no version, dropped table, receipt or revision of etcd's was collected. The hourly trimming of labels had the same fault.

**Fix.** The samples are records of the catalog (`fence/clock.go`), and a new term goes on from the last.

- Plain wall time was rejected. After an outage, or on a meta whose clock is ahead, the safe point would pass transactions that had no chance to pin their snapshots.
- Served time alone was rejected too: terms shorter than the 20 s between samples would add nothing. So a new term adds the wall time since the last sample, up to one interval.
- Each sample also has its wall time, for reads of the past. A day takes 4,320 records. Beyond 8,192 the closest are thinned out.

`TestElectionsDoNotRestartTheRetention` failed in both its forms before the fix.
