{{- if .Values.serviceMonitor.enabled }}
apiVersion: v1
kind: Service
metadata:
  {{- include "quillpath.metadata" (list . "metrics") | nindent 2 }}
    app.kubernetes.io/component: metrics
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "quillpath.selector" (list . "") | nindent 4 }}
  ports:
    - {name: admin, port: 8001}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  {{- merge (include "quillpath.metadata" (list . "") | fromYaml) (dict "labels" .Values.serviceMonitor.labels) | toYaml | nindent 2 }}
spec:
  # The alert rules expect the job quillpath.
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels:
      {{- include "quillpath.selector" (list . "metrics") | nindent 6 }}
  endpoints:
    - port: admin
      interval: {{ .Values.serviceMonitor.interval }}
      authorization:
        credentials: {name: {{ include "quillpath.secretName" (list . "admin") | quote }}, key: admin.token}
{{- end }}
{{- if (.Values.alerts).enabled }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  {{- merge (include "quillpath.metadata" (list . "") | fromYaml) (dict "labels" .Values.alerts.labels) | toYaml | nindent 2 }}
spec: {{ .Files.Get "files/alerts.yml" | fromYaml | toJson }}
{{- end }}
{{- if (.Values.dashboard).enabled }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  {{- merge (include "quillpath.metadata" (list . "dashboard") | fromYaml) (dict "labels" .Values.dashboard.labels) | toYaml | nindent 2 }}
data:
  quillpath.json: {{ .Files.Get "files/grafana.json" | toJson }}
{{- end }}
