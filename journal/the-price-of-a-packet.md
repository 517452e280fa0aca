# The price of a packet in a night

## The problem

On 400 one-core machines the network takes 8.8 s of a night outside the process, and much of the 4.6 s that the host takes. That had been [priced by the byte](the-price-of-a-bit.md), so every attempt had shrunk rows.

A regression over all nodes' counters, in steps of two seconds while they only moved a night's bytes, says otherwise. **A packet costs about 175 µs whatever its size,
in or out, and its 60 kB only about 100 µs more.** The counts are correlated, so that split is rough. Quiet connections gave 290 µs for a small packet.

A node had 27,800 packets in and 26,100 out in a night, where its bytes would fill 17,700 and 9,200. While it only downloaded, it sent as many as it received.
With packets of 60 kB Linux acknowledges nearly each: the first of a connection and those after a pause at once, and others as soon as they are read.

## Options

One connection fetched files of 2.4 MB over loopback, with that size of packet and a paced sender. Cells are the packets that it sent for 42 that it received.

| Sender, MB/s | As it was | `TCP_QUICKACK` off before the request | And after each read |
|--:|--:|--:|--:|
| 5 | 37 | 23 | 23 |
| 20 | 37 | 23 | 23 |
| 100 | 37 | 23 | 23 |
| 100, read later | 41 | 20 | 21 |

No download took longer. Linux undoes the option whenever an acknowledgement has waited for 40 ms, so both the store's connections and the members' set it before a stream and after each long read (c1d94f9d).

On 12 such machines a node then had 21,400 and 20,200 packets in and 16,600 and 16,000 out, against 22,100 and 19,700. Its kernel took 5.2 to 5.5 s against 5.7.
Nights took 14.6 to 15.6 s against 14.9 to 16.0, with [other changes](fresh-pages.md), on machines that drifted by a second.

On 400 machines a night had 26,400 packets in and 22,800 out, for the same bytes as above (ec10f69d).

A staged file now leaves 1 MiB at a time (3924f4ec). Each 256 KiB had filled 4.4 packets, and taken five. By calculation that is a tenth of the copies' packets. It was not timed.

## Not built

- **Fewer acknowledgements than one in two.** Linux has no option for it. It holds one back while the window cannot advance, but a sender would then wait 40 ms for each round of its slow start, on any network.
- **Waking a reader only for a whole frame** (`SO_RCVLOWAT`). Bytes that nobody has read do not show that a peer is alive.
- **Corking frames.** A small frame that shared the last packet would wait.

## What stands in the way

Of the 36,500 packets that were left on 12 machines, 24,000 are needed for the bytes, and about 11,000 are acknowledgements. The store decides how full its packets are.
