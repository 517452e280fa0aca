// Package loader loads the batches of a busy table as one. A load costs each node that it reaches much the same, however
// few rows it brings, and on a fleet it takes as long as its round trips do. So each gateway reads its batch and routes
// the entries to their shards (route.go), sends them to a few relays (relay.go), and tells one node for each table.
// That loads all batches that are waiting in a tick (tick.go).
//
// A loader never fails a batch. Whatever is in the way of one, it sends that away to be an ordinary job, which waits
// or fails as any does. Lateness is no such reason: a loader that is behind turns batches away, and the others wait.
//
// # Inline loads
//
// A small import takes an import's usual steps, but on only the shards that get its rows. Its files are never written:
// they travel inside the prepare entry, and linking copies their records into the store. Alone, such a batch costs the
// metas four writes: its submission, its claim with its plan, its publication and its move to the history.
//
//   - A write first rehearses its transition to learn the keys, and fetches them in one call. The queue and the other
//     jobs come from the node's copy, which that call brings up to date. See catalog/prefetch.go.
//   - A node hears of other nodes' jobs up to 10 ms later for each node of the cluster, and 2 s at most, unless it has
//     a waiter near the front of a queue. A changed table comes with the next timestamp. See catalog/mirror.go.
//   - A node builds, prepares and checks all its shards in one call, links them in another, and asks the metas nothing.
//     See worker/inline.go.
//   - Those shards share each write of the log and each packet. A read of one key waits only for the link of a batch
//     that has that key. See store/together.go, shard/inline.go.
//   - The coordinator's own node reads an input of up to 512 KiB for each node, and its calls bring the builders their
//     rows. See stage/batch.go.
//   - An import of up to 16 MiB that only adds rows does not give way to statements. It reports no progress in its
//     first second, plus 20 ms for each node. See stage/batch.go.
//
// # Ticks
//
// Batches go to a loader once the table's shards multiplied by its loads are 96 or more, and for as long as ticks go
// on. Ticks begin up to 5 ms apart for each shard, and at most 1 s. A client that waits for each batch gets its tick at
// once. A second may begin beside one that takes twice as long as the last. From 16 nodes on it may begin sooner: after
// half of the last one's time, and four times that of its median node (pace.go).
//
//   - Read (gateway). Take a timestamp, which gives the rows their ticket, and read the files.
//   - Route (gateway). Read the stored rows that corrections meet, settle on_duplicate, and part every index's entries
//     by shard. Send those to the relays, and the digests and a sample of the unique keys to the loader.
//   - Board (loader). Ask the catalog which batches may go: a label may be taken, or a migration may come first. A
//     batch that has another's key, as the samples or the shards show, waits for that one's tick, and is routed again.
//   - Stage (each node). In one call from its relay, give the rows their jobs' origins, pack, read back and prepare its
//     shards, and check their keys. The rows that were replaced or skipped must be as their batch read them. Meanwhile
//     a few nodes enter the files in the ledger.
//   - Publish (catalog). One write publishes the tick and records its members. It also opens a later tick, unless a
//     migration is waiting, and settles the last.
//
// Further rules:
//
//   - From 16 nodes on, each group of about √N has a relay (loader/relay.go), so that no machine carries all rows or
//     calls all nodes. One that lacks a batch's entries fetches them, and the loader stands in for one that cannot, or
//     is lost. The smallest batches bring their entries to the loader. In a smaller cluster it is the only relay, and
//     fetches the others' as their tick begins. A tick waits 5 s for that. The batches of a slower gateway then board
//     only once their entries have come (tardy.go).
//   - There a relay repeats a late call on another replica, and takes the first answer (repeat.go). A call is late after
//     250 ms, and twice the time of three quarters of the relay's calls.
//   - A leader that takes 2.5 times as long as nine in ten, and 250 ms, in two ticks of seven is marked as crowded,
//     and so is one that keeps being the last (late.go). For five to ten minutes its partners then lead its shards, and it is no relay. It works on as before.
//     That is for up to a twelfth of the nodes, of which no two share a shard. A mark that is in the way of a new one
//     ends after a minute.
//   - On a node of one or two cores, other bulk work stays back (yield/ahead.go) while a batch is read, routed or
//     packed.
//   - A tick is a hidden job with an ordinary ticket and claim, and has ids in reserve for its members. Their rows get
//     one version, and an undo tells them apart by their tickets.
//   - A batch with a bad row, a duplicate, a rival or a known file becomes an ordinary job and stages its own rows. If
//     that shows only in staging, the tick is aborted, and the next has the others at once. While such batches keep
//     coming, a gateway looks every unique key up first (wary.go).
//   - A batch also becomes a job if it costs more than the largest tick (memory.go), if a migration has held it up for
//     3 s, or if its source has taken 4 s. On a busy table those are 30 and 20 s. In the last two cases the job claims
//     the table and then joins a tick, as one with a wildcard, skip_loaded or detached does.
//   - A batch with no record is published only if its own claim would succeed in that write (fence/tick.go). A later
//     removal asks the gateways, and waits for it (job/unrecorded.go). It is refused once a TRUNCATE, DROP or RENAME has
//     passed it, or a removal that got no answer. Its job keeps its place, its files and its columns.
//   - A gateway that loses its loader first withdraws the batch, by a write that aborts that loader's ticks, and that
//     no publication of the batch can follow. It also tells the gateway if one came first.
//
// # Backlogs
//
//   - A tick takes as much as the last ones have shown to fit in 3 s, or in twice the time of a light one (cut.go).
//     Up to 128 KiB for each node is light. Jobs get in first. One that is not staged in 30 s is aborted, and the next
//     has a quarter of its load.
//   - A loader whose tick has taken a second races other nodes, and hands the table to a far faster one (choice.go).
//     One with relays does not count its wait for the slowest node. A successor keeps the table for at least 10 s.
//   - A batch is refused as overloaded before it is read if it would wait 3 s behind two of the largest ticks, or 30 s
//     behind any, or if the waiting batches times the seconds of each of two ticks in a row pass 768. So is one that
//     would become a job while its table has 128, or 32 if only its source is slow.
//   - Any other waits for up to 60 s, whatever delays it, and is then refused (deliver.go). A job is never refused.
//   - A job stages its own rows if slow downloads or other tables keep its node's memory for 4 s (imports/memory.go).
//   - Batches that stage their own rows take turns, so that a node has about 256 of their shards at once. See
//     imports/member.go.
package loader
