# RESTORE CLUSTER gave an account a namesake's privileges

**Found by:** a tester (a model), part "backup".

**Showed:** A member of a read-only role became a superuser, since the new cluster had a user with the role's name.

**Cause:** Roles were granted by name.

**Fix:** A role is granted only if it is the same account. Otherwise its members get the backup's privileges as their own.

**Cost:** None.

**Test:** `TestAClusterWithDotsInItsNamesAndANamesakeOfARoleRestores`.
