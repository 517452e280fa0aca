# Simulating the protocol

## Problem

Each guard had a test of the one interleaving that its author thought of. Tests on real processes try few orders, and
almost never put three rare events in a row. All the package tests passed with the three bugs below in place.

## Options

| Option | Why not |
|---|---|
| A model in TLA+ | It checks the design. All three bugs were in details that the design doesn't have. |
| Whole nodes under `testing/synctest` | It fakes the clock, but Go still picks the order of goroutines, so a seed would not repeat. [It came later](a-cluster-on-a-virtual-clock.md), beside this. |
| The I/O-free packages, driven by coroutines | Chosen. |

The first two were weighed on paper, not built.

## Decision (`4bf31c2`)

Actors are `iter.Pull` coroutines, so they read as plain sequential code and only one runs at a time. The logic that waits
for locks and loads, and that collects, was tied to Raft and timers. A copy in the test would have proved nothing about
it, so it moved to `store/unblock`. [docs/testing.md](../test/simulation/doc.go) says what is real and what is played.

A schedule has about 3,100 steps. On four cores of a busy machine, 512 schedules took 22 s, with 1,291 published imports
(512 of them after the faults), 499 published index builds, 3,638 takeovers and 1,413 crashes.

## Bugs

**Two coordinators in one epoch** (`7914116`; found by the 19th seed). The answer to a submit is lost, and the submitter
sleeps past its lease. Another node takes the job over. The submitter repeats its request, gets the job as it is now, and
coordinates under the new epoch too, so no epoch check can tell the two apart. One claimed the table. The other, told
"already claimed", went on with a plan that lacked an index, and only the verifier stopped it. A repeated submit now says
that the job is not the caller's. The lesson: a repeat must return the *right* that the first call gave, not the present record.

The other two (`f05a533`) were found by reading the code to write the simulation. With either fix switched off, the
simulation finds the bug again.

**A wake-up taken for an answer.** Installing a snapshot or dropping a replica woke all who waited for its locks. A read
then looked again, but the conflict check and the collector's sweep took the locks for resolved. The first could miss a
duplicate. The second let a primary forget a commit whose other locks were later rolled back: half of a confirmed transaction.
The waiter now gets an error, and starts again.

**"Nothing was written", of a commit.** A committer loses its answer and sleeps until the record is collected. Somebody
who once met its lock asks for a rollback, which made a new record. The committer's retry read that, reported 1213, and an
autocommit statement would have run twice. A rollback below the safe point now records nothing, so the answer is "unknown".

## What failed

The first version chose each schedule's weak steps at random. It noticed 19 of 26 missing guards within 50 seeds, but:

| Guard taken out | First failing seed | After the changes below |
|---|---|---|
| The index build's replay | 533 | 74 |
| Sweep before forgetting a commit | 301 | 30 |
| Wait for locks on staged keys | 104 | 107 |
| The first prepare stands | none in 700 | 23 |
| No prewrite below the safe point | none in 700 | 12 |
| The fix for replaced replicas | none in 700 | 30 |
| The fix for forgotten commits | none in 700 | 18 |

The replay's figure was the surprise, as one duplicate insert shows it. Builds went from claim to prepare faster than a
transaction commits, and "recent" values were mostly those of transactions that had failed. So encoding now takes time,
writers reuse values that they have read, half of the schedules aim at one part of the protocol, and a snapshot can
strike exactly while somebody waits. "The first prepare stands" also got a direct check. Thousands of green schedules would
have shown none of this; taking the guards out did.

Four more guards got switches after that, which makes 30. With all of them in, seeds 1 to 512 and 1,000 to 3,999 passed.

Some checks have no switch, so nothing shows that the simulation would notice their loss. The test of a load's version in
`Snapshot.Sees` runs for every row. A shard's own limit on its safe point, a primary's refusal of a prewrite after its
decision, and a younger writer's giving way seem to save only space or time.
