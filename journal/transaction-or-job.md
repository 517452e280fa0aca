# A transaction or a job

DELETE, UPDATE, INSERT … SELECT and LOAD DATA each chose a job by rules of their own, and each job forgot something that its
transaction kept. internal/sql/gateway/write.go now chooses for all four.

A write is a transaction unless it is too large for one. A job that is merely quicker is only tried. If it would wait, lacks
room or is refused, and has surely changed nothing, the transaction runs. Only a write that has proved too large waits in a queue.

That alone was wrong for a large write beside a job that holds some of its rows. Its transaction loses at the first such row, never
proves too large, and gave 1213 where 0.6.0 waited. So a write that looks large, and has lost until its time is up, waits as a job too.

## Others' locking reads

A transaction checks its reads at its commit timestamp, and its own locks keep later rivals out. A job has no locks that a
locking reader would meet.

| Option | Outcome |
|---|---|
| Keep every statement that reads another table a transaction | The manual's DELETE of duplicates and its large joins would get 1197. |
| Check on the client's node, before the job | Misses every lock during the job, which is most of the time. |
| Check in the job, with no mark | Misses a lock between the check and the publication. |
| Freeze the table, as RENAME does | Stops all writers, and two jobs would share one mark. A node of 0.6.0 that took the job over would never lift it. |
| A mark of its own, `Table.Closing` | Chosen. It refuses only commits with a lock in the table, and ends with the job. |

## Duplicates in a job from a query

The first draft ran the statement again after any duplicate, if its reads of the target had changed. On a live table they always
have, so a true duplicate would have given 1213 after 50 s. The statement now runs again only if one of its own new keys was written.

## LOAD DATA

Teaching the workers the order of lines would need a new plan format. The node reads the file once instead, and looks for the two
cases in which order matters. The first draft refused any mix of ids and any repeated key, which would have turned away large files
whose outcome is the same in either order.
