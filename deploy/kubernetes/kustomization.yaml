# kubectl apply --kustomize deploy/kubernetes. See docs/containers.md for the three things that it does not make.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: fleettune
resources: [operator.yaml, hub.yaml, pool.yaml, night.yaml, proxy.yaml]
images:
  - { name: fleettune, newName: registry.example.com/fleettune, newTag: 0.1.0 }
