apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: witness
spec:
  serviceName: nodes
  replicas: 6
  # No pod is ready before the cluster is initialized, so none may wait for another.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: witness}
  template:
    metadata:
      labels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: witness}
    spec:
      # This covers the preStop hook and the hand-off after SIGTERM.
      terminationGracePeriodSeconds: 660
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
                matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: witness}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: witness}
      containers:
        - name: witness
          image: zephyr
          args:
            - witness
            - --data-dir=/data/witness
            - --name=$(POD_NAME)
            - --machine=$(ZEPHYR_MACHINE)
            - --zone=$(ZONE)
            - --listen=0.0.0.0:7421
            - --http-listen=0.0.0.0:7420
            - --advertise=$(POD_NAME).nodes.zephyr.svc:7421
            - --join=store-0.nodes.zephyr.svc:7411,store-1.nodes.zephyr.svc:7411,store-2.nodes.zephyr.svc:7411
            - --certs-dir=/certs
            - --memory=1GiB
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZEPHYR_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: https, containerPort: 7420}
            - {name: native, containerPort: 7421}
            - {name: datagrams, containerPort: 7421, protocol: UDP}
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
            requests: {cpu: 1, memory: 1536Mi}
            limits: {memory: 1536Mi}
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
          requests: {storage: 1Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: witness
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: zephyr, app.kubernetes.io/component: witness}
