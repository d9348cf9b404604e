# docs/kubernetes.md explains these. values.schema.json refuses any other name.

# The image of the repository's Dockerfile.
image:
  repository: quillpath
  tag: "" # The chart's version
  pullPolicy: IfNotPresent
  pullSecrets: [] # Names of Secrets

# The engines that you run, and the bridges that find them.
engines:
  selector: "" # As kubectl takes it. The default is quillpath/engine=RELEASE
  namespace: "" # The release's
  port: 8000
  eventsPort: 0 # The ports of --kv-events-config, such as 5557 and 5657. 0 is none
  replayPort: 0
  seats: 0 # vLLM's --max-num-seqs. With 0 the bridges count them
  revision: "" # The commit of the model's repository. Only pods whose label quillpath/revision has it match
  roleLabel: "" # The pods' label that says prefill or decode. The default is quillpath/role
  keySecret: "" # A Secret whose api-key is the engines' API key
  tenant: "" # Serve only this tenant, as llama.cpp needs for cache hits
  tenantId: "" # Needed with tenants.existingSecret: what `quillpath tenant list` prints
  group: "" # A name that was never used before gives the engines to the next holder of the tenant's name
  args: [] # More flags for `quillpath bridge`

# More sets of engines, by name. Each takes the settings of `engines`, and inherits none of them.
pools: {}

tenants:
  # The chart makes each a key. An entry also takes the settings of docs/limits.md.
  list:
    - name: default
  # A Secret whose tenants.toml you keep yourself, in place of the list.
  existingSecret: ""

# Names of your own Secrets. The chart makes the first three if they are left empty.
secrets:
  cluster: "" # With cluster.secret
  block: "" # With block.secret
  admin: "" # With admin.token
  store: "" # With the output of `quillpath store-secret` as cluster.secret. Otherwise stores derive it
  linkTls: "" # With tls.crt, tls.key and ca.crt for the DNS name "quillpath", to encrypt links

# What `openssl rand -hex 16` prints. The chart draws it if it is left empty. Each cell has its own.
clusterId: ""
# Gives the routers a first ledger, if none of them has one. `helm install` does that by itself.
init: false

# Makes this release one cell of a fleet. All cells need the same secrets and tenants.
cell:
  name: ""
  region: ""
  zone: "" # Keeps the pods on nodes with this topology.kubernetes.io/zone
  peers: [] # Such as b-quillpath-routers.NAMESPACE.svc:8002
  copies: false # Copy each conversation's blocks to the cell that would take it over

# How long a router, a bridge or a plug-in's engine lets open answers finish.
drainSeconds: 300

routers:
  replicas: 2
  size: 1Gi # Of each one's volume, which holds the ledger
  storageClass: ""
  indexMiB: 1024 # Its other memory follows from the limit below
  tokenizers: [] # Each is {model: NAME, volume: {persistentVolumeClaim: ...}, subPath: FOLDER}
  requestLog: "" # /dev/stdout, or a file on a volume of your own
  args: []
  env: [] # These four are added to the pod as they are
  volumes: []
  volumeMounts: []
  sidecars: []
  resources:
    requests: {cpu: "1", memory: 4Gi}
    limits: {memory: 4Gi}
  pod: {} # labels, annotations, nodeSelector, tolerations, affinity and priorityClassName

bridges:
  replicas: 2 # For `engines`, and for each pool
  env: []
  volumes: []
  volumeMounts: []
  resources:
    requests: {cpu: 500m, memory: 512Mi}
  pod: {}

# Only engines with the plug-in use stores.
stores:
  replicas: 0
  size: 100Gi # Of each one's volume
  storageClass: ""
  bytes: "" # Such as 500GB. The default is a little under nine tenths of the size
  copies: 1 # How many keep each block. With more than 1, each store needs a node of its own
  handoverSeconds: 20 # For copying blocks to the other stores before one stops
  missedSecretChange: false # Gives `migrate` --missed-secret-change. See docs/upgrading.md
  args: []
  env: []
  volumes: []
  volumeMounts: []
  resources:
    requests: {cpu: "1", memory: 1Gi}
  pod: {}

# vLLM engines that the chart runs, each with the plug-in and a bridge in its pod.
plugin:
  enabled: false
  model: "" # What `vllm serve` is given
  revision: "" # The commit of its repository. Sampled answers outlive their engine only with this
  servedName: "" # The model's name for clients, if that differs
  replicas: 2
  image: vllm/vllm-openai:v0.32.0
  quillpathTag: "" # Set this, and a new image.tag restarts no engine
  seats: 256
  stagingGiB: 4 # Memory that the plug-in and its bridge share
  hostTierGiB: 0 # Above 0, blocks go through a host tier of this size, as speculation and sparse attention need
  args: [] # More flags for vLLM, such as its tool parser
  env: []
  volumes: []
  volumeMounts: []
  resources:
    limits: {nvidia.com/gpu: 1}
  bridgeArgs: []
  pod: {}

service:
  type: ClusterIP
  port: 80
  annotations: {}

serviceMonitor:
  enabled: false
  interval: 15s
  labels: {} # Those by which your Prometheus selects it

# The rules of files/alerts.yml, as a PrometheusRule.
alerts:
  enabled: false
  labels: {}

# files/grafana.json, as a ConfigMap for Grafana's sidecar to load.
dashboard:
  enabled: false
  labels: {grafana_dashboard: "1"}

# Who may reach the release's pods, besides Quillpath's own in this namespace. Each list has the
# entries of a NetworkPolicy's `from`.
networkPolicy:
  enabled: false
  clients: [] # The API. Empty admits everyone
  admins: [] # The admin API, which Prometheus scrapes
  nodes: [] # Links, for cells or bridges elsewhere

httpRoute:
  enabled: false
  parentRefs: []
  hostnames: []

# KEDA scales engines by their model's saturation.
autoscaling:
  enabled: false
  prometheus: "" # The URL of the Prometheus that has the ServiceMonitor's series
  authenticationRef: "" # A TriggerAuthentication with its bearerToken, if it needs one
  saturation: 0.7
  # Each is {name: DEPLOYMENT, model: NAME, minReplicas: 2, maxReplicas: 8}, with a kind or
  # namespace if need be. An entry with neither name nor model is the plug-in's engines.
  targets: []
