// Package admission decides what a node works on, what waits, and what it refuses.
//
// Work takes a turn at a Queue. Once all turns are taken it waits in line, first come, first served. A burst or a
// stall makes a line that clears by itself, and nothing is refused for it. A line that stays and grows is overload:
// each piece of work would start just before its client leaves. The queue then keeps its line short, and refuses at
// once what would wait longer, until no more is offered than it serves. See journal/admission.md.
//
// # Limits
//
// Statements, imports with a wildcard and other imports have a line each, so none starves another. The gateway picks
// one by a statement's first word, before it parses.
//
//   - A node is overloaded once its line has stood for 4 s (6 s for imports), and either grows with waits of that
//     length, or loses many clients.
//   - It then refuses what it expects to wait longer than 0.25 s (1 s for imports).
//   - In any line, it refuses what has waited for 8 s (60 s for imports).
//
// # What counts
//
//   - A write counts until its clean-up ends, and a detached import until its job does.
//   - Work stops counting once it evidently waits for something of its own, such as a lock: later work has overtaken
//     it, or nothing has ended for a while. It goes on counting while all wait for the metas or the processors.
//   - Large jobs and upkeep are never refused. Package yield keeps each a share of the cores.
//   - A flush never waits for memory, since whoever has that may be waiting for the flush.
package admission
