// Package snapshot copies the applied state of a range from one store to another.
//
// A transfer has a connection of its own. The [Sender] offers the state of a consistent view, and then
// streams the view in chunks. Each chunk also carries the writes that were applied meanwhile, so a
// long transfer ends close to the leader's log. The [Receiver] writes the chunks to files, which its
// store installs atomically after the last one.
package snapshot
