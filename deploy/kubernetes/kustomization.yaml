# One cell in the namespace "zephyr". README.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: zephyr
resources:
  - services.yaml
  - store.yaml
  - witness.yaml
  - init.yaml
images:
  - name: zephyr
    newName: registry.example.com/zephyr
    newTag: latest
