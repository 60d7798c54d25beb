# Scales the pool up ten minutes before a round that opens at 22:00, and down after its window of four hours.
# `fleettune plan` says how many split servers the night needs.
apiVersion: v1
kind: ServiceAccount
metadata: { name: night }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: { name: scale-pool }
rules:
  - { apiGroups: [apps], resources: [deployments], resourceNames: [pool], verbs: [get] }
  - { apiGroups: [apps], resources: [deployments/scale], resourceNames: [pool], verbs: [get, patch, update] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: { name: scale-pool }
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: scale-pool }
subjects: [{ kind: ServiceAccount, name: night, namespace: fleettune }]
---
apiVersion: batch/v1
kind: CronJob
metadata: { name: dusk }
spec:
  schedule: "50 21 * * *"
  timeZone: Etc/UTC
  jobTemplate:
    spec:
      template:
        spec:
          serviceAccountName: night
          restartPolicy: OnFailure
          containers:
            - name: scale
              image: registry.k8s.io/kubectl:v1.32.0
              args: [scale, deployment/pool, --replicas=16]
---
apiVersion: batch/v1
kind: CronJob
metadata: { name: dawn }
spec:
  schedule: "30 2 * * *"
  timeZone: Etc/UTC
  jobTemplate:
    spec:
      template:
        spec:
          serviceAccountName: night
          restartPolicy: OnFailure
          containers:
            - name: scale
              image: registry.k8s.io/kubectl:v1.32.0
              args: [scale, deployment/pool, --replicas=0]
