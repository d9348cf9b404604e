{{- $name := include "quillpath.name" . }}
{{- $values := .Values.autoscaling }}
{{- if $values.enabled }}
{{- range $values.targets }}
{{- $target := .name | default (print $name "-engine") }}
{{- $model := coalesce .model $.Values.plugin.servedName $.Values.plugin.model | default "" }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  {{- merge (dict "name" $target "namespace" (.namespace | default $.Release.Namespace)) (include "quillpath.metadata" (list $ "") | fromYaml) | toYaml | nindent 2 }}
spec:
  scaleTargetRef:
    apiVersion: {{ .apiVersion | default "apps/v1" }}
    kind: {{ .kind | default "Deployment" }}
    name: {{ quote $target }}
  minReplicaCount: {{ .minReplicas }}
  maxReplicaCount: {{ .maxReplicas }}
  triggers:
    - type: prometheus
      # Saturation is already a mean over the engines that are ready.
      metricType: Value
      metadata:
        serverAddress: {{ quote $values.prometheus }}
        # Every router reports the whole cluster, so their figures must not be summed.
        query: {{ printf "max(avg_over_time(quillpath_saturation{namespace=%q,service=\"%s-metrics\",model=%q}[1m]))" $.Release.Namespace $name $model | quote }}
        threshold: {{ quote $values.saturation }}
        # A missing series must not pass for an idle fleet.
        ignoreNullValues: "false"
      {{- with $values.authenticationRef }}
        authModes: bearer
      authenticationRef: {name: {{ quote . }}}
      {{- end }}
  advanced:
    horizontalPodAutoscalerConfig:
      # A new engine takes minutes to load, and one that is removed takes its cache with it.
      behavior:
        scaleUp:
          stabilizationWindowSeconds: 60
          policies: [{type: Percent, value: 50, periodSeconds: 180}]
        scaleDown:
          stabilizationWindowSeconds: 900
          policies: [{type: Percent, value: 10, periodSeconds: 300}]
{{- end }}
{{- end }}
