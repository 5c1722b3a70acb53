# A cluster in three zones. docs/containers.md says which Secrets and ConfigMaps it needs, and how to found it.
apiVersion: v1
kind: Service
metadata:
  name: tessera
spec:
  clusterIP: None
  # Servers must find each other before any of them can be ready.
  publishNotReadyAddresses: true
  selector: {app: tessera}
  ports:
    - {name: clients, port: 7400, protocol: TCP}
    - {name: peers, port: 7400, protocol: UDP}
---
apiVersion: v1
kind: Service
metadata:
  name: tessera-clients
spec:
  selector: {app: tessera}
  ports:
    - {name: clients, port: 7400, protocol: TCP}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tessera
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tessera}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tessera
spec:
  serviceName: tessera
  replicas: 3
  # No server is ready alone, so none may wait for another to be.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  updateStrategy: {type: RollingUpdate}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {app: tessera}
  template:
    metadata:
      labels: {app: tessera}
    spec:
      # A Service named tessera-clients would otherwise add variables that begin with TESSERA_.
      enableServiceLinks: false
      automountServiceAccountToken: false
      # This covers the wait in preStop, the notice and the handover.
      terminationGracePeriodSeconds: 360
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: tessera}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tessera}
      containers:
        - name: tessera
          image: tessera:VERSION
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          # The heap and the lanes follow the limits.
          resources:
            limits: {cpu: "4", memory: 8Gi}
          ports:
            - {name: clients, containerPort: 7400, protocol: TCP}
            - {name: peers, containerPort: 7400, protocol: UDP}
          env:
            - name: TESSERA_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: TESSERA_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: TESSERA_CLUSTER
              valueFrom: {configMapKeyRef: {name: tessera-cluster, key: TESSERA_CLUSTER, optional: true}}
            - {name: DOMAIN, value: "tessera.$(NAMESPACE).svc"}
            - {name: TESSERA_ADVERTISE, value: "$(TESSERA_NAME).$(DOMAIN):7400"}
            - {name: TESSERA_SEEDS, value: "tessera-0.$(DOMAIN):7400,tessera-1.$(DOMAIN):7400,tessera-2.$(DOMAIN):7400"}
            - {name: TESSERA_SECRET_FILE, value: /etc/tessera/secret/secret}
            - {name: TESSERA_POLICY, value: /etc/tessera/policy/policy.json}
            - {name: TESSERA_TLS_CERT, value: /etc/tessera/tls/tls.crt}
            - {name: TESSERA_TLS_KEY, value: /etc/tessera/tls/tls.key}
            - {name: TESSERA_NOTICE, value: "5"}
            # These two are for commands that are run in the pod.
            - {name: TESSERA_URL, value: "https://$(TESSERA_ADVERTISE)"}
            - {name: TESSERA_CA_FILE, value: /etc/tessera/tls/ca.crt}
          readinessProbe:
            httpGet: {path: /readyz, port: clients, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          # A restart costs a server the proof of its disk, so only a long silence is worth one.
          livenessProbe:
            httpGet: {path: /healthz, port: clients, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 12
          lifecycle:
            preStop:
              exec:
                command: [bash, -c, "until tessera server ok-to-stop $TESSERA_NAME || ((SECONDS > 290)); do sleep 2; done"]
          volumeMounts:
            - {name: data, mountPath: /var/lib/tessera}
            - {name: pin, mountPath: /var/lib/tessera-pin}
            - {name: secret, mountPath: /etc/tessera/secret, readOnly: true}
            - {name: policy, mountPath: /etc/tessera/policy, readOnly: true}
            - {name: tls, mountPath: /etc/tessera/tls, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: secret
          secret: {secretName: tessera-secret, defaultMode: 288}
        # This file does not define it, or applying the file again would undo every revocation.
        - name: policy
          configMap: {name: tessera-policy}
        - name: tls
          secret: {secretName: tessera-tls, defaultMode: 288}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
    - metadata: {name: pin}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
