# Maintenance: who decides that a machine may stop

## The problem

The manual told operators to read `zephyr status` between two restarts. A script or a node drain does not, and three things went wrong:

- Two machines could stop together. Each saw a healthy cell, because neither knew of the other.
- A reboot of over 30 s started to copy the machine's data, and one of over 15 s cost its witness's ranges their cached entries.
- With position holders, "every range has a majority" is not enough. A range without one voter needs four of six machines.

## Options

| Design | Why not |
| --- | --- |
| The command reads the status and decides. | Two commands race. Only the controller can order them. |
| A maintenance per node. | A reboot stops a store and a witness. Two machines can each get one of the two admitted, and then wait for each other. |
| A Kubernetes disruption budget alone. | It counts pods of one role, and knows neither catching up nor holders. It stays as a second guard. |
| `maintenance end` in a start hook. | A `postStart` hook that fails kills the container, and at the first start there is no cluster. |
| The hooks call a cache's admin API. | Machines have no admin certificate, and the machine's own cache may have stopped already. |

## The choice

The cell's controller keeps a persistent window per machine or zone, and counts the nodes of all windows as stopped when it checks the next.
A hook's window ends by itself: heartbeats carry the start time of their process, so any controller can tell that a node has restarted. A first
version looked for a node that stopped working instead, which a change of controller during the restart would hide.

A running node in maintenance has the placement state of a draining one, without being replaced. So it gets no replica and no leadership, and no
further rule was needed in balancing.

"Working" did not mean caught up: a restarted store counts as live after 2 s, even if it still needs snapshots. Leaders now report the stores that
are over 1,024 entries behind or below the start of their log. The check treats such a store as down for all its ranges, which is stricter than needed.

## Under systemd

The units ran under systemd 252 as PID 1 of three sets of namespaces, installed by the commands of the manual, with one store per machine and with two.
Their sandboxing, the reload, the restart after a crash and the stop of a whole cell worked as written.

A restart of all stores at once hung until `--wait`. The first machine had the controller, and its maintenance moved that away. The new controller marked the nodes in
maintenance only at its first tick, and admitted a second machine before it. Each of the two then waited for the other. Every earlier test had
asked a controller that was at least a tick old. `TestNewControllerAdmitsNoMaintenanceThatAnEarlierOneExcludes` asks every millisecond.

Since then, a restart of all units on all machines at once takes 6 to 8 s, and a reboot of all takes them down in turn. The manifests have not run under a kubelet.
