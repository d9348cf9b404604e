{{- /* Mistakes that take more than one value to see. The schema refuses the others. */ -}}
{{- $name := include "quillpath.name" . }}
{{- if or (gt (len $name) 35) (not (regexMatch "^[a-z][-a-z0-9]*$" $name)) }}
{{- fail (printf "The release's name gives objects the prefix %q. That must begin with a letter, have no dot, and have at most 35 characters." $name) }}
{{- end }}

{{- $names := list }}
{{- range .Values.tenants.list }}
{{- if has .name $names }}
{{- fail (printf "tenants.list has %q twice." .name) }}
{{- end }}
{{- $names = append $names .name }}
{{- end }}
{{- if and .Values.tenants.existingSecret .Values.tenants.list (ne (toJson .Values.tenants.list) `[{"name":"default"}]`) }}
{{- fail "Give tenants.list or tenants.existingSecret, but not both." }}
{{- end }}
{{- if not (or .Values.tenants.existingSecret $names) }}
{{- fail "tenants.list is empty, so no client could be served." }}
{{- end }}

{{- if hasKey .Values.pools "engines" }}
{{- fail "No pool may be named engines." }}
{{- end }}
{{- $selectors := dict }}
{{- range $poolName, $pool := include "quillpath.pools" . | fromJson }}
{{- $path := eq $poolName "engines" | ternary $poolName (print "pools." $poolName) }}
{{- $which := printf "%s/%s:%v" ($pool.namespace | default $.Release.Namespace) $pool.selector ($pool.port | default 8000) }}
{{- with get $selectors $which }}
{{- fail (printf "%s and %s select the same engines." . $path) }}
{{- end }}
{{- $_ := set $selectors $which $path }}
{{- if and $pool.replayPort (not $pool.eventsPort) }}
{{- fail (printf "%s.replayPort needs eventsPort." $path) }}
{{- end }}
{{- if and $pool.tenantId (not $pool.tenant) }}
{{- fail (printf "%s.tenantId needs tenant." $path) }}
{{- end }}
{{- if and $pool.tenant $.Values.tenants.existingSecret (not $pool.tenantId) }}
{{- fail (printf "%s.tenant needs tenantId, which `quillpath tenant list` prints." $path) }}
{{- end }}
{{- if and $pool.tenant (not $.Values.tenants.existingSecret) (not (has $pool.tenant $names)) }}
{{- fail (printf "%s.tenant is %q, which tenants.list lacks." $path $pool.tenant) }}
{{- end }}
{{- end }}

{{- with .Values.cell }}
{{- if and (not .name) (or .region .peers .copies) }}
{{- fail "cell.region, cell.peers and cell.copies need cell.name." }}
{{- end }}
{{- if and .name (not (and $.Values.secrets.cluster $.Values.tenants.existingSecret)) }}
{{- fail "cell.name needs secrets.cluster and tenants.existingSecret, which must be the same in every cell." }}
{{- end }}
{{- if and .copies $.Values.plugin.enabled (not $.Values.secrets.block) }}
{{- fail "cell.copies needs secrets.block, which must be the same in every cell." }}
{{- end }}
{{- end }}
{{- if gt (int .Values.stores.copies) (max 1 .Values.stores.replicas | int) }}
{{- fail "stores.copies needs as many stores.replicas." }}
{{- end }}
{{- if and .Values.secrets.store (not .Values.secrets.cluster) }}
{{- fail "secrets.store needs secrets.cluster, from which it was made." }}
{{- end }}
{{- if and .Values.plugin.enabled (not .Values.plugin.model) }}
{{- fail "plugin.enabled needs plugin.model." }}
{{- end }}
{{- if and .Values.httpRoute.enabled (not .Values.httpRoute.parentRefs) }}
{{- fail "httpRoute.enabled needs httpRoute.parentRefs, such as [{name: my-gateway}]." }}
{{- end }}
{{- if and (.Values.alerts).enabled (not .Values.serviceMonitor.enabled) }}
{{- fail "alerts.enabled needs serviceMonitor.enabled, which gives the series their job." }}
{{- end }}
{{- with .Values.networkPolicy }}
{{- if and .enabled $.Values.serviceMonitor.enabled (not .admins) }}
{{- fail "networkPolicy.admins must admit your Prometheus, or it can scrape nothing." }}
{{- end }}
{{- end }}
{{- with .Values.autoscaling }}
{{- if .enabled }}
{{- if not (and .prometheus .targets $.Values.serviceMonitor.enabled) }}
{{- fail "autoscaling.enabled needs autoscaling.prometheus, autoscaling.targets and serviceMonitor.enabled." }}
{{- end }}
{{- range .targets }}
{{- if not (or .name $.Values.plugin.enabled) }}
{{- fail "Without plugin.enabled, each of autoscaling.targets needs a name and a model." }}
{{- end }}
{{- if gt (int .minReplicas) (int .maxReplicas) }}
{{- fail "One of autoscaling.targets has minReplicas above maxReplicas." }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}

{{- /* Even an empty list is not an empty answer, so this shows whether Helm can see the cluster. */}}
{{- with .Values.secrets }}
{{- if not (or (and $.Values.clusterId .cluster .admin (or .block (not $.Values.plugin.enabled)) $.Values.tenants.existingSecret) (lookup "v1" "ServiceAccount" $.Release.Namespace "")) }}
{{- fail "Helm cannot see the cluster, so every rendering would make new secrets, keys and ids. For `helm template` or Argo CD, set clusterId, secrets.cluster, secrets.admin, tenants.existingSecret and, for the plug-in, secrets.block. To preview an install, add --dry-run=server." }}
{{- end }}
{{- end }}
