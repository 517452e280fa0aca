# A meta's restart stopped all statements by the catalog's size

**Found by** a tester (a model), on real processes.

**Showed.** With one meta silent and a catalog of 512 MiB, a restart of the elected meta stopped every statement for 10.7 s.

**Cause.** The restarted meta checked its copy, and only then did the survivor stop etcd and check its own. Those checks, the founder's and the joiner's each copied every value out of the file.

**Fix.** The survivor stops as soon as it hears that the other is checking, and all checks read the records in place. The same case then took 5.1 s. Each figure is one run on a crowded machine, and the two changes were not timed apart.

**Left.** The wait still grows, by about a second for 100 MiB, half of it for the copy to the joiner. [The catalog is now bounded](../the-catalog-with-age.md), and only bad rows make it this large.
A restarted meta could keep its seat if the survivor has every write, which would spare the copy. That would end [the rule that none votes as the member that it was](../restarting-metas.md), and was not tried.

**Tests.** `TestQuorumLost`, `TestAPairIsReadInPlace`.
