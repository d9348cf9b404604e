{{- /* Each is made once, and is left out of every later revision. */ -}}
{{- $files := dict "cluster" "cluster.secret" "admin" "admin.token" }}
{{- if .Values.plugin.enabled }}
{{- $_ := set $files "block" "block.secret" }}
{{- end }}
{{- range $kind, $file := $files }}
{{- if not (or (get $.Values.secrets $kind) (lookup "v1" "Secret" $.Release.Namespace (include "quillpath.secretName" (list $ $kind)))) }}
---
apiVersion: v1
kind: Secret
metadata:
  {{- include "quillpath.lasting" (list $ (print $kind "-secret")) | nindent 2 }}
data:
  {{ $file }}: {{ randAlphaNum 48 | b64enc }}
{{- end }}
{{- end }}
---
# It outlasts a rollback, which would otherwise bring back a Secret that has been replaced.
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "quillpath.lasting" (list $ "secrets-path") | nindent 2 }}
data:
  QUILLPATH_ADMIN_TOKEN_FILE: /secrets/{{ include "quillpath.tokenFile" $ }}
