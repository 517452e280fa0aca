# Old labels that are sent again fail the night

**Found by:** a tester (a model), part "limits".

**Showed:** A table had had 8,000 labelled batches, and more kept coming. Three early ones were sent again, and the night went to the same node. It hung for 60 s, and got "the catalog is out of reach". Apart from that, 24 clients who asked for old jobs took a node of 256 MiB far past its memory.

**Cause:** For a job that had left the history, or never was, `FindJob` read every label of the cluster. That scan became a guard of the write that records a node's submissions, and each tick failed it by adding a label.

**Fix:** An index has the key of each label by its job's id. A job is entered as it leaves the history, so a tick writes nothing more. The metas' sweep of the labels removes the entries of labels that have gone, and adds those of earlier releases. A statement that attaches uses the label's own record, and needs no index.

**Cost:** One more short key for each label that attaches. The sweep also runs when a meta is elected in a cluster's first hour. Until the first sweep after an upgrade, SHOW IMPORT JOB does not find a job that has left the history.

**Test:** `TestFindingAJobReadsNoOtherLabel`, `TestTheLabelIndexFollowsTheLabels`.
