# A cluster of five catalog members and any number of workers. docs/installing.md says how to start it.
apiVersion: v1
kind: Service
metadata:
  name: reachline
spec:
  clusterIP: None
  # The members must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {app: reachline, role: member}
  ports:
    - {name: links, port: 7400}
    - {name: api, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: reachline-member
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: reachline, role: member}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: member
spec:
  serviceName: reachline
  replicas: 5
  podManagementPolicy: Parallel
  # A restarted member has to stay caught up for this long before the next is stopped.
  minReadySeconds: 30
  selector:
    matchLabels: {app: reachline, role: member}
  template:
    metadata:
      labels: {app: reachline, role: member}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 40
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: reachline, role: member}
      initContainers:
        # A member that has lost its disk must not be formed again, so this acts only while the ConfigMap exists.
        - name: form
          image: reachline
          command:
            - bash
            - -c
            - '[[ -z $FIRST_START || -e /data/node ]] || reachline cluster form --cluster /etc/reachline/cluster.json --data /data/node'
          env:
            - name: FIRST_START
              valueFrom:
                configMapKeyRef: {name: reachline-first-start, key: form, optional: true}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: cluster, mountPath: /etc/reachline}
      containers:
        - name: node
          image: reachline
          args: [node, --cluster, /etc/reachline/cluster.json, --data, /data/node, --name, $(POD), --machine, $(MACHINE), --listen, 0.0.0.0, --memory, 2g]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          # A member is two processes. At this limit Kubernetes kills both, unless the kubelet has singleProcessOOMKill.
          resources:
            limits: {cpu: "1", memory: 6Gi}
          readinessProbe:
            httpGet: {path: /ready, port: 7401}
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: cluster, mountPath: /etc/reachline}
      volumes:
        - name: cluster
          secret: {secretName: reachline, defaultMode: 288} # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 32Gi}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: worker
spec:
  replicas: 8
  selector:
    matchLabels: {app: reachline, role: worker}
  template:
    metadata:
      labels: {app: reachline, role: worker}
    spec:
      automountServiceAccountToken: false
      # On TERM a node hands its searches and its part of the store over, for up to 25 s.
      terminationGracePeriodSeconds: 40
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: node
          image: reachline
          args: [node, --cluster, /etc/reachline/cluster.json, --data, /data/node, --name, $(POD), --machine, $(MACHINE), --host, $(ADDRESS), --memory, 2g]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ADDRESS, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          resources:
            limits: {cpu: "1", memory: 4Gi}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: cluster, mountPath: /etc/reachline}
      volumes:
        - name: data
          emptyDir: {}
        - name: cluster
          secret: {secretName: reachline, defaultMode: 288} # 0440
