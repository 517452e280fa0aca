# A swapped link read the cluster's own folder

**Found by** a tester (a model), part "files".

**Showed.** Someone who could write below `--file-root` kept exchanging a folder with a link to the cluster's, and imported a file from there.

**Cause.** A path was judged with its links followed, and then opened through `os.Root`. That follows links within the root, also into forbidden folders.

**Fix.** The judged path has no links, so it is opened a name at a time with `O_NOFOLLOW`. Listings open their folders that way too.
It costs nothing: `os.Root` took the same steps. A race can still show a named file's size, though none of its bytes.

**Test.** `TestALinkThatIsSwappedInAfterTheCheckIsNotFollowed`.
