# Contradictions in the manual of 0.6.0

A reviewer (a model) listed pairs of statements that disagree. None may be settled by a weaker promise. Four were reworded that way, and d249c0a9 put them back.

These remain. In each, both sentences stand as 0.6.0 had them.

| Promise | Against it | What would settle it |
|---|---|---|
| Writes to a correction's rows wait for it. | They get 1213: in autocommit after `innodb_lock_wait_timeout`, as for a row's lock in MySQL. | A wait with no limit, which would override that setting. In a transaction the snapshot is outdated after the wait, so 1213 is right. |
| No statement is turned away under load. | One that needs the memory of an idle transaction gets 1038. | Waiting, which could last for ever. |
| A store opens only if it holds all that was synced. | A power cut can lose the last watermarks of its log. Damage to just those records then passes for an older store. | A second sync for each of the log's. |
| One lost member makes a job at most 30 s late. | Its share is done again, on top. | Doing every share twice. |
| After a drop, everything resumes. | Below 128 MiB only outside space helps. | No reserve can bind another program that fills the disk. |
| A node stays within `--memory`. | [Two known issues](../docs/known-issues.md) | Their fixes |
| Only a lost majority of metas excuses the fourth promise. | The known issues of slow members and of a large, busy cluster | Their fixes |
| A failed job leaves nothing to clean up. | A long build's heir takes room until it is resumed or cancelled. | An heir that expires, which would break the promise that the build goes on from there. |
| An unfinished index never fails an import. | One that collides with a paused build gets 1205. | Waiting for the operator, with the queue behind it. |

Two were none. A rewrite's passes do not overlap, so it loses one slice where a build may lose two. And an import that KILL QUERY reaches goes on and succeeds, as the changelog of 0.3.0 says.
