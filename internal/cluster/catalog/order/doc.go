// Package order says in which order the work on a table is done: who has a ticket, who waits for whom, and who has a
// seat. It does no I/O and stores nothing. Package fence keeps the tickets, and asks it.
//
// # Tickets, claims and lines
//
// All loads share their table, and only migrations have it alone. The write that accepts a job gives it a ticket, whose
// number never changes. A statement gets one if it must wait. The function in waits.go says who waits, and docs/jobs.md
// gives its rules as users see them.
//
//   - The version of a claim serves only to name the job's files. The write that publishes it gives its rows their
//     version, and a shard stamps the files with that when it links them.
//   - Each row has the number of the import that brought it. A removal has a line, which is its own number or that of
//     its statement's first timestamp, and takes no row above it. So no import of new keys need wait for one.
//   - A shard guards the keys of all prepared loads, and staging compares a load's keys with the others' too. Files
//     work alike. So of two rivals, which want the same key or file, at least one finds the other. The earlier goes on,
//     and the later cannot be published until that has ended and it has checked again. It begins again if it has
//     already read the rows that it changes.
//   - A ticket has its removal's condition. An import waits for an earlier removal in the same way, if that fits a
//     stored row which has one of its keys. With on_duplicate, it makes both checks on its draft.
//   - Most writes never take a ticket. So an import records the keys that it has skipped (skips/skips.go), and any
//     removal with an earlier line that would free one is refused at its turn.
//   - A job that waits for one with no claim gives up its own. So claims wait only for earlier claims, and no circle
//     can form. A batch gives its claim up after a second in any case. A removal goes on holding its rows.
//   - Seats bound the prepared loads that a write must be checked against. Batches have their own, so longer loads
//     never keep them out.
//   - A snapshot lists the sharers that began before its last load and were still unpublished then, so a reader need
//     not ask what became of them.
//
// # Seats
//
// Up to 16 batches of at most 64 MiB run together, or 48 in a backlog, and 16 longer imports beside them. A table of
// over 48 shards takes one of each for every three shards, up to 128. A backlog clears faster than the table usually
// takes batches (seats.go):
//
//   - A node submits all its waiting imports in one write, up to 32.
//   - A batch that loses the race for a free table waits instead, which all can do side by side. The first 16 then
//     claim at once, as far as there are seats, and each writes only the key of its own seat.
//   - A tick needs no seat. If its write loses, the meta holds back its rivals for up to 0.4 s.
//
// # Corner cases of "the later import wins"
//
//   - A statement's place is that of its arrival at its node's machine, to within OnTime. One that is held up by a
//     pause, a cut or a busy node gets the timestamp of that moment from the meta. An import then enters the queue's
//     past, and gets 1213 if a statement that should follow it has begun. TRUNCATE, DROP and RENAME can spare no row,
//     and are refused if a later import has begun on the table. A RENAME follows that import instead, if it had its
//     timestamp within BrieflyLate, and has its ticket within a second. An import that was as prompt follows one of
//     the three that has passed it within a second, unless a removal has come too, or it might overwrite a later row.
//   - The three also pass an upload, and an import that is listing, which then load the table that has the name.
//   - A table that has taken another's name, even by CREATE TABLE or TRUNCATE, may hold the rows of that name's
//     imports. So a write or a correction that was sent before one of those gets 1213.
//   - The moment is in doubt if the statement outgrew the socket or more bytes followed it while its node stood still,
//     or if an earlier meta worked on after it. A write is then refused where it would take a row that was imported
//     meanwhile, and a job or a correction if the table has had any such import.
//   - A statement that was sent behind another counts from when that would have ended, had it not been held up.
//     It never comes before that one's ticket, and is in doubt if this was over a second late.
//   - A DELETE's or UPDATE's subquery on the same table does not see a later import's row either, unless that has
//     replaced a row that the table had when the statement was sent. If it may have replaced one that has come since,
//     the statement gets 1213. Other tables are read as they are.
//   - The later import waits if one of its keys belongs to a stored row that an earlier removal may take. For UNDO and
//     a DELETE or UPDATE with a join, a subquery or a LIMIT, that is any row. A DELETE, or an UPDATE of a primary or
//     unique key or of over about 10,000 rows, counts for this once it has become a job or waited for one. Any other
//     UPDATE counts once it is a job. The import also waits behind TRUNCATE, DROP and RENAME, and for an UNDO if the
//     table has had its file. A file that skip_loaded leaves out waits only for an UNDO that may take it back.
//   - An import that did not wait may have skipped such a row, under on_duplicate = 'skip' or LOAD DATA IGNORE. The
//     write that would then remove the row, or change the key that was in the way, gets 1213 and changes nothing. So
//     does the COMMIT of its transaction. Of an import that skips more than some thousand rows, all keys between the
//     first and the last count. If the same statement comes to the same node again within ten minutes, imports wait for
//     it from its start. LOAD DATA IGNORE that would skip a row for a unique value waits for a backfill that changes
//     such values, as long as for a row.
//   - A row stays the import's through any UPDATE, even of its primary key. LOAD DATA in autocommit is an import, even
//     where it runs as a transaction. INSERT is not, so a DELETE that waits may remove a later INSERT's row.
//   - Under on_duplicate = 'update' only the inserted rows are the import's, or an earlier UPDATE would pass over the
//     others, and be lost. So such an import waits for all earlier tickets that change rows. A write with no ticket
//     goes by its commit: it may take an updated row, and leave an inserted one. If it reads its table twice, it
//     gets 1213 instead, since it could otherwise take a row that no order of the two takes.
//   - A replace_where also waits for a LOAD DATA that runs as a transaction, and for a DELETE or UPDATE that waits for
//     a job.
//   - A transaction that changes a later import's row gets 1213 if it also writes a row that a queued removal would take.
//     A small DELETE or UPDATE that has no ticket gets 1213 instead, if it would take that row and leave the other.
//   - A table's copy into itself with replace_where neither removes nor copies the later rows that meet the condition.
//   - Under SERIALIZABLE, the job of a DELETE or UPDATE gets 1213 if any import brings a row that meets its condition
//     and that it would leave. A LOAD DATA that runs as a transaction waits for the job instead. Such an UPDATE is
//     never a backfill.
//   - An upload with replace_where also holds up an import with the key of a stored row that it may remove. For --local
//     and SEND, that is any row.
//   - An import that overwrites rows is refused unless the SEND of its first file allows for its tables and options.
//   - If the connection writes anything else before the import, or imports other files into its table, the import
//     counts as sent only with its own statement.
package order
