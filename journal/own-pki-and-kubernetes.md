# An operator's PKI, probes and DNS names

## Problem

Certificates from other tools were refused: intermediates were never passed to the verifier, and a subject had to have exactly one organizational unit. A kubelet cannot send a client certificate, so it could not probe a node. Nobody had run nodes under names whose addresses change.

## Decisions

| question | rejected | chosen |
| --- | --- | --- |
| Telling a refused side the cause | Accepting any certificate in TLS and refusing in HTTP. Every handler would then see unverified certificates. | Each side applies its peers' checks to its own files when it loads them. The server logs the subject and the cause. |
| Probes | A separate plaintext port. It is one more flag and one more port, and does not probe the server that clients use. | The HTTP port asks for a certificate without requiring one. A connection without one stays on the budget for handshakes, so it cannot displace clients. |
| Renewal | SIGHUP alone. The image has no shell, and Kubernetes sends no signal when a secret changes. | The node also compares the files every 10 s. |
| A name that leads to the wrong node | Refusing a node that advertises another address than the dialed one. That breaks aliases in `--join`. Dialing by node ID covers neither redirects to the controller nor caches. | Such a connection is kept, and closed once the name resolves elsewhere. |

## What the test found

Names that resolve late, and pods that move to unused addresses, already worked. Then the test restarted all pods with their addresses rotated within each role, and updated the records afterwards. All pods became ready, and every write failed until the test gave up after 90 s. Under one wildcard certificate, a connection to the wrong pod passes TLS and stays healthy, so it was never dialed again. Witnesses refuse messages for another ID, so no answer was wrong. With the name check, the whole test passes in about 20 s.

The manifests were applied to kube-apiserver 1.34 with strict validation and the `restricted` Pod Security level. No kubelet was available.

A later run added the controller manager and the scheduler, three nodes in three zones, and a script in place of the kubelet. A client sent about two puts per second to the ready pods.

| Step | Result |
| --- | --- |
| All three stores are deleted at once. | The hooks let them stop in turn, after 0.1, 7 and 13 s. For 6 s no pod was both ready and not terminating, so the client had no endpoint. |
| Each node is drained, and then the witnesses are restarted. | No put failed. |
| A node with two of six stores is drained. | **The drain never ended.** The first store could be scheduled nowhere else, and the budget of one then refused the second. |
| The same with a budget of two, for each node. | All drains ended. None of 120 puts failed or was lost. |

A budget of 33% would need no editing. But with six stores on six nodes it would admit two machines, and a hook gives up after 10 minutes.

`zephyr certs --hosts` failed halfway with its default roles, because it passed the hosts to the client certificate too. Following the Kubernetes steps found that.
