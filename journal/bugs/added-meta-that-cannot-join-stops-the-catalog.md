# An added meta that could not join stopped the catalog

**Found by:** a tester (a model), part "core".

**Showed:** Its second port was behind a firewall. From its start nothing was served.

**Cause:** Its admission raised the quorum before it was even a learner. The same went for a meta that had been given up.

**Fix:** Either counts only when it asks for its vote, which it does once it has caught up. After a founding, the metas that a majority needs join first.

**Cost:** None.

**Test:** `TestAMetaThatIsAdmittedAndCannotJoinDoesNotCount`.
