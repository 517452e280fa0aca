# Answers that stay different

Each has a test that is expected to fail, in test/sql/known_answers_test.go. Neither fix was built; these are the reasons.

**unique-key-merges-text-that-mysql-keeps-apart, and the Thai order in small-silent-differences.** A key's bytes and its shard come from the collation's weights.
Changing them in place would lose the stored rows that have those characters. New weights need a version on each index, and then comparisons, which know only
a collation's name, would disagree with one kind of index on order. Refusing the characters would refuse ordinary Thai, in which U+0E33 is common.

**repeated-hour-has-two-orders.** The script asks that =, GROUP BY, MAX and joins go by instant. MySQL's go by the clock unless an index serves them,
and testdata/repeated-hour.txt holds its answers: `COUNT(DISTINCT at)` is 3 for four instants, and a self-join pairs two of them. One rule cannot pass both.
Going by instant throughout is the better rule, but it changes answers that the manual promises, and needs the zone in every comparison and hash of a time.
