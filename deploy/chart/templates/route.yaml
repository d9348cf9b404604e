{{- if .Values.httpRoute.enabled }}
apiVersion: gateway.networking.k8s.io/v1
kind: HTTPRoute
metadata:
  {{- include "quillpath.metadata" (list . "") | nindent 2 }}
spec:
  parentRefs: {{ toJson .Values.httpRoute.parentRefs }}
  {{- with .Values.httpRoute.hostnames }}
  hostnames: {{ toJson . }}
  {{- end }}
  rules:
    - backendRefs:
        - {name: {{ include "quillpath.name" . }}, port: {{ .Values.service.port }}}
      # A gateway's usual limit, such as Envoy's 15 s, would cut long answers.
      timeouts: {request: 0s}
{{- end }}
