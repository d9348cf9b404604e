{{- $name := include "quillpath.name" . }}
{{- $values := .Values.routers }}
{{- $args := list "router" "--http=0.0.0.0:8000" "--data=/data/router"
  (print "--join=" (include "quillpath.routers" .))
  (print "--index-memory-mib=" (int $values.indexMiB))
  (print "--drain-s=" (int .Values.drainSeconds)) }}
{{- with .Values.cell }}
{{- range $flag, $value := dict "cell" .name "region" .region "cell-peers" (join "," .peers) }}
{{- if $value }}
{{- $args = append $args (printf "--%s=%s" $flag $value) }}
{{- end }}
{{- end }}
{{- if .copies }}
{{- $args = append $args "--cell-copies" }}
{{- end }}
{{- end }}
{{- with $values.requestLog }}{{ $args = append $args (print "--request-log=" .) }}{{ end }}
{{- range $number, $it := $values.tokenizers }}
{{- $args = append $args (printf "--model-tokenizer=%s=%s" $it.model (printf "/tokenizers/%d/%s" $number ($it.subPath | default "") | clean)) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "quillpath.metadata" (list . "router") | nindent 2 }}
spec:
  replicas: {{ $values.replicas }}
  serviceName: {{ $name }}-routers
  # They start together, and are replaced one at a time, each once the last has been ready a while.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  minReadySeconds: 5
  selector:
    matchLabels:
      {{- include "quillpath.selector" (list . "router") | nindent 6 }}
  template:
    {{- include "quillpath.pod" (dict "root" . "component" "router" "pod" $values.pod "grace" (add .Values.drainSeconds 20)) | nindent 4 }}
      initContainers:
        - {{ include "quillpath.migration" (dict "root" . "folder" "/data/router" "resources" $values.resources "secrets" "secrets") | indent 10 | trim }}
        {{- /* With this policy they start before the router, and stop after it. */}}
        {{- range $values.sidecars }}
        - {{ merge (dict "restartPolicy" "Always") . | toJson }}
        {{- end }}
      containers:
        - name: router
          {{- include "quillpath.node" (dict "root" . "args" (concat $args $values.args) "resources" $values.resources "ready" "/ready" "variables" "tenants-path" "env" $values.env) | nindent 10 }}
          # It leaves the Service before it stops taking requests.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          volumeMounts:
            - {name: secrets, mountPath: /secrets, readOnly: true}
            - {name: data, mountPath: /data}
            {{- range $number, $_ := $values.tokenizers }}
            - {name: tokenizer-{{ $number }}, mountPath: /tokenizers/{{ $number }}, readOnly: true}
            {{- end }}
            {{- include "quillpath.items" $values.volumeMounts | indent 12 }}
      volumes:
        {{- include "quillpath.items" $values.volumes | indent 8 }}
        - {{ include "quillpath.secrets" (list . (dict
            "cluster.secret" (include "quillpath.secretName" (list . "cluster"))
            "tenants.toml" (.Values.tenants.existingSecret | default (print $name "-tenants-file")))) | indent 10 | trim }}
        {{- range $number, $it := $values.tokenizers }}
        - {{ merge (dict "name" (print "tokenizer-" $number)) $it.volume | toJson }}
        {{- end }}
  # With no store, these have the only lasting copies of the ledger's purges and closed ids.
  volumeClaimTemplates:
    - {{ include "quillpath.claim" $values | indent 6 | trim }}
---
{{ include "quillpath.budget" (list . "router") }}
---
# Clients use this.
apiVersion: v1
kind: Service
metadata:
  {{- include "quillpath.metadata" (list . "") | nindent 2 }}
  {{- with .Values.service.annotations }}
  annotations: {{ toJson . }}
  {{- end }}
spec:
  type: {{ .Values.service.type }}
  selector:
    {{- include "quillpath.selector" (list . "router") | nindent 4 }}
  ports:
    - {name: http, port: {{ .Values.service.port }}, targetPort: http}
---
# Nodes dial every address behind this name. A router becomes ready by hearing from them, so it must
# be listed before it is ready.
apiVersion: v1
kind: Service
metadata:
  {{- include "quillpath.metadata" (list . "routers") | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "quillpath.selector" (list . "router") | nindent 4 }}
  ports:
    - {name: link, port: 8002}
