# The fleets before 0.8.0

Each question was written down before its fleet ran. Every fleet had 96 one-core nodes in three zones, a one-core store for each two of them, and nights of 360 million rows in 19,200 files.
Fleets differ by up to 1.6 times, so only figures of one fleet compare.

## Where does the night go, now that each file is read once?

On 32 cores no node has a tunnel on its only core, and the coordinator has cores to spare. So only a fleet can say how far the night is from its floor,
in which seconds the nodes idle, and what two shards a node cost against eight.
