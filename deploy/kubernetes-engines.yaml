# vLLM engines, each with a bridge, for the cluster of kubernetes.yaml. An autoscaler follows their
# saturation. docs/deployment.md says what else the routers and Prometheus need.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: quillpath-engine
spec:
  # The autoscaler sets the number of replicas.
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {app: quillpath, role: engine}
  template:
    metadata:
      labels: {app: quillpath, role: engine}
    spec:
      enableServiceLinks: false
      securityContext:
        {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      # A bridge gives open answers up to 300 s.
      terminationGracePeriodSeconds: 320
      # As a sidecar, the engine is stopped only after its bridge has drained.
      initContainers:
        - name: engine
          restartPolicy: Always
          image: vllm/vllm-openai:v0.32.0
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          command: [vllm, serve, Qwen/Qwen3-8B]
          args:
            # Only the bridge may reach the engine, since it is what keeps tenants apart.
            - --host=127.0.0.1
            - --port=8100
            - --max-num-seqs=256
            - --enable-prefix-caching
            - --enable-prompt-tokens-details
            # Without these, vLLM refuses a chat with tools. The parsers depend on the model.
            - --enable-auto-tool-choice
            - --tool-call-parser=hermes
            - --reasoning-parser=qwen3
            # Each data-parallel rank adds its number to both ports, so they lie well apart.
            - >-
              --kv-events-config={"enable_kv_cache_events": true, "publisher": "zmq",
              "endpoint": "tcp://127.0.0.1:5557", "replay_endpoint": "tcp://127.0.0.1:5657"}
          env:
            - {name: HOME, value: /cache}
            - {name: USER, value: vllm}
          resources:
            limits: {nvidia.com/gpu: 1}
          volumeMounts:
            - {name: cache, mountPath: /cache}
            - {name: shm, mountPath: /dev/shm}
      containers:
        - name: bridge
          image: quillpath:0.2.0
          securityContext:
            {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          args:
            - bridge
            - --engine=http://127.0.0.1:8100
            # The engine's --max-num-seqs.
            - --engine-seats=256
            - --engine-events=tcp://127.0.0.1:5557
            - --bind-events
            - --engine-replay=tcp://127.0.0.1:5657
          envFrom:
            - configMapRef: {name: quillpath}
          env:
            - {name: QUILLPATH_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: QUILLPATH_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: admin, containerPort: 8001}
          # A bridge is live while its engine loads, and ready once that answers.
          readinessProbe: {httpGet: {path: /ready, port: admin}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /live, port: admin}, timeoutSeconds: 5}
          resources:
            requests: {cpu: 500m, memory: 512Mi}
          volumeMounts:
            - {name: nodes, mountPath: /secrets/nodes, readOnly: true}
      volumes:
        - {name: cache, emptyDir: {}}
        - {name: shm, emptyDir: {medium: Memory}}
        - {name: nodes, secret: {secretName: quillpath-nodes, defaultMode: 288}}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: quillpath-engine
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: quillpath-engine}
  minReplicas: 2
  maxReplicas: 32
  metrics:
    - type: External
      external:
        # prometheus-adapter.yaml makes this from quillpath_saturation.
        metric: {name: engine_saturation}
        # Saturation is already a mean over the workers that are ready, so it is a Value.
        target: {type: Value, value: 700m}
  # A new engine takes minutes to load, and one that is removed takes its cache with it.
  behavior:
    scaleUp:
      stabilizationWindowSeconds: 60
      policies: [{type: Percent, value: 50, periodSeconds: 180}]
    scaleDown:
      stabilizationWindowSeconds: 900
      policies: [{type: Percent, value: 10, periodSeconds: 300}]
