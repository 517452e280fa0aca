// Package standing is the runner of standing tasks, whatever their kind. It gives each task one owner among the nodes,
// has another take over if that one is lost, and says how each is doing. What a task does is up to its Kind.
//
// # Owners and epochs
//
// A pipeline, an event or a changefeed is a record (tasks/tasks.go) that every node watches. The runner
// (standing/service.go) of the node with the fewest tasks adopts one that lacks a live owner, which raises its epoch.
//
//   - The owner holds a named lock under that epoch. So its commits, jobs and schema changes are fenced as those of a
//     connection that has lost a lock.
//   - The write that ends an epoch aborts its jobs, and none can be published afterwards. One that has begun to write a
//     backup's or an export's last file is waited for.
//   - A statement that changes a task asks the owner to let go, and ends the epoch itself if the owner is lost or takes
//     20 s.
//   - Lag and errors stay in the owner's memory, and SHOW asks for them. The catalog has a copy of a minute ago, for
//     when the owner is gone.
package standing
