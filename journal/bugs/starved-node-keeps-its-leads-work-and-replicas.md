# A starved node keeps its leads, work and replicas

**Found by** a model, in the logs of 400 machines. Statements waited 20 s once a zone was gone, and on another fleet a minute.

**Showed.** Six processes, of which one had 3% of a core: statements waited up to 7 s with no other fault, and 17 s without a zone. On the virtual clock they waited 74 s.
On 96 machines a node with a seventh of its core was never called slow. It had 350 MB of a night's files to fetch when the zone died, and statements waited 16 s.

**Cause.**

- It answered the metas in time. It counted as slow only while its log lacked 256 entries, and got its leads and work back as soon as it did not.
- Applying took 40% of its time and merging 13%, and both competed with the log, which is all that a majority needs.
- It won elections. Its prompt partner stepped down whenever it stalled for 1.2 s, and the next election needed it three times.
- Nothing ever moved its replicas.

**Fix.** Each node tells the metas for how long it has been behind, and stays slow for twice as long. While its logs trail it applies next to nothing. It comes last in elections, and a leader that needs it waits 10 s for it.
After two minutes its replicas move. [The design](../how-long-a-node-is-behind.md) has the options.

**Cost.** A node that has recovered leads nothing and gets no work for up to two minutes more. One that returns applies its backlog only once its logs have caught up, and takes some seconds to reach full speed.
Moved replicas come back after 20 to 60 minutes, which copies them twice.

**Test.** `TestNoStatementWaitsLongWhenAZoneIsLostBesideAStarvedNode`, `TestANodeThatStaysFarBehindLosesItsReplicas`, and those of `meta/arrears_test.go` and `replica/behind_test.go`.
