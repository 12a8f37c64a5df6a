apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  serviceName: nodes
  replicas: 6
  # No pod is ready before the cluster is initialized, so none may wait for another.
  podManagementPolicy: Parallel
  # The preStop hook needs a finalized cluster, so the operator restarts the pods.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: store}
  template:
    metadata:
      labels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: store}
    spec:
      # This covers the preStop hook and the hand-off after SIGTERM.
      terminationGracePeriodSeconds: 660
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        # Position holders need six machines. Stores share one only once every machine has a store.
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          minDomains: 6
          nodeTaintsPolicy: Honor
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: store}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: store}
      containers:
        - name: store
          image: zephyr
          args:
            - store
            - --data-dir=/data/store
            - --name=$(POD_NAME)
            - --machine=$(ZEPHYR_MACHINE)
            - --zone=$(ZONE)
            - --listen=0.0.0.0:7411
            - --http-listen=0.0.0.0:7410
            - --advertise=$(POD_NAME).nodes.zephyr.svc:7411
            - --join=store-0.nodes.zephyr.svc:7411,store-1.nodes.zephyr.svc:7411,store-2.nodes.zephyr.svc:7411
            - --cache-name=$(POD_NAME)-cache
            - --cache-listen=0.0.0.0:7401
            - --cache-http-listen=0.0.0.0:7400
            - --certs-dir=/certs
            - --memory=8GiB
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZEPHYR_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: https, containerPort: 7410}
            - {name: native, containerPort: 7411}
            - {name: cache-https, containerPort: 7400}
            - {name: cache-native, containerPort: 7401}
            - {name: cache-datagrams, containerPort: 7401, protocol: UDP}
          # A store answers no probe until it has opened its disk.
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 5
            timeoutSeconds: 3
          # It waits until the cell can spare this machine, and hands off its work.
          lifecycle:
            preStop:
              exec:
                command:
                  - /zephyr
                  - maintenance
                  - start
                  - --until-restart
                  - --wait=10m
                  - --join=store-0.nodes.zephyr.svc:7411,store-1.nodes.zephyr.svc:7411,store-2.nodes.zephyr.svc:7411
                  - --certs-dir=/certs
          resources:
            requests: {cpu: 8, memory: 12Gi}
            limits: {memory: 12Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - name: certs
          secret:
            secretName: zephyr-node
            defaultMode: 0440
            items:
              - {key: ca.crt, path: ca.crt}
              - {key: tls.crt, path: node.crt}
              - {key: tls.key, path: node.key}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: store
spec:
  # The highest number of stores on one Kubernetes node. With less, a drain of that node waits for ever.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: store}
