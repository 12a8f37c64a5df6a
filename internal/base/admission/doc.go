// Package admission is the control of overload. It has two mechanisms, which docs/overload.md explains:
//
//   - A [Queue] holds the work that waits for one resource of a node, by class and then fairly by account.
//   - A [Sender] spends the credit of one connection, which returns with the [Grant] of each reply. So the excess of a
//     flood waits at its source, where a refusal costs the cluster nothing.
//
// All types belong to one goroutine, and are deterministic.
package admission
