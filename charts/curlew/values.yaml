# docs/operations/deployment.md has the procedures.

image:
  # An image of the repository's Dockerfile.
  repository: curlew
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# An existing Secret with the keys `secret` (from `curlew secret`) and `gateway-secret` (from `curlew secret --gateway`).
secretName: curlew

tls:
  # Without TLS, tokens and data cross the network in plain text. Traffic between nodes is always encrypted.
  enabled: true
  # An existing Secret with the keys `tls.crt`, `tls.key` and `ca.crt`.
  secretName: curlew-tls

clusterDomain: cluster.local
zoneTopologyKey: topology.kubernetes.io/zone
# Passes each pod's label of that name as --zone, so that gateways prefer nodes of their own zone. It is off because a
# pod without the label does not start. Turn it on if your Kubernetes copies the label from nodes to pods.
# See journal/deployment.md.
zoneFromPodLabel: false

ports:
  client: 7400
  peer: 7500

nodes:
  count: 5
  # DoNotSchedule keeps a node pending rather than crowd a zone or share a machine. Use ScheduleAnyway on a test cluster.
  whenUnsatisfiable: DoNotSchedule
  # `helm upgrade` fails if it would restart a ready node while another is not ready. Turn this on for one upgrade that
  # repairs the unready nodes. Calls fail while fewer than a majority of the nodes run.
  updateWhileUnready: false
  resources:
    requests: { cpu: "4", memory: 16Gi }
    limits: { memory: 16Gi }
  storage:
    size: 50Gi
    className: ""
  extraArgs: []
  extraVolumes: []
  extraVolumeMounts: []

gateways:
  # With 0, clients connect to the nodes.
  count: 3
  resources:
    requests: { cpu: "2", memory: 4Gi }
    limits: { memory: 4Gi }
  extraArgs: []

service:
  type: ClusterIP
  annotations: {}

init:
  # Creates the cluster at the first installation, unless `restore.target` is set.
  enabled: true

# How the backup and the restore reach S3.
storageAccess:
  # An existing Secret whose keys are AWS_* variables.
  secretName: ""
  serviceAccountName: ""

backup:
  # With s3://BUCKET/PREFIX, one pod runs `curlew backup --follow`.
  target: ""
  retain: 7d
  resources:
    requests: { cpu: 250m, memory: 512Mi }

restore:
  # With s3://BUCKET/PREFIX, the first installation creates the cluster from that archive.
  target: ""
  # An RFC 3339 time or a sequence number, as a string. The default is the newest record.
  until: ""
  extraArgs: []
