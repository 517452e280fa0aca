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
| The same | In 2 of 464 trials, a killed INSERT on a healthy cluster got 1297, "shard has no leader": the redirect that it was about to follow. | It now gets 1317. |
| One node cut off from the object store | Its tasks ran elsewhere within 2 s, but an import that it coordinated failed in the listing. No trial had struck before the listing was over. | `9e59454` |

The stricter checker was wrong once: two clients had sent the same CREATE INDEX, and it objected to the second's failure.
