# `up` waited for a meta that it never started

**Found by** a tester (a model), part "leads".

**Showed.** `kill PID; bulkhead up` waited two minutes and left the only meta down.

**Cause and fix.** The meta was still stopping when `up` looked, and `up` looked again only once SQL answered. It watches all members while it waits, and starts one that ends. It costs nothing.

**Test.** `TestUpStartsAMetaThatEndsWhileItWaits`.
