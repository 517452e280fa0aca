// Package pipeline loads each file that appears under some patterns, once. It has no way of its own to load rows:
// each file is an import, and ticks group those.
//
// The pipeline's owner polls the store (poll.go), and enters what it has not seen in the history (history.go), where it waits
// in a lane. From there it is sent (lanes.go), and what became of it (attempt.go) is entered too. See receipts.go for why
// no fault loses or repeats a file.
//
// # Polling
//
// Each poll lists a few names from the end of each series of rising names, and goes 10 s back. Meanwhile a sweep reads
// 2,000 names a second. So a poll takes at most three requests and one or two for each series. A file is found:
//
//   - At the next poll, if its name rises, or the folder has up to 2,000 names.
//   - Within three polls, if its name rises, but it is one of over 64 series that have had no file for ten minutes.
//   - Within a second for each 2,000 names in the folder, or 84 minutes for ten million, if it has any other name, has
//     changed, or is beyond the first 1,024 series. The sweep is 16 times as fast while it keeps finding such new
//     names.
//
// # Order
//
// Under on_duplicate, files take effect in the order of their places (line.go). Those that cannot affect each other go side
// by side (turns.go). Only a failed file is passed, or one that waits while another import loads a later one (survey.go).
// Neither may undo what the later ones did (passed.go).
//
// A loaded file has no job_id if another import or another cluster had loaded it. After an accepted loss, a file whose
// rows it may have taken counts as failed.
//
// # Manifests
//
// With the option manifest, each matching file is a list, whose files are one import. The history has the list, and the
// contents of its files (contents.go). Those files are not watched.
package pipeline
