# The namespace, and a pod in which the operator runs commands. Its volume holds the authority.
apiVersion: v1
kind: Namespace
metadata: { name: fleettune }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: operator }
spec:
  serviceName: operator
  selector: { matchLabels: { app: operator } }
  template:
    metadata: { labels: { app: operator } }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      containers:
        - name: operator
          image: fleettune
          command: [tini, --, sleep, infinity]
          volumeMounts: [{ name: home, mountPath: /var/lib/fleettune }]
  volumeClaimTemplates:
    - metadata: { name: home }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 20Gi } } }
