# Backups that restore, and undos that stop at their own job

**One file decides.** An export counts only by the list in its `_SUCCESS`, as a backup does by its manifest. The start marker could not be made safe: a paused node may write it at any time, and an upload may arrive after its removal. The catalog refuses CANCEL before that last file is written, so the store and the catalog agree.

**The end of a job has a reserve.** It may write 64 MiB, where the writes that fed it had 8 each. A table's name is part of its definition, so a restore that would pass that writes [nameplates](bugs/restore-refuses-over-56-mib-of-definitions.md) instead.

**The latest backup is later by two measures.** Ids are given at the end, so they misorder backups that overlap. Times come from different nodes' clocks. Snapshots have no order between a cluster and its restored successor. A backup overtakes the one with the highest id only if both its time and its snapshot say so.

**An undo is not refused for rows that a later import skipped.** We tried recording the range of a job's skipped keys, and refusing an undo with a row in it. With interleaved or random keys that refuses undos which have nothing to do with the later job, so it was dropped. The rows are the first job's and go with it. The later job's files are then in doubt, and `skip_loaded` no longer passes over them. Its label still attaches, as after a DELETE.
