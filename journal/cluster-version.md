# One cluster version

**Problem.** Folders had format 4, the catalog format 1 and connections protocol 4, each with its own check. CBOR decoding skipped unknown
fields. In a cluster of two releases, an old replica would have applied a new command differently, and an old node would have erased
new fields from any record that it rewrote. A model found both by reading.

**Choice.** `base/compat` has one number with a range, `Oldest` to `Newest`. The catalog's record holds the active one, and folders and the TLS
handshake use the same. A founding, which follows a stop of all metas, raises it to `Oldest`. Everything that 0.6.0 adds is version 5. The other
option was to let 0.6.0 behave as version 4, with a gate on each new record. That buys nothing, since 0.5.0 refuses every other release anyway.

**Strict decoding** could have refused old data, had a release stored a field that was later removed. The exported fields of every struct in
`7d99ddc`, `bd53d07`, `35c4354` and `60131d5` were compared with today's. Seventeen are gone, and none belongs to a stored type. Calls stay lenient.

**Left for rolling upgrades.** Members don't yet advertise their range, nothing raises the version while the cluster serves, and shards
don't adopt it through their logs. The store's own format byte and `plan.Rules` don't follow it, and `meta/inspect.go` still takes
another etcd storage version for damage.
