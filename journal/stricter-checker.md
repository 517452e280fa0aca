# A checker that excuses only what it is told to

The checker once [passed a run](final-fault-check.md#what-the-checker-missed) in which 61 imports failed. It began from each fault, and
judged the job that the fault had hit. The clients sent failed jobs again, so the table was right in the end.

It now begins from each job and each error, and looks for an excuse. The only one for a failed job is a planted duplicate, or a
recorded fault that took a shard's majority while the job existed. A run whose faults are not recorded therefore fails, where it used to pass.
With the product's two fixes for a skewed clock taken out, the trial of a coordinator's clock fails, as it should.

## A clock jump on one machine

| Option | Verdict |
|---|---|
| Set the machine's clock | It moves every member, the checker and all else on the machine. |
| A time namespace | It shifts the monotonic and boot clocks, and not the wall clock. |
| `libfaketime` | A static Go binary doesn't call libc. |
| A clock interface in the product | Libraries wouldn't use it, and the bug was in the signature that one of them makes. |
| A build overlay of package `time` | Every package would be compiled once more in CI. Not built. |
| Divert the runtime's pointer to `clock_gettime`, in test builds | Chosen: 30 lines of assembly. It needs amd64 and a runtime symbol, so a new Go may break the test build. |

## Repeated replies

TLS and TCP drop a repeated packet, so duplicating packets tests the kernel. What reaches Bulkhead is a repeated call, after a
lost reply. A hook sends every call three times, and lets the caller hear only the second reply.

## What that found

| Fault | What happened | Fix |
|---|---|---|
| Repeated calls | A job hung for 60 s and was aborted. The first copy of a catalog commit was applied, so the second found its guard broken, and the transition ran again and wrote again, without end. Saving a plan was safe to repeat, but never done. | `b34c477` |
| KILL racing COMMIT | Nearly every trial had a transfer that was stored and answered with 1317. The manual called that outcome unknown. | `a7c18d6` |
| The same | In 2 of 464 trials, a killed INSERT on a healthy cluster got 1297, "shard has no leader": the redirect that it was about to follow. | `d9293c4` |
| One node cut off from the object store | Its tasks ran elsewhere within 2 s, but an import that it coordinated failed in the listing. No trial had struck before the listing was over. | `9e59454` |
| An import sent to a node that is cut off from the others | It took 30.6 s, in 1 of 637 trials on `908952d`. See below. | `fe11b77` |

Two more fixes of this release did not come from these trials, which now guard them. A node whose clock was far off could not list
its files (`ff89def`), as logs on separate machines had shown. A flipped bit in a linked file [ended a node](damaged-files.md) at every start (`09769da`).

### A coordinator that learned too slowly

A coordinator called itself cut off once its calls to most other nodes had failed for 5 s. A small job's last unit goes to a few nodes, one
at a time, and each call takes 5 s to fail. In seed 281 the failures were of nodes 5, 4, 5, 1 and 5, and the handover came after 26 s.
The miss was only 0.6 s, at a load average near 170, and looked like noise. But more nodes take longer to make a majority:
on nine the same seed took 49 s and 50 s, with the handover after 38 s. The trials have at most six.

After one failed call the coordinator now asks up to 32 other nodes itself. The seed on nine nodes is a regression test, and passed four runs of four.
All 637 trials then passed. The 392 of the disks passed both before the fix and after.

## Where the checks were wrong

- Two clients had sent the same CREATE INDEX, and the checker objected to the second's failure.
- On separate machines it said that a job never ended, which a client had seen succeed 6 s after a power loss. A recovery is timed up to a count, and the round
  ended while four of its five counting clients still hung on dead connections. A round now waits for a count (`783d359`).
- Merging changes versions, so the simulation had stopped comparing those below the safe point (`afc3f82`). But its last safe point passes nearly
  everything: in 1,000 schedules it compared 88 of 90,446. It now excuses only the 294 that a merge read or wrote.
