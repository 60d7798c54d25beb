# The night's split servers. night.yaml scales them, so no number is given here for a later `apply` to put back.
apiVersion: apps/v1
kind: Deployment
metadata: { name: pool }
spec:
  selector: { matchLabels: { app: pool } }
  template:
    metadata: { labels: { app: pool } }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true }
      terminationGracePeriodSeconds: 360
      containers:
        - name: servers
          image: fleettune
          args:
            - lend
            - --secret=/secret/pool.secret
            - --store=hub-0.hub.fleettune.svc.cluster.local:7400
            - --store=hub-1.hub.fleettune.svc.cluster.local:7400
            - --store=hub-2.hub.fleettune.svc.cluster.local:7400
            # A pod's cores share one copy of the weights, so raise this and the requests until a pod fills a node.
            - --servers=4
          # For a GPU: the image with EXTRAS=gpu, --servers=1, --set=split.gpu=true, and a limit of nvidia.com/gpu: 1.
          resources: { requests: { cpu: "4", memory: 6Gi } }
          readinessProbe: { httpGet: { path: /health, port: 7660 }, timeoutSeconds: 5 }
          volumeMounts:
            - { name: secret, mountPath: /secret }
            - { name: memory, mountPath: /tmp }
      volumes:
        - { name: secret, secret: { secretName: pool } }
        - { name: memory, emptyDir: { medium: Memory } }
