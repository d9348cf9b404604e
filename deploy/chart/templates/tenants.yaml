{{- /*
Keys, the tenants file and engines' tenants all outlast a rollback, which would otherwise bring back
a revoked key, or hand an engine and its cache to an earlier tenant.
*/ -}}
{{- $name := include "quillpath.name" . }}
{{- $ids := dict }}
{{- if not .Values.tenants.existingSecret }}
{{- $lines := list }}
{{- $owners := dict }}
{{- range .Values.tenants.list }}
{{- $secret := printf "%s-key-%s" $name .name }}
{{- $found := lookup "v1" "Secret" $.Release.Namespace $secret }}
{{- $data := $found.data | default dict }}
{{- if not $found }}
{{- $data = dict "id" (randBytes 32 | sha256sum | trunc 16 | b64enc) "key" (print "sk-" (randAlphaNum 40) | b64enc) }}
---
apiVersion: v1
kind: Secret
metadata:
  {{- include "quillpath.lasting" (list $ (print "key-" .name)) | nindent 2 }}
data: {{ toJson $data }}
{{- end }}
{{- $fields := dict }}
{{- range $field, $value := $data }}
{{- $_ := set $fields $field ($value | b64dec | trimPrefix "\ufeff" | trim) }}
{{- if not (regexMatch "^[!-~]+$" (get $fields $field)) }}
{{- fail (printf "The field %s of the Secret %s must be one word of ASCII." $field $secret) }}
{{- end }}
{{- $kind := eq $field "id" | ternary "id" "key" }}
{{- $value := print $kind (get $fields $field) }}
{{- with get $owners $value }}
{{- fail (printf "The field %s of the Secret %s is the same %s as one in %s." $field $secret $kind .) }}
{{- end }}
{{- $_ := set $owners $value $secret }}
{{- end }}
{{- $id := $fields.id | required (printf "The Secret %s needs an id, such as `openssl rand -hex 8` prints." $secret) }}
{{- $_ := set $ids .name $id }}
{{- $lines = append $lines (printf "[tenants.%s]\nid = %q\nkeys = %s" .name $id (omit $fields "id" | values | sortAlpha | toJson)) }}
{{- range $setting, $value := omit . "name" }}
{{- $lines = append $lines (printf "%s = %s" $setting (toJson $value)) }}
{{- end }}
{{- end }}
---
apiVersion: v1
kind: Secret
metadata:
  {{- include "quillpath.lasting" (list $ "tenants-file") | nindent 2 }}
data:
  tenants.toml: {{ print (join "\n" $lines) "\n" | b64enc }}
{{- end }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "quillpath.lasting" (list $ "tenants-path") | nindent 2 }}
data:
  QUILLPATH_TENANTS: /secrets/{{ include "quillpath.tenantsFile" $ }}

{{- range $poolName, $pool := include "quillpath.pools" . | fromJson }}
{{- $tenant := include "quillpath.tenantOf" (list $ $pool) }}
{{- $before := (lookup "v1" "ConfigMap" $.Release.Namespace (printf "%s-tenant-of-%s" $name $poolName)).data | default dict }}
{{- /* The next holder of a name gets the engines only by a new group or a tenantId. */}}
{{- $kept := eq $tenant (get $before "QUILLPATH_TENANT") | ternary (get $before "QUILLPATH_TENANT_ID") "" }}
{{- $group := list $poolName $pool.group | compact | join "." }}
{{- $next := eq $group (get $before "QUILLPATH_GROUP") | ternary "" (get $ids $tenant) }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "quillpath.lasting" (list $ (print "tenant-of-" $poolName)) | nindent 2 }}
    quillpath/tenant: {{ include "quillpath.tenantStamp" (list $ $poolName $pool) | quote }}
data:
  QUILLPATH_GROUP: {{ quote $group }}
  QUILLPATH_TENANT: {{ quote $tenant }}
  QUILLPATH_TENANT_ID: {{ coalesce $pool.tenantId $next $kept (get $ids $tenant) | default "" | quote }}
  {{- with $pool.keySecret }}
  QUILLPATH_ENGINE_KEY_FILE: /secrets/{{ include "quillpath.keyFile" . }}
  {{- end }}
{{- end }}
