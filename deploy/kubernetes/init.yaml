# It founds the cell on three stores, one per replica of a range, and the others join. Remove it from kustomization.yaml afterwards.
apiVersion: batch/v1
kind: Job
metadata:
  name: init
spec:
  backoffLimit: 20
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: zephyr
          args:
            - init
            - --stores=store-0.nodes.zephyr.svc:7411,store-1.nodes.zephyr.svc:7411,store-2.nodes.zephyr.svc:7411
            - --certs-dir=/certs
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - name: certs
          secret:
            secretName: zephyr-admin
            defaultMode: 0440
            items:
              - {key: ca.crt, path: ca.crt}
              - {key: tls.crt, path: admin.crt}
              - {key: tls.key, path: admin.key}
