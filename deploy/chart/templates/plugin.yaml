{{- $values := .Values.plugin }}
{{- if $values.enabled }}
{{- /* Only the bridge may reach the engine, since it is what keeps tenants apart. */}}
{{- $events := dict "enable_kv_cache_events" true "publisher" "zmq" "endpoint" "tcp://127.0.0.1:5557" "replay_endpoint" "tcp://127.0.0.1:5657" }}
{{- $transfer := dict "kv_connector" "QuillpathConnector" "kv_role" "kv_both" "kv_connector_module_path" "quillpath_vllm"
  "kv_connector_extra_config" (dict "socket" "/quillpath/bridge.sock" "staging_gib" $values.stagingGiB) }}
{{- with $values.hostTierGiB }}
{{- $_ := set $transfer "kv_connector" "QuillpathTier" }}
{{- $_ = set $transfer "kv_connector_module_path" "quillpath_vllm.tier" }}
{{- $_ = set $transfer.kv_connector_extra_config "cpu_bytes_to_use" (mul (int .) 1073741824) }}
{{- end }}
{{- $engineArgs := list $values.model "--host=127.0.0.1" "--port=8100"
  (print "--served-model-name=" ($values.servedName | default $values.model))
  (print "--max-num-seqs=" (int $values.seats))
  "--enable-prefix-caching" "--enable-prompt-tokens-details"
  (print "--kv-events-config=" (toJson $events))
  (print "--kv-transfer-config=" (toJson $transfer)) }}
{{- $args := list "bridge" (print "--routers=" (include "quillpath.routers" .))
  "--engine=http://127.0.0.1:8100"
  (print "--engine-seats=" (int $values.seats))
  (print "--engine-events=" $events.endpoint) "--bind-events"
  (print "--engine-replay=" $events.replay_endpoint)
  "--engine-socket=/quillpath/bridge.sock" "--block-secret-file=/secrets/block.secret"
  (print "--drain-s=" (int .Values.drainSeconds)) }}
{{- with $values.revision }}
{{- $engineArgs = append $engineArgs (print "--revision=" .) }}
{{- $args = append $args (print "--weights-version=" .) }}
{{- end }}
{{- $isScaled := false }}
{{- $fewest := $values.replicas }}
{{- range .Values.autoscaling.targets }}
{{- if and $.Values.autoscaling.enabled (not .name) }}
{{- $isScaled = true }}
{{- $fewest = .minReplicas }}
{{- end }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "quillpath.metadata" (list . "engine") | nindent 2 }}
spec:
  {{- if not $isScaled }}
  replicas: {{ $values.replicas }}
  {{- end }}
  # A new pod may need the GPU of the one that it replaces. A lone engine waits for a spare one.
  strategy:
    rollingUpdate: {maxUnavailable: {{ gt (int $fewest) 1 | ternary 1 0 }}, maxSurge: 1}
  progressDeadlineSeconds: 3600
  selector:
    matchLabels:
      {{- include "quillpath.selector" (list . "engine") | nindent 6 }}
  template:
    {{- include "quillpath.pod" (dict "root" . "component" "engine" "pod" $values.pod "grace" (add .Values.drainSeconds 20)) | nindent 4 }}
      initContainers:
        - name: plugin
          {{- include "quillpath.image" (dict "root" . "tag" $values.quillpathTag) | nindent 10 }}
          command: [cp, -R, /opt/quillpath/python, /quillpath/]
          resources: {{ toJson .Values.bridges.resources }}
          volumeMounts:
            - {name: quillpath, mountPath: /quillpath}
        # As a sidecar, the engine is stopped only after its bridge has drained.
        - name: engine
          restartPolicy: Always
          image: {{ quote $values.image }}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          command: [vllm, serve]
          args:
            {{- concat $engineArgs $values.args | toYaml | nindent 12 }}
          env:
            - {name: PYTHONPATH, value: /quillpath/python}
            - {name: HOME, value: /cache}
            - {name: USER, value: vllm}
            {{- include "quillpath.items" $values.env | indent 12 }}
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - {name: quillpath, mountPath: /quillpath}
            - {name: cache, mountPath: /cache}
            - {name: shm, mountPath: /dev/shm}
            {{- include "quillpath.items" $values.volumeMounts | indent 12 }}
      containers:
        # It is live while its engine loads, and ready once that answers.
        - name: bridge
          {{- include "quillpath.node" (dict "root" . "tag" $values.quillpathTag "args" (concat $args $values.bridgeArgs) "resources" .Values.bridges.resources "ready" "/ready") | nindent 10 }}
          volumeMounts:
            - {name: secrets, mountPath: /secrets, readOnly: true}
            - {name: quillpath, mountPath: /quillpath}
      volumes:
        - {name: quillpath, emptyDir: {}}
        - {name: cache, emptyDir: {}}
        - {name: shm, emptyDir: {medium: Memory}}
        - {{ include "quillpath.secrets" (list . (dict
            "cluster.secret" (include "quillpath.secretName" (list . "cluster"))
            "block.secret" (include "quillpath.secretName" (list . "block")))) | indent 10 | trim }}
        {{- include "quillpath.items" $values.volumes | indent 8 }}
---
{{ include "quillpath.budget" (list . "engine") }}
{{- end }}
