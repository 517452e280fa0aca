// Package unionfilter stores one filter for the keys of many runs, so that a key is asked once, and in one block.
//
// A file keeps a print of each key: 38 bits of its hash, and the group of runs that has it. The prints lie in the order
// of their hashes, so their places stand for about half of those bits, and each takes about three bytes. An absent key
// passes once in 2^38 for each stored one.
//
// Nothing else is needed to make a larger file of several, so a run's keys are read and hashed only once.
//
// # How a replica keeps its filters
//
// A replica makes filters once four runs of a unique index overlap. Their blocks have 3 to 6 KiB. Each night gets one,
// and a new filter absorbs the smallest if that makes it four times their size, or if there would be more than six.
//
// Absorbing reads no run. It leaves out the runs that have gone, and a filter that has lost half is copied for that
// alone. Each block is read back, and each run's prints must add up as they first did. An import or a purge asks the
// filters for up to a million keys at a time, and reads them whole or one block for each key, whichever is less. A read
// or write of one key fetches a block of each, and then only the page of the run that it names.
//
// A filter covers only runs that had lost no entry when they were read, since a crash or a snapshot can bring lost
// entries back. Any other run is asked itself, until a merge has copied it. A block that fails its checksum gives no
// answer: the runs are asked instead, and the filter is made again. So are those of earlier layouts.
//
// A filter may outlast a deleted row, so it quotes no key. One from before 0.9 does, and is copied at once.
package unionfilter
