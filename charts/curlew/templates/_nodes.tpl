{{/* The pod template of the nodes. */}}
{{- define "curlew.nodeTemplate" -}}
{{- $labels := include "curlew.labels" (list . "node") -}}
metadata:
  labels: {{- $labels | nindent 4 }}
spec:
  {{- include "curlew.podFields" . | nindent 2 }}
  terminationGracePeriodSeconds: 60
  topologySpreadConstraints:
    - topologyKey: {{ .Values.zoneTopologyKey }}
      maxSkew: 1
      whenUnsatisfiable: {{ .Values.nodes.whenUnsatisfiable }}
      labelSelector:
        matchLabels: {{- $labels | nindent 10 }}
  {{- if eq .Values.nodes.whenUnsatisfiable "DoNotSchedule" }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
  {{- end }}
  containers:
    - name: node
      {{- include "curlew.serverFields" . | nindent 6 }}
      args:
        - node
        - --data-dir=/var/lib/curlew/data
        - --peer-listen=0.0.0.0:{{ .Values.ports.peer }}
        - --peers={{ include "curlew.formatNodes" (list . (printf "%%s=%%s:%d" (int .Values.ports.peer))) }}
        {{- include "curlew.serverArgs" . | nindent 8 }}
        {{- range .Values.nodes.extraArgs }}
        - {{ quote . }}
        {{- end }}
      ports:
        - { name: client, containerPort: {{ .Values.ports.client }} }
        - { name: peer, containerPort: {{ .Values.ports.peer }} }
      resources: {{ toJson .Values.nodes.resources }}
      volumeMounts:
        - { name: data, mountPath: /var/lib/curlew }
        {{- include "curlew.secretMounts" . | nindent 8 }}
        {{- range .Values.nodes.extraVolumeMounts }}
        - {{ toJson . }}
        {{- end }}
  volumes:
    {{- include "curlew.secretVolumes" (list . "secret" "tls.crt" "tls.key") | nindent 4 }}
    {{- range .Values.nodes.extraVolumes }}
    - {{ toJson . }}
    {{- end }}
{{- end -}}

{{/*
Takes a list of the root context and the checksum of the nodes' pod template. Fails if the update would delete a ready
node while another is unready. With the policy Parallel, Kubernetes replaces pods from the highest index down, and waits
only for those that it has replaced. A disruption budget does not apply to that.
*/}}
{{- define "curlew.checkNodeUpdate" -}}
{{- $root := first . -}}
{{- $name := include "curlew.name" $root -}}
{{- $live := dict -}}
{{- if and $root.Release.IsUpgrade (not $root.Values.nodes.updateWhileUnready) -}}
  {{- $live = lookup "apps/v1" "StatefulSet" $root.Release.Namespace $name -}}
{{- end -}}
{{- if and $live (ne (dig "metadata" "annotations" "checksum/template" "" $live) (last .)) -}}
  {{- $unreadyNames := list -}}
  {{- range $index := until (int (min $live.spec.replicas $root.Values.nodes.count)) -}}
    {{- $podName := printf "%s-%d" $name $index -}}
    {{- $pod := lookup "v1" "Pod" $root.Release.Namespace $podName -}}
    {{- $isReady := false -}}
    {{- range dig "status" "conditions" list $pod -}}
      {{- $isReady = or $isReady (and (eq .type "Ready") (eq .status "True")) -}}
    {{- end -}}
    {{- if or (not $isReady) (dig "metadata" "deletionTimestamp" "" $pod) -}}
      {{- $unreadyNames = append $unreadyNames $podName -}}
    {{- else if $unreadyNames -}}
      {{- $format := "this upgrade would restart %s while these nodes are not ready: %s. Wait until they are, or set nodes.updateWhileUnready=true if the cluster may lose its majority" -}}
      {{- fail (printf $format $podName (join ", " $unreadyNames)) -}}
    {{- end -}}
  {{- end -}}
{{- end -}}
{{- end -}}
