{{- $name := include "quillpath.name" . }}
{{- range $poolName, $pool := include "quillpath.pools" . | fromJson }}
{{- $component := eq $poolName "engines" | ternary "bridge" (print "bridge-" $poolName) }}
{{- $namespace := $pool.namespace | default $.Release.Namespace }}
{{- $args := list "bridge" (print "--routers=" (include "quillpath.routers" $))
  (print "--engine-selector=" $pool.selector)
  (print "--engine-namespace=" $namespace)
  (print "--engine-port=" ($pool.port | default 8000 | int))
  (print "--drain-s=" (int $.Values.drainSeconds)) }}
{{- with $pool.eventsPort }}{{ $args = append $args (print "--engine-events=tcp://{host}:" (int .)) }}{{ end }}
{{- with $pool.replayPort }}{{ $args = append $args (print "--engine-replay=tcp://{host}:" (int .)) }}{{ end }}
{{- with $pool.seats }}{{ $args = append $args (print "--engine-seats=" (int .)) }}{{ end }}
{{- with $pool.revision }}{{ $args = append $args (print "--weights-version=" .) }}{{ end }}
{{- with $pool.roleLabel }}{{ $args = append $args (print "--engine-role-label=" .) }}{{ end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "quillpath.metadata" (list $ $component) | nindent 2 }}
spec:
  replicas: {{ $.Values.bridges.replicas }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  # Time for a new bridge to meet the routers and take its engines.
  minReadySeconds: 10
  selector:
    matchLabels:
      {{- include "quillpath.selector" (list $ $component) | nindent 6 }}
  template:
    {{- /* The annotation restarts the bridges when their tenant or group changes. */}}
    {{- include "quillpath.pod" (dict "root" $ "component" $component "pod" $.Values.bridges.pod "grace" (add $.Values.drainSeconds 20)
      "account" (printf "%s-%s" $name $component) "annotations" (dict "quillpath/tenant" (include "quillpath.tenantStamp" (list $ $poolName $pool)))) | nindent 4 }}
      containers:
        - name: bridge
          {{- /* One with no engine is not /ready, and would hold up an upgrade. */}}
          {{- include "quillpath.node" (dict "variables" (print "tenant-of-" $poolName) "root" $ "args" (concat $args ($pool.args | default list)) "resources" $.Values.bridges.resources "ready" "/live" "env" $.Values.bridges.env) | nindent 10 }}
          volumeMounts:
            - {name: secrets, mountPath: /secrets, readOnly: true}
            {{- include "quillpath.items" $.Values.bridges.volumeMounts | indent 12 }}
      volumes:
        {{- include "quillpath.items" $.Values.bridges.volumes | indent 8 }}
        - {{ include "quillpath.secrets" (list $ (dict
            "cluster.secret" (include "quillpath.secretName" (list $ "cluster"))
            "api-key" $pool.keySecret)) | indent 10 | trim }}
---
{{ include "quillpath.budget" (list $ $component) }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "quillpath.metadata" (list $ $component) | nindent 2 }}
{{- /* Releases of one name in two namespaces may both read a third. */}}
{{- $role := merge (dict "namespace" $namespace "name" (printf "%s-%s.%s" $name $component $.Release.Namespace)) (include "quillpath.metadata" (list $ "") | fromYaml) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  {{- toYaml $role | nindent 2 }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  {{- toYaml $role | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $role.name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}-{{ $component }}, namespace: {{ quote $.Release.Namespace }}}
{{- end }}
