{{- $name := include "curlew.name" . }}
{{- $labels := include "curlew.labels" (list . "node") }}
{{- $template := include "curlew.nodeTemplate" . }}
{{- include "curlew.checkNodeUpdate" (list . (sha256sum $template)) }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-nodes
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # No node is ready before `init`, or without a majority, and each needs its peers' addresses to become ready.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - { name: client, port: {{ .Values.ports.client }} }
    - { name: peer, port: {{ .Values.ports.peer }} }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations:
    checksum/template: {{ sha256sum $template | quote }}
spec:
  serviceName: {{ $name }}-nodes
  replicas: {{ .Values.nodes.count }}
  # The first node does not become ready alone. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template: {{- $template | nindent 4 }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.nodes.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.nodes.storage.size }} }
---
{{ include "curlew.disruptionBudget" (list . "node") }}
