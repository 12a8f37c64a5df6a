apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cache
spec:
  serviceName: nodes
  replicas: 3
  # No pod is ready before the cluster is initialized, so none may wait for another.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: cache}
  template:
    metadata:
      labels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: cache}
    spec:
      # The hand-off after SIGTERM takes at most 10 s.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: cache}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: cache}
      containers:
        - name: cache
          image: zephyr
          args:
            - cache
            - --threads=4
            - --name=$(POD_NAME)
            - --machine=$(NODE_NAME)
            - --zone=$(ZONE)
            - --listen=0.0.0.0:7401
            - --http-listen=0.0.0.0:7400
            - --advertise=$(POD_NAME).nodes.zephyr.svc:7401
            - --join=store-0.nodes.zephyr.svc:7411,store-1.nodes.zephyr.svc:7411,store-2.nodes.zephyr.svc:7411
            - --certs-dir=/certs
            - --memory=4GiB
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: https, containerPort: 7400}
            - {name: native, containerPort: 7401}
            - {name: datagrams, containerPort: 7401, protocol: UDP}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 5
            timeoutSeconds: 3
          resources:
            requests: {cpu: 4, memory: 5Gi}
            limits: {memory: 5Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - name: certs
          secret:
            secretName: zephyr-node
            defaultMode: 0440
            items:
              - {key: ca.crt, path: ca.crt}
              - {key: tls.crt, path: node.crt}
              - {key: tls.key, path: node.key}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cache
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: cache}
