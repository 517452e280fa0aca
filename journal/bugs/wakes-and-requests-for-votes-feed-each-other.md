# Wakes and requests for votes fed each other

**Found by** the model test, at seeds 3035 and 100098. Neither repeats.

**Showed** as a virtual clock that stood still while the nodes exchanged Raft messages. On real machines it is a burst that ends with the tick.

**Cause.** In the tick in which a replica had lost its leader, each request for a vote made it wake the others. An eager replica answers a wake by asking for votes again.
A wake goes at once, whereas a vote first passes the log. So when the log was slower than the network, each round reset the votes of the last, and had up to four times its messages.

**Fix.** A replica that is awake wakes the others once in a tick. Two replicas with slow logs sent 13 to 44 kB in three ticks before.

**Test.** `TestAskingForVotesAndWakingDoNotFeedEachOther`.
