# Pipelines

## The problem

A loop around `IMPORT … WITH skip_loaded` was all that a user had. It listed every old file at each turn, stopped at a million of them, and one bad file failed every turn.
The goals: each file once through any fault, UNDO, TRUNCATE and swap; 99% visible in 5 s at five files a second and 10 s at 50; a poll that costs no more with ten million old files.

None of the losing options below was built. Each lost on paper, to a history that it gets wrong or to a count.

## What says that a file is loaded

| Option | Why not |
|---|---|
| The table's ledger alone. This was the first plan. | It goes with the table. After a TRUNCATE or a swap every old file is new again. It has no place for a failure either. |
| A label for each file | Labels go with the table too, UNDO frees them, and the catalog keeps 110,000. |
| A history of its own, written after the import | An owner that dies between the two leaves the file waiting. The ledger covers that, unless a TRUNCATE comes before the next owner. |
| The same, and ask the catalog's history of jobs | That keeps 1,000 jobs, which is 20 s at rush hour. |
| **A history, and a receipt in the publishing write** | Chosen (`212b5bf3`). |

The receipt is one more key in a write that is made anyway, and lives for about a second. The epoch fences the publication, so a new owner that has read the receipts knows that no waiting file is loaded.
Readers lay the receipts over the history, so `pipeline_files` says `loaded` from the moment that the rows are visible. An import whose outcome is unknown ends the epoch, which settles it.

The history is an internal table in the pipeline's database, with real rows. Raw keys beside the ledger would have been less code, but rows are backed up incrementally, restored, scrubbed and dropped with no new code.

The first history knew only URLs, and left contents to the ledger. A model that tested it moved a loaded file to `done/` after a swap, and its rows came twice. The receipt now has the file's digest too, and an import asks the history before it is published.
The same tester found that an empty placeholder counted as loaded, so its rows never came.

The ledger still answers for other jobs' files. `skip_loaded` could not serve, since it makes each file a job before it joins a tick, and takes an undone file for new.

## The order of corrections

Each try first took a new ticket, and the manual said that a file which is tried again counts as found then. The tester showed what that means: after an outage of 24 s, the first of six corrections had won.
Now a file's ticket is stored before its first try. A batch with an old ticket is refused once a later removal has been accepted, so for a pipeline's file only unfinished removals count.
To let no file pass another would have been simpler, but is one file a tick. `'skip'` does that where files share a key, since a ticket only lets the later file win. Restored rows have no tickets, so a file that was passed before a restore is set aside.

A second tester found four more ways to break the order, so that design went. Files now have one order, and take turns in it under every `on_duplicate`.

| Option | Outcome |
|---|---|
| No looks during the first sweep | Not built. The same race follows every pause. |
| Order all waiting files by their times | Not built. A file that is moved in with an old time would pass those that were found before it. |
| **Rounds: by time among what the polls find until each has caught up** | Chosen. |
| Keep tickets, and let files under `'replace'` overtake | The later file replaces nothing, so its undo loses the earlier one's row. Tickets are left only for a RETRY. |
| Compare the values of all unique keys | Not built. The value that a file frees is in the table, and not in the file. |

Wrong guess: that a ticket from the moment of a failure lies below those of all later files with the same key. The reading of a bad file's keys stops at the bad row, so a later file had gone by. Under `'replace'` such a file now shares a key with every other.

## Finding new names

| Option | Requests in a poll, ten million files of ten partners | Misses |
|---|--:|---|
| List all | 10,000 | Nothing |
| One cursor and a margin | 1 | Every partner but the last by name |
| A cursor for each folder | One for each day and hour that there has ever been | Partners who differ by a prefix |
| A cursor wherever the time falls from one name to the next | About 10 | A partner whose files were all copied in before the next one's |
| **A cursor for each series of names, and a sweep** | 13, counted in `TestTenMillionOldFiles` | Nothing for good. A late name waits up to 84 minutes. |

A series is a name without its dates, counters and random parts. A look has no prefix, so it runs on into the next series. That is how a new partner is found at once, with no listing of folders.
The sweep follows the store's own tokens, so a store that lists in another order costs only time.

Wrong guesses:

- Quiet series took turns by an index into their list. As series woke up the list shrank, and some were passed over: 5.2 s with 450 partners. Taking the longest unread first gave under 3.5 s (`2e325be8`).
- "Names rise" forgot `9.csv`, `10.csv`. Such a counter lands in the midst of its series, and only the sweep found it. A second cursor follows the longest names (`2e325be8`).
- Two looks that overlap both meet a new file, and only one hears that it is new. The other moved the cursor past it, so it seemed late and cost a request for an hour. A count of requests failed now and then, until a page left such names to the other.
- `_SUCCESS` sorts after digits, and would have dragged its series' cursor past all later files. A name's ending is now part of its series.

## Measurements

Three nodes and three metas, versitygw and the writer shared eight cores with other work, so the runs differ more by that than by the code. Twenty partners wrote under their own folders for 20 to 40 s.
The time runs from the end of an upload until another node shows the rows, asked ten times a second. A file has from 100 rows up to 100,000 at five a second, and up to 10,000 at 50. Half of the bad files repeat a unique key.

| Files a second | Bad | Old files | The machine's load | Median, s | 99%, s | Built at |
|--:|--:|--:|--:|--:|--:|---|
| 5 | None | 20,000 | 130 | 0.97 | 1.70 | `e776e46e` |
| 5 | 5% | 40,000 | 27 | 0.96 | 1.62 | `a211e0d4` |
| 5 | 5% | 20,000 | 126 | 1.14 | 2.18 | `b9ab4883` |
| 50 | None | 20,000 | 125 | 1.84 | 3.43 | `e776e46e` |
| 50 | None | 5,000 | 60 | 1.97 | 3.31 | `e5b4ebc0` |
| 50 | 5% | 3,000 | 32 | 1.27 | 1.98 | After `a211e0d4` |
| 50 | 5% | 40,000 | 31 | 4.20 | 9.98 | `a211e0d4` |
| 50 | 5% | 30,000 | 55 | 4.30 | 8.04 | Before `02741e41` |
| 50 | 5% | 20,000 | 118 | 12.77 | **24.62** | `b9ab4883` |
| 50 | 5% | 5,000 | 52 | 2.82 | 7.09 | `e5b4ebc0` |

A repeated key shows only when a tick is staged, and aborts it. In the worst run 34 ticks failed, and a file took 3.8 s from its sending.

Old files of ten rows first loaded at 260 to 320 a second. That looked like the processors, but each tick had exactly 76 members: a lane's room, which allowed for a reader's buffers that a waiting batch no longer has.
With those given back and twice the room it was 460 a second. The last runs gave 350 and 450.

## Files that repeat a key

Three nodes on the virtual clock, 50 files a second for 30 s, of which 5% repeat a stored unique key (`TestFilesThatKeepRepeatingAKeySpoilFewTicks`). Each cell is one run's 99%, in seconds.

| Each message between nodes takes | 10 ms | 20 ms | 40 ms |
|---|--:|--:|--:|
| No bad file | 1.9 | 3.4 | 10.1 |
| A spoiled tick's other batches join the next, as before | 2.3 | 5.6 | 32.9 |
| They go again by themselves (`a6412f34`, reverted) | 2.7 | 5.5 | 23.3 |
| **A gateway looks keys up first, while such batches keep coming** (`1a453f7a`) | 2.0 | 3.6 | 10.4 |

The first guess was that newcomers spoiled each second try too. But a pipeline sends in bursts, so few did, and the loss was the spoiled tick itself.

That clock charges nothing for processor time, and real processes showed the price. They had 1,500 files of 100 to 10,000 rows, 41 with a repeated key and 41 with a bad row, from versitygw, on a machine with a load of 50 to 135.

| | Spoiled ticks | 99% on eight shared cores, s | 99% on one shared core, s | Processor time, s |
|---|--:|--:|--:|--:|
| No bad file | 0 | 1.6 | | 36 |
| No lookups | 16 to 29 | 1.6 to 2.0 | 17.0, 17.6, 22.6, 28.5 | 47, 49, 54 |
| Of all unique keys | 1 | 1.7 to 2.9 | **44.6, 48.7** | 69 |
| **Of those of unique indexes, sorted** | 1 to 2 | 1.5 | 22.5, 25.1 | 52, 57, 63 |

So the 24.6 s above were a lack of processor time, and **that case is no better**. Lookups gain where round trips bound a tick, and cost a tenth more processor time.
A probe of sorted keys by the page, as the shards' own check is, would cost far less than these reads by the row. It is not built.

## Files under 'skip'

The earlier file must win, and a ticket can only let the later one. So files went one at a time. Now each small one is first read for the hashes of its primary keys, and waits only for earlier files that share one (`f23ed6fd`).
To collect the keys inside the import would spare that second read. But a batch holds memory while it waits, which an earlier file may need for its own reading.

Twenty partners each repeated the last 20 rows of their last file, at 20 files a second in all. 99% of 400 files took 158 s before, and 1.5 s after (one run each).

## Manifests

A receipt has room for one content, so after a swap a second manifest could load the same files again, and `manifest` was refused. A list of contents in the receipt would put a night's digests into one write of the catalog.
Instead the job writes a claim for each content into the history before it is published. A claim names the manifest's load, and counts once the receipt or the history has that load (`f23ed6fd`).

## The catalog's keys

Each load had two keys for a day: what an undo needs, and the time of its end. The batches of a tick now share both (`b7bdb275`), so 50 files a second leave a few keys a second in place of 100, by count.
A tick's ids have no other job's among them, so its record goes under the highest, and one seek finds any member's. The records' bytes are as many as before.

## Left

- A file that goes alone, as on a quiet table of few shards, still has its two keys.
- The owner's node reads every small file. At rush hour that is half of a core.
- A backlog pays for an import for each file, so that each can be undone. An IMPORT before CREATE PIPELINE is far quicker, and the pipeline then knows those files.
- Under `'skip'`, a file that is large or held up still holds up all later ones.
