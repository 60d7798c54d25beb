# The three machines that are always on. Each runs a store node, a coordinator, an aggregator and one split server.
apiVersion: v1
kind: Service
metadata: { name: hub }
spec:
  clusterIP: None
  publishNotReadyAddresses: true # a store node is not ready until it has reached the other two
  selector: { app: hub }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: hub }
spec:
  serviceName: hub
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: { matchLabels: { app: hub } }
  template:
    metadata: { labels: { app: hub } }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      terminationGracePeriodSeconds: 360
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: hub } } }
      initContainers:
        - name: unpack
          image: fleettune
          command: [sh, -c, cp --remove-destination /settings/cluster.toml . && tar -xf /secret/$(POD).tar]
          env: [{ name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }]
          volumeMounts:
            - { name: home, mountPath: /var/lib/fleettune }
            - { name: settings, mountPath: /settings }
            - { name: keys, mountPath: /secret }
      containers:
        - name: servers
          image: fleettune
          args: [up, --machine, $(POD).hub.fleettune.svc.cluster.local]
          env: [{ name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }]
          resources: { requests: { cpu: "4", memory: 8Gi } }
          # The store node's. It keeps an update from stopping a second node before the first has caught up.
          readinessProbe: { httpGet: { path: /health, port: 7600 }, timeoutSeconds: 5 }
          volumeMounts: [{ name: home, mountPath: /var/lib/fleettune }]
      volumes:
        - { name: settings, configMap: { name: settings } }
        - { name: keys, secret: { secretName: hub-keys } }
  volumeClaimTemplates:
    - metadata: { name: home }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 80Gi } } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: hub }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: hub } }
