# A LOAD DATA of 0.6.0 is not known again

**Found by** a tester, a model, in the part review.

**Showed** After the upgrade its label gave an error if the path had folders or SET had a text variable, and `skip_loaded` did not skip it. Nor did the label of sent files attach with WHERE or ALSO INTO.

**Cause** A file's name now has its folders, and a variable is no longer spelt as a constant.

**Fix** A refused label is tried again as 0.6.0 would have spelt it, and attaches if the history has the bytes. Without SET, `skip_loaded` also takes a load of 0.6.0 under the bare name.

**Cost** As in 0.6.0, such a record cannot tell a file with the same name and bytes in another folder.

**Test** `TestTheLastReleasesLoadsOfAClientsFilesStillCount`.
