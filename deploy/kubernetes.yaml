# Two routers, eight workers and two stores. It needs Kubernetes 1.30 or later, the image built
# from the Dockerfile, and the four Secrets that docs/deployment.md makes.
#
# Clients use this.
apiVersion: v1
kind: Service
metadata:
  name: quillpath
spec:
  selector: {app: quillpath, role: router}
  ports:
    - {name: http, port: 80, targetPort: http}
---
# Workers and stores dial every address behind this name. A router becomes ready by hearing from
# them, so it must be listed before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: quillpath-routers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: quillpath, role: router}
  ports:
    - {name: link, port: 8002}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: quillpath
data:
  QUILLPATH_ADMIN: 0.0.0.0:8001
  QUILLPATH_LISTEN: 0.0.0.0:8002
  QUILLPATH_ROUTERS: quillpath-routers:8002
  QUILLPATH_CLUSTER_SECRET_FILE: /secrets/nodes/cluster.secret
  QUILLPATH_ADMIN_TOKEN_FILE: /secrets/nodes/admin.token
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: quillpath-router
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {app: quillpath, role: router}
  template:
    metadata:
      labels: {app: quillpath, role: router}
    spec:
      # Service links would set variables that begin with QUILLPATH_.
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      # 5 s to leave the Service, then up to 300 s (--drain-s) to finish answers.
      terminationGracePeriodSeconds: 320
      containers:
        - name: router
          image: quillpath:0.2.0
          securityContext:
            {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          args:
            - router
            - --http=0.0.0.0:8000
            - --tenants=/secrets/tenants/tenants.toml
            # The ledger. A new pod gets it from the other routers.
            - --data=/data
            # These keep it within its memory request. The defaults assume a host of its own.
            - --index-memory-mib=1024
            - --request-mib=1024
            # A new router introduces itself to the running ones, which tell their nodes.
            - --join=quillpath-routers:8002
          envFrom:
            - configMapRef: {name: quillpath}
          env:
            - {name: QUILLPATH_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: QUILLPATH_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: http, containerPort: 8000}
            - {name: admin, containerPort: 8001}
            - {name: link, containerPort: 8002}
          readinessProbe: {httpGet: {path: /ready, port: admin}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /live, port: admin}, timeoutSeconds: 5}
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          resources:
            requests: {cpu: "2", memory: 6Gi}
          volumeMounts:
            - {name: nodes, mountPath: /secrets/nodes, readOnly: true}
            - {name: tenants, mountPath: /secrets/tenants, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: data, emptyDir: {}}
        - {name: nodes, secret: {secretName: quillpath-nodes, defaultMode: 288}} # 0440
        - {name: tenants, secret: {secretName: quillpath-tenants, defaultMode: 288}}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: quillpath-worker
spec:
  replicas: 8
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 10%}
  selector:
    matchLabels: {app: quillpath, role: worker}
  template:
    metadata:
      labels: {app: quillpath, role: worker}
    spec:
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      # On SIGTERM a worker tells the routers itself, so it needs no preStop hook.
      terminationGracePeriodSeconds: 35
      containers:
        - name: worker
          image: quillpath:0.2.0
          securityContext:
            {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          args: [worker, --block-secret-file=/secrets/blocks/block.secret]
          envFrom:
            - configMapRef: {name: quillpath}
          env:
            - {name: QUILLPATH_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: QUILLPATH_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: admin, containerPort: 8001}
            - {name: link, containerPort: 8002}
          readinessProbe: {httpGet: {path: /ready, port: admin}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /live, port: admin}, timeoutSeconds: 5}
          resources:
            requests: {cpu: "1", memory: 192Mi}
          volumeMounts:
            - {name: nodes, mountPath: /secrets/nodes, readOnly: true}
            - {name: blocks, mountPath: /secrets/blocks, readOnly: true}
      volumes:
        - {name: nodes, secret: {secretName: quillpath-nodes, defaultMode: 288}}
        - {name: blocks, secret: {secretName: quillpath-blocks, defaultMode: 288}}
---
# A store's name decides which blocks it holds, so it keeps its name along with its disk.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: quillpath-store
spec:
  replicas: 2
  serviceName: quillpath-store
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: quillpath, role: store}
  template:
    metadata:
      labels: {app: quillpath, role: store}
    spec:
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      terminationGracePeriodSeconds: 35
      containers:
        - name: store
          image: quillpath:0.2.0
          securityContext:
            {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          args: [store, --data=/data/blocks, --store-blocks=3200000]
          envFrom:
            - configMapRef: {name: quillpath}
          env:
            - {name: QUILLPATH_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: QUILLPATH_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: admin, containerPort: 8001}
            - {name: link, containerPort: 8002}
          # A store reads its catalog from disk before it answers.
          startupProbe: {httpGet: {path: /live, port: admin}, periodSeconds: 2, failureThreshold: 150}
          readinessProbe: {httpGet: {path: /ready, port: admin}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /live, port: admin}, timeoutSeconds: 5}
          resources:
            requests: {cpu: "1", memory: 1Gi}
          volumeMounts:
            - {name: nodes, mountPath: /secrets/nodes, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        # Its cluster.secret is only the stores' part, which admits no worker.
        - {name: nodes, secret: {secretName: quillpath-stores, defaultMode: 288}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 2Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quillpath-router
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: quillpath, role: router}
