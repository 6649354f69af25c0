{{- if not (or .Values.tlsSecret .Values.allowPlainHttp) }}
{{- fail "set tlsSecret, or allowPlainHttp if an ingress ends TLS" }}
{{- end }}
{{- if not (contains "://" .Values.index) }}
{{- fail "set index to a bucket's URL: a directory would be lost with its pod" }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "spoor.labels" . }}
spec:
  replicas: {{ .Values.replicas }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {{ include "spoor.labels" . }}
  template:
    metadata:
      labels:
        {{- range $name, $value := merge (include "spoor.labels" . | fromYaml) .Values.podLabels }}
        {{ $name | quote }}: {{ $value | quote }}
        {{- end }}
    spec:
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      serviceAccountName: {{ .Release.Name }}
      enableServiceLinks: false
      # After the pause of preStop, a node takes up to 25 s to stop in good order.
      terminationGracePeriodSeconds: {{ add .Values.stopDelaySeconds 30 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      # Only preferences, so that the pods of a lost zone can start in the others.
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ include "spoor.labels" $ }}
          matchLabelKeys: [pod-template-hash]
        {{- end }}
      containers:
        - name: spoor
          image: {{ required "set image" .Values.image | quote }}
          command:
            - sh
            - -c
            - |
              [ -z "$ZONE" ] || export SPOOR_ZONE="$ZONE"
              case $POD_IP in *:*) POD_IP="[$POD_IP]" SPOOR_LISTEN="[::]:7878" ;; esac
              exec spoor node --advertise "$POD_IP:${SPOOR_LISTEN##*:}" --cores {{ .Values.cores }}
          envFrom:
            - secretRef: {name: {{ .Values.secret | quote }}}
          env:
            - {name: SPOOR_INDEX, value: {{ .Values.index | quote }}}
            - {name: SPOOR_LISTEN, value: "0.0.0.0:7878"}
            - {name: SPOOR_ALLOW_PLAIN_HTTP, value: {{ .Values.allowPlainHttp | quote }}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            {{- if .Values.caConfigMap }}
            # Either variable replaces the system's authorities, so the second brings them back.
            - {name: SSL_CERT_FILE, value: /ca/ca.crt}
            - {name: SSL_CERT_DIR, value: /etc/ssl/certs}
            {{- end }}
            {{- if .Values.tlsSecret }}
            - {name: SPOOR_TLS_CERT, value: /tls/tls.crt}
            - {name: SPOOR_TLS_KEY, value: /tls/tls.key}
            {{- end }}
            {{- range $name, $value := .Values.env }}
            - {name: {{ $name | quote }}, value: {{ $value | quote }}}
            {{- end }}
          ports:
            - {name: spoor, containerPort: 7878}
          resources:
            requests: {cpu: {{ .Values.cores }}, memory: {{ mul 2 .Values.cores }}Gi}
            limits: {memory: {{ mul 4 .Values.cores }}Gi}
          # Kubernetes stops a pod while it takes it out of the Service, so requests still come for a while.
          lifecycle:
            preStop:
              exec: {command: [sleep, {{ .Values.stopDelaySeconds | quote }}]}
          # A node answers once it has opened the catalog.
          startupProbe:
            httpGet: {path: /healthz, port: spoor}
            periodSeconds: 2
            failureThreshold: 150
          # Not /readyz, or an outage of the store would restart every node.
          livenessProbe:
            httpGet: {path: /healthz, port: spoor}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: spoor}
            periodSeconds: 3
            timeoutSeconds: 3
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            # It outlasts a restart of the container, as the note of the files being read must.
            - {name: scratch, mountPath: /tmp}
            {{- if .Values.tlsSecret }}
            - {name: tls, mountPath: /tls, readOnly: true}
            {{- end }}
            {{- if .Values.caConfigMap }}
            - {name: ca, mountPath: /ca, readOnly: true}
            {{- end }}
      volumes:
        {{- with .Values.caConfigMap }}
        - {name: ca, configMap: {name: {{ . | quote }}}}
        {{- end }}
        - {name: scratch, emptyDir: {}}
        {{- with .Values.tlsSecret }}
        - {name: tls, secret: {secretName: {{ . | quote }}}}
        {{- end }}
