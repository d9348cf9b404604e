{{/* What every object's name begins with. */}}
{{- define "quillpath.name" -}}
{{- contains "quillpath" .Release.Name | ternary .Release.Name (print .Release.Name "-quillpath") -}}
{{- end }}

{{/* Takes the root and a component. These hold no version, so a new chart alone restarts no pod. */}}
{{- define "quillpath.selector" -}}
app.kubernetes.io/name: quillpath
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
{{- with last . }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- end }}

{{/* Takes the root and the end of a name. */}}
{{- define "quillpath.metadata" -}}
{{- $root := first . -}}
name: {{ list (include "quillpath.name" $root) (last .) | compact | join "-" }}
namespace: {{ $root.Release.Namespace | quote }}
labels:
  {{- include "quillpath.selector" (list $root "") | nindent 2 }}
{{- end }}

{{/* Helm writes a hook at an install or upgrade, and neither rolls it back nor uninstalls it. */}}
{{- define "quillpath.lasting" -}}
{{ include "quillpath.metadata" . }}
annotations:
  helm.sh/hook: pre-install,pre-upgrade
{{- end }}

{{/* Takes the root and a name under `secrets`. */}}
{{- define "quillpath.secretName" -}}
{{- get (first .).Values.secrets (last .) | default (printf "%s-%s-secret" (include "quillpath.name" (first .)) (last .)) -}}
{{- end }}

{{/* Every set of engines by name, as JSON. */}}
{{- define "quillpath.pools" -}}
{{- $main := merge (deepCopy .Values.engines) (dict "selector" (print "quillpath/engine=" .Release.Name)) -}}
{{- $pools := merge (dict "engines" $main) (deepCopy .Values.pools) -}}
{{- range $pool := $pools }}
{{- /* A pod with other weights must not be served under this version, even during its rollout. */ -}}
{{- with $pool.revision }}{{ $_ := set $pool "selector" (print $pool.selector ",quillpath/revision=" .) }}{{ end -}}
{{- end }}
{{- toJson $pools -}}
{{- end }}

{{/* A pod's metadata, and the start of its spec. Takes root, component, pod and grace. */}}
{{- define "quillpath.pod" -}}
metadata:
  labels:
    {{- merge (include "quillpath.selector" (list .root .component) | fromYaml) (.pod.labels | default dict) | toYaml | nindent 4 }}
  {{- with merge (.annotations | default dict) (.pod.annotations | default dict) }}
  annotations: {{ toJson . }}
  {{- end }}
spec:
  {{- with .account }}
  serviceAccountName: {{ . }}
  {{- end }}
  automountServiceAccountToken: {{ not (empty .account) }}
  # Service links would set variables that begin with QUILLPATH_.
  enableServiceLinks: false
  terminationGracePeriodSeconds: {{ .grace }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 10001
    runAsGroup: 10001
    fsGroup: 10001
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  {{- with .root.Values.image.pullSecrets }}
  imagePullSecrets:
    {{- range . }}
    - name: {{ quote . }}
    {{- end }}
  {{- end }}
  topologySpreadConstraints:
    - maxSkew: 1
      topologyKey: kubernetes.io/hostname
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels:
          {{- include "quillpath.selector" (list .root .component) | nindent 10 }}
  {{- $place := dict }}
  {{- with (.root.Values.cell).zone }}
  {{- $place = dict "nodeSelector" (dict "topology.kubernetes.io/zone" .) }}
  {{- end }}
  {{- with merge (omit (deepCopy .pod) "labels" "annotations") $place }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
{{- end }}

{{/* Takes a list from the values, and gives more entries for one of the chart's own. */}}
{{- define "quillpath.items" -}}
{{- range . }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{/* Takes root, and may take tag. */}}
{{- define "quillpath.image" -}}
{{- $image := .root.Values.image -}}
image: {{ printf "%s:%s" $image.repository (coalesce .tag $image.tag .root.Chart.AppVersion) | quote }}
imagePullPolicy: {{ $image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
terminationMessagePolicy: FallbackToLogsOnError
{{- end }}

{{/* What links need. Takes root, and may take secretFile. */}}
{{- define "quillpath.linkVariables" -}}
- {name: QUILLPATH_CLUSTER_SECRET_FILE, value: {{ .secretFile | default "/secrets/cluster.secret" }}}
{{- if .root.Values.secrets.linkTls }}
- {name: QUILLPATH_CLUSTER_TLS_CERT, value: /secrets/tls.crt}
- {name: QUILLPATH_CLUSTER_TLS_KEY, value: /secrets/tls.key}
- {name: QUILLPATH_CLUSTER_TLS_CA, value: /secrets/ca.crt}
{{- end }}
{{- end }}

{{/* An init container for a folder that an earlier release may have written. Takes root, folder, resources and the volume with cluster.secret. It may take missedSecretChange. */}}
{{- define "quillpath.migration" -}}
name: migrate
{{ include "quillpath.image" . }}
args: [migrate, "--data={{ .folder }}", --if-present, "--cluster-id=$(QUILLPATH_CLUSTER_ID)", --cluster-secret-file=/secrets/cluster.secret{{ if .missedSecretChange }}, --missed-secret-change{{ end }}]
envFrom:
  - configMapRef: {name: {{ include "quillpath.name" .root }}-cluster-id}
resources: {{ toJson .resources }}
volumeMounts:
  - {name: {{ .secrets }}, mountPath: /secrets, readOnly: true}
  - {name: data, mountPath: /data}
{{- end }}

{{/* What every node's container has. Takes root, args, resources and the path that shows it ready. It may take the ConfigMap of more variables, and env. */}}
{{- define "quillpath.node" -}}
{{ include "quillpath.image" . }}
args:
  {{- toYaml .args | nindent 2 }}
envFrom:
  {{- range list .variables "secrets-path" "cluster-id" | compact }}
  - configMapRef: {name: {{ include "quillpath.name" $.root }}-{{ . }}}
  {{- end }}
env:
  - {name: QUILLPATH_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: QUILLPATH_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: QUILLPATH_ADMIN, value: "0.0.0.0:8001"}
  - {name: QUILLPATH_LISTEN, value: "0.0.0.0:8002"}
  {{- include "quillpath.linkVariables" . | nindent 2 }}
  {{- include "quillpath.items" .env | indent 2 }}
ports:
  {{- if eq (first .args) "router" }}
  - {name: http, containerPort: 8000}
  {{- end }}
  - {name: admin, containerPort: 8001}
  - {name: link, containerPort: 8002}
# A node reads its folder before it answers.
startupProbe: {httpGet: {path: /live, port: admin}, periodSeconds: 1, timeoutSeconds: 5, failureThreshold: 600}
livenessProbe: {httpGet: {path: /live, port: admin}, timeoutSeconds: 5, failureThreshold: 6}
readinessProbe: {httpGet: {path: {{ .ready }}, port: admin}, periodSeconds: 2, timeoutSeconds: 5}
resources: {{ toJson .resources }}
{{- end }}

{{/* The volume for /secrets. Takes the root, and the Secret of each file besides those that all nodes have. */}}
{{- define "quillpath.secrets" -}}
{{- $root := first . -}}
{{- $files := merge (dict "admin.token" (include "quillpath.secretName" (list $root "admin"))) (last .) -}}
{{- $paths := dict "tenants.toml" (include "quillpath.tenantsFile" $root) "admin.token" (include "quillpath.tokenFile" $root) -}}
{{- with get $files "api-key" }}{{ $_ := set $paths "api-key" (include "quillpath.keyFile" .) }}{{ end -}}
{{- with $root.Values.secrets.linkTls }}
{{- $files = merge $files (dict "tls.crt" . "tls.key" . "ca.crt" .) }}
{{- end -}}
name: secrets
projected:
  defaultMode: 288 # 0440
  sources:
    {{- range $file, $secret := $files }}
    {{- if $secret }}
    - secret: {name: {{ quote $secret }}, items: [{key: {{ $file }}, path: {{ get $paths $file | default $file }}}]}
    {{- end }}
    {{- end }}
{{- end }}

{{/* Every node reads this file, so none starts unless its revision names the latest `secrets`. */}}
{{- define "quillpath.tokenFile" -}}
{{- $named := list -}}
{{- range $kind, $secret := .Values.secrets }}{{ if $secret }}{{ $named = append $named (print $kind "=" $secret) }}{{ end }}{{ end -}}
admin{{ with $named }}-{{ join " " . | sha256sum | trunc 16 }}{{ end }}.token
{{- end }}

{{/* It stands for every router, so no engine or store restarts when their number changes. */}}
{{- define "quillpath.routers" -}}
{{ include "quillpath.name" . }}-routers.{{ .Release.Namespace }}.svc:8002
{{- end }}

{{/* Every router by its own name, for whatever must hear from them all. */}}
{{- define "quillpath.eachRouter" -}}
{{- range until (int .Values.routers.replicas) }}
{{- if . }},{{ end }}{{ include "quillpath.name" $ }}-router-{{ . }}.{{ include "quillpath.routers" $ }}
{{- end }}
{{- end }}

{{/* The volume of a router or a store. Takes its values. */}}
{{- define "quillpath.claim" -}}
metadata:
  name: data
spec:
  accessModes: [ReadWriteOnce]
  {{- with .storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources:
    requests: {storage: {{ .size }}}
{{- end }}

{{/* Takes the root and a component, of which a drained node then stops one pod at a time. */}}
{{- define "quillpath.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "quillpath.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      {{- include "quillpath.selector" . | nindent 6 }}
{{- end }}

{{/* Takes the root and a pool. While `default` is the only tenant, any kind of engine serves it. */}}
{{- define "quillpath.tenantOf" -}}
{{- $tenants := (first .).Values.tenants -}}
{{- if (last .).tenant -}}
{{ (last .).tenant }}
{{- else if and (not $tenants.existingSecret) (eq (len $tenants.list) 1) (eq (first $tenants.list).name "default") -}}
default
{{- end -}}
{{- end }}

{{/* The tenants file has another name for each Secret, so that a router reads no earlier one. */}}
{{- define "quillpath.tenantsFile" -}}
tenants{{ with .Values.tenants.existingSecret }}-{{ sha256sum . | trunc 16 }}{{ end }}.toml
{{- end }}

{{/* Takes a pool's keySecret, and does the same for its bridges. */}}
{{- define "quillpath.keyFile" -}}
api-key-{{ sha256sum . | trunc 16 }}
{{- end }}

{{/*
Takes the root, a pool's name and the pool. It differs after each change of their tenant or group, even
one that goes back: a rollback gives pods an earlier stamp together with the latest tenant.
*/}}
{{- define "quillpath.tenantStamp" -}}
{{- $root := first . -}}
{{- $pool := last . -}}
{{- $hash := list (include "quillpath.tenantOf" (list $root $pool)) $pool.tenantId $pool.group | compact | join " " | sha256sum | trunc 16 -}}
{{- $found := lookup "v1" "ConfigMap" $root.Release.Namespace (printf "%s-tenant-of-%s" (include "quillpath.name" $root) (index . 1)) -}}
{{- $before := dig "metadata" "annotations" "quillpath/tenant" "-0" $found | splitList "-" -}}
{{ $hash }}-{{ add (last $before | atoi) (eq (first $before) $hash | ternary 0 1) }}
{{- end }}
