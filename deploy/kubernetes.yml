# A secure cluster of five, one to a machine. It needs the secrets flotilla and flotilla-tls, and no pod
# is ready until `flotilla cluster init` has been run, once and by hand. See README.md.

# The nodes' names. They must resolve before a node is ready, since it needs its peers for that.
apiVersion: v1
kind: Service
metadata: {name: flotilla-nodes}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: flotilla}
  ports:
    - {name: https, port: 8080}
    - {name: peer, port: 7070}
---
# The clients' address.
apiVersion: v1
kind: Service
metadata: {name: flotilla}
spec:
  selector: {app: flotilla}
  ports:
    - {name: https, port: 8080}
---
# Any two nodes may hold the majority of some database.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: flotilla}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: flotilla}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: flotilla}
spec:
  # Before you lower this, run `flotilla node remove` for the pods that will go.
  replicas: 5
  serviceName: flotilla-nodes
  # No node is ready alone, so they start together. An update still takes one at a time.
  podManagementPolicy: Parallel
  # A node is ready before its replicas have caught up.
  minReadySeconds: 60
  selector: {matchLabels: {app: flotilla}}
  template:
    metadata:
      labels: {app: flotilla}
    spec:
      terminationGracePeriodSeconds: 120
      # They would be variables named FLOTILLA_*, which stand for flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: flotilla}}
      containers:
        - name: flotilla
          # Build it from the Dockerfile, and push it to your own registry.
          image: flotilla:0.2.0
          command: [flotilla-node]
          env:
            - name: FLOTILLA_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: FLOTILLA_ADVERTISE_PEER, value: "$(FLOTILLA_NAME).flotilla-nodes:7070"}
            # The founders, for good. Further pods join through some of them.
            - name: FLOTILLA_INIT
              value: "flotilla-0=flotilla-0.flotilla-nodes:7070,\
                flotilla-1=flotilla-1.flotilla-nodes:7070,\
                flotilla-2=flotilla-2.flotilla-nodes:7070,\
                flotilla-3=flotilla-3.flotilla-nodes:7070,\
                flotilla-4=flotilla-4.flotilla-nodes:7070"
            - {name: FLOTILLA_JOIN, value: "flotilla-0.flotilla-nodes:7070,flotilla-1.flotilla-nodes:7070"}
            - {name: FLOTILLA_SECRET_FILE, value: /etc/flotilla/secret/secret}
            - {name: FLOTILLA_TLS_CERT, value: /etc/flotilla/tls/tls.crt}
            - {name: FLOTILLA_TLS_KEY, value: /etc/flotilla/tls/tls.key}
            - {name: FLOTILLA_LOG_FORMAT, value: json}
            # A pod comes back, so it stops as for a restart: in seconds, without making plain files.
            - {name: STOP_SIGNAL, value: USR1}
            - {name: FLOTILLA_STOP_TIMEOUT, value: 110s}
          ports:
            - {name: https, containerPort: 8080}
            - {name: peer, containerPort: 7070}
          # The port opens once the log has been read.
          startupProbe:
            httpGet: {scheme: HTTPS, port: 8080, path: /healthz}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 8080, path: /healthz}
            timeoutSeconds: 10
            failureThreshold: 12
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 8080, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          # A node sizes itself by the limit on memory. One on CPU would pause it at its busiest.
          resources:
            requests: {cpu: "2", memory: 3Gi}
            limits: {memory: 3Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/flotilla}
            - {name: secret, mountPath: /etc/flotilla/secret, readOnly: true}
            - {name: tls, mountPath: /etc/flotilla/tls, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: secret, secret: {secretName: flotilla}}
        - {name: tls, secret: {secretName: flotilla-tls}}
        - {name: tmp, emptyDir: {medium: Memory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
