# Cluster version 8

Views, standing tasks and the new calls of ticks were built under version 7, before `6e1913a7` became the release 0.8.0 with that number. A member of 0.8.0 would refuse their records, and would misread `loader.load` and `loader.stage`.

- Every field that `6e1913a7` lacks now has `since:"8"`. A script compared the tags of the two trees. The other stored fields were read in the diff, and one more was found: a retirement's reason.
- **Jobs are refused while versions are mixed,** as they were beside 0.7.0, and `upgrade finish` ends those that are left. Keeping 0.8.0's calls beside the new ones would have meant two ways to stage a tick.
- Writes still take their place in the queue under version 7, since 0.8.0's members may be running jobs.
- `Oldest` stays 6. Raising it would have needed the conversion of 0.7.0's tables at the first start, where it now runs in `upgrade finish`. So 0.7.0 can still be upgraded one member at a time.

`TestTheLastReleasesAreUpgradedOneMemberAtATime` does that from both releases, and `TestEarlierReleasesOpenWhole` has a data folder of 0.8.0.
