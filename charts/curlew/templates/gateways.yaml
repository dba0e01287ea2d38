{{- if gt (int .Values.gateways.count) 0 }}
{{- $labels := include "curlew.labels" (list . "gateway") }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "curlew.name" . }}-gateway
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ .Values.gateways.count }}
  minReadySeconds: 10
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "curlew.podFields" . | nindent 6 }}
      terminationGracePeriodSeconds: 60
      topologySpreadConstraints:
        # The other zones must be able to take a lost zone's gateways.
        - topologyKey: {{ .Values.zoneTopologyKey }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: gateway
          {{- include "curlew.serverFields" . | nindent 10 }}
          args:
            - gateway
            - --state-dir=/var/lib/curlew
            - --nodes={{ include "curlew.formatNodes" (list . (printf "%%[2]s:%d" (int .Values.ports.peer))) }}
            {{- include "curlew.serverArgs" . | nindent 12 }}
            {{- range .Values.gateways.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: client, containerPort: {{ .Values.ports.client }} }
          resources: {{ toJson .Values.gateways.resources }}
          volumeMounts: {{- include "curlew.secretMounts" . | nindent 12 }}
            - { name: state, mountPath: /var/lib/curlew }
      volumes: {{- include "curlew.secretVolumes" (list . "gateway-secret" "tls.crt" "tls.key") | nindent 8 }}
        - { name: state, emptyDir: {} }
---
{{ include "curlew.disruptionBudget" (list . "gateway") }}
{{- end }}
