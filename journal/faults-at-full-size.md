# Faults at full size

## The questions, written down first

1. Does the busy hour that stalled 0.8.0 for 310 s now pass? A zone is killed during the index build and is away for a minute, and meanwhile a node and the elected meta restart.
   The build should end within 120 s of the fault, no batch should be aborted, no statement should wait 10 s, and the sums and CHECK TABLE should be right.
2. Does it pass beside a node that its host starves, with a zone that falls silent, and at rush hour?
3. Do 96 machines show [the slow statements](speed-at-full-size.md#statements) that 400 did and twelve did not?

Many processes on one machine share their processors, so a lost zone frees cores for the others, which hides both. 96 machines come first, and then 400 for the first two questions.
