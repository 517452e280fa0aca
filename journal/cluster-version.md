# One cluster version

**Problem.** Folders had format 4, the catalog format 1 and connections protocol 4, each with its own check. CBOR decoding skipped unknown
fields. In a cluster of two releases, an old replica would have applied a new command differently, and an old node would have erased
new fields from any record that it rewrote. A model found both by reading.

**Choice.** `base/compat` has one number with a range, `Oldest` to `Newest`. The catalog's record holds the active one, and folders and the TLS
handshake use the same. A founding, which follows a stop of all metas, raises it to `Oldest`. Everything that 0.6.0 adds is version 5. The other
option was to let 0.6.0 behave as version 4, with a gate on each new record. That buys nothing, since 0.5.0 refuses every other release anyway.

**Strict decoding** could have refused old data, had a release stored a field that was later removed. The exported fields of every struct in
`7d99ddc`, `bd53d07`, `35c4354` and `60131d5` were compared with today's. Seventeen are gone, and none belongs to a stored type. Calls stay lenient.

## Rolling upgrades

A node's record and a meta's status carry the binary's newest version. `upgrade finish` raises the active one in a write that reads every node's record, so a node that goes back
either stops that write or finds the new version and ends. A meta that goes back at that moment ends when it sees the version.

The first design had each shard adopt the version through its log, so that its replicas switch at one index. It was not built. Once the version is raised every member can read the new entries,
so it is enough that an entry's effect follows from the entry alone. The price is that a change to an old command needs a new field.

## What follows the version

At first each writer was to ask for the version by hand. One forgotten question would have stopped every old member, and the store's format, a snapshot's and a job's rules asked nothing.

| What | How it follows |
|---|---|
| A field of a record, command, job or plan | It has a `since` tag. Storing a value that sets it fails until the upgrade is finished. The walk by reflection runs only during an upgrade. |
| The store's format, and a snapshot's | `compat.Steps` gives the one to write. A binary reads all up to its newest. |
| A job's rules | They are those of the version at its submission, and travel in its recipe. So `upgrade finish` need not wait for jobs. |

The active version is one number for the process. Passing it down would have reached every layer, for a fact that no two parts of a process may disagree on.
A node that lags learns it from any record that has a later field, or it could not rewrite that record. Jobs, plans and filters are now decoded strictly too, since a skipped option would make other rows.

The test's second binary is this source, changed through the compiler's overlay, so the product has no switch for it. It differs in all three rows above. Each release refills an emptied node of the other by snapshot.

**Left to the release that needs it.** Nothing notices a new field that has no tag, except an old member's strict decoding. A newer minor version of etcd would raise its own storage version
once all metas run it, and `meta/inspect.go` takes another one for damage. Such a release needs more work, or a full stop.
