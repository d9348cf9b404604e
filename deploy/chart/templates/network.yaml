{{- with .Values.networkPolicy }}
{{- if .enabled }}
{{- $ours := dict "podSelector" (dict "matchLabels" (dict "app.kubernetes.io/name" "quillpath")) }}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  {{- include "quillpath.metadata" (list $ "") | nindent 2 }}
spec:
  podSelector:
    matchLabels:
      {{- include "quillpath.selector" (list $ "") | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    # Only routers listen on this port. No `from` admits everyone.
    - ports: [{port: 8000}]
      {{- with .clients }}
      from: {{ toJson . }}
      {{- end }}
    - ports: [{port: 8001}]
      from: {{ prepend (.admins | default list) $ours | toJson }}
    - ports: [{port: 8002}]
      from: {{ prepend (.nodes | default list) $ours | toJson }}
{{- end }}
{{- end }}
