{{- $values := .Values.stores }}
{{- if $values.replicas }}
{{- /* Nine tenths of the volume, less 540 MB that a store may use beyond its size. */}}
{{- $gib := mul (regexFind "^[0-9]+" $values.size) (hasSuffix "Ti" $values.size | ternary 1024 1) }}
{{- $bytes := $values.bytes | default (printf "%dMB" (sub (mul $gib 966) 540)) }}
{{- $args := list "store" (print "--routers=" (include "quillpath.routers" .)) "--data=/data/blocks"
  (print "--store-bytes=" $bytes)
  (print "--handover-s=" (int $values.handoverSeconds)) }}
{{- $pod := deepCopy $values.pod }}
{{- if gt (int $values.copies) 1 }}
{{- $args = append $args (print "--store-copies=" (int $values.copies)) }}
{{- /* A store knows machines by their addresses, and every pod has its own. */}}
{{- $apart := dict "topologyKey" "kubernetes.io/hostname" "labelSelector" (dict "matchLabels" (include "quillpath.selector" (list . "store") | fromYaml)) }}
{{- $pod = merge $pod (dict "affinity" (dict "podAntiAffinity" (dict "requiredDuringSchedulingIgnoredDuringExecution" (list $apart)))) }}
{{- end }}
{{- $derives := not .Values.secrets.store }}
# A store's name decides which blocks it holds, so it keeps its name along with its disk.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "quillpath.metadata" (list . "store") | nindent 2 }}
spec:
  replicas: {{ $values.replicas }}
  serviceName: {{ include "quillpath.name" . }}-store
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  minReadySeconds: 5
  selector:
    matchLabels:
      {{- include "quillpath.selector" (list . "store") | nindent 6 }}
  template:
    {{- include "quillpath.pod" (dict "root" . "component" "store" "pod" $pod "grace" (add $values.handoverSeconds 20)) | nindent 4 }}
      initContainers:
        - {{ include "quillpath.migration" (dict "root" . "folder" "/data/blocks" "resources" $values.resources "secrets" ($derives | ternary "whole" "secrets") "missedSecretChange" $values.missedSecretChange) | indent 10 | trim }}
      {{- if $derives }}
        # The store's own container gets only the part of the secret that admits no worker.
        - name: store-secret
          {{- include "quillpath.image" (dict "root" .) | nindent 10 }}
          command: [sh, -ec, "quillpath store-secret --cluster-secret-file /whole/cluster.secret > /derived/store.secret"]
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - {name: whole, mountPath: /whole, readOnly: true}
            - {name: derived, mountPath: /derived}
      {{- end }}
      containers:
        - name: store
          {{- include "quillpath.node" (dict "root" . "args" (concat $args $values.args) "resources" $values.resources "ready" "/ready" "env" $values.env
            "secretFile" ($derives | ternary "/derived/store.secret" "")) | nindent 10 }}
          volumeMounts:
            - {name: secrets, mountPath: /secrets, readOnly: true}
            - {name: data, mountPath: /data}
            {{- if $derives }}
            - {name: derived, mountPath: /derived, readOnly: true}
            {{- end }}
            {{- include "quillpath.items" $values.volumeMounts | indent 12 }}
      volumes:
        {{- include "quillpath.items" $values.volumes | indent 8 }}
        - {{ include "quillpath.secrets" (list . (dict "cluster.secret" .Values.secrets.store)) | indent 10 | trim }}
        {{- if $derives }}
        - {name: derived, emptyDir: {medium: Memory}}
        - name: whole
          secret:
            secretName: {{ include "quillpath.secretName" (list . "cluster") | quote }}
            defaultMode: 288 # 0440
            items: [{key: cluster.secret, path: cluster.secret}]
        {{- end }}
  volumeClaimTemplates:
    - {{ include "quillpath.claim" $values | indent 6 | trim }}
---
{{ include "quillpath.budget" (list . "store") }}
{{- end }}
