# The one address. Point the name that `fleettune init --proxy` was given at this service.
apiVersion: v1
kind: Service
metadata: { name: proxy }
spec:
  type: LoadBalancer
  # Keeps callers' addresses, among which servers share their places.
  externalTrafficPolicy: Local
  selector: { app: proxy }
  ports: [{ port: 443, targetPort: 8443 }]
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: proxy }
spec:
  replicas: 2
  selector: { matchLabels: { app: proxy } }
  template:
    metadata: { labels: { app: proxy } }
    spec:
      automountServiceAccountToken: false
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: proxy } }
      containers:
        - name: haproxy
          image: docker.io/library/haproxy:2.8
          # Without a number it sizes itself by the limit on open files, which in a container may be a billion.
          args: [-f, /settings/haproxy.cfg, -n, "50000"]
          env: [{ name: FLEETTUNE_BIND, value: ":8443" }]
          resources: { requests: { cpu: "1", memory: 2Gi } }
          readinessProbe: { tcpSocket: { port: 8443 } }
          volumeMounts: [{ name: settings, mountPath: /settings }]
      volumes: [{ name: settings, configMap: { name: settings } }]
