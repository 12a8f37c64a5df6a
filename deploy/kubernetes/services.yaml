# It gives every pod the stable name POD.nodes.zephyr.svc.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers by name.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: zephyr
---
# The endpoint of clients and operators: cache.zephyr.svc:7400.
apiVersion: v1
kind: Service
metadata:
  name: cache
spec:
  selector:
    app.kubernetes.io/name: zephyr
    app.kubernetes.io/component: store
  ports:
    - {name: https, port: 7400, targetPort: cache-https}
