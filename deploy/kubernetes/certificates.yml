# For cert-manager: an authority of the cluster's own, and one certificate that its nodes share.
# Whoever may read secrets or request certificates in this namespace can act as a node.

apiVersion: cert-manager.io/v1
kind: Issuer
metadata: {name: self-signed, namespace: larch}
spec:
  selfSigned: {}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata: {name: larch-authority, namespace: larch}
spec:
  secretName: larch-authority
  issuerRef: {name: self-signed}
  isCA: true
  commonName: Larch authority
  duration: 87600h
  # A new key would shut out every client that has the old ca.crt.
  privateKey: {algorithm: ECDSA, rotationPolicy: Never}
---
apiVersion: cert-manager.io/v1
kind: Issuer
metadata: {name: larch, namespace: larch}
spec:
  ca: {secretName: larch-authority}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata: {name: larch-node, namespace: larch}
spec:
  secretName: larch-node
  issuerRef: {name: larch}
  subject:
    organizationalUnits: [larch-node]
  dnsNames: ["*.nodes.larch.svc", larch.larch.svc]
  usages: [digital signature, server auth, client auth]
  privateKey: {algorithm: ECDSA}
