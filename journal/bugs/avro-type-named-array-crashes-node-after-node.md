# An Avro type named "array" ended node after node

**Found by** a tester (a model), part "connectors".

**Showed** as a nil pointer on the coordinator, and then on each node that took the job over.

**Cause.** The reader took a use of the name for the kind, and the coordinator read the file on a goroutine with no recover.

**Fix.** `avro.Schema` resolves each use of a name once, by what the node holds. A panic in reading the source fails its job.

**Test.** `TestAvroTypesMayBeNamedLikeKinds`.
