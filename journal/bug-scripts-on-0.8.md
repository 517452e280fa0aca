# The testers' bug scripts on 0.8.0

Each of 517 scripts once showed a bug. 503 ran side by side on `7194ca49`, on 32 busy cores, and 495 held.
The 14 about load and overload ran on `f778539a`, each on four cores that other tests shared (load average 30 to 67), and all held.
`flush-waits-for-the-writes-that-wait-for-it` does not show its bug in every run, so it ran twice.

## Seven expect a rule that 0.8.0 replaced

Each change of rule was planned, and [the changelog](../CHANGELOG.md) or [the steps of an upgrade](../docs/install.md#from-060-and-earlier) have it. No script was changed. A copy of each was adapted to the new rule, and every copy held on `f778539a`.

| Script | The new rule | What the copy showed |
|---|---|---|
| `backups-stall-for-good-after-all-were-dropped` | DROP BACKUPS keeps the last backup (`5aa5781d`) | With `drop_last` all 150 go, and the next backups succeed. |
| `repeated-drop-backups-breaks-a-later-backup` | The same, so the chain's removal never begins | With `drop_last`, an interrupted and repeated DROP leaves the later backup whole. |
| `file-loads-twice-under-another-etag-once-its-unique-index-is-dropped` | An ETag that looks like an MD5 sum must match. The script's is 32 times `a`. | With `opaque_etag_buckets`, neither the local copy nor the new upload loads twice. |
| `import-of-two-tables-holds-up-batches-of-an-idle-one` | A batch of new keys waits for no `replace_where`, so the queue that the script awaits never forms | Both imports end beside the correction. If the joint import is made to wait, behind a TRUNCATE or by its own `replace_where`, the batch still passes it. |
| `standing-on-duplicate-import-is-refused-after-the-upgrade` | Jobs get a retryable error until `upgrade finish`, which the script never runs | After it, every night loads, with or without `mark_loaded`. |
| `import-that-spans-the-upgrade-fails-as-corrupt` | The upgrade aborts a running job | The command exits with 75 and no row is visible. Sent again, the import loads all 60,000 rows, and CHECK TABLE passes. |
| `undo-of-a-correction-that-spans-the-upgrade-says-corrupt` | The same | The table is unchanged, and UNDO says that the job changed no rows. Sent again, the correction succeeds and can be undone. |

## One measures speed

`zone-label-throttles-imports` needs six idle cores. It requires an import to use 85% as many cores under one zone label as under two host names, and times the two in turn.

| Load average at its start | Result | Cores under the label, and under host names |
|---|---|---|
| Among the 503 | Broken | 0.98 and 1.19 |
| 0.3 and 1.3, an idle machine | Held twice | Not printed |
| 3, rising to 9 as other work began | Broken | 1.79 and 2.69 |
| 9, rising to 25 (a copy that prints its figures) | Held | 2.13 and 1.77 |
| 25 and 31 (that copy's control, with no shared label) | Held twice | 1.69 and 1.90; 1.73 and 1.97 |

On a busy machine the ratio went from 0.67 to 1.21, so it shows the other work. No label enters `OwnCores` or the scheduler's sharing of cores, and
`TestCoresAreSharedByComputerAndNotByLabel` checks the former without a clock.
