# Three nodes in three zones, in the namespace larch. See docs/install.md.
# Set the image, the memory and the size of the volumes. certificates.yml makes the secret larch-node.

# This gives each pod its name. Nodes must find each other in order to become ready, so it lists them all.
apiVersion: v1
kind: Service
metadata: {name: nodes, namespace: larch}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: larch}
  ports:
    - {name: grpc, port: 7400}
    - {name: http, port: 7402}
---
# Clients connect here, at larch.larch.svc.
apiVersion: v1
kind: Service
metadata: {name: larch, namespace: larch}
spec:
  selector: {app.kubernetes.io/name: larch}
  ports:
    - {name: grpc, port: 7400}
    - {name: redis, port: 7401}
---
# A pod becomes ready once its replicas have caught up, so a drain waits for that before it evicts the next.
# It stays ready if it falls behind later: see docs/install.md.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: larch, namespace: larch}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: larch}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: larch, namespace: larch}
spec:
  serviceName: nodes
  replicas: 3
  # No node becomes ready alone, so the first must not hold up the others.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: larch}
  template:
    metadata:
      labels: {app.kubernetes.io/name: larch}
    spec:
      automountServiceAccountToken: false
      # The links would be variables such as LARCH_PORT, which a node takes for misspelled settings.
      enableServiceLinks: false
      # After the 5 s of preStop, a node waits up to 30 s for load balancers, and gives up on the rest of its stop after 29 s.
      terminationGracePeriodSeconds: 65
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: larch}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: larch}
      containers:
        - name: larch
          image: larch:0.1.0
          args: [start]
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Kubernetes copies this label from the machine to the pod if PodTopologyLabelsAdmission is on. Otherwise
            # the zone is empty, which matters only beyond three nodes: then make a StatefulSet for each zone.
            - name: LARCH_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - {name: LARCH_ADVERTISE, value: "$(POD).nodes.larch.svc:7400"}
            - name: LARCH_JOIN
              value: &seeds larch-0.nodes.larch.svc:7400,larch-1.nodes.larch.svc:7400,larch-2.nodes.larch.svc:7400
            # This is for the verbs that you run with kubectl exec.
            - {name: LARCH_ADDR, value: *seeds}
            - {name: LARCH_LISTEN, value: ":7400"}
            - {name: LARCH_RESP, value: ":7401"}
            - {name: LARCH_HTTP, value: ":7402"}
            - {name: LARCH_CERTS, value: /etc/larch/certs}
            # Root owns the volume's top folder, and a node needs one that it can close to other users.
            - {name: LARCH_DATA, value: /var/lib/larch/data}
            # The mark is in the pod's /dev/shm, which outlives a container but not the pod, so every stop lends it.
            # Do not put it in an emptyDir: fsGroup can make it writable by the group, and a node refuses such a mark.
            - {name: LARCH_LEND_MARK, value: "true"}
            - {name: LARCH_MEMORY, value: 4GiB}
            - {name: LARCH_LOG_JSON, value: "true"}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: redis, containerPort: 7401}
            - {name: http, containerPort: 7402}
          # Memory beyond LARCH_MEMORY is for the page cache. CPU has no limit, since a throttled node is a slow one.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          startupProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 3
            timeoutSeconds: 3
          # The node serves on until the Service has stopped sending it new connections.
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/larch}
            - {name: certs, mountPath: /etc/larch/certs, readOnly: true}
            # larch import sorts its rows here, and larch restore its history.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tmp, emptyDir: {}}
        - name: certs
          secret: {secretName: larch-node, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
