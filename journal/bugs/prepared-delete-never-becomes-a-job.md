# A large DELETE of the binary protocol never became a job

**Found by** a tester (a model), part "jobs".

**Showed.** It failed with 1105 or 1038.

**Cause.** The DELETE's tree was registered with the engine under its text, and the engine ran that in the job's place. That is also the lead about a DELETE that the engine's own planner ran again.

**Fix.** A tree is registered only while the engine binds its values, which it never does for a DELETE.

**Cost.** None.

**Tests.** `TestDeleteOfTheBinaryProtocolRunsAsAJob`.
