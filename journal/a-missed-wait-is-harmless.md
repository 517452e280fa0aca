# Making a missed wait harmless

## The problem

At `6e1913a7` testers (models) broke a unique index in three ways. Each was one wrong rule of waiting, and nothing behind the rule noticed:

- A load looked for rivals only by the keys that it adds. A DELETE looked for none.
- The shard's last check read the garbage queue, which only transactions fill. So it never saw another load.

## The decision

A load's deletions are right only if nobody changes their rows between its snapshot and its publication. Each shard now checks that from the load's files, whatever kind of job made them:

| The other load is | Check |
|---|---|
| Published before ours is prepared | `deletesChanged` walks our deletions beside the runs that our snapshot does not see |
| Prepared beside ours | `Overlapping` finds it if it deletes or retires a row that we delete. Whichever prepares second finds the first, and the earlier ticket goes first. |
| Prepared after ours is published | It makes the first check itself |

Only the primary index is looked at, since an entry changes only with its row.

## Options that were dropped

- **One check of all unique indexes, in place of the queue.** An index build's slices rightly write entries that a running load then deletes, so those would need an exception. A tick also could not blame the batch on a shard that lacks the row. My first version dropped the queue's check for deletions and looked only at rows. An existing test, which deletes from a unique index alone, failed, so both checks stay.
- **Deletions as rivals of another load's additions.** That load either deletes the row too, or fails as a duplicate. A stream of refused batches would only keep a DELETE checking.
- **Checking a retirement against later loads.** It ends only entries up to its own snapshot, in every index, so a later load's entries stay whole. That ceased to hold once a correction [left unchanged entries](corrections-by-their-rows.md), and a retirement now has both checks.
- **Beginning again after such a failure.** The check fails only after a wait was missed, and an error that says so is easier to find than a silent retry.

## Evidence

`test/virtual/meetings_test.go` holds each of nine kinds of load at three pairs of steps, and sends each kind against it: 243 cases for each setting.

| Setting | Broken indexes |
|---|---|
| Before the fixes | The UNDO beside an import, in two cases |
| After | None, and no job fails its verification |
| Loads follow no load; imports see no removals; all waits off; the same with retirements | None |
| All waits off, and either of the two checks too | Some |

A wrong guess: I expected one held load to be enough. The check of prepared loads is needed only when both have been verified and the correction is published first, so the test holds both.

The matrix does not find the joined UPDATE's or the takeover's bug by itself. Those need a second job and a lost node, and have tests of their own. The model test was not changed.
