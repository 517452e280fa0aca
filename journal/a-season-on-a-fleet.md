# A season on a fleet

The release must play `bench season` on 400 machines in three zones, over about 30 nights, and lose a zone meanwhile.

## Nine machines, 30 nights

No node has yet held its share of 30 nights: 15 GB on one core with 4 GiB. Nine such nodes need more disk than one machine here has.
So the first question is whether nights stay flat there, and whether the index, a lost zone, the sums and CHECK TABLE end. Nine is the least that gives each zone several nodes.
